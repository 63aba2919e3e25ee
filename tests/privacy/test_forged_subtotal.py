"""What servers can learn from the result: by forged subtotals, or if it has only one."""

from msgspec.structs import replace

from ruvera.crypto.elgamal import Ciphertext, decode_ciphertexts, encode_ciphertexts
from ruvera.election.entries import ElectionClosed
from tests.support.elections import create_test_election
from tests.support.ledgers import open_ledger


def test_three_of_nine_servers_can_cancel_a_counted_subtotal():
    """The limit K16: only its attesters verify a subtotal."""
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
    # The first cluster's sum, instead of 10.
    assert ledger.state.counts[1] == 3


def test_three_of_nine_servers_can_obtain_two_totals_without_a_forged_subtotal():
    """The limit K16: two quorums of nine share only three servers."""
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
    assert totals == [(7, 3), (13, 7)]


def test_result_of_one_unanimous_subtotal_reveals_its_ballots():
    """The limit K18: no rule sets a minimum tally."""
    ledger = open_ledger(create_test_election(5, 30))
    ledger.count_ballots(range(10), [10])
    ledger.close_election()
    ledger.decrypt_total()
    assert ledger.state.counts == (0, 10)
