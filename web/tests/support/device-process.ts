/** Runs devices for tests/privacy/typescript_voter.py, with one JSON value on each line. */

import { createInterface } from "node:readline";
import { base64 } from "@scure/base";
import { decodePoint } from "../../src/crypto/group.ts";
import { parseCode } from "../../src/election/credentials.ts";
import { Manifest } from "../../src/election/manifest.ts";
import { VerificationError } from "../../src/errors.ts";
import { ElectionContext } from "../../src/protocol/context.ts";
import { Device } from "../../src/protocol/device.ts";
import type { Step } from "../../src/protocol/device-step.ts";
import { encodeDeviceFrame } from "../../src/protocol/frames.ts";

type Request = { id: string } & (
  | { manifest: unknown; electionKey: string; code: string }
  | { choice: number }
  | { frame: string }
  | { reloadedState: string }
);

const devices = new Map<string, Device>();
// A point's multiplication table is cached by its identity.
const electionKeys = new Map<string, ElectionContext["electionKey"]>();

async function handleRequest(request: Request): Promise<Step> {
  if ("code" in request) {
    const manifest = Manifest.parse(request.manifest);
    const key =
      electionKeys.get(request.electionKey) ?? decodePoint(base64.decode(request.electionKey));
    electionKeys.set(request.electionKey, key);
    const election = new ElectionContext(manifest, key);
    devices.set(
      request.id,
      new Device(manifest, await parseCode(request.code, manifest.electionId), election),
    );
    return {};
  }
  const device = devices.get(request.id);
  if (!device) throw new Error(`device ${request.id} does not exist`);
  if ("reloadedState" in request) {
    device.load(base64.decode(request.reloadedState));
    device.resume();
    return { ...(await device.replaceJoin()), frame: await device.buildHello(0) };
  }
  if ("frame" in request) {
    const step = await device.handleFrame(base64.decode(request.frame));
    const hasNewJoin = step.state !== undefined && step.retryAfterMs !== undefined;
    return hasNewJoin ? { ...step, frame: await device.buildHello(0) } : step;
  }
  return { ...(await device.cast([[request.choice]])), frame: await device.buildHello(0) };
}

for await (const line of createInterface(process.stdin)) {
  const response = await handleRequest(JSON.parse(line) as Request).then(
    ({ state, frame, result }) => ({
      state: state && base64.encode(state),
      frame: frame && base64.encode(encodeDeviceFrame(frame)),
      reason: result?.reason,
    }),
    (error: unknown) => {
      if (error instanceof VerificationError) return { error: error.message };
      throw error;
    },
  );
  console.log(JSON.stringify(response));
}
