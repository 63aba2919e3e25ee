"""Synthetic device histories."""

from msgspec.structs import replace

from ruvera.simulator.history import DeviceHistory


def create_history(voter_index: int, **fields) -> DeviceHistory:
    """Return a device with a receipt. The parity of `voter_index` is its choice and cluster."""
    history = DeviceHistory(
        row_index=voter_index,
        voter_index=voter_index,
        choice=voter_index % 2,
        behavior="honest",
        cast_s=1,
        finish_s=2,
        vanished=False,
        outcome="receipt",
        cluster_id=f"cluster-{voter_index % 2}",
        commitments=[f"digest-{voter_index}"],
    )
    return replace(history, **fields)
