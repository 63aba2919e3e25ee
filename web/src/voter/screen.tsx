import { type ComponentChildren, createContext } from "preact";
import { useContext, useLayoutEffect, useRef } from "preact/hooks";
import { Icon, type IconName } from "../ui/icon.tsx";
import { Fact, Notice, siteName, type Tone } from "../ui/layout.tsx";
import { Message } from "../ui/message.tsx";
import { QuestionDisclosure, summary } from "../ui/question.tsx";
import { manifest } from "../ui/site.ts";
import { formatDateTime, formatTime, translate } from "../ui/translation.ts";
import type { SessionState } from "../worker/views.ts";
import type { ScreenState } from "./screen-state.ts";
import type { PublicSchedule } from "./use-public-schedule.ts";

const STEP_COUNT = 4;

interface ScreenContext
  extends
    Omit<SessionState, "view">,
    Omit<ScreenState, "view">,
    Omit<PublicSchedule, "isCancelled" | "interruption"> {
  /** False for a view that does not follow the schedule, whose times could thus be stale. */
  isScheduleShown: boolean;
}

export const INITIAL_STATE: Omit<SessionState, "view"> = {
  member: null,
  schedule: { period: null, closesAtS: manifest.closesAtS },
  record: "unknown",
};
export const SessionContext = createContext<ScreenContext>({
  ...INITIAL_STATE,
  isScheduleShown: true,
  graceEndS: null,
  isCloseUnconfirmed: false,
  isDepositPhaseOver: false,
  isPaperUncounted: false,
  notices: [],
  canVoteAgain: false,
});

interface ScreenProps {
  title: string;
  /** The language of `title`, if it is the officer's text. */
  titleLanguage?: string | undefined;
  step?: number;
  badge?: { tone: Tone; icon: IconName };
  children: ComponentChildren;
}

/** One state of the voter page. Its heading takes the focus, so a screen reader announces it. */
export function Screen({ title, titleLanguage, step, badge, children }: ScreenProps) {
  const { member, schedule, isScheduleShown, graceEndS, isCloseUnconfirmed, notices } =
    useContext(SessionContext);
  const closingTime = isCloseUnconfirmed
    ? translate("status.period_unknown", { start: formatDateTime(manifest.opensAtS) })
    : translate("site.closing_time", { time: formatDateTime(schedule.closesAtS) });
  const noticeTimeS = schedule.period === "before_opening" ? manifest.opensAtS : schedule.closesAtS;
  const heading = useRef<HTMLHeadingElement>(null);
  useLayoutEffect(() => {
    document.title = `${title} · ${siteName}`;
    heading.current?.focus({ preventScroll: true });
    scrollTo(0, 0);
    return () => {
      document.title = siteName;
    };
  }, [title]);
  return (
    <section class="card">
      <div class={`context hint ${isScheduleShown ? "" : "screen-only"}`}>
        {isScheduleShown && <p>{closingTime}</p>}
        {isScheduleShown && graceEndS !== null && (
          <p>{translate("site.grace_end", { time: formatTime(graceEndS) })}</p>
        )}
        {member && (
          <p class="screen-only">
            <Message id="site.member" values={{ suffix: member.codeSuffix }} />
          </p>
        )}
      </div>
      {badge && (
        <div class={`badge ${badge.tone}`}>
          <Icon name={badge.icon} />
        </div>
      )}
      <div>
        {step && <p class="label">{translate("site.step", { step, count: STEP_COUNT })}</p>}
        <h1 id="title" lang={titleLanguage} ref={heading} tabIndex={-1}>
          {title}
        </h1>
      </div>
      {notices.map((key) => (
        <Notice key={key} tone="warning" icon="warning">
          {translate(key, { time: formatDateTime(noticeTimeS) })}
        </Notice>
      ))}
      {children}
    </section>
  );
}

export function QuestionFact() {
  return (
    <Fact label={translate(manifest.questions.length > 1 ? "site.ballot" : "site.question")}>
      <span lang={summary.language}>{summary.excerpt}</span>
      <QuestionDisclosure />
    </Fact>
  );
}

export function OtherCodeButton({ onClick }: { onClick: () => void }) {
  return (
    <button class="link" onClick={onClick}>
      {translate("site.other_code")}
    </button>
  );
}
