"""Lowers the fixed limits of deposits and sets, which the members of one seed would never reach."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from random import Random
from unittest.mock import patch

DELETED_PREFIX = "deleted."
# By the name under which the product reads each limit. A deleted limit keeps its random draws,
# so that each seed keeps its other limits.
LOW_LIMITS = {
    "ruvera.election.limits.MAX_SET_SIZE": (20, 24, 40),
    "ruvera.node.deposits.holder.MAX_DEPOSIT_BATCH_SIZE": (1, 3),
    "ruvera.node.deposits.recorder.MAX_OPEN_BATCH_COUNT": (2,),
    f"{DELETED_PREFIX}recorder.MAX_BATCH_COUNT": (6,),
    "ruvera.node.deposits.copier.MAX_ROUTINE_SCANNED_COUNT": (8,),
    "ruvera.node.deposits.set_assembler.MAX_SUBMITTED_PAGE_COUNT": (1,),
    "ruvera.node.deposits.trustee_service.MAX_DEPOSIT_BATCH_COUNT": (4,),
    "ruvera.node.deposits.held_deposit_table.ROWS_PER_SCAN": (4, 10),
    f"{DELETED_PREFIX}reserve_batcher.MAX_BATCH_SIZE": (1, 3),
    "ruvera.trustee.deposit_copy.MAX_DEPOSIT_BATCH_COUNT": (4,),
    "ruvera.trustee.submitter.MAX_CHECK_COUNT": (3, 10),
}
LOWERING_PROBABILITY = 0.7


@contextmanager
def lower_limits(seed: int) -> Iterator[None]:
    """Lower a random part of LOW_LIMITS. Create the election inside this context."""
    rng = Random(f"low-limits/{seed}")
    with ExitStack() as stack:
        for name, values in LOW_LIMITS.items():
            if rng.random() < LOWERING_PROBABILITY:
                value = rng.choice(values)
                if not name.startswith(DELETED_PREFIX):
                    stack.enter_context(patch(name, value))
        yield
