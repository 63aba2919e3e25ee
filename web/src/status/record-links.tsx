import { useState } from "preact/hooks";
import { getItem } from "../arrays.ts";
import { ServerRotation } from "../client/failover.ts";
import type { Server } from "../election/manifest.ts";
import { manifest } from "../ui/site.ts";
import { translate } from "../ui/translation.ts";

const SEARCH_TIMEOUT_MS = 30_000;
const rotation = new ServerRotation(manifest.servers);

function getRecordUrl(server: Server): string {
  return `${server.url}/v1/record`;
}

/** Finds a server that offers the record, and lets the browser download it: it may have gigabytes. */
async function downloadRecord(): Promise<void> {
  const href = await rotation.runHedged(async (server, signal) => {
    const response = await fetch(getRecordUrl(server), { signal, redirect: "error" });
    await response.body?.cancel();
    if (!response.ok) throw new Error(`server ${server.name} answered ${response.status}`);
    return response.url;
  }, AbortSignal.timeout(SEARCH_TIMEOUT_MS));
  // If this download breaks off, the next click uses another server.
  rotation.skipServer();
  Object.assign(document.createElement("a"), { href, download: "" }).click();
}

/** The certificate is one of the site's final files, so it is linked if `server` is undefined. */
export function RecordLinks({ server }: { server: Server | undefined }) {
  const [state, setState] = useState<"idle" | "searching" | "failed">("idle");
  const startDownload = async (event: Event) => {
    event.preventDefault();
    if (state === "searching") return;
    setState("searching");
    try {
      await downloadRecord();
      setState("idle");
    } catch {
      setState("failed");
    }
  };
  return (
    <div class="record">
      <p class="hint">{translate("result.verify")}</p>
      {!server && (
        <a class="button" href="final/certificate.html">
          {translate("result.certificate")}
        </a>
      )}
      <a
        class="button"
        href={getRecordUrl(server ?? getItem(manifest.servers, 0))}
        onClick={(event) => void startDownload(event)}
      >
        {translate("result.download")}
      </a>
      <div class="download-state" aria-live="polite">
        {state === "searching" && translate("loading.text")}
        {state === "failed" && <span class="error">{translate("result.download_failed")}</span>}
      </div>
    </div>
  );
}
