import { manifest } from "../ui/site.ts";
import { translate } from "../ui/translation.ts";
import type { Region, Status } from "../client/api-types.ts";

/** A browser cannot connect to a live server whose certificate has expired. */
function isOnline({ is_live, is_certificate_expired }: Region["servers"][number]): boolean {
  return is_live && !is_certificate_expired;
}

export function ServersCard({ status }: { status: Status }) {
  const blocker = status.blocker_details.find(({ code }) => code === "no_majority");
  const counts = {
    count: status.regions.flatMap(({ servers }) => servers).filter(isOnline).length,
    total: manifest.servers.length,
    majority: blocker?.required_server_count ?? manifest.majority,
  };
  const hasQuorum = status.has_quorum;
  return (
    <section class="card">
      <h2>{translate("servers.title")}</h2>
      <div>
        <p class="figure">{translate(hasQuorum ? "servers.count" : "servers.too_few", counts)}</p>
        {!hasQuorum && <p>{translate("servers.no_quorum_text", counts)}</p>}
        {hasQuorum && counts.count >= counts.majority && (
          <p>{translate("servers.quorum_text", counts)}</p>
        )}
      </div>
      <ul class="regions">
        {status.regions.map((region) => (
          <RegionRow key={region.name} region={region} isKnown={hasQuorum} />
        ))}
      </ul>
    </section>
  );
}

/** Only a leader knows which servers are live, and there is none without a quorum. */
function RegionRow({ region, isKnown }: { region: Region; isKnown: boolean }) {
  const counts = { count: region.servers.filter(isOnline).length, total: region.servers.length };
  return (
    <li>
      <p class="row">
        <strong>{region.name}</strong>
        <span class="hint">{translate(isKnown ? "servers.count" : "servers.unknown", counts)}</span>
      </p>
      {isKnown && (
        <div class="servers" aria-hidden="true">
          {region.servers.map((server) => (
            <span
              key={server.name}
              title={server.name}
              class={isOnline(server) ? "online" : "offline"}
            />
          ))}
        </div>
      )}
    </li>
  );
}
