/** The page's deposits. Each check also runs on Python's deposit, so both have one format. */

import { encode } from "@msgpack/msgpack";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { base64 } from "@scure/base";
import { expect, onTestFinished, test, vi } from "vitest";
import { zipArrays } from "../../src/arrays.ts";
import { concatBytes, splitBytes } from "../../src/bytes.ts";
import { computeRemainderCommitment } from "../../src/crypto/ballot.ts";
import { decryptOnce, TAG_SIZE } from "../../src/crypto/channel.ts";
import * as group from "../../src/crypto/group.ts";
import { hashFields } from "../../src/crypto/hashing.ts";
import {
  computeLagrangeWeight,
  evaluateCommitments,
  scaleOpening,
} from "../../src/crypto/sharing.ts";
import { verifySignature } from "../../src/crypto/signing.ts";
import { computeDepositDigest } from "../../src/protocol/deposit.ts";
import {
  decodeDeviceState,
  encodeDeviceState,
  minimizeDeviceState,
} from "../../src/protocol/device-state.ts";
import { Device } from "../../src/protocol/device.ts";
import { computeCommitmentDigest, computeJoinId } from "../../src/protocol/digests.ts";
import { Deposit } from "../../src/protocol/frames.ts";
import { packJoinKeys } from "../../src/protocol/reserve-proof.ts";
import { decodeMessage } from "../../src/serialization.ts";
import { depositElection, getDeviceVector, peerElection, vectors } from "../support/vectors.ts";

const { manifest, election, credential } = depositElection;

/** Verifies `deposit` as the servers and each trustee do, and returns the encoded shares. */
async function verifyDeposit({ public: part, shares }: Deposit): Promise<string[]> {
  const { header, ballot } = part.join;
  const joinId = computeJoinId(manifest.digest, header);
  await verifySignature(
    header.signingKey,
    computeDepositDigest(manifest.digest, part),
    part.signature,
  );
  const ephemeralKey = group.decodePoint(part.ephemeralKey);
  const [challenge = 0n, response = 0n] = group.decodeScalars(part.ephemeralProof, 2);
  const announcement = group.BASE.multiply(response).subtract(ephemeralKey.multiply(challenge));
  const points = [group.encodePoints([group.BASE, ephemeralKey]), group.encodePoint(announcement)];
  const digest = hashFields("dleq-proof", hashFields("deposit-key", joinId), ...points);
  expect(group.Scalar.create(bytesToNumberBE(digest))).toBe(challenge);
  const count = manifest.trustees.length;
  const shareSize = group.SCALAR_SIZE * election.openingSize + TAG_SIZE;
  const ciphertexts = splitBytes(shares, count, shareSize, "shares");
  const digests = ciphertexts.map((item) => hashFields("deposit-share-digest", item));
  expect(part.shareDigests).toEqual(concatBytes(...digests));
  const commitments = [
    computeRemainderCommitment(election.commitmentKey, ballot),
    ...group.decodePoints(part.commitments, manifest.releaseThreshold - 1),
  ];
  return Promise.all(
    zipArrays(ciphertexts, vectors.deposits.trusteeExchangeKeys).map(
      async ([ciphertext, key], index) => {
        const point = group.encodePoint(ephemeralKey.multiply(bytesToNumberBE(base64.decode(key))));
        const data = await decryptOnce(
          hashFields("deposit-share", joinId, index + 1, point),
          ciphertext,
        );
        const inverse = group.Scalar.inv(computeLagrangeWeight(index + 1, count));
        const value = scaleOpening(group.decodeScalars(data, election.openingSize), inverse);
        const expected = evaluateCommitments(commitments, index + 1);
        expect(election.commitmentKey.commitVector(value).equals(expected)).toBe(true);
        return base64.encode(data);
      },
    ),
  );
}

