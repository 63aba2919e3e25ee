import { proxy, type Remote, wrap } from "comlink";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { manifest, siteUrl } from "../ui/site.ts";
import type { VoterSession } from "../worker/session.ts";
import type { SessionState } from "../worker/views.ts";
import { loadLatestCastId } from "./tab-storage.ts";

/** The bundle of worker/main.ts, which scripts/build.js inlines. */
declare const WORKER_SOURCE: string;

// A blob worker inherits the page's Content Security Policy and its integrity check.
const workerUrl = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" }));

/** Runs a VoterSession in a worker while the component is mounted. */
export function useSession(initialState: SessionState) {
  const [state, setState] = useState(initialState);
  const [isSupported, setIsSupported] = useState(true);
  const session = useRef<Promise<Remote<VoterSession> | null>>(null);
  const updateState = (changes: Partial<SessionState>) => {
    setState((oldState) => ({ ...oldState, ...changes }));
  };
  useLayoutEffect(() => {
    let worker: Worker | undefined;
    const reportUnsupported = () => {
      setIsSupported(false);
      return null;
    };
    const startSession = async () => {
      worker = new Worker(workerUrl);
      worker.onerror = reportUnsupported;
      const RemoteSession = wrap<typeof VoterSession>(worker);
      const remote = await new RemoteSession(
        manifest,
        siteUrl,
        proxy(updateState),
        proxy(() => Promise.resolve(loadLatestCastId())),
      );
      return (await remote.isSupported()) ? remote : reportUnsupported();
    };
    session.current = startSession().catch(reportUnsupported);
    return () => worker?.terminate();
  }, []);
  /** Skips `operation` if the browser cannot run the protocol. */
  const callSession = async <T>(operation: (remote: Remote<VoterSession>) => Promise<T>) => {
    const remote = await session.current;
    return remote ? operation(remote) : undefined;
  };
  return { state, updateState, isSupported, callSession };
}
