import { expect, test } from "vitest";
import { getItem } from "../../src/arrays.ts";
import { computeOptionOrder, toggleOption } from "../../src/voter/selection.ts";
import { createQuestion } from "../support/questions.ts";

const options = ["None", "A", "B", "Fixed", "C"];
const question = createQuestion(
  { options },
  { maxChoices: 2, exclusiveOptions: [0], shuffledOptions: [1, 2, 4] },
);

test("the six orders of three shuffled options are equally frequent, and the others stay put", () => {
  const counts = new Map<string, number>();
  for (let seed = 0; seed < 6000; seed++) {
    const order = computeOptionOrder(question, String(seed));
    expect([getItem(order, 2), getItem(order, 4), new Set(order).size]).toEqual([3, 0, 5]);
    counts.set(order.join(), (counts.get(order.join()) ?? 0) + 1);
  }
  expect([...counts.values()].map((count) => Math.abs(count - 1000) < 100)).toEqual(
    Array(6).fill(true),
  );
});

test.for([
  { answer: [4], option: 1, expected: [1, 4] },
  { answer: [1, 4], option: 1, expected: [4] },
  { answer: [1, 4], option: 0, expected: [0] },
  { answer: [0], option: 2, expected: [2] },
  { answer: [0], option: 0, expected: [] },
])("a click on $option changes $answer to $expected", ({ answer, option, expected }) => {
  expect(toggleOption(question, answer, option)).toEqual(expected);
});