/** Returns the reserve certificate of the first f + 1 servers, packed as in a checkpoint. */
function signReserve(claim = "reserve", joinKeys: Uint8Array = new Uint8Array()): Uint8Array {
  const digest = hashFields(claim, manifest.digest, joinKeys);
  const seeds = vectors.deposits.serverSeeds.slice(0, manifest.faultLimit + 1);
  return concatBytes(
    ...seeds.flatMap((seed, index) => [
      Uint8Array.of(0, index),
      ed25519.sign(digest, base64.decode(seed)),
    ]),
  );
}

async function requestDeposit(device: Device, isExclusive = true) {
  await device.buildHello(0);
  await device.handleFrame(encode(["reserve_certified", signReserve()]));
  const request = ["deposit_request", isExclusive, null];
  const { state, frame } = await device.handleFrame(encode(request));
  if (!state || frame?.tag !== "deposit") throw new Error("the device did not persist a deposit");
  return { state, deposit: frame };
}

async function startCast(state: Uint8Array | null = null): Promise<Device> {
  vi.spyOn(Date, "now").mockReturnValue(1000 * manifest.opensAtS);
  const device = new Device(manifest, credential, election);
  device.load(state);
  while (await device.prepareNextPart());
  await device.cast([[2]]);
  return device;
}

test("Python's deposit has the expected digest and shares", async () => {
  const deposit = decodeMessage(Deposit, base64.decode(vectors.deposits.deposit), "deposit");
  const digest = computeDepositDigest(manifest.digest, deposit.public);
  expect(base64.encode(digest)).toBe(vectors.deposits.digest);
  expect(await verifyDeposit(deposit)).toEqual(vectors.deposits.shares);
});

test("two deposits of one device are valid, and share no join, key or coefficient", async () => {
  const device = await startCast();
  const { deposit: first } = await requestDeposit(device);
  await device.cast([[2]]);
  const { deposit: second } = await requestDeposit(device);
  const values = [first, second].flatMap(({ public: { join, ephemeralKey, commitments } }) => [
    join.header.signingKey,
    join.ballot.sealedPad,
    ephemeralKey,
    ...splitBytes(commitments, manifest.releaseThreshold - 1, group.POINT_SIZE, "points"),
  ]);
  expect(new Set(values.map((item) => base64.encode(item))).size).toBe(values.length);
  for (const deposit of [first, second]) await verifyDeposit(deposit);
});

test("an upgrade changes only the kind and the signature of a fallback", async () => {
  const device = await startCast();
  const { deposit: fallback } = await requestDeposit(device, false);
  const { deposit, state } = await requestDeposit(device);
  expect([fallback.public.isExclusive, deposit.public.isExclusive]).toEqual([false, true]);
  const { signature } = fallback.public;
  expect({ ...deposit.public, isExclusive: false, signature }).toEqual(fallback.public);
  expect(decodeDeviceState(state)).toMatchObject({ is_exclusive: true, deposit_count: 1 });
  await verifyDeposit(deposit);
  expect((await requestDeposit(device)).deposit).toEqual(deposit);
});

test("a reloaded page deposits its stored join, and repeats that deposit unchanged", async () => {
  const reloadDevice = (state: Uint8Array) => {
    const device = new Device(manifest, credential, election);
    device.load(state);
    device.resume();
    return device;
  };
  const { state, deposit } = await requestDeposit(
    reloadDevice(getDeviceVector("exclusive request").state),
  );
  await verifyDeposit(deposit);
  expect((await requestDeposit(reloadDevice(state))).deposit).toEqual(deposit);
});

test("a proof is withdrawn if the gateway of a later Hello keeps the cast in its lobby", async () => {
  const { state, frame } = getDeviceVector("two proofs after a restart");
  const device = new Device(manifest, credential, election);
  device.load(state);
  device.resume();
  for (const name of ["first", "second"]) {
    device.gatewayName = name;
    await device.handleFrame(frame);
  }
  const heartbeat = encode(["waiting", 1000, false, "lobby", 1000]);
  await device.handleFrame(heartbeat);
  expect(device.depositProof).not.toBeNull();
  await device.buildHello(0);
  await device.handleFrame(heartbeat);
  expect(device.endCast().result.reason).toBe("no_receipt");
});

