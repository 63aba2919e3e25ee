/** The files that `ruvera certificate` adds to the site, which outlive the tally servers. */

import * as z from "zod/mini";
import { bytesToHex } from "../bytes.ts";
import type { Manifest } from "../election/manifest.ts";
import { decodeJson } from "../serialization.ts";
import { CancellationCertificate, Certificate } from "./api-types.ts";

const FETCH_TIMEOUT_MS = 20_000;

/** Returns the content of final/`name`.json. Throws if it is missing or malformed. */
export async function fetchFinalFile<T>(
  siteUrl: string,
  name: string,
  schema: z.ZodMiniType<T>,
): Promise<T> {
  const path = `final/${name}.json`;
  const response = await fetch(siteUrl + path, {
    signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
    cache: "no-cache",
  });
  if (!response.ok) throw new Error(`${path} has the HTTP status ${response.status}`);
  return decodeJson(schema, await response.text(), path);
}

/** Returns the URL of the published record. Throws if the site has no link to it. */
export async function fetchRecordUrl(siteUrl: string): Promise<string> {
  const { url } = await fetchFinalFile(siteUrl, "record", z.object({ url: z.string() }));
  return new URL(url, `${siteUrl}final/`).href;
}

/** Throws unless the site has the certificate of the election of `manifest`. */
export async function fetchCertificate(
  manifest: Manifest,
  siteUrl: string,
): Promise<Certificate | CancellationCertificate> {
  const schema = z.union([Certificate, CancellationCertificate]);
  const certificate = await fetchFinalFile(siteUrl, "certificate", schema);
  const { manifest_digest } = "result" in certificate ? certificate.result : certificate;
  if (manifest_digest !== bytesToHex(manifest.digest)) {
    throw new Error("the site's final files belong to another election");
  }
  return certificate;
}
