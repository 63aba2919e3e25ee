import { expect, test } from "vitest";
import { describeRefusal, describeResult } from "../../src/worker/views.ts";

test.for([
  ["closed", "ended_unknown"],
  ["wrong_code", "revoked_unknown"],
  ["too_few_voters", "no_receipt"],
  ["not_open", "no_receipt"],
] as const)("the refusal %s never says that a dealt ballot is unsaved", ([refusal, reason]) => {
  for (const stage of ["dealt", "confirmed", "released"] as const) {
    expect(describeRefusal(refusal, stage)).toEqual({ kind: "failure", reason });
    expect(describeResult({ reason: refusal }, stage)).toEqual({ kind: "failure", reason });
  }
});

test.for([
  ["closed", "closed"],
  ["wrong_code", "revoked"],
] as const)("the refusal %s ends a cast without a deal as unsaved", ([refusal, reason]) => {
  expect(describeResult({ reason: refusal }, "idle")).toEqual({ kind: "failure", reason });
});
