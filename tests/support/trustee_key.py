"""Builds the ledger entries of the trustees' part of the election key."""

import dataclasses

from msgspec.structs import replace

from ruvera.crypto import threshold
from ruvera.crypto.group import Point
from ruvera.election import entries
from ruvera.election import trustee_key_entries as key_entries
from ruvera.ledger.rules.keys import create_opening_entry
from ruvera.ledger.rules.trustee_key import compute_state_endorsement_digest
from ruvera.trustee.evidence_verifier import BatchRunner
from ruvera.trustee.verification_workers import create_batch_function
from tests.support.elections import TestElection, create_test_election
from tests.support.ledgers import LedgerBuilder, add_statements


def create_key_election(**options) -> TestElection:
    """Return an election of five servers and 40 voters, with a key part of 3 of 4 trustees."""
    election = create_test_election(5, 40, trustee_count=4, **options)
    return dataclasses.replace(election, manifest=replace(election.manifest, has_trustee_key=True))


class KeyLedgerBuilder(LedgerBuilder):
    """A LedgerBuilder that can also act as each trustee."""

    def get_trustee_context(self, trustee):
        return key_entries.compute_trustee_key_context(self.manifest.digest, trustee)

    def sign_digest(self, trustee, digest):
        return self.election.trustee_identities[trustee].signing_key.sign(digest)

    def create_trustee_dealing(self, trustee):
        keys = [Point.decode(item.exchange_key) for item in self.manifest.trustees]
        context = self.get_trustee_context(trustee)
        return threshold.create_dealing(context, keys, self.manifest.trustee_threshold, self.rng)

    def sign_trustee_dealing(self, trustee, dealing=None):
        dealing = dealing or self.create_trustee_dealing(trustee)
        digest = key_entries.compute_trustee_dealing_digest(self.manifest.digest, trustee, dealing)
        return key_entries.TrusteeKeyDealt(trustee, dealing, self.sign_digest(trustee, digest))

    def recover_trustee_share(self, trustee):
        secret = self.election.trustee_identities[trustee].exchange_key
        dealings = tuple(self.state.trustee_key.dealings.values())
        return threshold.recover_key_share(dealings, trustee, secret)

    def sign_election_key(self, trustee, key):
        digest = key_entries.compute_election_key_digest(self.manifest.digest, key.encode())
        return key_entries.TrusteeSignature(trustee, self.sign_digest(trustee, digest))

    def create_key_confirmation(self, trustee):
        share = self.recover_trustee_share(trustee)
        proof = threshold.prove_key_share(self.get_trustee_context(trustee), share, self.rng)
        signature = self.sign_election_key(trustee, self.state.compute_election_key()).signature
        return key_entries.TrusteeKeyConfirmed(trustee, proof, signature)

    def create_endorsement(self, trustee):
        signature = self.sign_digest(trustee, compute_state_endorsement_digest(self.state))
        return key_entries.TotalEndorsed(trustee, self.state.compute_closing_root(), signature)

    def create_trustee_share(self, trustee, ciphertexts=None):
        share = threshold.create_decryption_share(
            self.get_trustee_context(trustee),
            ciphertexts or self.state.encrypted_total.get_ciphertexts(),
            self.recover_trustee_share(trustee),
            self.rng,
        )
        return key_entries.TrusteeDecryptionShared(trustee, share)

    def append_for_trustees(self, create_entry, trustees=range(4)):
        for trustee in trustees:
            assert self.append_entry(create_entry(trustee)).is_accepted

    def generate_server_part(self):
        for dealer in range(self.manifest.decryption_threshold):
            assert self.append_dealing(dealer).is_accepted
        for server_index in range(self.manifest.server_count):
            assert self.confirm_key_share(server_index).is_accepted

    def append_opening(self):
        return self.append_joint_entry(create_opening_entry(self.state))

    def open_election(self):
        self.generate_server_part()
        self.append_for_trustees(self.sign_trustee_dealing)
        self.append_for_trustees(self.create_key_confirmation)
        assert self.append_opening().is_accepted

    def certify_entry(self, entry):
        """Append `entry` as accepted without the rules, as all servers together can."""
        self.append_payload(entries.encode_entry(entry), entries.encode_verdict(entries.Verdict()))

    def create_branch(self, size):
        """Return a ledger with the first `size` entries of this one."""
        branch = type(self)(self.election, seed=len(self.log))
        for record in self.log[:size]:
            branch.append_payload(*record)
        return branch


def create_opening_proofs(ledger):
    """Return, by name, the proofs of openings that all servers and two trustees can certify.

    `ledger` ends with the true opening, which is the only valid one.
    """
    opening = entries.decode_entry(ledger.log[-1][0])
    signatures, own_key = opening.trustee_signatures, ledger.state.get_joint_key().public_key
    first, second = (ledger.sign_election_key(trustee, own_key) for trustee in (0, 1))
    forged_signatures = {
        "no signatures": (),
        "signatures on the true key": signatures,
        "too few signatures": (first, second),
        "repeated signer": (first, second, second),
        "signature of another trustee": (first, second, replace(second, trustee=2)),
        "unknown trustee": (first, second, replace(second, trustee=4)),
    }
    proofs = {"valid": ledger.prove_entry(len(ledger.log) - 1)}
    for name, items in forged_signatures.items():
        branch = ledger.create_branch(len(ledger.log) - 1)
        entry = entries.ElectionOpened(own_key.encode(), (), items)
        branch.certify_entry(add_statements(ledger.election, entry))
        proofs[name] = branch.prove_entry(len(branch.log) - 1)
    return proofs


def create_inline_runner(manifest, election_directory, key_directory):
    """Return a BatchRunner that starts no process, so that it works in virtual time."""
    function = create_batch_function(manifest, election_directory, key_directory)

    async def run_batch(batch):
        return function(batch)

    return BatchRunner(run_batch, 2)
