from ruvera.audit.publication import describe_voters
from ruvera.election.amendments import NONCE_SIZE, AmendmentLog, sign_postal_marks
from ruvera.election.electorate import Electorate
from tests.support.elections import OFFICER_KEY, create_test_election


def test_k748_each_voter_file_lists_its_postal_voters(monkeypatch):
    monkeypatch.setattr("ruvera.audit.publication.VOTERS_PER_FILE", 4)
    election = create_test_election(3, 12)
    marks = sign_postal_marks(election.manifest, OFFICER_KEY, 0, [1, 3, 9], bytes(NONCE_SIZE))
    electorate = Electorate(election.roll, AmendmentLog(election.manifest, [marks]))
    documents = dict(describe_voters(electorate, lambda _: None))
    assert [item["postal_voters"] for item in documents.values()] == [[1, 3], [], [9]]
