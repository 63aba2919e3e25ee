/** Returns `items[index]`, or throws RangeError if `index` is out of bounds. */
export function getItem<T>(items: readonly T[], index: number): T {
  const item = items[index];
  if (item === undefined) {
    throw new RangeError(`index ${index} is outside an array of length ${items.length}`);
  }
  return item;
}

/** Pairs each item of `left` with the item of `right` at the same index. */
export function zipArrays<L, R>(left: readonly L[], right: readonly R[]): [L, R][] {
  return left.map((item, index) => [item, getItem(right, index)]);
}

export function hasDuplicates(values: readonly number[]): boolean {
  return new Set(values).size !== values.length;
}

export function areArraysEqual(left: readonly number[], right: readonly number[]): boolean {
  return left.length === right.length && left.every((value, index) => value === right[index]);
}

export function isStrictlyAscending(values: readonly number[]): boolean {
  return values.slice(1).every((value, index) => value > getItem(values, index));
}
