/** The TypeScript side of the shared vectors. tests/page/test_vectors.py is the other side. */

import { sha256 } from "@noble/hashes/sha2.js";
import { base64 } from "@scure/base";
import { describe, expect, test, vi } from "vitest";
import { getItem } from "../../src/arrays.ts";
import { concatBytes } from "../../src/bytes.ts";
import { computeRemainderCommitment, PreparedBallot } from "../../src/crypto/ballot.ts";
import * as group from "../../src/crypto/group.ts";
import { hashLeaf, verifyInclusion, verifyMultiproof } from "../../src/crypto/merkle.ts";
import { computeShares } from "../../src/crypto/sharing.ts";
import { encodeAnswers } from "../../src/election/ballot-layout.ts";
import { parseCode } from "../../src/election/credentials.ts";
import { computeThreshold } from "../../src/election/limits.ts";
import { Manifest } from "../../src/election/manifest.ts";
import { decodeReceipt, encodeReceipt, verifyReceipt } from "../../src/election/receipt.ts";
import { VerificationError } from "../../src/errors.ts";
import { ElectionContext } from "../../src/protocol/context.ts";
import { loadDeviceState } from "../../src/protocol/device-state.ts";
import { Device } from "../../src/protocol/device.ts";
import { DEFAULT_NEXT_FRAME_MS, encodeDeviceFrame } from "../../src/protocol/frames.ts";
import { depositElection, election, manifest, peerElection, vectors } from "../support/vectors.ts";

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

describe.for(vectors.ballots)("ballot: $name", (vector) => {
  const ballotManifest = Manifest.parse(vector.manifest);
  const { questions } = ballotManifest;

  test.for(vector.cases)("answers $answers give Python's bytes for equal scalars", (item) => {
    const data = base64.decode(vector.scalars);
    const scalars = group.decodeScalars(data, data.length / group.SCALAR_SIZE);
    vi.spyOn(group, "generateScalar").mockImplementation(() => getItem(scalars.splice(0, 1), 0));
    const context = new ElectionContext(ballotManifest, election.electionKey);
    const { commitmentKey, constraints } = context;
    if (item.answers) expect(encodeAnswers(questions, item.answers)).toEqual(item.slotValues);
    const prepared = new PreparedBallot(commitmentKey, constraints, base64.decode(vector.context));
    const { ballot, remainder } = prepared.sealBallot(item.slotValues);
    const coefficients = context.takeRandomCoefficients(computeThreshold(item.memberCount) - 1);
    const openings = [remainder, ...coefficients.map(({ opening }) => opening)];
    const shares = computeShares(openings, item.memberCount);
    const commitments = concatBytes(
      group.encodePoint(computeRemainderCommitment(commitmentKey, ballot)),
      ...coefficients.map(({ commitment }) => commitment),
    );
    const parts = [ballot.commitment, ballot.validityProof, ballot.sealedPad, ballot.padProof];
    expect(item).toMatchObject({
      witness: constraints.buildWitness(item.slotValues),
      ballot: parts.map((part) => base64.encode(part)),
      remainder: base64.encode(group.encodeScalars(remainder)),
      commitments: base64.encode(commitments),
      sharesSha256: base64.encode(sha256(group.encodeScalars(shares.flat()))),
    });
  });

  test("invalid answers are refused", () => {
    for (const answers of vector.invalidAnswers) {
      expect(() => encodeAnswers(questions, answers)).toThrow(RangeError);
    }
  });
});

test.for(vectors.receipts)("receipt: $name", async ({ file, isValid }) => {
  const receipt = decodeReceipt(file);
  expect(encodeReceipt(receipt)).toBe(file);
  const details = verifyReceipt(manifest, receipt);
  if (isValid) await expect(details).resolves.toMatchObject({ ballotCount: 10 });
  else await expect(details).rejects.toThrow(VerificationError);
});

const deviceCases = [peerElection, depositElection].flatMap(({ cases, ...context }) =>
  cases.map((item) => ({ ...item, ...context })),
);

test.for(deviceCases)(
  "device: $name",
  async ({ manifest, election, credential, state, choice, timeS, frames, expected }) => {
    vi.spyOn(Date, "now").mockReturnValue(1000 * timeS);
    const device = new Device(manifest, credential, election);
    device.load(state);
    if (choice !== null) await device.cast([[choice]]);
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
      exposureCount: loadDeviceState(step.state ?? state, manifest.digest, credential)
        .exposure_count,
      refusal: device.status?.refusal ?? null,
      closesAtS: step.result || step.isFinalStatus ? null : (device.status?.closesAtS ?? null),
      isExclusive: step.frame?.tag === "deposit" ? step.frame.public.isExclusive : undefined,
      isSoleBallot: device.depositProof?.isSoleBallot,
    }).toEqual(expected);
  },
);
