"""The speculative and the committed state share the sums of their ciphertexts."""

from copy import copy

from ruvera.crypto.elgamal import Ciphertext, encode_ciphertexts
from ruvera.crypto.group import BASE
from ruvera.ledger import totals


def test_second_state_reuses_each_batch_after_a_snapshot_has_flushed_one():
    rows = [encode_ciphertexts([Ciphertext(BASE * factor, BASE)]) for factor in range(1, 257)]
    speculative, committed = totals.EncryptedTotal(1), totals.EncryptedTotal(1)
    totals._sum_batch.cache_clear()
    for index, row in enumerate(rows):
        speculative.add_subtotal(row)
        committed.add_subtotal(row)
        if index == 10:
            copy(committed)
    assert totals._sum_batch.cache_info().hits == 3
    expected = (Ciphertext(BASE * sum(range(1, 257)), BASE * 256),)
    assert speculative.get_ciphertexts() == committed.get_ciphertexts() == expected
