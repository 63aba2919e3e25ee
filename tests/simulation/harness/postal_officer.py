"""An officer who marks postal voters while members cast, and enters their paper ballots."""

from random import Random

from ruvera.election.entries import encode_entry
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.violations import ViolationError
from tests.support.decisions import create_marks, create_paper_entry
from tests.support.questions import count_answers, generate_answers

TICK_INTERVAL_S = 1
# They never cast, and are enough for paper ballots that are counted in any case.
PAPER_VOTERS = range(1000, 1012)
# The probability, at each tick, of a mark for a member who is about to cast or has just done so.
RACE_PROBABILITY = 0.2


class PostalOfficer:
    """Marks PAPER_VOTERS again after a recovery has dropped them."""

    def __init__(self, election: SimulatedElection) -> None:
        self._election = election
        questions, rng = election.manifest.questions, Random("paper")
        ballots = [generate_answers(questions, rng) for _ in PAPER_VOTERS]
        self._paper_counts = count_answers(questions, ballots)
        election.fault_names.append("postal_marks")
        self._handle_tick()

    def _handle_tick(self) -> None:
        election, rng = self._election, self._election.rng
        election.world.schedule(TICK_INTERVAL_S, self._handle_tick)
        if not (nodes := election.list_honest_nodes()):
            return
        context = rng.choice(nodes).context
        state = context.state
        if not context.replica.is_live or state.election_key is None:
            return
        if state.is_awaiting_paper and state.is_online_total_final:
            election.paper_counts = self._paper_counts
            entry = create_paper_entry(state, len(PAPER_VOTERS), self._paper_counts)
        elif state.grace_ended_index is not None:
            return
        elif PAPER_VOTERS[0] not in state.amendments.postal_voters:
            entry = create_marks(state, PAPER_VOTERS)
        elif (voters := self._list_casting_voters()) and rng.random() < RACE_PROBABILITY:
            election.marked_voters.add(voter := rng.choice(voters))
            entry = create_marks(state, [voter])
        else:
            return
        context.replica.submit(encode_entry(entry))

    def _list_casting_voters(self) -> list[int]:
        now_s, rows = self._election.world.now_s, (item.row for item in self._election.devices)
        return [row.voter_index for row in rows if abs(row.arrival_s - now_s) < 2]


def check_postal_voters(election: SimulatedElection) -> None:
    """Require that no postal voter is also counted online."""
    state = election.get_state()
    for voter in state.amendments.postal_voters:
        if state.get_receipt_index(voter) is not None:
            raise ViolationError("P3", f"the postal voter {voter} is counted online")
