/** The TypeScript side of the shared vectors. tests/page/test_vectors.py is the other side. */

import { base64 } from "@scure/base";
import { expect, test, vi } from "vitest";
import { getItem } from "../../src/arrays.ts";
import { decodeOpenings } from "../../src/crypto/elgamal.ts";
import * as group from "../../src/crypto/group.ts";
import { hashLeaf, verifyInclusion, verifyMultiproof } from "../../src/crypto/merkle.ts";
import { proveBallot, sealWithProof } from "../../src/crypto/proofs.ts";
import { parseCode } from "../../src/election/credentials.ts";
import { decodeReceipt, encodeReceipt, verifyReceipt } from "../../src/election/receipt.ts";
import { VerificationError } from "../../src/errors.ts";
import { loadDeviceState } from "../../src/protocol/device-state.ts";
import { Device } from "../../src/protocol/device.ts";
import { DEFAULT_NEXT_FRAME_MS, encodeDeviceFrame } from "../../src/protocol/frames.ts";
import { credential, election, manifest, vectors } from "../support/vectors.ts";

test("value generator", () => {
  expect(base64.encode(group.encodePoint(group.VALUE_GENERATOR))).toBe(vectors.valueGenerator);
});

test.for(vectors.codes)("code $text", async ({ text, defect, voterIndex, publicKey }) => {
  if (defect) {
    await expect(parseCode(text, manifest.electionId)).rejects.toMatchObject({ defect });
  } else {
    const parsed = await parseCode(text, manifest.electionId);
    expect([parsed.voterIndex, base64.encode(parsed.signingKey.publicKey)]).toEqual([
      voterIndex,
      publicKey,
    ]);
  }
});

test.for(vectors.points)("point: $name", ({ data, isValid }) => {
  const reencodePoint = () =>
    base64.encode(group.encodePoint(group.decodePoint(base64.decode(data))));
  if (isValid) expect(reencodePoint()).toBe(data);
  else expect(reencodePoint).toThrow(VerificationError);
});

test.for(vectors.merkleTrees)("Merkle tree of $proofs.length leaves", ({ root, proofs }) => {
  for (const [index, proof] of proofs.entries()) {
    for (let claimedIndex = 0; claimedIndex <= proofs.length; claimedIndex++) {
      const verifyProof = () => {
        verifyInclusion(
          hashLeaf(Uint8Array.of(index)),
          claimedIndex,
          proofs.length,
          base64.decode(proof),
          base64.decode(root),
        );
      };
      if (claimedIndex === index) expect(verifyProof).not.toThrow();
      else expect(verifyProof).toThrow(VerificationError);
    }
  }
});

test.for(vectors.multiproofs)("multiproof of leaves $indexes", ({ size, root, indexes, proof }) => {
  const hashSize = base64.decode(root).length;
  const leaves = new Map(indexes.map((index) => [index, hashLeaf(Uint8Array.of(index), hashSize)]));
  verifyMultiproof(leaves, size, base64.decode(proof), base64.decode(root), hashSize);
  for (let index = 0; index <= size; index++) {
    const changedLeaves = new Map(leaves).set(index, new Uint8Array(hashSize));
    expect(() => {
      verifyMultiproof(changedLeaves, size, base64.decode(proof), base64.decode(root), hashSize);
    }).toThrow(VerificationError);
  }
});

test.for(vectors.proofs)("proofs of $slotCount slots equal Python's for equal nonces", (vector) => {
  const replayNonces = () => {
    const nonces = group.decodeScalars(base64.decode(vector.nonces), 3 * vector.slotCount + 3);
    let index = 0;
    vi.spyOn(group, "generateScalar").mockImplementation(() => getItem(nonces, index++));
  };
  const context = base64.decode(vector.context);
  const openings = decodeOpenings(base64.decode(vector.openings), vector.slotCount);
  replayNonces();
  const ballotProof = proveBallot(
    election.electionKey,
    context,
    base64.decode(vector.commitments),
    openings,
  );
  expect(base64.encode(ballotProof)).toBe(vector.ballotProof);
  replayNonces();
  const { ciphertexts, proof } = sealWithProof(election.electionKey, context, openings);
  expect(base64.encode(ciphertexts)).toBe(vector.ciphertexts);
  expect(base64.encode(proof)).toBe(vector.sealedProof);
});

test.for(vectors.receipts)("receipt: $name", async ({ file, isValid }) => {
  const receipt = decodeReceipt(file);
  expect(encodeReceipt(receipt)).toBe(file);
  const details = verifyReceipt(manifest, receipt);
  if (isValid) await expect(details).resolves.toMatchObject({ ballotCount: 10 });
  else await expect(details).rejects.toThrow(VerificationError);
});

test.for(vectors.device.cases)(
  "device: $name",
  async ({ stateIndex, choice, timeS, frames, expected }) => {
    const state = base64.decode(getItem(vectors.device.states, stateIndex));
    vi.spyOn(Date, "now").mockReturnValue(1000 * timeS);
    const device = new Device(manifest, credential, election);
    await device.load(state);
    if (choice !== null) await device.cast(choice);
    else if (device.isCasting) device.resume();
    for (const frame of frames.slice(0, -1)) await device.handleFrame(base64.decode(frame));
    device.gatewayName = "the server of the last frame";
    const pendingStep = device.handleFrame(base64.decode(getItem(frames, frames.length - 1)));
    if (!expected) {
      await expect(pendingStep).rejects.toThrow(VerificationError);
      return;
    }
    const step = await pendingStep;
    expect({
      replyTag: step.frame?.tag ?? null,
      reply: expected.reply && step.frame && base64.encode(encodeDeviceFrame(step.frame)),
      reason: step.result?.reason ?? null,
      retryAfterMs: step.retryAfterMs ?? null,
      nextFrameMs: step.nextFrameMs ?? DEFAULT_NEXT_FRAME_MS,
      stage: device.stage,
      isPersisted: step.state !== undefined,
      exposureCount: (await loadDeviceState(step.state ?? state, manifest.digest, credential))
        .exposure_count,
      refusal: device.status?.refusal ?? null,
      closesAtS: step.result || step.isFinalStatus ? null : (device.status?.closesAtS ?? null),
    }).toEqual(expected);
  },
);