test("the proof of an earlier deposit erases a new choice, and keeps its deposit", async () => {
  const { state, frame } = getDeviceVector("two proofs after a restart");
  const device = await startCast(state);
  await device.handleFrame(frame);
  device.gatewayName = "second";
  const { attempt } = decodeDeviceState((await device.handleFrame(frame)).state ?? state);
  expect(device.depositProof?.isSoleBallot).toBe(false);
  expect(attempt?.encryptedSecrets).toHaveLength(0);
  const { deposit } = await requestDeposit(device);
  await verifyDeposit(deposit);
  expect(deposit.public.join).toEqual(attempt?.join);
});

test("a seated page makes a valid fallback from a new join", async () => {
  const device = await startCast(getDeviceVector("seated request").state);
  const { state, deposit } = await requestDeposit(device);
  await verifyDeposit(deposit);
  const { attempt, is_exclusive } = decodeDeviceState(state);
  expect([deposit.public.isExclusive, is_exclusive]).toEqual([false, false]);
  expect(deposit.public.join.ballot.sealedPad).not.toEqual(attempt?.join.ballot.sealedPad);
});

/** Returns a device that has lost the choice of its cast, and has the seat in the vector `name`. */
async function reloadSeatedDevice(name: string) {
  vi.spyOn(Date, "now").mockReturnValue(1000 * manifest.opensAtS);
  const { state, frame } = getDeviceVector(name);
  const context = name === "seated request" ? depositElection : peerElection;
  const [first, device] = [0, 1].map(
    () => new Device(context.manifest, context.credential, context.election),
  ) as [Device, Device];
  first.load(null);
  const { state: castState = new Uint8Array() } = await first.cast([[2]]);
  const { attempt, attempt_count } = decodeDeviceState(state);
  device.load(encodeDeviceState({ ...decodeDeviceState(castState), attempt, attempt_count }));
  device.resume();
  return { device, frame, seatedJoin: attempt?.join };
}

test("L18: a page that is reloaded after its deal makes a fallback", async () => {
  const { device, seatedJoin } = await reloadSeatedDevice("seated request");
  await device.buildHello(0);
  expect(device.getDepositDelayMs()).not.toBeNull();
  const { deposit, state } = await requestDeposit(device);
  await verifyDeposit(deposit);
  const { header, ballot } = deposit.public.join;
  expect([deposit.public.isExclusive, header.exposureCount]).toEqual([false, 1]);
  expect(ballot.sealedPad).not.toEqual(seatedJoin?.ballot.sealedPad);
  expect(device.castDigests).toContainEqual(computeCommitmentDigest(ballot));
  expect(decodeDeviceState(state).spare_attempt?.encryptedSecrets).toHaveLength(0);
});

test.each([false, true])(
  "L18: a reloaded page whose cluster fails continues with a fallback (sent before: %s)",
  async (isSent) => {
    const { device, frame } = await reloadSeatedDevice("exclusion after the choice was erased");
    await device.buildHello(0);
    const earlier = isSent ? (await device.sendDeposit()).frame : null;
    expect((await device.handleFrame(frame)).result).toBeUndefined();
    const hello = await device.buildHello(0);
    expect(hello).toMatchObject({ clusterId: null, join: { header: { exposureCount: 1 } } });
    const { frame: deposit } = await device.sendDeposit();
    expect(deposit).toMatchObject({
      public: { isExclusive: false, join: hello.tag === "hello" && hello.join },
    });
    if (earlier) expect(deposit).toEqual(earlier);
  },
);

test("the end of a cast erases its spare join", async () => {
  const { device } = await reloadSeatedDevice("seated request");
  const { state = new Uint8Array() } = device.endCast();
  expect(decodeDeviceState(state).spare_attempt).toBeNull();
});

