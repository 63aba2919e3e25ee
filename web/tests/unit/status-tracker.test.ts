import { expect, test, vi } from "vitest";
import { bytesToHex } from "../../src/bytes.ts";
import { verifyVoterReceipt } from "../../src/election/receipt.ts";
import { Depositor } from "../../src/protocol/depositor.ts";
import { decodeServerFrame } from "../../src/protocol/frames.ts";
import { ServerClaims } from "../../src/protocol/server-claims.ts";
import { StatusTracker } from "../../src/protocol/status-tracker.ts";
import { credential, election, getDeviceVector, manifest } from "../support/vectors.ts";

test.for([
  { ageMs: 14_000, isOwnBallot: true, isAccepted: true },
  { ageMs: 15_000, isOwnBallot: true, isAccepted: false },
  { ageMs: 0, isOwnBallot: false, isAccepted: false },
])("one gateway suffices for a recently sealed ballot: %o", async (parameters) => {
  const frame = decodeServerFrame(getDeviceVector("receipt").frame);
  if (frame.tag !== "counted") throw new Error(`expected a counted frame, got ${frame.tag}`);
  const details = await verifyVoterReceipt(manifest, frame.receipt, credential.voterIndex);
  const claims = new ServerClaims({ ...manifest, faultLimit: 1 });
  const depositor = new Depositor(manifest, credential, claims);
  const tracker = new StatusTracker(manifest, credential, election, claims, depositor);
  const digest = parameters.isOwnBallot ? details.commitmentDigest : new Uint8Array(16);
  tracker.sealedAtMs.set(bytesToHex(digest), 0);
  vi.spyOn(Date, "now").mockReturnValue(parameters.ageMs);
  expect(await tracker.acceptReceipt(frame.receipt, null)).toEqual(
    parameters.isAccepted ? { isFinalStatus: true } : { retryAfterMs: 0, needsAgreement: true },
  );
});

test.for([
  { beginOffsetS: -1, isWelcomed: true },
  { beginOffsetS: 10, isWelcomed: false },
])("an unproven grace admits only a timely voter, and refuses none: %o", async (parameters) => {
  const frame = decodeServerFrame(getDeviceVector("welcome").frame);
  if (frame.tag !== "welcome") throw new Error(`expected a welcome frame, got ${frame.tag}`);
  const claims = new ServerClaims(manifest);
  const depositor = new Depositor(manifest, credential, claims);
  const tracker = new StatusTracker(manifest, credential, election, claims, depositor);
  tracker.state.began_at_s = manifest.closesAtS + parameters.beginOffsetS;
  vi.spyOn(Date, "now").mockReturnValue(1000 * (manifest.closesAtS + 20));
  for (const gatewayName of ["first", "second", "third"]) {
    tracker.gatewayName = gatewayName;
    expect(
      await tracker.handleWelcome({ ...frame, period: "grace", timeUntilCloseMs: -20_000 }),
    ).toEqual(parameters.isWelcomed ? null : { retryAfterMs: 0 });
  }
});
