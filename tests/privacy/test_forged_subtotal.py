"""What more than f servers, but fewer than a majority, learn by attesting a forged subtotal."""

import pytest
from msgspec.structs import replace

from ruvera.crypto.elgamal import Ciphertext, decode_ciphertexts, encode_ciphertexts
from ruvera.election.entries import ElectionClosed
from tests.support.elections import create_test_election
from tests.support.ledgers import open_ledger


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K16: only its attesters verify a subtotal"
)
def test_three_of_nine_servers_cannot_cancel_a_counted_subtotal():
    ledger = open_ledger(create_test_election(9, 30))
    ledger.count_ballots(range(10), [3])
    counted = ledger.count_ballots(range(10, 20), [7]).subtotal
    [(ephemeral, commitment)] = decode_ciphertexts(counted.ciphertexts, 1)
    forged = replace(
        counted,
        cluster_id=ledger.open_cluster(range(20, 30)),
        voter_indexes=tuple(range(20, 30)),
        ciphertexts=encode_ciphertexts([Ciphertext(-ephemeral, -commitment)]),
    )
    ledger.append_entry(ledger.attest_subtotal(forged))
    ledger.close_election()
    ledger.decrypt_total()
    # The result is now 3, the first cluster's sum.
    assert ledger.state.counts[1] == 10


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K16: two quorums of nine share only three servers"
)
def test_three_of_nine_servers_cannot_obtain_two_totals_without_a_forged_subtotal():
    totals = []
    for honest_servers, cluster_count in [((3, 4, 5), 1), ((6, 7, 8), 2)]:
        ledger, signers = open_ledger(create_test_election(9, 30)), (0, 1, 2, *honest_servers)
        for index in range(cluster_count):
            ledger.count_ballots(range(10 * index, 10 * index + 10), [3 + index])
        ledger.end_grace()
        ledger.append_joint_entry(ElectionClosed(root=ledger.state.compute_closing_root()), signers)
        for server in signers:
            ledger.append_decryption_share(server)
        totals.append(ledger.state.counts)
    # The difference of two totals is the second cluster's sum.
    assert None in totals
