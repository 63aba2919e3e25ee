"""Compares Ed25519 lists with BLS aggregates for the signer, the leader and both kinds of device.

Needs blspy, Chromium and web/node_modules. Run: python -m benchmarks.checkpoint_signatures
"""

import json
import subprocess
from pathlib import Path
from random import Random
from time import process_time
from timeit import timeit

from blspy import G1Element, PopSchemeMPL

from benchmarks.checkpoint_signatures import bls_checkpoint as bls
from ruvera.election import checkpoint as ed25519
from tests.support.elections import create_test_election
from tests.support.ledgers import sign_as_servers

CALL_COUNT = 20


def measure_python(server_count: int) -> dict[str, object]:
    """Print the cost of each operation, and return the same checkpoint for the browser."""
    election, rng = create_test_election(server_count, 1), Random(server_count)
    manifest, root = election.manifest, rng.randbytes(32)
    digest = ed25519.compute_checkpoint_digest(manifest.digest, 1, 1, root)
    signers = sorted(rng.sample(range(server_count), manifest.majority))
    items = sign_as_servers(election, digest, signers)
    checkpoint = ed25519.Checkpoint(1, 1, root, ed25519.pack_signatures(items))
    secrets = [PopSchemeMPL.key_gen(rng.randbytes(32)) for _ in range(server_count)]
    keys = [secret.get_g1() for secret in secrets]
    encoded_keys = [bytes(key) for key in keys]
    shares = {index: bytes(PopSchemeMPL.sign(secrets[index], digest)) for index in signers}
    aggregate = bls.aggregate_signatures(keys, digest, shares)
    poisoned = shares | {signers[0]: shares[signers[1]]}
    if bls.find_invalid_signers(keys, digest, poisoned) != signers[:1]:
        raise RuntimeError("the invalid signer was not found")
    operations = {
        "Ed25519 sign": lambda: election.identities[0].signing_key.sign(digest),
        "BLS sign": lambda: bytes(PopSchemeMPL.sign(secrets[0], digest)),
        "Ed25519 leader or device": lambda: ed25519.verify_checkpoint(manifest, checkpoint),
        "BLS leader": lambda: bls.aggregate_signatures(keys, digest, shares),
        "BLS leader, invalid signer": lambda: bls.find_invalid_signers(keys, digest, poisoned),
        "BLS device": lambda: bls.verify_aggregate(keys, digest, aggregate),
        "BLS key parsing, once": lambda: list(map(G1Element.from_bytes_unchecked, encoded_keys)),
    }
    runs = [
        [
            timeit(operation, timer=process_time, number=CALL_COUNT)
            for operation in operations.values()
        ]
        for _ in range(3)
    ]
    print(f"{server_count} servers: Ed25519 {len(checkpoint.signatures)} B, BLS {len(aggregate)} B")
    for label, *totals_s in zip(operations, *runs, strict=True):
        print(f"  {label:<28}", *(f"{total / CALL_COUNT * 1000:8.3f}" for total in totals_s), "ms")
    ed25519_keys = [server.signing_key.hex() for server in manifest.servers]
    return {
        "digest": digest.hex(),
        "ed25519": {"keys": ed25519_keys, "signatures": checkpoint.signatures.hex()},
        "bls": {"keys": [key.hex() for key in encoded_keys], "signatures": aggregate.hex()},
    }


if __name__ == "__main__":
    vectors = json.dumps([measure_python(8), measure_python(200)])
    script = Path(__file__).parents[2] / "web/benchmarks/checkpoint-signatures.mjs"
    subprocess.run(["node", script], input=vectors, text=True, check=True)
