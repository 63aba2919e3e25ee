import { base64 } from "@scure/base";
import vectors from "../../../tests/page/vectors.json";
import { getItem } from "../../src/arrays.ts";
import { decodePoint } from "../../src/crypto/group.ts";
import { parseCode } from "../../src/election/credentials.ts";
import { Manifest } from "../../src/election/manifest.ts";
import { ElectionContext } from "../../src/protocol/context.ts";

export { vectors };
export const manifest = Manifest.parse(vectors.manifest);
export const election = new ElectionContext(
  manifest,
  decodePoint(base64.decode(vectors.electionKey)),
);
export const credential = await parseCode(vectors.device.code, manifest.electionId);

/** Returns the stored state and the first server frame of the device vector `name`. */
export function getDeviceVector(name: string): { state: Uint8Array; frame: Uint8Array } {
  const { stateIndex, frames } = getItem(
    vectors.device.cases.filter((vector) => vector.name === name),
    0,
  );
  return {
    state: base64.decode(getItem(vectors.device.states, stateIndex)),
    frame: base64.decode(getItem(frames, 0)),
  };
}
