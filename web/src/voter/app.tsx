import { useLayoutEffect, useState } from "preact/hooks";
import { BallotScreen } from "./ballot-screen.tsx";
import { CastingScreen, LoadingScreen, OtherTabScreen } from "./casting-screen.tsx";
import { CodeScreen } from "./code-screen.tsx";
import { FailureScreen } from "./failure-screen.tsx";
import { ReceiptScreen } from "./receipt-screen.tsx";
import { INITIAL_CONTEXT, SessionContext } from "./screen.tsx";
import { saveTab, setCurrentMember, type TabContent } from "./tab-storage.ts";
import { useSession } from "./use-session.ts";

interface VoterAppProps {
  content: TabContent | null;
  wasSuperseded: boolean;
  onCleared: () => void;
}

export function VoterApp({ content, wasSuperseded, onCleared }: VoterAppProps) {
  const [code, setCode] = useState(content && "code" in content ? content.code : "");
  const { state, updateState, isSupported, callSession } = useSession(
    content && "finalState" in content
      ? content.finalState
      : { ...INITIAL_CONTEXT, view: { kind: code ? "loading" : "code" } },
  );
  const { view, member } = state;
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
  return <SessionContext.Provider value={state}>{renderScreen()}</SessionContext.Provider>;
}
