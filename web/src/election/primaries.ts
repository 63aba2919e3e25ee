/** The servers that take the devices while the load allows it (`ruvera.election.primaries`). */

import type { Manifest, Server } from "./manifest.ts";

const PRIMARY_COUNT = 32;
const PRIMARY_TURN_S = 300;

/** Returns the primaries of `region` at the Unix time `timeS`. */
export function listPrimaries(
  manifest: Pick<Manifest, "servers" | "faultLimit">,
  region: number,
  timeS: number,
): Server[] {
  const regionCount = new Set(manifest.servers.map((server) => server.region)).size;
  const count = Math.ceil(Math.max(PRIMARY_COUNT, 3 * manifest.faultLimit + 1) / regionCount);
  const servers = manifest.servers.filter((server) => server.region === region);
  const offset = (Math.floor(timeS / PRIMARY_TURN_S) * count) % servers.length;
  return [...servers.slice(offset), ...servers.slice(0, offset)].slice(0, count);
}
