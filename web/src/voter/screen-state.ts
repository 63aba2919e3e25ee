/** What the voter page says, for each pair of the election's state and the member's. */

import type { Period } from "../protocol/frames.ts";
import type { MemberRecord, SessionView } from "../worker/views.ts";

// The time after which a member without a receipt is told to vote again.
const RECEIPT_TIMEOUT_S = 300;

/** Why no ballot can be saved now, or why the election's state is unknown. */
export type Interruption = "unreachable" | "outage" | "recovery" | "waived" | "rollback";

export interface ElectionState {
  /** Null while it is unknown. */
  phase: Period | "cancelled" | null;
  interruption: Interruption | null;
  /** Until the end of the grace, by the device's clock. */
  remainingS: number;
}

export interface ScreenState {
  view: SessionView;
  /** The message keys of the warnings below the heading. */
  notices: NoticeKey[];
  /** Whether the screen may tell the member to vote again. */
  canVoteAgain: boolean;
}

type NoticeKey =
  | `advice.${Interruption}`
  | `ballot.record.${Exclude<MemberRecord, "none">}`
  | `code.period.${Exclude<Period, "open"> | "cancelled"}`
  | "ballot.grace";

export function deriveScreenState(
  election: ElectionState,
  view: SessionView,
  record: MemberRecord,
): ScreenState {
  const { phase, interruption } = election;
  if (phase === "cancelled") {
    return view.kind === "code"
      ? { view, notices: ["code.period.cancelled"], canVoteAgain: false }
      : { view: { kind: "failure", reason: "cancelled" }, notices: [], canVoteAgain: false };
  }
  const notices: NoticeKey[] = interruption ? [`advice.${interruption}`] : [];
  // The officer may restore an extension that the ledger has lost.
  const isPaused = interruption !== null && !["unreachable", "outage"].includes(interruption);
  if (view.kind === "code" && phase && phase !== "open" && !isPaused) {
    notices.push(`code.period.${phase}`);
  }
  if (view.kind === "ballot" && phase === "grace") notices.push("ballot.grace");
  if (view.kind === "ballot" && record !== "none") notices.push(`ballot.record.${record}`);
  const isPostal = view.kind === "failure" && view.reason === "postal";
  const isPostalClosed = isPostal && (phase === "grace" || phase === "closed") && !isPaused;
  return {
    view: isPostalClosed ? { kind: "failure", reason: "postal_closed" } : view,
    notices,
    canVoteAgain: canVoteAgain(election, view),
  };
}

function canVoteAgain({ phase, remainingS }: ElectionState, view: SessionView): boolean {
  const isClosed = phase === "closed";
  switch (view.kind) {
    case "deposited":
      return !isClosed && remainingS > RECEIPT_TIMEOUT_S;
    case "pending_deposit":
      return !isClosed && view.canVoteAgain;
    case "failure":
      // One gateway can state a false close. The worker replaces "no_receipt" at a proven one.
      return view.reason === "no_receipt" || (view.reason === "dropped" && !isClosed);
    default:
      return false;
  }
}
