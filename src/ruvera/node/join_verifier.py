"""A gateway's verification of a new join, as a job."""

from collections.abc import Callable
from functools import partial

from ruvera.crypto.group import Point
from ruvera.errors import InvariantError, VerificationError
from ruvera.node.context import NodeContext
from ruvera.protocol.frames import Join
from ruvera.protocol.join import verify_join_contents

MAX_VERIFIED_JOIN_COUNT = 1024


def verify_join(context: NodeContext, join: Join, on_verified: Callable[[bool], None]) -> None:
    """Call `on_verified` later, with whether the exchange key and the ballot of `join` are valid.

    The caller has verified the voter's signature on `join`, and that the election key exists.
    """
    if (election_key := context.state.election_key) is None:
        raise InvariantError("verify_join was called before the election key exists")

    def handle_result(result: Point | VerificationError) -> None:
        if isinstance(result, Point):
            if len(context.verified_joins) >= MAX_VERIFIED_JOIN_COUNT:
                context.verified_joins.popitem(last=False)
            context.verified_joins[join] = result
        on_verified(isinstance(result, Point))

    job = partial(verify_join_contents, context.manifest, election_key, join)
    context.runtime.run_job(job, handle_result)
