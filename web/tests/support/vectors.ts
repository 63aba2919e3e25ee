import { base64 } from "@scure/base";
import vectors from "../../../tests/page/vectors.json";
import { getItem } from "../../src/arrays.ts";
import { decodePoint } from "../../src/crypto/group.ts";
import { parseCode } from "../../src/election/credentials.ts";
import { Manifest } from "../../src/election/manifest.ts";
import { ElectionContext } from "../../src/protocol/context.ts";

export { vectors };
export const peerElection = await loadElection(vectors);
export const depositElection = await loadElection(vectors.deposits);
export const { manifest, election, credential } = peerElection;

async function loadElection(source: typeof vectors | typeof vectors.deposits) {
  const manifest = Manifest.parse(source.manifest);
  const election = new ElectionContext(manifest, decodePoint(base64.decode(source.electionKey)));
  const credential = await parseCode(source.device.code, manifest.electionId);
  const cases = source.device.cases.map((item) => ({
    ...item,
    state: base64.decode(getItem(source.device.states, item.stateIndex)),
  }));
  return { manifest, election, credential, cases };
}

/** Returns the stored state and the first server frame of the device vector `name`. */
export function getDeviceVector(name: string): { state: Uint8Array; frame: Uint8Array } {
  const cases = [...peerElection.cases, ...depositElection.cases];
  const { state, frames } = getItem(
    cases.filter((vector) => vector.name === name),
    0,
  );
  return { state, frame: base64.decode(getItem(frames, 0)) };
}
