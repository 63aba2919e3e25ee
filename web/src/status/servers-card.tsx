import { manifest } from "../ui/site.ts";
import { translate } from "../ui/translation.ts";
import type { Region, Status } from "./snapshot.ts";

export function ServersCard({ status }: { status: Status }) {
  const counts = {
    count: status.live_server_count,
    total: manifest.servers.length,
    majority: manifest.majority,
  };
  const hasQuorum = status.has_quorum;
  return (
    <section class="card">
      <h2>{translate("servers.title")}</h2>
      <div>
        <p class="figure">{translate(hasQuorum ? "servers.count" : "servers.no_quorum", counts)}</p>
        <p>{translate(hasQuorum ? "servers.quorum_text" : "servers.no_quorum_text", counts)}</p>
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
  const counts = { count: region.live_server_count, total: region.servers.length };
  return (
    <li>
      <p class="row">
        <strong>{region.name}</strong>
        <span class="hint">{translate(isKnown ? "servers.count" : "servers.unknown", counts)}</span>
      </p>
      {isKnown && (
        <div class="servers" aria-hidden="true">
          {region.servers.map(({ name, is_live }) => (
            <span key={name} title={name} class={is_live ? "online" : "offline"} />
          ))}
        </div>
      )}
    </li>
  );
}
