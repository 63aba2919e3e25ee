/** Runs one Device from before the cast to its result, as `ruvera.client.voter` does. */

import { decodePoint } from "../crypto/group.ts";
import type { Credential } from "../election/credentials.ts";
import type { Server } from "../election/manifest.ts";
import type { Answers } from "../election/question.ts";
import { VerificationError } from "../errors.ts";
import { ElectionContext } from "../protocol/context.ts";
import { CAST_TIMEOUT_MS } from "../protocol/cast-clock.ts";
import { type Confirmation, Device } from "../protocol/device.ts";
import type { CastResult, Stage, Step } from "../protocol/device-step.ts";
import { DEFAULT_NEXT_FRAME_MS, encodeDeviceFrame, type WaitReason } from "../protocol/frames.ts";
import type { BallotStatus } from "../protocol/welcome.ts";
import { CONNECT_ROUND_TRIP_COUNT, type Connection } from "./connection.ts";
import { HEDGE_DELAY_MS, ServerRotation } from "./failover.ts";
import { iterateReplies } from "./fan-out.ts";
import { computeProgressTimeoutMs, computeQueuedTimeoutMs, GatewayLink } from "./gateway-link.ts";
import type { Lookup } from "./lookup.ts";
import { StorageError } from "./row-log.ts";
import type { StateStore } from "./state-store.ts";
import { sleep } from "./timers.ts";

// With CAST_TIMEOUT_MS and one stalled write, this stays under 5 minutes.
const FINAL_LOOKUP_TIMEOUT_MS = 4000;
// On some systems, a sleep stops timers but not `performance.now`.
const DEADLINE_CHECK_INTERVAL_MS = 1000;
// An abandoned ballot releases its connection after this time. A later cast opens a new one.
const IDLE_TIMEOUT_MS = 1_800_000;
// An earlier receipt needs f further servers. The surplus covers a failed region.
const LOOK_UP_FACTOR = 1.5;
const DEFAULT_DEAL_TIME_MS = 300;
// A reloaded page has measured nothing, and loses its choice if it misses its cluster.
const SLOWEST_DEAL_TIME_MS = 2000;
// A large deal takes at most this many times as long as a join. See journal/decisions/browser-computation.md.
const DEAL_TO_JOIN_TIME_RATIO = 4;

export interface CastProgress {
  stage: Stage;
  isConnected: boolean;
  waitReason: Exclude<WaitReason, "idle"> | null;
}

/** Aborting `signal` makes the cast throw the signal's reason. */
export interface CastOptions {
  signal: AbortSignal;
  onProgress: (progress: CastProgress) => void;
}

export class VoterClient {
  readonly device: Device;
  #store: Pick<StateStore, "save"> | null = null;
  #run: { link: GatewayLink; result: Promise<CastResult | null> } | null = null;
  #lastOperation: Promise<unknown> = Promise.resolve();
  readonly #invalidFrameServers = new Set<string>();
  #dealTimeMs = DEFAULT_DEAL_TIME_MS;
  #writeTimeMs = 0;
  #hasStorageFailed = false;
  #castController = new AbortController();
  #onStatus: ((status: BallotStatus) => void) | undefined;
  #onQueued: (() => void) | undefined;
  #onProgress: CastOptions["onProgress"] | undefined;

  constructor(
    private readonly lookup: Pick<Lookup, "manifest" | "rotation">,
    credential: Credential,
  ) {
    const { manifest } = lookup;
    const { electionKey } = manifest;
    const election = electionKey && new ElectionContext(manifest, decodePoint(electionKey));
    this.device = new Device(manifest, credential, election);
  }

