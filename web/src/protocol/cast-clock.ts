/** A device's view of time: a port of `ruvera.protocol.cast_clock`. */

import type { DeviceState } from "./device-state.ts";
import type { Welcome } from "./frames.ts";

export const CAST_TIMEOUT_MS = 285_000;
// A recovery may drop a receipt or a deposit, and takes longer than this.
export const RECENT_RECEIPT_MS = 15_000;
// A voter who began in time by the device's clock may be this late by a gateway's.
const CLOCK_TOLERANCE_MS = 5000;
const MIN_CLOCK_STEP_MS = 1000;

/** The gateways' unproven times. Unlike a CastClock, they outlast the load of a stored state. */
export class StatedClock {
  /** The largest differences of a stated time from `Date.now` and `performance.now`. */
  #wallOffsetMs = -Infinity;
  #timerOffsetMs = -Infinity;

  /** Records a gateway's Unix time. No statement retracts a later time. */
  recordTime(timeMs: number): void {
    this.#wallOffsetMs = Math.max(this.#wallOffsetMs, timeMs - Date.now());
    this.#timerOffsetMs = Math.max(this.#timerOffsetMs, timeMs - performance.now());
  }

  /**
   * Returns how far `Date.now` is behind any stated time, or 0 within CLOCK_TOLERANCE_MS.
   *
   * The timer stops during a sleep, and the wall clock can step, so both age each statement.
   */
  getLagMs(): number {
    const timerLagMs = performance.now() + this.#timerOffsetMs - Date.now();
    const lagMs = Math.max(this.#wallOffsetMs, timerLagMs);
    return lagMs > CLOCK_TOLERANCE_MS ? lagMs : 0;
  }
}

/** Updates the times in `state`, which the caller persists. */
export class CastClock {
  #castStartedMs: number;
  /** When this page got the choice, by `Date.now`. Unlike `cast_at_s`, it never moves. */
  #chosenAtMs = -Infinity;

  constructor(private readonly state: DeviceState) {
    const castAgeMs = Math.max(Date.now() - 1000 * (state.cast_at_s ?? Infinity), 0);
    this.#castStartedMs = performance.now() - castAgeMs;
  }

  /**
   * Starts the deadline at `timeMs`, on the clock of `performance.now`.
   *
   * `wallTimeMs` is the same instant by `Date.now`, which also counts a sleep since then.
   */
  startCast(timeMs = performance.now(), wallTimeMs = Date.now()): void {
    const castAtMs = Date.now() - (performance.now() - timeMs);
    this.#castStartedMs = timeMs;
    this.#chosenAtMs = Math.min(wallTimeMs, castAtMs);
    this.state.cast_at_s = castAtMs / 1000;
  }

  /**
   * Returns the time since the cast, across reloads, from 0 to CAST_TIMEOUT_MS.
   *
   * A running cast follows the monotonic clock, so that gateways and the driver share one deadline.
   */
  getCastDurationMs(): number {
    if (this.state.cast_at_s === null) return 0;
    return Math.min(Math.round(performance.now() - this.#castStartedMs), CAST_TIMEOUT_MS);
  }

  /**
   * Returns an upper bound on the time since the member confirmed the choice.
   *
   * The monotonic clock stops during a sleep, and the wall clock can step. After a reload, no timer
   * shows such a step, so the bound is infinite.
   */
  getMaxChoiceAgeMs(): number {
    const durationMs = this.getCastDurationMs();
    if (durationMs >= CAST_TIMEOUT_MS) return Infinity;
    return Math.max(Date.now() - this.#chosenAtMs, durationMs);
  }

  /** Moves `cast_at_s` if the wall clock has stepped during the cast. Returns whether it has. */
  correctCastTime(): boolean {
    const { state } = this;
    if (state.cast_at_s === null) return false;
    const castAtMs = Date.now() - this.getCastDurationMs();
    if (Math.abs(castAtMs - 1000 * state.cast_at_s) < MIN_CLOCK_STEP_MS) return false;
    state.cast_at_s = castAtMs / 1000;
    return true;
  }

  /** Returns when the voter first opened the ballot. If that is unknown, it is now. */
  getBeginTimeS(): number {
    return (this.state.began_at_s ??= Date.now() / 1000);
  }

  /** Returns whether the voter began before `closesAtS`, by a Welcome or by this clock. */
  hasBegunInTime(closesAtS: number): boolean {
    return this.getBeginTimeS() < closesAtS || this.state.began_in_time;
  }

  /** Compares durations, which an offset of the device's clock does not change. */
  hasBegunLate({ timeUntilCloseMs }: Welcome, closesAtS: number): boolean {
    const beganAtS = this.getBeginTimeS();
    const latenessMs = -timeUntilCloseMs - (Date.now() - 1000 * beganAtS);
    const toleranceMs = beganAtS < closesAtS ? CLOCK_TOLERANCE_MS : 0;
    return !this.state.began_in_time && latenessMs > toleranceMs;
  }
}

/** Returns whether no recovery can have completed since the Unix time `timeMs`. */
export function isRecent(timeMs: number): boolean {
  const ageMs = Math.round(Date.now() - timeMs);
  return ageMs >= 0 && ageMs < RECENT_RECEIPT_MS;
}
