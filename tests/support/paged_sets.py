"""Ledgers with a paged set, and its evidence. Callers lower MAX_SET_SIZE to 20."""

from collections.abc import Sequence
from functools import cache

from msgspec.structs import replace

from ruvera.crypto.group import BASE, Point, decode_points, encode_points
from ruvera.election.deposit_entries import MAX_CHECK_COUNT, PagedSetRestored, SetOpened
from ruvera.election.entries import Subtotal
from ruvera.election.limits import MAX_DEPOSIT_BATCH_SIZE, RESERVE_SIZE
from ruvera.ledger.paged_set import SetPart
from ruvera.node.deposits.set_assembler import encode_part_draft
from ruvera.protocol.collectors import SetReleaseCollector
from ruvera.protocol.evidence import Evidence, verify_set_draft
from ruvera.protocol.frames import Deposit
from ruvera.serialization import encode
from tests.support.deposit_ballots import (
    confirm_test_set,
    create_test_deposit,
    create_test_release,
    record_test_deposits,
)
from tests.support.deposit_ledgers import DepositLedgerBuilder, open_deposit_ledger
from tests.support.elections import TestElection

VOTER_COUNT = 40


def create_part_evidence(
    election: TestElection, election_key: Point, part: SetPart, deposits: Sequence[Deposit]
) -> tuple[Subtotal, Evidence]:
    """Return the subtotal and the evidence of `part`. The set's `deposits` are by voter index."""
    data = encode_part_draft(part, [deposits[voter].public for voter in part.voter_indexes])
    draft = verify_set_draft(election.manifest, election_key, data, election.electorate)
    if part.page_index is not None:
        completion = encode_points(draft.commitments)
        return draft.verify_completion(completion), Evidence(data, completion)
    releases = SetReleaseCollector(draft, confirm_test_set(election, draft.set_id))
    for index in range(election.manifest.release_threshold):
        releases.add_release(index, create_test_release(election, election_key, deposits, index))
    subtotal, completion = releases.result
    return subtotal, Evidence(data, encode(completion))


@cache
def create_deposits():
    """Every fourth voter chooses option 1. The exclusive deposits are the newest."""
    ledger = open_deposit_ledger(VOTER_COUNT)
    fields = (ledger.election, ledger.state.election_key)
    return [create_test_deposit(*fields, x, int(x % 4 == 0), x >= 30) for x in range(VOTER_COUNT)]


def count_paged_set(change_page=lambda _ledger, _index, *values: values):
    """Return the ledger, and the subtotal and the evidence of two pages and the head."""
    ledger, deposits = open_deposit_ledger(VOTER_COUNT), create_deposits()
    record_test_deposits(ledger, *deposits)
    ledger.check_deposits()
    ledger.end_grace()
    assert ledger.append_entry(ledger.create_set_opening(ledger.trustees)).is_accepted
    paged_set, fields = (
        ledger.state.deposits.paged_set,
        (ledger.election, ledger.state.election_key),
    )
    parts = []
    for index in range(paged_set.page_count):
        values = create_part_evidence(*fields, paged_set.build_page(index), deposits)
        subtotal, evidence = change_page(ledger, index, *values)
        parts.append((subtotal, evidence))
        entry = ledger.attest_page(index, subtotal, evidence.completion)
        assert ledger.append_entry(entry).is_accepted
    subtotal, evidence = create_part_evidence(*fields, paged_set.head, deposits)
    entry = ledger.attest_subtotal(subtotal, completion=evidence.completion)
    assert ledger.append_entry(entry).is_accepted
    ledger.commit_due_pages()
    return ledger, [*parts, (subtotal, evidence)]


def count_parts_in_clusters(first_index):
    """Return the values of `count_paged_set`, for a ledger that has peer clusters and no set."""
    _, parts = count_paged_set()
    ledger, parts = open_deposit_ledger(VOTER_COUNT), parts[first_index:] + parts[:first_index]
    for subtotal, evidence in parts:
        ledger.open_cluster(subtotal.voter_indexes, subtotal.cluster_id)
        entry = ledger.attest_subtotal(subtotal, completion=evidence.completion)
        assert ledger.append_entry(entry).is_accepted
    return ledger, parts


def shift_commitment(ledger, index, subtotal, evidence):
    first, *others = decode_points(evidence.completion, ledger.manifest.release_threshold)
    points = [first + BASE if index else first - BASE, *others]
    return subtotal, replace(evidence, completion=encode_points(points))


def split_batches(voters, size):
    return [voters[start : start + size] for start in range(0, len(voters), size)]


def create_ledger(exclusive_count, fallback_count, roll_size=3100):
    """Return a ledger with checked deposits, of which the fallbacks are the oldest."""
    ledger = open_deposit_ledger(roll_size)
    voters = range(fallback_count + exclusive_count)
    for kind, items in (
        ("fallback", voters[:fallback_count]),
        ("exclusive", voters[fallback_count:]),
    ):
        for batch in split_batches(items, MAX_DEPOSIT_BATCH_SIZE):
            assert ledger.record_deposits(batch, kind == "exclusive").is_accepted
        for batch in split_batches(items, MAX_CHECK_COUNT):
            for trustee in ledger.trustees:
                entry = ledger.create_checks(trustee, **{kind: batch})
                assert ledger.append_entry(entry).is_accepted
    return ledger


def freeze_deposits(ledger):
    ledger.end_grace()
    assert ledger.append_entry(SetOpened(ledger.trustees)).is_accepted
    return ledger


def drop_paged_set(ledger, kept_size):
    """Return a recovered ledger of `kept_size` entries, and the dropped set's restoration."""
    paged_set = ledger.state.deposits.paged_set
    opening = encode(ledger.prove_entry(paged_set.opened_index))
    head = tuple(item.number for item in paged_set.members.head)
    recovered = DepositLedgerBuilder(ledger.election, ledger.log[:kept_size])
    recovered.rng = ledger.rng
    assert recovered.append_recovery(range(ledger.manifest.quorum)).is_accepted
    return recovered, PagedSetRestored(1, opening, paged_set.recovery_digest, head)


def restore_during_voting():
    ledger = create_ledger(RESERVE_SIZE, 50)
    kept_size = len(ledger.log)
    recovered, entry = drop_paged_set(freeze_deposits(ledger), kept_size)
    recovered.resume_voting()
    assert recovered.append_entry(recovered.sign_as_trustee(entry)).is_accepted
    return recovered
