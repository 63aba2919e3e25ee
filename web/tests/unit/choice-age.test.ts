/** K821: a sleep after the click must not make a choice seem newer than a later deposit. */

import { encode } from "@msgpack/msgpack";
import { expect, test, vi } from "vitest";
import { Device } from "../../src/protocol/device.ts";
import { depositElection } from "../support/vectors.ts";

const { manifest, election, credential } = depositElection;
const SLEEP_MS = 600_000;
// Another device made this deposit during the sleep, and so after the click.
const LISTED_DEPOSIT = [new Uint8Array(32).fill(7), 200_000];

test.each(["after", "before"])("a sleep %s Device.cast names no later deposit", async (order) => {
  const clickMs = 1000 * manifest.opensAtS;
  const wallClock = vi.spyOn(Date, "now").mockReturnValue(clickMs);
  const device = new Device(manifest, credential, election);
  device.load(null);
  while (await device.prepareNextPart());
  const confirmation = { castId: "cast", timeMs: performance.now(), wallTimeMs: clickMs };
  // A sleep advances Date.now, but not performance.now.
  if (order === "before") wallClock.mockReturnValue(clickMs + SLEEP_MS);
  await device.cast([[2]], confirmation);
  wallClock.mockReturnValue(clickMs + SLEEP_MS);
  await device.buildHello(0);
  await device.handleFrame(encode(["deposit_request", true, LISTED_DEPOSIT]));
  const hello = await device.buildHello(0);
  expect(hello.tag === "hello" && hello.depositDigests).not.toContainEqual(LISTED_DEPOSIT[0]);
});
