import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Answers } from "../election/question.ts";
import { manifest } from "../ui/site.ts";
import type { SessionView } from "../worker/views.ts";
import { BallotScreen } from "./ballot-screen.tsx";
import { CastingScreen, LoadingScreen, OtherTabScreen } from "./casting-screen.tsx";
import { CodeScreen } from "./code-screen.tsx";
import { DepositScreen, PendingDepositScreen } from "./deposit-screen.tsx";
import { FailureScreen } from "./failure-screen.tsx";
import { OwnerScreen } from "./owner-screen.tsx";
import { ReceiptScreen } from "./receipt-screen.tsx";
import { INITIAL_STATE, SessionContext } from "./screen.tsx";
import { deriveScreenState } from "./screen-state.ts";
import {
  canDetectOtherMembers,
  isTabSuperseded,
  saveLatestCastId,
  saveTab,
  setCurrentMember,
  type TabContent,
} from "./tab-storage.ts";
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
  const castId = useRef(content && "code" in content ? content.castId : undefined);
  const finalState = content && "finalState" in content ? content.finalState : null;
  const { state, updateState, isSupported, callSession } = useSession({
    ...INITIAL_STATE,
    ...finalState,
    view: { kind: code || finalState ? "loading" : "code" },
  });
  const { member, schedule } = state;
  const publicSchedule = usePublicSchedule(state, (schedule) => {
    void callSession((session) => session.followSchedule(schedule));
  });
  const { isCancelled, interruption } = publicSchedule;
  const remainingS = schedule.closesAtS + manifest.graceS - Date.now() / 1000;
  const { view, ...screenState } = deriveScreenState(
    { phase: isCancelled ? "cancelled" : schedule.period, interruption, remainingS },
    state.view,
    state.record,
  );
  const [isOwnerConfirmed, setIsOwnerConfirmed] = useState(!isRestored);
  // A running cast keeps its tab although another member's code has been opened.
  const isSuperseded = isTabSuperseded();
  const isOwnerUnknown = !isOwnerConfirmed || isSuperseded;
  const requireOwnerConfirmation = () => {
    if (member ?? content) setIsOwnerConfirmed(false);
  };
  useInactivityTimeout(requireOwnerConfirmation);
  useLayoutEffect(() => {
    if (isSuperseded) requireOwnerConfirmation();
  }, [isSuperseded]);
  const saveContent = (newContent: TabContent) => {
    if (isTabSuperseded()) requireOwnerConfirmation();
    if (member) saveTab(member, newContent);
  };
  const openCode = (newCode: string) => {
    setCode(newCode);
    void callSession((session) => session.open(newCode, castId.current));
  };
  const castBallot = (answers: Answers) => {
    // The storage event of another member's code may not have arrived yet.
    if (isTabSuperseded()) {
      requireOwnerConfirmation();
      return;
    }
    const newCastId = (castId.current = crypto.randomUUID());
    saveContent({ code, isCasting: true, castId: newCastId });
    saveLatestCastId(newCastId);
    updateState({ view: { kind: "casting", stage: "idle", isConnected: false, waitReason: null } });
    void callSession((session) => session.cast(answers, newCastId));
  };
  const finishSession = () => {
    void callSession((session) => session.finish()).finally(() => {
      setCurrentMember(null);
      onCleared();
    });
  };
  useLayoutEffect(() => {
    const finalView = finalState?.view;
    if (code) openCode(code);
    if (finalView && "receipt" in finalView) {
      void callSession((session) => session.restoreOutcome(finalView));
    }
  }, []);
  useLayoutEffect(() => {
    if (member && code) setCurrentMember(member);
    const checkOwner = () => {
      if (!canDetectOtherMembers()) requireOwnerConfirmation();
    };
    document.addEventListener("visibilitychange", checkOwner);
    return () => {
      document.removeEventListener("visibilitychange", checkOwner);
    };
  }, [member?.tag]);
  useLayoutEffect(() => {
    if ("receipt" in state.view) saveContent({ finalState: state });
    else if (code)
      saveContent({ code, isCasting: view.kind === "casting", castId: castId.current });
  }, [member?.tag, view.kind, state.view.kind]);

  const renderScreen = () => {
    if (!isSupported) return <FailureScreen reason="unsupported" />;
    // A cast continues without the answer, since its cluster cannot wait for one.
    if (isOwnerUnknown && member && !PROGRESS_VIEWS.includes(view.kind)) {
      return (
        <OwnerScreen
          codeSuffix={member.codeSuffix}
          onConfirm={() => {
            setCurrentMember(member);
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
          <OtherTabScreen
            {...view}
            onTakeOver={() => void callSession((session) => session.takeOver())}
          />
        );
      case "deposited":
        return <DepositScreen {...view} onFinish={finishSession} />;
      case "pending_deposit": {
        const showBallot = () => void callSession((session) => session.showBallot());
        return <PendingDepositScreen onVoteAgain={showBallot} onFinish={finishSession} />;
      }
      case "saved":
      case "other_ballot":
      case "already_voted":
        return <ReceiptScreen {...view} onFinish={finishSession} />;
      case "failure":
        return (
          <FailureScreen
            reason={view.reason}
            onRetry={() => {
              if (code) openCode(code);
              else finishSession();
            }}
            onCancel={finishSession}
          />
        );
    }
  };
  const context = {
    ...state,
    // The code's suffix is the answer to the question of `OwnerScreen`.
    member: isOwnerUnknown ? null : member,
    isScheduleShown: !isCancelled && isScheduleShown(view),
    ...publicSchedule,
    ...screenState,
  };
  return <SessionContext.Provider value={context}>{renderScreen()}</SessionContext.Provider>;
}
