/** Runs the worker's computation on the main thread, the only one that DevTools can throttle. */

import { base64 } from "@scure/base";
import { JsonProvenEntry } from "../src/election/checkpoint.ts";
import { parseCode } from "../src/election/credentials.ts";
import { Manifest } from "../src/election/manifest.ts";
import { verifyElectionKey } from "../src/election/receipt.ts";
import { ElectionContext } from "../src/protocol/context.ts";
import { Device } from "../src/protocol/device.ts";
import { encodeDeviceFrame } from "../src/protocol/frames.ts";

let election: ElectionContext;
let device: Device;

export async function openBallot(
  pinnedManifest: unknown,
  opening: unknown,
  code: string,
): Promise<void> {
  const manifest = Manifest.parse(pinnedManifest);
  election = new ElectionContext(
    manifest,
    await verifyElectionKey(manifest, JsonProvenEntry.parse(opening)),
  );
  device = new Device(manifest, await parseCode(code, manifest.electionId), election);
}

export async function prepareBallot(): Promise<void> {
  while (await device.prepareNextPart());
}

export async function castBallot(): Promise<string> {
  const answers = election.manifest.questions.map(({ maxChoices }) =>
    Array.from({ length: maxChoices }, (_, index) => index + 1),
  );
  await device.cast(answers);
  return base64.encode(encodeDeviceFrame(await device.buildHello(0)));
}

/** Returns the reply in base64, or the reason of the result. */
export async function handleFrame(frame: string): Promise<string | undefined> {
  const step = await device.handleFrame(base64.decode(frame));
  return step.frame ? base64.encode(encodeDeviceFrame(step.frame)) : step.result?.reason;
}
