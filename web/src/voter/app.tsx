import { useLayoutEffect, useState } from "preact/hooks";
import type { SessionView } from "../worker/views.ts";
import { BallotScreen } from "./ballot-screen.tsx";
import { CastingScreen, LoadingScreen, OtherTabScreen } from "./casting-screen.tsx";
import { CodeScreen } from "./code-screen.tsx";
import { FailureScreen } from "./failure-screen.tsx";
import { OwnerScreen } from "./owner-screen.tsx";
import { ReceiptScreen } from "./receipt-screen.tsx";
import { INITIAL_STATE, SessionContext } from "./screen.tsx";
import { saveTab, setCurrentMember, type TabContent } from "./tab-storage.ts";
import { useInactivityTimeout } from "./use-inactivity-timeout.ts";
import { isScheduleShown, usePublicSchedule } from "./use-public-schedule.ts";
import { useSession } from "./use-session.ts";

/** The views that neither show an outcome nor let anyone cast. */
const PROGRESS_VIEWS: SessionView["kind"][] = ["loading", "casting", "other_tab"];

interface VoterAppProps {
  content: TabContent | null;
  /** Whether `content` is from an earlier page load, and so may belong to another member. */
  isRestored: boolean;
  wasSuperseded: boolean;
  onCleared: () => void;
}

export function VoterApp({ content, isRestored, wasSuperseded, onCleared }: VoterAppProps) {
  const [code, setCode] = useState(content && "code" in content ? content.code : "");
  const { state, updateState, isSupported, callSession } = useSession(
    content && "finalState" in content
      ? content.finalState
      : { ...INITIAL_STATE, view: { kind: code ? "loading" : "code" } },
  );
  const { view, member } = state;
  const graceEndS = usePublicSchedule(state, (schedule) => {
    void callSession((session) => session.followSchedule(schedule));
  });
  const [isOwnerConfirmed, setIsOwnerConfirmed] = useState(!isRestored);
  useInactivityTimeout(view.kind, () => {
    if (member) setIsOwnerConfirmed(false);
  });
  const openCode = (newCode: string) => {
    setCode(newCode);
    void callSession((session) => session.open(newCode));
  };
  const castBallot = (choice: number) => {
    updateState({ view: { kind: "casting", stage: "idle", isConnected: false, waitReason: null } });
    void callSession((session) => session.cast(choice));
  };
  const finishSession = () => {
    void callSession((session) => session.finish()).finally(() => {
      setCurrentMember(null);
      onCleared();
    });
  };
  useLayoutEffect(() => {
    if (code) openCode(code);
  }, []);
  useLayoutEffect(() => {
    if (member && code) setCurrentMember(member);
  }, [member?.tag]);
  useLayoutEffect(() => {
    const isCasting = view.kind === "casting";
    if (member) saveTab(member, "receipt" in view ? { finalState: state } : { code, isCasting });
  }, [member?.tag, view.kind]);

  const renderScreen = () => {
    if (!isSupported) return <FailureScreen reason="unsupported" />;
    // A cast continues without the answer, since its cluster cannot wait for one.
    if (!isOwnerConfirmed && member && !PROGRESS_VIEWS.includes(view.kind)) {
      return (
        <OwnerScreen
          codeSuffix={member.codeSuffix}
          onConfirm={() => {
            setIsOwnerConfirmed(true);
          }}
          onDeny={finishSession}
        />
      );
    }
    switch (view.kind) {
      case "code":
        return (
          <CodeScreen
            initialCode={code}
            defect={view.defect}
            wasSuperseded={wasSuperseded}
            onSubmit={openCode}
            checkReceipt={(file) => callSession(async (session) => session.checkReceipt(file))}
          />
        );
      case "loading":
        return <LoadingScreen onCancel={finishSession} />;
      case "ballot":
        return <BallotScreen onCast={castBallot} onCancel={finishSession} />;
      case "casting":
        return <CastingScreen {...view} />;
      case "other_tab":
        return (
          <OtherTabScreen onTakeOver={() => void callSession((session) => session.takeOver())} />
        );
      case "saved":
      case "already_voted":
        return <ReceiptScreen {...view} onFinish={finishSession} />;
      case "failure":
        return (
          <FailureScreen
            reason={view.reason}
            onRetry={() => {
              openCode(code);
            }}
            onCancel={finishSession}
          />
        );
    }
  };
  const context = { ...state, isScheduleShown: isScheduleShown(view), graceEndS };
  return <SessionContext.Provider value={context}>{renderScreen()}</SessionContext.Provider>;
}
