/**
 * Multiplication of long-lived generators, in batches.
 *
 * An affine addition takes 6 field multiplications if its inversion is shared with many others,
 * against 14 for noble's projective addition. See journal/decisions/browser-computation.md.
 */

import { type AffinePoint, normalizeZ } from "@noble/curves/abstract/curve.js";
import { getItem, zipArrays } from "../arrays.ts";
import { Point, Scalar } from "./group.ts";

export type Term = readonly [generator: Point, scalar: bigint];
/** As in noble, (0, 0) is the identity. No point of the curve has x = 0. */
type Affine = AffinePoint<bigint>;
type Pair = readonly [Affine, Affine];

// A larger table takes longer to build than it saves on one ballot.
const WINDOW_BITS = 6;
const ROW_COUNT = Math.ceil(Scalar.BITS / WINDOW_BITS);
const DIGIT_OFFSET = (1n << BigInt(WINDOW_BITS * ROW_COUNT)) - 1n;
const INVERSE_OF_TWO = (Scalar.ORDER + 1n) / 2n;
const { Fp } = Point;

const tableCache = new WeakMap<Point, Affine[][]>();
const firstRowCache = new WeakMap<Point, Affine[]>();

/**
 * Returns the table with `generator * (2 * digit - 63) * 64 ** row` at `[row][digit]`.
 *
 * Odd multiples exclude the identity, so every scalar takes the same additions, 0 and 1 included.
 */
export function getWindowTable(generator: Point): Affine[][] {
  const table = tableCache.get(generator) ?? buildRows([generator], ROW_COUNT);
  tableCache.set(generator, table);
  return table;
}

/** Returns, for each of `combinations`, the sum of `generator * scalar` over its terms. */
export function combineGenerators(combinations: readonly (readonly Term[])[]): Point[] {
  const selectEntries = ([generator, scalar]: Term) =>
    zipArrays(getWindowTable(generator), splitDigits(scalar)).map((pair) => getItem(...pair));
  return sumLists(combinations.map((terms) => terms.flatMap(selectEntries)));
}

/**
 * Returns the sum of `generator * scalar` over `terms`, by Straus's method.
 *
 * It needs only the first row of each table, and one chain of doublings for all terms.
 */
export function combineManyGenerators(terms: readonly Term[]): Point {
  const newGenerators = terms.map((term) => term[0]).filter((item) => !firstRowCache.has(item));
  for (const pair of zipArrays(newGenerators, buildRows(newGenerators, 1)))
    firstRowCache.set(...pair);
  const columns = terms.map(([generator, scalar]) => {
    const row = firstRowCache.get(generator) ?? [];
    return splitDigits(scalar).map((digit) => getItem(row, digit));
  });
  const windowSums = sumLists(
    Array.from({ length: ROW_COUNT }, (_, index) =>
      columns.map((column) => getItem(column, index)),
    ),
  );
  return windowSums.reduceRight((sum, windowSum) => {
    for (let bit = 0; bit < WINDOW_BITS; bit++) sum = sum.double();
    return sum.add(windowSum);
  });
}

/** Returns the first `rowCount` rows of the window table of each of `generators`, in one list. */
function buildRows(generators: readonly Point[], rowCount: number): Affine[][] {
  const doublings = generators.flatMap((point) =>
    Array.from({ length: WINDOW_BITS * rowCount }, (_, exponent) =>
      exponent === 0 ? point : (point = point.double()),
    ),
  );
  const powers = normalizeZ(Point, doublings).map((point) => point.toAffine());
  const getPower = (rowIndex: number, bit: number) => getItem(powers, rowIndex * WINDOW_BITS + bit);
  let rows = Array.from({ length: generators.length * rowCount }, (_, index) => [
    getPower(index, 0),
  ]);
  for (let bit = 1; bit < WINDOW_BITS; bit++) {
    const newEntries = addPairs(
      rows.map((row, rowIndex) => row.map((entry) => [entry, getPower(rowIndex, bit)])),
    );
    rows = rows.map((row, rowIndex) => row.concat(getItem(newEntries, rowIndex)));
  }
  return rows.map((row) => [...row.map(({ x, y }) => ({ x, y: Fp.ORDER - y })).reverse(), ...row]);
}

/** Returns one index into each table row. The indexed entries sum to `generator * scalar`. */
function splitDigits(scalar: bigint): number[] {
  let digits = Scalar.create((scalar + DIGIT_OFFSET) * INVERSE_OF_TWO);
  return Array.from({ length: ROW_COUNT }, () => {
    const digit = Number(BigInt.asUintN(WINDOW_BITS, digits));
    digits >>= BigInt(WINDOW_BITS);
    return digit;
  });
}

/** Returns the sum of each of `addendLists`, none of which may be empty. */
function sumLists(addendLists: Affine[][]): Point[] {
  while (addendLists.some((addends) => addends.length > 1)) {
    const pairSums = addPairs(addendLists.map(pairHalves));
    addendLists = addendLists.map((addends, index) => {
      const sums = getItem(pairSums, index);
      return sums.concat(addends.slice(2 * sums.length));
    });
  }
  return addendLists.map((addends) => Point.fromAffine(getItem(addends, 0)));
}

/** Mixes the two terms of a commitment, so that a value of 0 yields no identity as a partial sum. */
function pairHalves(addends: readonly Affine[]): Pair[] {
  const pairCount = addends.length >> 1;
  return addends
    .slice(0, pairCount)
    .map((left, index) => [left, getItem(addends, pairCount + index)]);
}

/** Returns the sum of each pair in `pairLists`, with one field inversion in total. */
function addPairs(pairLists: readonly Pair[][]): Affine[][] {
  const inverses = Fp.invertBatch(pairLists.flat().map(([left, right]) => Fp.sub(right.x, left.x)));
  let index = 0;
  return pairLists.map((pairs) => pairs.map((pair) => addPair(pair, getItem(inverses, index++))));
}

/** Returns `left + right`, where `inverse` is the inverse of `right.x - left.x` if one exists. */
function addPair([left, right]: Pair, inverse: bigint): Affine {
  if (left.x === right.x || left.x === 0n || right.x === 0n) {
    // The chord formula excludes equal points, opposite points and the identity.
    return Point.fromAffine(left).add(Point.fromAffine(right)).toAffine();
  }
  const slope = Fp.create((right.y - left.y) * inverse);
  const x = Fp.create(slope * slope - left.x - right.x);
  return { x, y: Fp.create(slope * (left.x - x) - left.y) };
}
