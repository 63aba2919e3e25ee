"""Print a server's CPU time for each step of verification: python -m benchmarks.evidence_cpu"""

import time
import timeit

from ruvera.protocol.collectors import DealCollector
from ruvera.protocol.evidence import verify_draft
from ruvera.serialization import encode
from tests.support.clusters import ScriptedCluster, create_open_ledger, start_voters

CLUSTER_SIZE = 25
REPEAT_COUNT = 9


def measure_steps(option_count: int) -> None:
    """Print the best repeat of each step, for a question with `option_count` options."""
    ledger = create_open_ledger(option_count=option_count)
    voters = start_voters(ledger, range(CLUSTER_SIZE))
    cluster = ScriptedCluster(voters)
    cluster.collect_deals()
    cluster.certify_set(cluster.members)
    cluster.collect_releases(ledger.rng.sample(list(cluster.members), CLUSTER_SIZE))
    key, electorate = ledger.state.election_key, ledger.election.electorate
    draft, completion = encode(cluster.draft), encode(cluster.completion)
    verified_draft = verify_draft(ledger.manifest, key, draft, electorate)

    def collect_deals() -> None:
        joins = [voter.join for voter in voters]
        collector = DealCollector(ledger.manifest, cluster.draft.nonce, joins)
        for position, deal in cluster.deals.deals.items():
            collector.add_deal(position, deal)
        collector.build_draft(cluster.draft.positions)

    operations = {
        "deals": collect_deals,
        "draft": lambda: verify_draft(ledger.manifest, key, draft, electorate),
        "completion": lambda: verified_draft.verify_completion(completion),
    }
    steps = []
    for name, operation in operations.items():
        duration_s = min(timeit.Timer(operation, timer=time.process_time).repeat(REPEAT_COUNT, 1))
        steps.append(f"{name} {duration_s / CLUSTER_SIZE * 1e6:.0f}")
    print(f"{option_count} options, us for each ballot: {', '.join(steps)}")


if __name__ == "__main__":
    for count in (2, 4, 8):
        measure_steps(count)
