import { useEffect, useState } from "preact/hooks";
import { ServerRotation } from "../client/failover.ts";
import { sleep } from "../client/timers.ts";
import { Notice, renderPage, type Tone } from "../ui/layout.tsx";
import { QuestionDetails, questionHeading } from "../ui/question.tsx";
import { manifest } from "../ui/site.ts";
import { formatDateTime, formatTime, translate } from "../ui/translation.ts";
import { ResultCard } from "./result-card.tsx";
import { ServersCard } from "./servers-card.tsx";
import { fetchSnapshot, getElectionState, type Snapshot } from "./snapshot.ts";
import { TurnoutCard } from "./turnout-card.tsx";

const POLL_INTERVAL_MS = 5000;
// A large electorate polls less often, so that its readers do not slow down the tally servers.
const MAX_POLL_INTERVAL_MS = 60_000;
const POLL_INTERVAL_MS_PER_MEMBER_AND_SERVER = 6;

const STATE_TONES: Record<ReturnType<typeof getElectionState>, Tone> = {
  unavailable: "warning",
  preparing: "neutral",
  scheduled: "neutral",
  open: "success",
  paused: "warning",
  counting: "neutral",
  final: "neutral",
};

/** Calls `onSnapshot` after each poll, while the page is visible and until there is a result. */
async function pollServers(onSnapshot: (snapshot: Snapshot | null) => void): Promise<void> {
  const rotation = new ServerRotation(manifest.servers);
  const scaledIntervalMs =
    (POLL_INTERVAL_MS_PER_MEMBER_AND_SERVER * manifest.rollSize) / manifest.servers.length;
  const intervalMs = Math.min(Math.max(POLL_INTERVAL_MS, scaledIntervalMs), MAX_POLL_INTERVAL_MS);
  for (let isFirstPoll = true; ; isFirstPoll = false) {
    const snapshot = await fetchSnapshot(manifest, rotation, isFirstPoll ? onSnapshot : undefined);
    onSnapshot(snapshot);
    if (snapshot?.result) return;
    await sleep(intervalMs);
    if (document.hidden) {
      await new Promise((resolve) => {
        document.addEventListener("visibilitychange", resolve, { once: true });
      });
    }
  }
}

function StatusApp() {
  const [snapshot, setSnapshot] = useState<Snapshot>();
  const [isUnreachable, setIsUnreachable] = useState(false);
  useEffect(() => {
    void pollServers((newSnapshot) => {
      setIsUnreachable(!newSnapshot);
      if (newSnapshot) setSnapshot(newSnapshot);
    });
  }, []);
  const state = snapshot && !isUnreachable ? getElectionState(manifest, snapshot.status) : null;
  const period = {
    start: formatDateTime(manifest.opensAtS, "short"),
    end: formatDateTime(manifest.closesAtS),
  };
  return (
    <>
      <section class="card full-width">
        <div>
          <p class="label">{translate("status.title")}</p>
          <h1>{questionHeading}</h1>
        </div>
        <QuestionDetails />
        <div class="summary">
          <p
            role="status"
            class={`state ${state ? STATE_TONES[state] : isUnreachable ? "warning" : "neutral"}`}
          >
            {translate(`status.${state ?? (isUnreachable ? "unreachable" : "loading")}`)}
          </p>
          <p class="hint">{translate("status.period", period)}</p>
        </div>
        {isUnreachable && (
          <Notice tone="warning" icon="warning">
            {translate("status.unreachable_text")}
          </Notice>
        )}
        {snapshot && !isUnreachable && <Blockers blockers={snapshot.status.blockers} />}
      </section>
      {snapshot && <Cards {...snapshot} />}
    </>
  );
}

function Blockers({ blockers }: { blockers: string[] }) {
  if (blockers.length === 0) return null;
  return (
    <Notice tone="warning" icon="warning">
      <strong>{translate("status.blockers")}</strong>
      <ul class="blockers" lang="en">
        {blockers.map((blocker) => (
          <li key={blocker}>{blocker}</li>
        ))}
      </ul>
    </Notice>
  );
}

function Cards({ server, status, turnout, result }: Snapshot) {
  return (
    <>
      {result && <ResultCard result={result} server={server} />}
      {turnout && <TurnoutCard turnout={turnout} nowS={status.time_s} />}
      <ServersCard status={status} />
      <p class="hint source full-width">
        {translate("status.source", { server: server.name, time: formatTime(status.time_s) })}
      </p>
    </>
  );
}

document.title = `${translate("status.title")} · ${translate("site.name")}`;
renderPage("status", <StatusApp />);
