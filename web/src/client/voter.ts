/** Runs one Device over the network until its cast has a result, as `ruvera.client.voter` does. */

import { VerificationError } from "../errors.ts";
import type { CastResult, Device, Stage, Step } from "../protocol/device.ts";
import { DEFAULT_NEXT_FRAME_MS, encodeDeviceFrame } from "../protocol/frames.ts";
import { Connection, ConnectionError, FrameTimeoutError } from "./connection.ts";
import { Backoff, UnreachableError } from "./failover.ts";
import type { Lookup } from "./lookup.ts";
import type { StateStore } from "./state-store.ts";
import { sleep } from "./timers.ts";

export const CAST_TIMEOUT_MS = 285_000;
const FINAL_LOOKUP_TIMEOUT_MS = 8000;
const CONNECT_TIMEOUT_MS = 20_000;
const FRAME_SLACK_MS = 750;
const MAX_FRAME_SLACK_MS = 12_000;
const DEFAULT_DEAL_TIME_MS = 300;
// A large deal takes about this many times as long as a join. See journal/browser-computation.md.
const DEAL_TO_JOIN_TIME_RATIO = 4;

export interface CastProgress {
  stage: Stage;
  isConnected: boolean;
}

export class VoterClient {
  readonly #backoff = new Backoff();
  #frameSlackMs = FRAME_SLACK_MS;
  #dealTimeMs = DEFAULT_DEAL_TIME_MS;
  #castStartMs = 0;

  /** Aborting `cancelSignal` makes a running cast throw the signal's reason. */
  constructor(
    readonly device: Device,
    private readonly store: Pick<StateStore, "save">,
    private readonly lookup: Lookup,
    private readonly cancelSignal: AbortSignal,
    private readonly onProgress: (progress: CastProgress) => void,
  ) {}

  /** Votes for the option index `choice`. The ballot is saved only if the result has a receipt. */
  async cast(choice: number): Promise<CastResult> {
    const startMs = performance.now();
    const { result } = await this.persistStep(await this.device.cast(choice));
    this.#dealTimeMs = DEAL_TO_JOIN_TIME_RATIO * (performance.now() - startMs);
    return result ?? this.resume();
  }

  /** Continues the stored cast, and returns its result within five minutes. */
  async resume(): Promise<CastResult> {
    this.#castStartMs = performance.now();
    const deadline = new AbortController();
    const timer = setTimeout(() => {
      deadline.abort();
    }, CAST_TIMEOUT_MS);
    const signal = AbortSignal.any([this.cancelSignal, deadline.signal]);
    try {
      while (!signal.aborted) {
        const { result, retryAfterMs = 0 } = await this.#runConnection(signal);
        if (result) return result;
        this.#reportProgress(false);
        this.lookup.rotation.skipServer();
        await sleep(this.#backoff.recordFailure(retryAfterMs), signal);
      }
    } finally {
      clearTimeout(timer);
    }
    this.cancelSignal.throwIfAborted();
    // A page that was suspended past its deadline has not yet asked whether its ballot counted.
    const { voterIndex } = this.device.credential;
    const receipt = await this.lookup
      .fetchReceipt(voterIndex, FINAL_LOOKUP_TIMEOUT_MS)
      .catch(() => null);
    const step = receipt ? await this.device.handleReceipt(receipt) : this.device.giveUp();
    return (await this.persistStep(step)).result;
  }

  /** Durably stores the state of `step`, and returns `step`. */
  async persistStep<T extends Step>(step: T): Promise<T> {
    if (step.state) await this.store.save(step.state);
    return step;
  }

  async #runConnection(signal: AbortSignal): Promise<Step> {
    this.#reportProgress(false);
    let connection: Connection | undefined;
    try {
      const connectSignal = AbortSignal.any([signal, AbortSignal.timeout(CONNECT_TIMEOUT_MS)]);
      connection = await this.lookup.rotation.runHedged(Connection.open, connectSignal, () =>
        this.#backoff.recordConnectFailure(1000 * this.lookup.manifest.closesAtS - Date.now()),
      );
      this.#backoff.recordConnection();
      return await this.#exchangeFrames(connection, signal);
    } catch (error) {
      const serverFaults = [UnreachableError, ConnectionError, VerificationError];
      if (!serverFaults.some((fault) => error instanceof fault)) throw error;
      if (error instanceof FrameTimeoutError) {
        // On a link with low bandwidth, a fixed slack would interrupt the same frame forever.
        this.#frameSlackMs = Math.min(2 * this.#frameSlackMs, MAX_FRAME_SLACK_MS);
      }
      console.info("Failing over to another server:", error);
      return {};
    } finally {
      connection?.close();
    }
  }

  async #exchangeFrames(connection: Connection, signal: AbortSignal): Promise<Step> {
    const { device } = this;
    const responseTimeMs = Math.round(connection.roundTripMs + this.#dealTimeMs);
    const earlierWaitMs = Math.round(performance.now() - this.#castStartMs);
    let step: Step = { frame: device.buildHello(responseTimeMs, earlierWaitMs) };
    while (!step.result && step.retryAfterMs === undefined && !signal.aborted) {
      this.#reportProgress(true);
      if (step.frame) connection.send(encodeDeviceFrame(step.frame));
      const slackMs = this.#frameSlackMs + 2 * connection.roundTripMs;
      const timeoutMs = (step.nextFrameMs ?? DEFAULT_NEXT_FRAME_MS) + slackMs;
      const frame = await connection.receive(timeoutMs, signal);
      const previousStage = device.stage;
      step = await this.persistStep(await device.handleFrame(frame));
      if (device.stage !== previousStage) this.#backoff.reset();
    }
    return step;
  }

  #reportProgress(isConnected: boolean): void {
    this.onProgress({ stage: this.device.stage, isConnected });
  }
}
