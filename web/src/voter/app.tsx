import { proxy, type Remote, wrap } from "comlink";
import { useEffect, useState } from "preact/hooks";
import { manifest } from "../ui/site.ts";
import type { VoterSession } from "../worker/session.ts";
import type { SessionView } from "../worker/views.ts";
import { BallotScreen } from "./ballot-screen.tsx";
import { CastingScreen, LoadingScreen, OtherTabScreen } from "./casting-screen.tsx";
import { CodeScreen } from "./code-screen.tsx";
import { loadCode, storeCode, takeLinkCode } from "./code-storage.ts";
import { FailureScreen } from "./failure-screen.tsx";
import { CheckScreen, ReceiptScreen } from "./receipt-screen.tsx";

/** The bundle of worker/main.ts, which scripts/build.js inlines. */
declare const WORKER_SOURCE: string;

type View = SessionView | { kind: "check" };

/** Returns null if the browser cannot run the protocol. */
async function startSession(
  showView: (view: SessionView) => void,
): Promise<Remote<VoterSession> | null> {
  // A blob worker inherits the page's Content Security Policy and its integrity check.
  const worker = new Worker(
    URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" })),
  );
  worker.onerror = () => {
    showView({ kind: "failure", reason: "unsupported" });
  };
  const session = await new (wrap<typeof VoterSession>(worker))(manifest, proxy(showView));
  return (await session.isSupported()) ? session : null;
}

export function VoterApp() {
  const [initialCode] = useState(() => takeLinkCode() ?? loadCode() ?? "");
  const [view, setView] = useState<View>({ kind: initialCode ? "loading" : "code" });
  // A remote object is callable, so `setState` would mistake an unwrapped one for an updater.
  const [worker, setWorker] = useState<{ session: Remote<VoterSession> }>();
  useEffect(() => {
    void startSession(setView)
      .catch(() => null)
      .then((session) => {
        if (session) setWorker({ session });
        else setView({ kind: "failure", reason: "unsupported" });
      });
  }, []);
  if (worker) return <CurrentScreen {...{ view, setView, initialCode }} session={worker.session} />;
  return view.kind === "failure" ? <FailureScreen reason={view.reason} /> : null;
}

interface CurrentScreenProps {
  session: Remote<VoterSession>;
  initialCode: string;
  view: View;
  setView: (view: View) => void;
}

function CurrentScreen({ session, initialCode, view, setView }: CurrentScreenProps) {
  const [code, setCode] = useState(initialCode);
  const openCode = (newCode: string) => {
    setCode(newCode);
    storeCode(newCode);
    void session.open(newCode);
  };
  const clearCode = () => {
    setCode("");
    storeCode(null);
    setView({ kind: "code" });
  };
  const castBallot = (choice: number) => {
    setView({ kind: "casting", stage: "idle", isConnected: false });
    void session.cast(choice);
  };
  useEffect(() => {
    if (initialCode) openCode(initialCode);
  }, []);

  switch (view.kind) {
    case "code":
      return (
        <CodeScreen
          initialCode={code}
          defect={view.defect}
          onSubmit={openCode}
          onCheckReceipt={() => {
            setView({ kind: "check" });
          }}
        />
      );
    case "loading":
      return <LoadingScreen />;
    case "ballot":
      return <BallotScreen onCast={castBallot} onCancel={clearCode} />;
    case "casting":
      return <CastingScreen stage={view.stage} isConnected={view.isConnected} />;
    case "other_tab":
      return <OtherTabScreen onTakeOver={() => void session.takeOver()} />;
    case "saved":
    case "already_voted":
      return (
        <ReceiptScreen
          outcome={view.kind}
          receipt={view.receipt}
          onFinish={() => void session.eraseState().finally(clearCode)}
        />
      );
    case "failure":
      return (
        <FailureScreen
          reason={view.reason}
          onRetry={() => {
            openCode(code);
          }}
          onCancel={clearCode}
        />
      );
    case "check":
      return <CheckScreen checkReceipt={(text) => session.checkReceipt(text)} onBack={clearCode} />;
  }
}