  /** Adopts `storedState` and saves to `store` from now on. Call it after each claim of a store. */
  load(store: Pick<StateStore, "save">, storedState: Uint8Array | null): Promise<void> {
    return this.#serialize(async () => {
      this.#store = store;
      const step = this.device.load(storedState);
      if (this.#hasStorageFailed) this.device.stopDealing();
      await this.persistStep(step);
    });
  }

  /**
   * Connects, prepares the ballot, and returns the first status. This waits through an outage, and
   * stores nothing. `onStatus` receives each later status.
   */
  open(onStatus?: (status: BallotStatus) => void, onQueued?: () => void): Promise<BallotStatus> {
    return new Promise((resolve, reject) => {
      this.#onQueued = onQueued;
      this.#onStatus = (status) => {
        this.#onStatus = onStatus;
        resolve(status);
      };
      if (!this.#run) this.device.open();
      this.#startRun().then(() => {
        reject(new Error("the client stopped before a server answered"));
      }, reject);
      if (this.device.status) this.#onStatus(this.device.status);
    });
  }

  /** Casts `answers`. The ballot is saved only if the result has a receipt. */
  cast(answers: Answers, options: CastOptions, confirmation?: Confirmation): Promise<CastResult> {
    return this.#runCast(options, async () => {
      const startMs = performance.now() - this.device.preparationTimeMs;
      const step = await this.persistStep(await this.device.cast(answers, confirmation));
      if (this.device.stage === "joined") {
        this.#dealTimeMs = DEAL_TO_JOIN_TIME_RATIO * (performance.now() - startMs);
      }
      return step;
    });
  }

  /** Continues the stored cast, and returns its result within five minutes of its start. */
  resume(options: CastOptions): Promise<CastResult> {
    this.#dealTimeMs = SLOWEST_DEAL_TIME_MS;
    return this.#runCast(options, () => Promise.resolve(this.device.resume()));
  }

  /** Releases the connection. A running cast throws an AbortError, and can be resumed. */
  close(): void {
    this.#castController.abort();
    this.#stopRun();
  }

  /**
   * Limits the device to a deposit, which needs no stored state. Throws `error` unless it is a
   * StorageError.
   */
  continueWithoutStorage(error: unknown): void {
    if (!(error instanceof StorageError)) throw error;
    console.warn("This ballot is deposited without a stored state:", error);
    this.#hasStorageFailed = true;
  }

  /** Durably stores the state of `step`, and returns `step`, or else one that sends no frame. */
  async persistStep<T extends Step>(step: T): Promise<T> {
    if (step.state && !this.#hasStorageFailed) {
      if (!this.#store) throw new Error("the device state has not been loaded");
      const startMs = performance.now();
      try {
        await this.#store.save(step.state);
      } catch (error) {
        this.continueWithoutStorage(error);
        this.device.stopDealing();
        return { ...step, frame: null, retryAfterMs: 0 };
      }
      this.#writeTimeMs = performance.now() - startMs;
    } else if (step.state && (step.result || this.device.depositProof)) {
      // This state has no secret, unlike the last one that was stored. No frame depends on it.
      this.#store?.save(step.state).catch(console.warn);
    }
    return step;
  }

  async #runCast(options: CastOptions, start: () => Promise<Step>): Promise<CastResult> {
    const { device } = this;
    this.#castController = new AbortController();
    const cancelSignal = AbortSignal.any([options.signal, this.#castController.signal]);
    if (!this.#run) device.open();
    try {
      let result = (await this.#serialize(start)).result ?? null;
      this.#onProgress = options.onProgress;
      this.#run?.link.interrupt();
      const deadline = this.#waitForDeadline(cancelSignal);
      while (!result && !device.hasCastExpired) {
        const event = await Promise.race([this.#startRun(), deadline]);
        if (event === "deadline") break;
        result = event;
      }
      // A frame that is being processed may still yield the result.
      const lastRun = this.#run;
      this.#stopRun();
      result ??= (await lastRun?.result) ?? null;
      if (result) return result;
      cancelSignal.throwIfAborted();
      return await this.#finishAtDeadline();
    } finally {
      this.#onProgress = undefined;
      this.close();
      // If this cast has failed, its gateway may be the cause.
      this.lookup.rotation.skipServer();
    }
  }

  async #waitForDeadline(signal: AbortSignal): Promise<"deadline"> {
    while (!signal.aborted && !this.device.hasCastExpired) {
      const remainingMs = CAST_TIMEOUT_MS - this.device.getCastDurationMs();
      await sleep(Math.min(remainingMs, DEADLINE_CHECK_INTERVAL_MS), signal);
      // Without a gateway, no heartbeat records a step of the wall clock.
      this.#serialize(() => this.persistStep(this.device.updateCastTime())).catch(console.error);
    }
    return "deadline";
  }

  async #finishAtDeadline(): Promise<CastResult> {
    const { manifest, rotation } = this.lookup;
    // A page that was suspended past its deadline has not yet asked whether its ballot counted.
    const servers = rotation.listServers(Math.ceil(LOOK_UP_FACTOR * (manifest.faultLimit + 1)));
    const step = await this.#lookUpReceipt(servers, FINAL_LOOKUP_TIMEOUT_MS);
    return step?.result ?? (await this.persistStep(this.device.endCast())).result;
  }

  /** Returns the result of a cast, or null if the connection ends without one. */
  #startRun(): Promise<CastResult | null> {
    if (!this.#run) {
      const { device } = this;
      const link = new GatewayLink(
        this.lookup.rotation,
        () => (device.canBuildHello ? null : encodeDeviceFrame(device.buildOpen())),
        () => this.#getRemainingMs(),
      );
      this.#run = { link, result: this.#runDevice(link) };
      void this.#prepareBallot(link);
    }
    return this.#run.result;
  }

  /** Returns the time until the grace or the cast ends. */
  #getRemainingMs(): number {
    const { device } = this;
    const durationMs = device.isActive ? device.getCastDurationMs() : 0;
    return Math.min(device.getMinTimeUntilGraceEndMs(), CAST_TIMEOUT_MS - durationMs);
  }

  #stopRun(): void {
    this.#run?.link.close();
    this.#run = null;
  }

  async #runDevice(link: GatewayLink): Promise<CastResult | null> {
    const { device } = this;
    const idleDeadlineMs = Date.now() + IDLE_TIMEOUT_MS;
    let helloConnection: Connection | null = null;
    let answeringConnection: Connection | null = null;
    try {
      while (!link.isClosed && (device.isActive || !device.status || Date.now() < idleDeadlineMs)) {
        const { connection } = link;
        if (!connection) this.#reportProgress(false);
        if (connection && connection !== helloConnection) {
          // This waits until a new join is durable.
          const isSent = await this.#serialize(() => this.#sendHello(connection));
          if (isSent) helloConnection = connection;
          const isAfterOpen = connection === answeringConnection;
          if (isSent || !isAfterOpen) link.expectFrame(device.startHelloTimer(isAfterOpen));
        }
        const hasHello = connection !== null && connection === helloConnection;
        // A queued frame may be the receipt, or decide which deposit is sent.
        if (hasHello && connection.frames.length === 0 && device.getDepositDelayMs() === 0) {
          await this.#serialize(() => this.#sendDeposit(link, connection));
          continue;
        }
        const frame = await link.receive(hasHello ? device.getDepositDelayMs() : null);
        if (!frame || !connection) continue;
        answeringConnection = connection;
        device.gatewayName = connection.server.name;
        const result = await this.#serialize(() => this.#handleFrame(link, connection, frame));
        if (result) return result;
      }
      return null;
    } finally {
      if (this.#run?.link === link) this.#stopRun();
    }
  }

  async #sendHello(connection: Connection): Promise<boolean> {
    if (!this.device.canBuildHello) return false;
    // A deal follows a write, which `#dealTimeMs` includes only if `cast` has created the join.
    const dealTimeMs = Math.max(this.#dealTimeMs, this.#writeTimeMs);
    const responseTimeMs = Math.round(connection.roundTripMs + dealTimeMs);
    this.device.gatewayName = connection.server.name;
    connection.send(encodeDeviceFrame(await this.device.buildHello(responseTimeMs)));
    this.#reportProgress(true);
    return true;
  }

  async #sendDeposit(link: GatewayLink, connection: Connection): Promise<void> {
    if (this.device.getDepositDelayMs() === null) return;
    const step = await this.persistStep(await this.device.sendDeposit());
    if (step.frame) connection.send(encodeDeviceFrame(step.frame));
    if (step.retryAfterMs !== undefined) link.disconnect(step.retryAfterMs);
  }

  async #handleFrame(
    link: GatewayLink,
    connection: Connection,
    frame: Uint8Array,
  ): Promise<CastResult | null> {
    const { device } = this;
    const { stage, status } = device;
    let step: Step;
    try {
      step = await this.persistStep(await device.handleFrame(frame));
      if (step.needsAgreement) step = (await this.#seekAgreement(connection, frame)) ?? step;
    } catch (error) {
      if (!(error instanceof VerificationError)) throw error;
      console.info("Failing over to another server:", error);
      // One gateway must not cost the join its seat. Through two, a peer is sending the frame.
      this.#invalidFrameServers.add(device.gatewayName);
      if (this.#invalidFrameServers.size >= 2) {
        this.#invalidFrameServers.clear();
        await this.persistStep(await device.replaceJoin());
      }
      step = { retryAfterMs: 0 };
    }
    if (device.status && device.status !== status && !device.isActive && !step.result) {
      this.#onStatus?.(device.status);
    }
    // A new join after an exclusion needs new coefficients.
    const hasRejoined = device.stage === "joined" && stage !== "joined";
    if (device.status !== status || hasRejoined) void this.#prepareBallot(link);
    if (step.result || step.isFinalStatus) {
      link.close();
    } else if (step.retryAfterMs !== undefined) {
      if (step.frame) connection.send(encodeDeviceFrame(step.frame));
      link.disconnect(step.retryAfterMs, step.nextServer);
    } else {
      if (device.stage !== stage) link.retryPolicy.recordProgress();
      const isIdle = device.status !== null && !device.isActive;
      if (device.stage !== stage || isIdle) link.recordProgress(isIdle);
      if (step.frame) link.connection?.send(encodeDeviceFrame(step.frame));
      const { graceS } = this.lookup.manifest;
      link.progressTimeoutMs = computeProgressTimeoutMs(graceS, device.depositProof !== null);
      const remainingMs = device.getTimeUntilGraceEndMs();
      link.isGatewayBusy = device.isGatewayBusy;
      link.queuedTimeoutMs = computeQueuedTimeoutMs(remainingMs, link.progressTimeoutMs);
      link.provenUntilMs = performance.now() + device.getProvenWaitMs();
      // Neither wait is shorter on another gateway.
      const isQueued = step.waitReason === "queued" || step.waitReason === "set";
      link.expectFrame(step.nextFrameMs ?? DEFAULT_NEXT_FRAME_MS, isQueued);
      if (step.waitReason === "lobby") link.retryPolicy.recordProgress(); // The gateway has admitted the cast.
      if (step.waitReason === "queued" && !device.isActive) this.#onQueued?.();
      this.#reportProgress(true, step.waitReason);
    }
    return step.result ?? null;
  }

  /** Asks other servers at once. Returns the device's last step if enough agree with `frame`. */
  async #seekAgreement(gateway: Connection, frame: Uint8Array): Promise<Step | null> {
    const { device } = this;
    const previousProof = device.depositProof;
    const isProven = () => device.depositProof !== previousProof;
    const { servers, faultLimit } = this.lookup.manifest;
    const rotation = new ServerRotation(servers.filter(({ name }) => name !== gateway.server.name));
    const step = await this.#lookUpReceipt(
      rotation.listServers(Math.ceil(LOOK_UP_FACTOR * faultLimit)),
      HEDGE_DELAY_MS + CONNECT_ROUND_TRIP_COUNT * gateway.roundTripMs,
      isProven,
    );
    if (step || !isProven()) return step;
    device.gatewayName = gateway.server.name;
    return this.persistStep(await device.handleFrame(frame));
  }

  /** Returns the device's final step, or null once `isDone` or after the last reply. */
  async #lookUpReceipt(
    servers: Server[],
    timeoutMs: number,
    isDone = () => false,
  ): Promise<Step | null> {
    const { device } = this;
    const frame = encodeDeviceFrame(device.buildOpen());
    for await (const [server, reply] of iterateReplies(servers, frame, timeoutMs)) {
      device.gatewayName = server.name;
      try {
        const step = await this.persistStep(await device.handleLookUp(reply));
        if (step.result || step.isFinalStatus) return step;
        if (isDone()) break;
      } catch (error) {
        if (!(error instanceof VerificationError)) throw error;
      }
    }
    return null;
  }

  /** Precomputes in short slices, between which frames and a cast are processed. */
  async #prepareBallot(link: GatewayLink): Promise<void> {
    do await sleep(0);
    while (!link.isClosed && (await this.#serialize(() => this.device.prepareNextPart())));
  }

  /** Runs `operation` after all earlier ones, since calls to the device must not overlap. */
  #serialize<T>(operation: () => Promise<T>): Promise<T> {
    const result = this.#lastOperation.then(operation);
    this.#lastOperation = result.catch(() => undefined);
    return result;
  }

  #reportProgress(isConnected: boolean, reason: WaitReason = "idle"): void {
    const waitReason = reason === "idle" ? null : reason;
    this.#onProgress?.({ stage: this.device.stage, isConnected, waitReason });
  }
}
