import { useEffect, useState } from "preact/hooks";
import { ServerRotation } from "../client/failover.ts";
import { fetchRecordUrl } from "../client/final-data.ts";
import type { Server } from "../election/manifest.ts";
import { manifest, siteUrl, translations } from "../ui/site.ts";
import { translate, translation } from "../ui/translation.ts";

const SEARCH_TIMEOUT_MS = 30_000;
const DEFAULT_CERTIFICATE_URL = "final/certificate.html";
const rotation = new ServerRotation(manifest.servers);

function getRecordUrl(server: Server): string {
  return `${server.url}/v1/record`;
}

/** Returns the record's URL on a server that offers it now. */
async function findServerRecord(): Promise<string> {
  const url = await rotation.runHedged(async (server, signal) => {
    const response = await fetch(getRecordUrl(server), { signal, redirect: "error" });
    await response.body?.cancel();
    if (!response.ok) throw new Error(`server ${server.name} answered ${response.status}`);
    return response.url;
  }, AbortSignal.timeout(SEARCH_TIMEOUT_MS));
  // If this download breaks off, the next click uses another server.
  rotation.skipServer();
  return url;
}

/** `server` reported the result. It is undefined for the result in the site's final files. */
export function RecordLinks({ server }: { server: Server | undefined }) {
  return (
    <div class="record">
      <p class="hint">{translate("result.verify")}</p>
      {server ? <ServerRecordLink server={server} /> : <FinalLinks />}
    </div>
  );
}

/** Returns the certificate in the page's language, if it is not the site's default one. */
async function findCertificateUrl(): Promise<string> {
  if (translation === translations[0]) return DEFAULT_CERTIFICATE_URL;
  const url = `final/certificate-${translation.language}.html`;
  // `ruvera certificate --translation` may have chosen other languages.
  return (await fetch(url, { method: "HEAD" })).ok ? url : DEFAULT_CERTIFICATE_URL;
}

export function FinalLinks() {
  const [certificateUrl, setCertificateUrl] = useState(DEFAULT_CERTIFICATE_URL);
  useEffect(() => {
    findCertificateUrl().then(setCertificateUrl, console.info);
  }, [translation]);
  const [recordUrl, setRecordUrl] = useState<string | null>();
  useEffect(() => {
    void fetchRecordUrl(siteUrl)
      .catch(() => null)
      .then(setRecordUrl);
  }, []);
  return (
    <>
      <a class="button" href={certificateUrl}>
        {translate("result.certificate")}
      </a>
      {recordUrl && (
        <a class="button" href={recordUrl} download="">
          {translate("result.download")}
        </a>
      )}
      {recordUrl === null && <p>{translate("result.no_record")}</p>}
    </>
  );
}

/** Lets the browser download the record, since it may have gigabytes. */
function ServerRecordLink({ server }: { server: Server }) {
  const [state, setState] = useState<"idle" | "searching" | "failed">("idle");
  const startDownload = async (event: Event) => {
    event.preventDefault();
    if (state === "searching") return;
    setState("searching");
    try {
      // The final files may have replaced the servers since this page was loaded.
      const href = await fetchRecordUrl(siteUrl).catch(findServerRecord);
      Object.assign(document.createElement("a"), { href, download: "" }).click();
      setState("idle");
    } catch {
      setState("failed");
    }
  };
  return (
    <>
      <a class="button" href={getRecordUrl(server)} onClick={(event) => void startDownload(event)}>
        {translate("result.download")}
      </a>
      <div class="download-state" aria-live="polite">
        {state === "searching" && translate("loading.text")}
        {state === "failed" && <span class="error">{translate("result.download_failed")}</span>}
      </div>
    </>
  );
}
