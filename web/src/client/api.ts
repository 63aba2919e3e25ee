/** Requests to the public HTTP API. */

import * as z from "zod/mini";
import { bytesToHex } from "../bytes.ts";
import type { Server } from "../election/manifest.ts";
import { VerificationError } from "../errors.ts";
import { decodeJson } from "../serialization.ts";

const ErrorResponse = z.object({ error: z.string(), message: z.string() });
const MANIFEST_HEADER = "Ruvera-Manifest";
const ABSENCE_CODES = ["not_available", "no_receipt", "not_on_roll"];

/** A server has refused a request, for example because it is busy. */
export class ApiError extends Error {}

/**
 * Returns the JSON resource at `path`, or null if `server` says that it does not exist.
 *
 * Omit `manifestDigest` only if the server's status shows which election it runs. A `body` makes
 * the request a POST.
 */
export async function fetchResource<T>(
  server: Server,
  path: string,
  schema: z.ZodMiniType<T>,
  signal: AbortSignal,
  manifestDigest?: Uint8Array,
  body?: string,
): Promise<T | null> {
  const response = await fetch(server.url + path, {
    ...(body !== undefined && { method: "POST", body }),
    signal,
    credentials: "omit",
    cache: "no-store",
    redirect: "error",
  });
  const text = await response.text();
  if (manifestDigest && response.headers.get(MANIFEST_HEADER) !== bytesToHex(manifestDigest)) {
    throw new VerificationError(`server ${server.name} runs an election with another manifest`);
  }
  if (response.ok) return decodeJson(schema, text, `response to ${path}`);
  const { error, message } = decodeJson(ErrorResponse, text, `error response to ${path}`);
  if (ABSENCE_CODES.includes(error)) return null;
  throw new ApiError(`server ${server.name}: ${message}`);
}
