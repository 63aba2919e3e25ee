/** What the sequence of the page's field operations reveals about its answers. */

import { expect, test, vi } from "vitest";
import { PreparedBallot } from "../../src/crypto/ballot.ts";
import { CommitmentKey } from "../../src/crypto/commitments.ts";
import { buildConstraints, encodeAnswers } from "../../src/election/ballot-layout.ts";
import type { Answers } from "../../src/election/question.ts";
import { createQuestion } from "../support/questions.ts";
import { election } from "../support/vectors.ts";

const operations = vi.hoisted((): PropertyKey[] => []);

// Builds the curve on a field that records each call, noble's own point arithmetic included.
vi.mock("@noble/curves/secp256k1.js", async (importOriginal) => {
  const { secp256k1 } = await importOriginal<typeof import("@noble/curves/secp256k1.js")>();
  const { weierstrass } = await import("@noble/curves/abstract/weierstrass.js");
  const field = secp256k1.Point.Fp;
  const names = [
    ...Object.keys(field),
    ...Object.getOwnPropertyNames(Object.getPrototypeOf(field)),
  ];
  const members = names.map((name) => {
    const member: unknown = Reflect.get(field, name);
    if (typeof member !== "function") return [name, member];
    const recordCall = (...values: unknown[]): unknown => {
      operations.push(name);
      return Reflect.apply(member, field, values);
    };
    return [name, recordCall];
  });
  const Point = weierstrass(secp256k1.Point.CURVE(), {
    Fp: Object.fromEntries(members) as typeof field,
  });
  return { secp256k1: { ...secp256k1, Point } };
});

const questions = [
  createQuestion({ options: ["For", "Against", "Abstain"] }),
  createQuestion(
    { options: ["A", "B", "C", "D", "None"] },
    { minChoices: 0, maxChoices: 3, exclusiveOptions: [4] },
  ),
];
const constraints = buildConstraints(questions);
const key = new CommitmentKey(election.electionKey, constraints.witnessSize);

function recordOperations(answers: Answers): string {
  const preparedBallot = new PreparedBallot(key, constraints, new Uint8Array(32));
  operations.length = 0;
  preparedBallot.sealBallot(encodeAnswers(questions, answers));
  return operations.map(String).join();
}

test("all answers make the same field operations in the same order", () => {
  const ballots = [0, 1, 2].flatMap((option) =>
    [[], [0], [1, 3], [0, 1, 2], [4]].map((answer) => [[option], answer]),
  );
  const traces = ballots.map(recordOperations);
  expect(traces[0]).toMatch(/mul,.*invertBatch/);
  expect(new Set(traces).size).toBe(1);
});

test("a prepared ballot serves one ballot, even for equal answers", () => {
  const preparedBallot = new PreparedBallot(key, constraints, new Uint8Array(32));
  const slotValues = encodeAnswers(questions, [[0], []]);
  preparedBallot.sealBallot(slotValues);
  expect(() => preparedBallot.sealBallot(slotValues)).toThrow("already called");
});
