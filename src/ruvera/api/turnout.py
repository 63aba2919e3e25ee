"""The turnout of a ledger, as the HTTP API and the published final files state it."""

from itertools import accumulate

from ruvera.api.responses import TurnoutResponse, TurnoutSample
from ruvera.election.manifest import Manifest
from ruvera.ledger.totals import TurnoutHistogram


def build_turnout(manifest: Manifest, turnout: TurnoutHistogram) -> TurnoutResponse:
    """Return the cumulative ballot count at the opening and at the end of each time bucket."""
    samples, ballot_count = [], sum(turnout.ballot_counts)
    for bucket_count, total in enumerate(accumulate(turnout.ballot_counts, initial=0)):
        time_s = int(turnout.start_s + bucket_count * turnout.bucket_duration_s)
        samples.append(TurnoutSample(time_s, total))
        if total == ballot_count:
            break
    return TurnoutResponse(ballot_count, manifest.roll_size, samples)
