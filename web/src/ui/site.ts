/** The manifest and the translations that `ruvera page` embeds in each HTML page. */

import * as z from "zod/mini";
import { Manifest } from "../election/manifest.ts";
import { decodeJson } from "../serialization.ts";

const Translation = z.object({
  language: z.string(),
  name: z.string(),
  direction: z.enum(["ltr", "rtl"]),
  is_machine_translated: z.boolean(),
  messages: z.record(z.string(), z.string()),
});
const Site = z.object({ manifest: Manifest, translations: z.tuple([Translation], Translation) });

const site = decodeJson(Site, document.getElementById("site")?.textContent ?? "", "site data");

export const siteUrl = new URL(".", location.href).href;
export const translations = site.translations;
export const manifest: Manifest = {
  ...site.manifest,
  // The worker cannot resolve the relative URLs of a local site.
  servers: site.manifest.servers.map((server) => ({
    ...server,
    url: new URL(server.url, siteUrl).href.replace(/\/$/, ""),
  })),
};
