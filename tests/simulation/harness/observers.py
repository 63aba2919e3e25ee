"""Records of what a simulated election's servers send and commit."""

from ruvera.election.entries import ClusterOpened


def list_entries(election, entry_type):
    """Return the accepted entries of `entry_type`, in order."""
    return [
        entry
        for _, entry, verdict in election.ledger.entries
        if isinstance(entry, entry_type) and verdict.is_accepted
    ]


def list_roster_sizes(election):
    return [len(entry.voter_indexes) for entry in list_entries(election, ClusterOpened)]


def record_messages(election, message_type, should_drop=lambda _message: False):
    """Return a list that receives (sender, receiver, message) for each `message_type`."""
    records = []

    def record_message(sender, receiver, message):
        if not isinstance(message, message_type):
            return True
        records.append((sender, receiver, message))
        return not should_drop(message)

    election.world.message_filters.append(record_message)
    return records


def record_frames(election, frame_type):
    """Return a list that receives each frame of `frame_type`, from or to any device."""
    records = []

    def record_frame(_socket, frame):
        if isinstance(frame, frame_type):
            records.append(frame)

    election.frame_observers.append(record_frame)
    return records
