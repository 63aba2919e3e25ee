/** The schemas and the scalar encoding that replace a library's slower ones. */

import { expect, test } from "vitest";
import * as z from "zod/mini";
import { concatBytes } from "../../src/bytes.ts";
import { encodeScalars, Scalar } from "../../src/crypto/group.ts";
import { Bytes, Bytes32, defineRecord, Index, Signature } from "../../src/serialization.ts";

const VALUES: unknown[] = [
  ...[0, 1, 10, 11, -1, 0.5, 2 ** 31 - 1, 2 ** 31, NaN, Infinity, 1n, "1", true, null, undefined],
  ...[0, 31, 32, 33, 64].flatMap((size) => [new Uint8Array(size), Array(size), "x".repeat(size)]),
];
const ZodBytes = z.instanceof(Uint8Array);

test.for<[string, z.ZodMiniType, z.ZodMiniType]>([
  ["Bytes", Bytes, ZodBytes],
  ["Bytes32", Bytes32, ZodBytes.check(z.length(32))],
  ["Signature", Signature, ZodBytes.check(z.length(64))],
  ["Index", Index, z.int().check(z.gte(0), z.lt(2 ** 31))],
  ["Index with a further check", Index.check(z.lte(10)), z.int().check(z.gte(0), z.lte(10))],
])("%s decodes and encodes the same values as zod's own schema", ([, schema, reference]) => {
  const expected = VALUES.filter((value) => reference.safeParse(value).success);
  const record = defineRecord({ value: schema });
  expect(VALUES.filter((value) => record.safeParse([value]).success)).toEqual(expected);
  expect(VALUES.filter((value) => z.safeEncode(record, { value }).success)).toEqual(expected);
});

test("encodeScalars gives noble's bytes at the boundaries of words and of the order", () => {
  const scalars = [0n, 2n ** 64n, 2n ** 128n, 2n ** 192n, Scalar.ORDER, 2n ** 512n].flatMap(
    (scalar) => [scalar - 1n, scalar, scalar + 1n],
  );
  const expected = scalars.map((scalar) => Scalar.toBytes(Scalar.create(scalar)));
  expect(encodeScalars(scalars)).toEqual(concatBytes(...expected));
});
