"""Print the CPU time of each cryptographic operation: python benchmarks/crypto_primitives.py"""

import time
import timeit
from random import SystemRandom

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from nacl.bindings import crypto_sign_open

from ruvera.crypto import ballot, channel, commitments, constraints, group, merkle, sharing, signing

CALL_COUNT = 200
REPEAT_COUNT = 5


def main() -> None:
    """Time the operations alternately, and print the best and worst repeat of each."""
    rng = SystemRandom()
    value, blinding = group.generate_scalar(rng), group.generate_scalar(rng)
    key = group.multiply_base(group.generate_scalar(rng))
    digest = rng.randbytes(32)
    commitment_key = commitments.CommitmentKey(key, 1)
    parameters = commitment_key, constraints.ConstraintSystem(1), digest
    sealed_ballot, _ = ballot.PreparedBallot(*parameters, rng).seal_slots([1])
    signing_key, exchange_key = signing.SigningKey(digest), channel.ExchangeKey(digest)
    openssl_key = X25519PrivateKey.from_private_bytes(digest)
    signature = signing_key.sign(digest)
    verifying_key = signing.VerifyingKey(signing_key.public_key)
    for _ in range(2 * group.MAX_USES_WITHOUT_TABLE):  # Build the window tables.
        ballot.verify_ballot(*parameters, sealed_ballot)
    tree = merkle.MerkleTree([digest] * 2**21)
    path, root = tree.prove_inclusion(5, tree.size), tree.get_root(tree.size)
    operations = {
        "variable-base multiplication": lambda: key * value,
        "constant-time multiplication": lambda: key.multiply_secret(value),
        "commit without tables": lambda: group.VALUE_GENERATOR * value + key * blinding,
        "commit": lambda: commitment_key.commit_value(value, blinding),
        "seal a yes/no ballot": lambda: ballot.PreparedBallot(*parameters, rng).seal_slots([1]),
        "verify a yes/no ballot": lambda: ballot.verify_ballot(*parameters, sealed_ballot),
        "evaluate 17 commitments": lambda: sharing.evaluate_commitments([key] * 17, 13),
        "Ed25519 sign": lambda: signing_key.sign(digest),
        "Ed25519 verify": lambda: signing.verify_signature(
            signing_key.public_key, digest, signature
        ),
        "Ed25519 verify, decoded key": lambda: verifying_key.verify(digest, signature),
        "Ed25519 verify, libsodium": lambda: crypto_sign_open(
            signature + digest, signing_key.public_key
        ),
        "X25519, OpenSSL": lambda: openssl_key.exchange(
            X25519PublicKey.from_public_bytes(exchange_key.public_key)
        ),
        "X25519, libsodium": lambda: exchange_key.derive_secret(exchange_key.public_key),
        "encrypt 64 bytes": lambda: channel.encrypt_once(digest, signature),
        "prove_inclusion, 2**21 leaves": lambda: tree.prove_inclusion(5, tree.size),
        "verify_inclusion": lambda: merkle.verify_inclusion(digest, 5, tree.size, path, root),
    }
    durations_us: dict[str, list[float]] = {name: [] for name in operations}
    for _ in range(REPEAT_COUNT):
        for name, operation in operations.items():
            total_s = timeit.timeit(operation, operation, time.process_time, CALL_COUNT)
            durations_us[name].append(total_s / CALL_COUNT * 1e6)
    for name, samples in durations_us.items():
        print(f"{name:32} {min(samples):7.1f} to {max(samples):7.1f} us")


if __name__ == "__main__":
    main()
