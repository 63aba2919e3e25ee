"""Steps that lock a follower, and the proofs of commits."""

from ruvera.consensus.messages import Append, CommitProof


def lock_one_follower(cluster, server):
    """Have a quorum prepare b"locked", and show only `server` that certificate."""
    leader = cluster.find_leader()

    def withhold_certificate(_, receiver, message):
        return receiver == server or not isinstance(message, Append) or message.payloads

    cluster.world.message_filters.append(withhold_certificate)
    cluster.get_replica(leader).submit(b"locked")
    cluster.world.run_for(0.3)
    cluster.crash_servers([leader])
    cluster.world.message_filters.pop()


def list_commit_proofs(log, checkpoint):
    return [
        CommitProof(
            checkpoint,
            index,
            log.tree.get_leaf(index),
            log.tree.prove_slice(index, index + 1, checkpoint.size),
        )
        for index in range(checkpoint.size)
    ]
