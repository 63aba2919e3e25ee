/** Every pair of an election's state and a member's state. */

import { describe, expect, test } from "vitest";
import { deriveScreenState, type ElectionState } from "../../src/voter/screen-state.ts";
import {
  describeDeposit,
  type MemberRecord,
  type ReceiptView,
  type SessionView,
} from "../../src/worker/views.ts";

const PHASES = [null, "before_opening", "open", "grace", "closed", "cancelled"] as const;
const INTERRUPTIONS = [null, "unreachable", "outage", "recovery", "waived", "rollback"] as const;
const RECORDS: MemberRecord[] = ["unknown", "none", "deposit", "final_deposit"];
const FAILURES = [
  ...["no_receipt", "not_open", "closed", "ended", "too_late", "revoked", "postal"],
  ...["cancelled", "dropped", "storage", "internal"],
].map((reason) => ({ kind: "failure", reason }) as SessionView);
const receipt = {} as ReceiptView;
const VIEWS: SessionView[] = [
  { kind: "code" },
  { kind: "loading" },
  { kind: "ballot" },
  { kind: "casting", stage: "joined", isConnected: true, waitReason: null },
  { kind: "other_tab", hasChoice: false },
  { kind: "deposited", countedBallot: "own" },
  { kind: "pending_deposit", canVoteAgain: true },
  { kind: "pending_deposit", canVoteAgain: false },
  { kind: "saved", receipt },
  { kind: "other_ballot", receipt },
  { kind: "already_voted", receipt },
  ...FAILURES,
];
const OPEN: ElectionState = { phase: "open", interruption: null, remainingS: 3600 };

const elections = PHASES.flatMap((phase) =>
  INTERRUPTIONS.map((interruption) => ({ ...OPEN, phase, interruption })),
);

describe.for(elections)("phase $phase, interruption $interruption", (election) => {
  const { phase, interruption } = election;
  const isClosingTimeFinal = [null, "unreachable", "outage"].includes(interruption);
  const isAfterClosingTime = phase === "grace" || phase === "closed";

  test("no screen contradicts the election or the member's record", () => {
    for (const [view, record] of VIEWS.flatMap((item) => RECORDS.map((r) => [item, r] as const))) {
      const screen = deriveScreenState(election, view, record);
      const label = JSON.stringify([view, record]);
      const reason = view.kind === "failure" ? view.reason : null;
      if (phase === "cancelled") {
        expect(screen, label).toEqual(
          view.kind === "code"
            ? { view, notices: ["code.period.cancelled"], canVoteAgain: false }
            : { view: { kind: "failure", reason: "cancelled" }, notices: [], canVoteAgain: false },
        );
        continue;
      }
      const isPaperOnly = reason === "postal" && isAfterClosingTime && isClosingTimeFinal;
      expect(screen.view, label).toEqual(isPaperOnly ? { ...view, reason: "postal_closed" } : view);
      const hasPeriodNotice = view.kind === "code" && isClosingTimeFinal && phase !== "open";
      expect(screen.notices, label).toEqual(
        [
          interruption && `advice.${interruption}`,
          hasPeriodNotice && phase && `code.period.${phase}`,
          view.kind === "ballot" && phase === "grace" && "ballot.grace",
          view.kind === "ballot" && record !== "none" && `ballot.record.${record}`,
        ].filter(Boolean),
      );
      const isUncounted =
        view.kind === "deposited" ||
        (view.kind === "pending_deposit" && view.canVoteAgain) ||
        reason === "dropped";
      expect(screen.canVoteAgain, label).toBe(
        reason === "no_receipt" || (isUncounted && phase !== "closed"),
      );
    }
  });
});

test.for([
  [301, true],
  [300, false],
] as const)("K753: with %i s left, a deposit advises a vote in five minutes: %s", (parameters) => {
  const [remainingS, expected] = parameters;
  const view = { kind: "deposited", countedBallot: "own" } as const;
  expect(deriveScreenState({ ...OPEN, remainingS }, view, "none").canVoteAgain).toBe(expected);
});

test.for([
  { isFinal: true, isOwn: true, isSoleBallot: false, isConfirmed: true, expected: "own" },
  { isFinal: true, isOwn: false, isSoleBallot: false, isConfirmed: true, expected: "other" },
  { isFinal: true, isOwn: true, isSoleBallot: true, isConfirmed: false, expected: "other" },
  { isFinal: false, isOwn: true, isSoleBallot: true, isConfirmed: true, expected: "own" },
  { isFinal: false, isOwn: true, isSoleBallot: false, isConfirmed: true, expected: "either" },
  { isFinal: false, isOwn: false, isSoleBallot: false, isConfirmed: true, expected: "either" },
  { isFinal: false, isOwn: true, isSoleBallot: true, isConfirmed: false, expected: "either" },
])("K753: the ballot that a deposit counts: %o", ({ isConfirmed, expected, ...fields }) => {
  const proof = { digest: new Uint8Array(32), ...fields };
  expect(describeDeposit(proof, isConfirmed).countedBallot).toBe(expected);
});
