import { SupersededError } from "./state-store.ts";

/** Another tab has held the lock for the whole timeout. */
export class LockTimeoutError extends Error {}

/** A Web Lock that lets one tab at a time run a voter's device. */
export class TabLock {
  #wait = new AbortController();

  constructor(private readonly name: string) {}

  /**
   * Runs `task` with the lock, after calling `onContended` if another tab holds it.
   *
   * If another tab takes over, aborts the signal of `task` and throws SupersededError. Throws
   * LockTimeoutError after waiting for `timeoutMs`.
   */
  async runExclusive<T>(
    task: (signal: AbortSignal) => Promise<T>,
    onContended: () => void,
    timeoutMs: number,
  ): Promise<T> {
    const ownership = new AbortController();
    let hasStarted = false;
    const runTask = () => {
      hasStarted = true;
      // A late `takeOver` must not turn the loss of this lock into a second run of `task`.
      this.#wait = new AbortController();
      return task(ownership.signal);
    };
    try {
      const uncontended = await navigator.locks.request(
        this.name,
        { ifAvailable: true },
        async (lock) => lock && { value: await runTask() },
      );
      if (uncontended) return uncontended.value;
      const { signal } = (this.#wait = new AbortController());
      const timeout = AbortSignal.timeout(timeoutMs);
      onContended();
      return await navigator.locks
        .request(this.name, { signal: AbortSignal.any([signal, timeout]) }, runTask)
        .catch((error: unknown) => {
          if (timeout.aborted && !hasStarted) {
            throw new LockTimeoutError(`another tab has held the lock for ${timeoutMs} ms`);
          }
          if (!signal.aborted) throw error;
          return navigator.locks.request(this.name, { steal: true }, runTask);
        });
    } catch (error) {
      if (!(error instanceof DOMException && error.name === "AbortError")) throw error;
      const reason = new SupersededError("another tab has taken the lock");
      ownership.abort(reason);
      throw reason;
    }
  }

  /** Makes a waiting `runExclusive` take the lock from its holder, which may be suspended. */
  takeOver(): void {
    this.#wait.abort();
  }
}
