import { getItem } from "../src/arrays.ts";

/** Returns the upper median of `values`. */
export function computeMedian(values: number[]): number {
  return getItem(
    values.toSorted((left, right) => left - right),
    values.length >> 1,
  );
}
