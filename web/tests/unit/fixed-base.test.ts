import { expect, test } from "vitest";
import {
  combineGenerators,
  combineManyGenerators,
  type Term,
} from "../../src/crypto/fixed-base.ts";
import {
  BASE,
  encodePoints,
  generateScalar,
  IDENTITY,
  Scalar,
  VALUE_GENERATOR,
} from "../../src/crypto/group.ts";

const SCALARS = [
  0n,
  1n,
  2n,
  63n,
  64n,
  1n << 255n,
  Scalar.ORDER - 1n,
  Scalar.ORDER,
  -1n,
  generateScalar(),
];

function expectEqualToNoble(combinations: Term[][]): void {
  const expected = combinations.map((terms) =>
    terms.reduce(
      (sum, [generator, scalar]) => sum.add(generator.multiplyUnsafe(Scalar.create(scalar))),
      IDENTITY,
    ),
  );
  expect(encodePoints(combineGenerators(combinations))).toEqual(encodePoints(expected));
  expect(encodePoints(combinations.map(combineManyGenerators))).toEqual(encodePoints(expected));
}

test("a batch with one and two terms equals noble's multiplication", () => {
  expectEqualToNoble(
    SCALARS.flatMap((left): Term[][] => [
      [[BASE, left]],
      ...SCALARS.map((right): Term[] => [
        [VALUE_GENERATOR, left],
        [BASE, right],
      ]),
    ]),
  );
});

test("equal points, opposite points and the identity are added correctly", () => {
  const negatedBase = BASE.negate();
  expectEqualToNoble(
    SCALARS.flatMap((scalar): Term[][] => [
      [
        [BASE, scalar],
        [BASE, scalar],
      ],
      [
        [BASE, scalar],
        [negatedBase, scalar],
      ],
      [
        [BASE, scalar + 2n],
        [negatedBase, scalar],
      ],
      [
        [BASE, scalar + (1n << 200n)],
        [negatedBase, scalar],
      ],
    ]),
  );
});

test("an empty batch yields no point", () => {
  expect(combineGenerators([])).toEqual([]);
});
