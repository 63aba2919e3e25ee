/** `AbortSignal.any` and `AbortSignal.timeout` for browsers before Chrome 116 and iOS 17.4. */

function combineSignals(signals: AbortSignal[]): AbortSignal {
  const controller = new AbortController();
  for (const source of signals) {
    const forwardAbort = () => {
      controller.abort(source.reason);
    };
    if (source.aborted) forwardAbort();
    else source.addEventListener("abort", forwardAbort, { signal: controller.signal });
  }
  return controller.signal;
}

function createTimeoutSignal(timeoutMs: number): AbortSignal {
  const controller = new AbortController();
  setTimeout(() => {
    controller.abort(new DOMException(`timed out after ${timeoutMs} ms`, "TimeoutError"));
  }, timeoutMs);
  return controller.signal;
}

const statics: Partial<Pick<typeof AbortSignal, "any" | "timeout">> = AbortSignal;
statics.any ??= combineSignals;
statics.timeout ??= createTimeoutSignal;

export {};