test.each([
  [21, true],
  [22, false],
])(
  "with %i members, a request for a fallback yields isExclusive %s",
  async (rollSize, expected) => {
    vi.spyOn(Date, "now").mockReturnValue(1000 * manifest.opensAtS);
    const device = new Device({ ...manifest, rollSize }, credential, election);
    device.load(null);
    await device.cast([[2]]);
    const { deposit } = await requestDeposit(device, false);
    expect(deposit.public.isExclusive).toBe(expected);
  },
);

test("a cleared page keeps no deposit, and still never deals", async () => {
  const { state } = await requestDeposit(await startCast());
  const minimized = minimizeDeviceState(state) ?? new Uint8Array();
  expect(decodeDeviceState(minimized)).toMatchObject({
    deposit: null,
    attempt: null,
    deposit_count: 1,
  });
  const device = await startCast(minimized);
  expect(await device.buildHello(0)).toMatchObject({ depositKind: "exclusive" });
  const roster = getDeviceVector("roster of an exposed device").frame;
  expect((await device.handleFrame(roster)).frame).toBeUndefined();
});

test.each([
  [0, 2000],
  [250, 2250],
  [600, 1900],
  [1200, 1500],
])("with a response time of %i ms, the deposit is due after %i ms", async (timeMs, expectedMs) => {
  const clock = vi.spyOn(performance, "now").mockReturnValue(0);
  onTestFinished(() => {
    clock.mockRestore();
  });
  const device = await startCast();
  expect(device.getDepositDelayMs()).toBeNull();
  expect(await device.buildHello(timeMs)).toMatchObject({ needsReserveCertificate: true });
  expect(device.getDepositDelayMs()).toBe(expectedMs);
  expect((await device.sendDeposit()).frame).toMatchObject({ public: { isExclusive: true } });
  expect(device.getDepositDelayMs()).toBeNull();
  await device.buildHello(timeMs);
  expect(device.getDepositDelayMs()).toBe(0);
});

test("a redirected device deposits before it leaves, once it has the certificate", async () => {
  const device = await startCast();
  const redirect = encode(["retry_after", 0, null]);
  await device.buildHello(0);
  expect((await device.handleFrame(redirect)).frame).toBeUndefined();
  await device.handleFrame(encode(["reserve_certified", signReserve()]));
  expect(await device.handleFrame(redirect)).toMatchObject({
    state: expect.any(Uint8Array) as Uint8Array,
    frame: { public: { isExclusive: false } },
    retryAfterMs: 0,
  });
});

test("an unproven fallback is upgraded instead of a replacement of its join", async () => {
  const device = await startCast();
  const { deposit } = await requestDeposit(device, false);
  await device.replaceJoin();
  const hello = await device.buildHello(0);
  expect(hello).toMatchObject({ join: deposit.public.join, depositKind: "exclusive" });
});

test("an overload proof justifies a queue for two thirds of the grace, in its own cast", async () => {
  const device = await startCast();
  const hello = await device.buildHello(0);
  const joinKeys = packJoinKeys(hello.tag === "hello" ? [hello.join.header] : []);
  const frame = encode(["overload_proven", joinKeys, signReserve("overload", joinKeys)]);
  expect(device.getProvenWaitMs()).toBeLessThanOrEqual(0);
  await device.handleFrame(frame);
  const expectedMs = (2000 * manifest.graceS) / 3;
  expect(device.getProvenWaitMs()).toBeLessThanOrEqual(expectedMs);
  expect(device.getProvenWaitMs() + device.getCastDurationMs()).toBeGreaterThan(expectedMs - 1000);

  const reloaded = new Device(manifest, credential, election);
  reloaded.load((await device.sendDeposit()).state ?? null);
  reloaded.resume();
  await reloaded.handleFrame(frame);
  expect(reloaded.getProvenWaitMs()).toBeLessThanOrEqual(0);
  await device.cast([[1]]);
  await expect(device.handleFrame(frame)).rejects.toThrow("not proven for this device's join");
  expect(device.getProvenWaitMs()).toBeLessThanOrEqual(0);
});
