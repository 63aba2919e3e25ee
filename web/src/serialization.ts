/** Schemas for the MessagePack and JSON formats of `ruvera.serialization`. */

import { decode, encode } from "@msgpack/msgpack";
import { base64 } from "@scure/base";
import * as z from "zod/mini";
import { $constructor, type $ZodTypeDef } from "zod/v4/core";
import { VerificationError } from "./errors.ts";

export type BytesSchema = z.ZodMiniType<Uint8Array>;

interface GuardDefinition extends $ZodTypeDef {
  isValid: (value: unknown) => boolean;
}

const MiniType: $constructor<z.ZodMiniType> = z.ZodMiniType;
const Guard = $constructor<z.ZodMiniType, GuardDefinition>("Guard", (schema, definition) => {
  MiniType.init(schema, definition);
  schema._zod.parse = (payload) => {
    if (!definition.isValid(payload.value))
      payload.issues.push({ code: "custom", input: payload.value });
    return payload;
  };
});

/** Equals `z.custom`, but zod encodes a schema with checks in two passes, and this one has none. */
function defineGuard<T>(isValid: GuardDefinition["isValid"]): z.ZodMiniType<T, T> {
  return new Guard({ type: "custom", isValid }) as z.ZodMiniType<T, T>;
}

function defineFixedBytes(size: number) {
  return defineGuard<Uint8Array>((value) => value instanceof Uint8Array && value.length === size);
}

export const Bytes = defineGuard<Uint8Array>((value) => value instanceof Uint8Array);
export const Bytes32 = defineFixedBytes(32);
export const Signature = defineFixedBytes(64);
export const Index = defineGuard<number>(
  (value) => typeof value === "number" && Number.isInteger(value) && value >= 0 && value < 2 ** 31,
);
export const Term = z.int().check(z.gte(0), z.lt(2 ** 53));
export const Base64Bytes = z.codec(z.base64(), Bytes, {
  decode: (text) => base64.decode(text),
  encode: (data) => base64.encode(data),
});

/** Defines an object that is encoded as the array of its fields, in the order of `shape`. */
export function defineRecord<Shape extends Record<string, z.ZodMiniType>>(shape: Shape) {
  type Value = { [Name in keyof Shape]: z.output<Shape[Name]> };
  const names = Object.keys(shape);
  const fields = z.tuple(Object.values(shape) as [z.ZodMiniType]);
  const record = defineGuard<Value>(
    (value) => value instanceof Object && names.every((name) => name in value),
  );
  const codec = z.codec(fields, record, {
    decode: (values) =>
      Object.fromEntries(names.map((name, index) => [name, values[index]])) as Value,
    encode: (value) => names.map((name) => value[name]) as [unknown],
  });
  return Object.assign(codec, { shape });
}

/** Defines a decoder of a record's first fields, which ignores those that follow. */
export function defineRecordPrefix<Shape extends Record<string, z.ZodMiniType>>(shape: Shape) {
  const takePrefix = (value: unknown) =>
    (Array.isArray(value) ? value.slice(0, Object.keys(shape).length) : value) as [unknown];
  return z.pipe(z.transform(takePrefix), defineRecord(shape));
}

function parseUntrusted<T>(
  schema: z.ZodMiniType<T>,
  readValue: () => unknown,
  description: string,
): T {
  try {
    return schema.parse(readValue());
  } catch (error) {
    throw new VerificationError(`malformed ${description}`, { cause: error });
  }
}

/** Returns the value in the MessagePack `data`, or throws VerificationError. */
export function decodeMessage<T>(
  schema: z.ZodMiniType<T>,
  data: Uint8Array,
  description: string,
): T {
  // Without a limit, a five-byte array header could allocate 2**32 items.
  return parseUntrusted(schema, () => decode(data, { maxArrayLength: data.length }), description);
}

/** Returns the value in the JSON `text`, or throws VerificationError. */
export function decodeJson<T>(schema: z.ZodMiniType<T>, text: string, description: string): T {
  return parseUntrusted(schema, () => JSON.parse(text), description);
}

export function encodeMessage<T>(schema: z.ZodMiniType<T>, value: NoInfer<T>): Uint8Array {
  return encode(z.encode(schema, value)).slice();
}
