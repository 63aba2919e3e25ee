"""The evidence of a paged set with real ballots, as honest servers and trustees make it."""

from collections.abc import Sequence

from ruvera.crypto.group import Point, encode_points
from ruvera.election.entries import Subtotal
from ruvera.ledger.paged_set import SetPart
from ruvera.node.deposits.set_assembler import encode_part_draft
from ruvera.protocol.collectors import SetReleaseCollector
from ruvera.protocol.evidence import Evidence, verify_set_draft
from ruvera.protocol.frames import Deposit
from ruvera.serialization import encode
from tests.support.deposit_ballots import confirm_test_set, create_test_release
from tests.support.elections import TestElection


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
