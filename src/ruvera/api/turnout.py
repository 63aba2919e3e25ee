"""The turnout of a ledger, as the HTTP API and the published final files state it."""

from itertools import accumulate

from ruvera.api.responses import TurnoutResponse, TurnoutSample
from ruvera.ledger.state import ElectionState


def build_turnout(state: ElectionState) -> TurnoutResponse:
    """Return the cumulative ballot count at the opening and at the end of each time bucket."""
    turnout = state.turnout
    samples = []
    for bucket_count, total in enumerate(accumulate(turnout.ballot_counts, initial=0)):
        time_s = int(turnout.start_s + bucket_count * turnout.bucket_duration_s)
        samples.append(TurnoutSample(time_s, total))
        if total == state.ballot_count:
            break
    return TurnoutResponse(state.ballot_count, state.manifest.roll_size, samples)
