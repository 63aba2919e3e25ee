import { manifest } from "../ui/site.ts";
import { translate } from "../ui/translation.ts";
import type { Region, Status } from "../client/api-types.ts";
import type { ElectionState } from "./snapshot.ts";

/** A browser cannot connect to a live server whose certificate it rejects. */
function isOnline(server: Region["servers"][number]): boolean {
  const isOutOfDate = server.is_certificate_expired || server.is_certificate_not_yet_valid;
  return server.is_live && !isOutOfDate && !server.certificate_defect;
}

/** Returns the message that compares the live servers with `requiredCount`, if one is true. */
function selectRequirement(status: Status, state: ElectionState, requiredCount: number) {
  const servers = status.regions.flatMap((region) => region.servers);
  const liveCount = servers.filter(({ is_live }) => is_live).length;
  if (!status.has_quorum || liveCount < requiredCount) {
    if (state === "unconfirmed") return null;
    if (state === "unavailable") return "servers.starting_text";
    if (state === "counting") return "servers.counting_outage_text";
    return state === "preparing" ? "servers.preparing_text" : "servers.outage_text";
  }
  const isVoting = state === "scheduled" || state === "open" || state === "grace";
  return isVoting && servers.filter(isOnline).length >= requiredCount
    ? "servers.quorum_text"
    : null;
}

export function ServersCard({ status, state }: { status: Status; state: ElectionState }) {
  // A cold start and the key generation need more servers than a commit.
  const requiredCount = Math.max(
    manifest.quorum,
    ...status.blocker_details.map((blocker) => blocker.required_server_count ?? 0),
  );
  const counts = {
    count: status.regions.flatMap(({ servers }) => servers).filter(isOnline).length,
    total: manifest.servers.length,
    // Stored translations have this name for the placeholder.
    majority: requiredCount,
  };
  const hasQuorum = status.has_quorum;
  const requirement = selectRequirement(status, state, requiredCount);
  return (
    <section class="card">
      <h2>{translate("servers.title")}</h2>
      <div>
        <p class="figure">{translate(hasQuorum ? "servers.count" : "servers.too_few", counts)}</p>
        {requirement && <p>{translate(requirement, counts)}</p>}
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
