"""The Python side of the shared vectors. web/tests/unit/vectors.test.ts is the other side."""

import json
from base64 import b64decode
from contextlib import nullcontext
from operator import itemgetter
from random import Random

import msgspec
import pytest

from ruvera.crypto.ballot import SealedBallot, verify_ballot
from ruvera.crypto.group import VALUE_GENERATOR, Point
from ruvera.crypto.merkle import hash_leaf, verify_inclusion, verify_multiproof
from ruvera.election.credentials import parse_code
from ruvera.election.manifest import decode_manifest
from ruvera.election.receipt import decode_receipt, verify_receipt
from ruvera.errors import InputError, RuveraError
from ruvera.protocol.device import Device
from ruvera.protocol.join import get_ballot_key
from tests.page.ballot_vectors import seal_and_split
from tests.page.device_vectors import observe_device
from tests.page.vectors import VECTORS_PATH
from tests.support.elections import ELECTION_ID

VECTORS = json.loads(VECTORS_PATH.read_bytes())
MANIFEST = decode_manifest(VECTORS["manifestFile"].encode())
ELECTION_KEY = Point.decode(b64decode(VECTORS["electionKey"]))


def expect_validity(is_valid: bool):
    return nullcontext() if is_valid else pytest.raises(RuveraError)


def test_value_generator():
    assert VALUE_GENERATOR.encode() == b64decode(VECTORS["valueGenerator"])


@pytest.mark.parametrize("vector", VECTORS["codes"])
def test_code(vector):
    if "defect" in vector:
        with pytest.raises(InputError):
            parse_code(vector["text"])
    else:
        credential = parse_code(vector["text"])
        assert credential.voter_index == vector["voterIndex"]
        assert credential.derive_signing_key(ELECTION_ID).public_key == b64decode(
            vector["publicKey"]
        )


@pytest.mark.parametrize("vector", VECTORS["points"], ids=itemgetter("name"))
def test_point(vector):
    with expect_validity(vector["isValid"]):
        assert Point.decode(b64decode(vector["data"])).encode() == b64decode(vector["data"])


@pytest.mark.parametrize("vector", VECTORS["merkleTrees"])
def test_merkle_proof_holds_only_for_its_leaf(vector):
    size, root = len(vector["proofs"]), b64decode(vector["root"])
    for index, proof in enumerate(vector["proofs"]):
        for claimed_index in range(size + 1):
            with expect_validity(claimed_index == index):
                verify_inclusion(
                    hash_leaf(bytes([index])), claimed_index, size, b64decode(proof), root
                )


@pytest.mark.parametrize("vector", VECTORS["multiproofs"])
def test_multiproof_binds_every_leaf(vector):
    root = b64decode(vector["root"])
    leaves = {index: hash_leaf(bytes([index]), len(root)) for index in vector["indexes"]}
    arguments = vector["size"], b64decode(vector["proof"]), root, len(root)
    verify_multiproof(leaves, *arguments)
    for index in range(vector["size"] + 1):
        with expect_validity(False):
            verify_multiproof(leaves | {index: bytes(len(root))}, *arguments)


@pytest.mark.parametrize("vector", VECTORS["ballots"], ids=itemgetter("name"))
def test_ballots(vector):
    manifest, context = (
        decode_manifest(vector["manifestFile"].encode()),
        b64decode(vector["context"]),
    )
    key, layout = get_ballot_key(manifest, ELECTION_KEY), manifest.layout
    for case in vector["cases"]:
        results = seal_and_split(key, layout, context, case["slotValues"], case["memberCount"])
        assert msgspec.to_builtins(results).items() <= case.items()
        with expect_validity(case["answers"] is not None):
            ballot = SealedBallot(*map(b64decode, case["ballot"]))
            verify_ballot(key, layout.constraints, context, ballot)
            assert layout.encode_answers(case["answers"]) == case["slotValues"]
    for answers in vector["invalidAnswers"]:
        with pytest.raises(InputError):
            layout.encode_answers(answers)


@pytest.mark.parametrize("vector", VECTORS["receipts"], ids=itemgetter("name"))
def test_receipt(vector):
    with expect_validity(vector["isValid"]):
        assert verify_receipt(MANIFEST, decode_receipt(vector["file"].encode())).ballot_count == 10


@pytest.mark.parametrize(
    ("election", "vector"),
    [
        pytest.param(election, case, id=case["name"])
        for election in (VECTORS, VECTORS["deposits"])
        for case in election["device"]["cases"]
    ],
)
def test_device(election, vector):
    manifest = decode_manifest(election["manifestFile"].encode())
    election_key = Point.decode(b64decode(election["electionKey"]))
    state = b64decode(election["device"]["states"][vector["stateIndex"]])
    device = Device(
        manifest, election_key, parse_code(election["device"]["code"]), state, Random(1)
    )
    server_frames = [b64decode(frame) for frame in vector["frames"]]
    reaction = observe_device(device, state, vector["choice"], server_frames, vector["timeS"])
    assert reaction == vector["expected"], (
        "the device changed: port the change to web/src/protocol and regenerate the vectors"
    )


@pytest.mark.parametrize(
    ("name", "expected_refusal"),
    [
        ("one welcome without a key", None),
        ("two welcomes without a key", "wrong_code"),
        ("reissued code", "wrong_code"),
        ("one welcome before the opening", None),
        ("two welcomes before the opening", "not_open"),
        ("grace after a timely start", None),
        ("one grace after a late start", None),
        ("grace after a late start", "too_late"),
        ("cast in the grace after a late start", "too_late"),
        ("unproven grace after a late start", None),
        ("grace on a fast device clock", None),
        ("superseded grace", None),
        ("one end of the grace", None),
        ("end of the grace", "closed"),
        ("one proven refusal", None),
        ("one close after the deal", None),
        ("close after the deal", "closed"),
        ("proven refusal", "closed"),
    ],
)
def test_recorded_refusal_is_the_specified_one(name, expected_refusal):
    [vector] = [item for item in VECTORS["device"]["cases"] if item["name"] == name]
    assert vector["expected"]["refusal"] == expected_refusal
