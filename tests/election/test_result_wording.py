from msgspec.structs import replace

from ruvera.election.result import build_result, upgrade_result
from tests.support.elections import create_test_election


def test_one_vote_is_singular_and_the_stored_plural_is_upgraded():
    manifest = create_test_election(3, 20, option_count=3).manifest
    result = build_result(manifest, (1, 1, 0))
    assert result.outcome.summary.endswith("tied at 1 vote each.")
    stored_outcome = replace(
        result.outcome, summary=result.outcome.summary.replace("vote", "votes")
    )
    assert upgrade_result(manifest, replace(result, outcome=stored_outcome)) == result
