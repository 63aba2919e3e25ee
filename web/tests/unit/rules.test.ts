import { expect, test } from "vitest";
import type { QuestionResult } from "../../src/client/api-types.ts";
import {
  buildDecisionMessage,
  listFigureMessages,
  listRuleMessages,
} from "../../src/status/result-messages.ts";
import { computeQuorum, roundFraction, roundTurnout } from "../../src/status/rules.ts";
import { startPythonModule } from "../support/python.ts";
import { manifest } from "../support/vectors.ts";

interface ResultCase {
  question: Parameters<typeof buildDecisionMessage>[0];
  result: QuestionResult;
  messages: unknown[];
}

test("the status page explains each result as the certificate does", async () => {
  const module = startPythonModule("tests.page.result_cases", []);
  const cases = await module.receiveValue<ResultCase[]>();
  await module.stop();
  expect(new Set(cases.map(({ result }) => result.outcome.decision)).size).toBe(6);
  for (const { question, result, messages } of cases) {
    expect([
      buildDecisionMessage(question, result),
      ...listFigureMessages(question, result),
      ...listRuleMessages(question, result),
    ]).toEqual(messages);
  }
}, 60_000);

test.for([
  [16, 24, "2", "3", 0.667, 1],
  [1, 3, "1", "3", 0.3334, 2],
  [16, 24, "6667", "10000", 0.66667, 3],
  [1_000_001, 2_000_000, "1", "2", 0.500001, 4],
  [9_999, 10_000, "1", "1", 0.9999, 2],
  [0, 0, "1", "2", 0, 1],
] as const)(
  "%i of %i stays on its side of %s/%s",
  ([count, total, numerator, denominator, value, decimalCount]) => {
    expect(roundFraction(count, total, [numerator, denominator])).toEqual({ value, decimalCount });
  },
);

test("a quorum follows the electorate, and the turnout is not rounded up to any", () => {
  const [question] = manifest.questions;
  const rules: typeof question.rules = { ...question.rules, quorumFraction: ["1", "4"] };
  expect(computeQuorum(rules, 401)).toBe(101);
  expect(computeQuorum(question.rules, 401)).toBe(0);
  expect(roundTurnout([question, { rules }], 2_499, 10_000).value).toBe(0.2499);
});
