/** What a Device reports to its driver: a port of `ruvera.protocol.device_step`. */

import type { Server } from "../election/manifest.ts";
import type { Receipt, ReceiptDetails } from "../election/receipt.ts";
import type { DeviceFrame, RefusalReason, WaitReason } from "./frames.ts";

export type Stage = "idle" | "joined" | "dealt" | "confirmed" | "released" | "saved";
export type FailureReason = RefusalReason | "no_receipt" | "deposited";
export type CastResult =
  | { reason: "saved" | "already_voted"; receipt: Receipt; details: ReceiptDetails }
  | { reason: FailureReason };

/**
 * The driver's next actions, in order: persist `state`, send `frame`, report `result`.
 *
 * With `retryAfterMs` the driver then disconnects, and tries another server after that delay. It also
 * fails over if no frame arrives within `nextFrameMs` plus the round trip. `isFinalStatus` ends a
 * connection without a cast. With `needsAgreement` the driver first passes other servers' answers
 * to an Open to `handleLookUp`.
 */
export interface Step {
  state?: Uint8Array;
  frame?: DeviceFrame | null;
  result?: CastResult;
  retryAfterMs?: number;
  nextServer?: Server | undefined;
  nextFrameMs?: number;
  waitReason?: WaitReason;
  isFinalStatus?: boolean;
  needsAgreement?: boolean;
}

export interface FinalStep extends Step {
  result: CastResult;
}
