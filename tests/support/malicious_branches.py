"""Random sequences of a malicious leader's steps: certify, withhold, drop and reuse branches."""

from collections import defaultdict
from collections.abc import Sequence
from random import Random

from ruvera.consensus import messages
from ruvera.election import entries
from ruvera.election.checkpoint import QuorumKind
from ruvera.node.context import NodeContext
from ruvera.node.submission import sign_entry
from ruvera.runtime import Runtime
from ruvera.serialization import Record
from tests.support.malicious_coalition import Coalition
from tests.support.malicious_leader import MaliciousLeader, Proposer, Steps

MALFORMED_VERDICT = entries.encode_verdict(entries.Verdict(entries.Rejection.MALFORMED))
MAX_TERM_COUNT = 3
MAX_PADDING_COUNT = 12
MAX_GAP_SIZE = 16


class BranchAttack:
    """Takes over from the production replica at a submission, or during a view change."""

    def __init__(
        self, runtime: Runtime, leader: MaliciousLeader, context: NodeContext, coalition: Coalition
    ) -> None:
        self._runtime, self._leader, self._context = runtime, leader, context
        self._coalition, self._archive = coalition, coalition.archive
        self._peers = context.replica._context.peers
        self._rng = Random(runtime.rng.getrandbits(64))
        # By entry type, so that frequent entries do not use up the leader's turn in every run.
        self._start_probabilities = defaultdict(lambda: self._rng.choice([0, 0, 0.1, 0.9]))
        self._start_probabilities[entries.SubtotalCommitted] = 0.7  # Only these change the count.
        # A splice needs a withheld lock, and a dropped commit needs two rounds in each term.
        self._splice_probability, self._round_counts = self._rng.choice(
            [(0.7, (1, 1, 1, 2, 3)), (0.1, (2, 2, 2, 3))]
        )
        self._withheld_payloads: list[bytes] = []
        self._has_seen_consent = False
        # The archive's later branches are from the current attack.
        self._public_branch_count = 0

    def handle_message(self, message: Record) -> None:
        """Withhold a submission, and start an attack with some probability."""
        leader, replica = self._leader, self._context.replica
        if isinstance(message, messages.PreVoteRequest):
            self._has_seen_consent = message.status.has_recovery_consent
        elif not isinstance(message, messages.Submit):
            return
        is_possible = replica.is_leader or isinstance(message, messages.PreVoteRequest)
        is_idle = not leader.is_active and not replica.is_replaying
        entry_type = type(entries.try_decode_entry(getattr(message, "payload", b"")))
        if is_idle and is_possible and self._rng.random() < self._start_probabilities[entry_type]:
            self._withheld_payloads = []
            self._run_steps(self._lead_terms(leader.take_over()))
        if isinstance(message, messages.Submit) and leader.is_active:
            self._withheld_payloads.append(message.payload)

    def _run_steps(self, steps: Steps[None]) -> None:
        def run_step() -> None:
            if (delay_s := next(steps, None)) is not None:
                self._runtime.call_later(delay_s, run_step)

        self._runtime.call_later(0.0, run_step)

    def _lead_terms(self, proposer: Proposer | None) -> Steps[None]:
        rng, self._public_branch_count = self._rng, len(self._archive.branches)
        for _ in range(rng.randint(2, MAX_TERM_COUNT) if self._archive.branches else 0):
            proposer = proposer or (yield from self._start_term())
            receivers = rng.sample(self._peers, len(self._peers))
            if rng.random() < 0.3:
                split_index = rng.choice([1, len(receivers) // 2])
                self._run_steps(self._lead_branch(proposer.create_copy(), receivers[:split_index]))
                receivers = receivers[rng.choice([0, split_index, split_index]) :]
            if not (yield from self._lead_branch(proposer, receivers)):
                break
            proposer = None
        self._leader.hand_back()

    def _start_term(self) -> Steps[Proposer]:
        """Start on one of the highest certificates, and usually drop those that were withheld."""
        rng = self._rng
        bases = self._archive.branches[: rng.choice([None, *[self._public_branch_count] * 2])]
        bases.sort(key=lambda item: item.lock.rank)
        base = rng.choice(bases[-rng.choice([1, 1, 1, 2, 4, len(bases)]) :])
        weights = [8, 3, 1, 40 * self._has_seen_consent]
        kinds = [QuorumKind.MEMBERS, QuorumKind.COLD_START, QuorumKind.FULL_START]
        [kind] = rng.choices([*kinds, QuorumKind.RECOVERY], weights)
        return (yield from self._leader.start_term(base, kind))

    def _lead_branch(self, proposer: Proposer, receivers: Sequence[int]) -> Steps[bool]:
        """Run one to three rounds, and so withhold a lock, a commit or neither.

        Return whether the first round was certified.
        """
        rng, outcomes = self._rng, []
        is_attempted = rng.random() < self._splice_probability
        is_spliced = is_attempted and (yield from self._splice_branch(proposer, receivers))
        if not is_spliced:
            padding = self._create_padding(rng.randint(0, MAX_PADDING_COUNT))
            payloads = [*padding, *self._select_payloads()]
            proposer.branch.append_payloads(self._context.manifest, payloads)
        for _ in range(3 if is_spliced else rng.choice(self._round_counts)):
            outcomes.append((yield from self._leader.run_round(proposer, receivers)))
            if not outcomes[-1] and rng.random() < 0.6:
                break
            if rng.random() < 0.3:
                receivers = rng.sample(receivers, rng.randint(1, len(receivers)))
        self._coalition.certified_round_count += sum(outcomes)
        return outcomes[0]

    def _splice_branch(self, proposer: Proposer, receivers: Sequence[int]) -> Steps[bool]:
        """Append a slice of a longer branch, with its verdicts, which the followers must fetch."""
        rng, branch = self._rng, proposer.branch
        donors = [item.branch for item in self._archive.branches if item.branch.size > branch.size]
        if not donors:
            return False
        donor = rng.choice([donors[-1], rng.choice(donors)])
        first_index = rng.randrange(branch.size, min(donor.size, branch.size + MAX_GAP_SIZE))
        gap_size = first_index - branch.size
        payloads = [*self._select_payloads(), *self._create_padding(gap_size)]
        branch.append_payloads(self._context.manifest, payloads[:gap_size])
        yield from self._leader.send_round(proposer, receivers)
        branch.append_pairs(donor.pairs[first_index:])
        proposer.sent_size = branch.size
        branch.append_pairs((payload, MALFORMED_VERDICT) for payload in self._create_padding(1))
        return True

    def _create_padding(self, count: int) -> list[bytes]:
        return [b"padding %d" % self._rng.getrandbits(32) for _ in range(count)]

    def _select_payloads(self) -> list[bytes]:
        """Return some of the withheld entries, of the leader's own and of all earlier ones."""
        rng, context = self._rng, self._context
        own_entries = [
            sign_entry(context, entries.ClusterReassigned(cluster_id, rng.choice(self._peers), 1))
            for cluster_id in context.state.open_clusters
        ]
        old_pairs = self._archive.select_branch(rng).branch.pairs
        payloads = [
            *(entries.encode_entry(entry) for entry in own_entries if rng.random() < 0.7),
            *(payload for payload in dict.fromkeys(self._withheld_payloads) if rng.random() < 0.9),
            *(payload for payload, _ in rng.choices(old_pairs, k=rng.choice([0, 0, 2]))),
        ]
        return rng.choice([payloads, rng.sample(payloads, len(payloads))])
