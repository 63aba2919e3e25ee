"""Runs `ruvera server` for `restart_cost`: after its replay, it takes every server for live.

It dials no peer, and so commits nothing.
"""

import sys
from unittest.mock import Mock, patch

from ruvera.cli.main import main
from ruvera.consensus.replica import Replica
from ruvera.server.peer_transport import PeerTransport

if __name__ == "__main__":
    has_replayed = property(lambda replica: not replica.is_replaying)
    all_servers = property(lambda replica: tuple(range(replica._context.manifest.server_count)))
    sys.argv.insert(1, "server")
    with (
        patch.multiple(
            Replica, is_ready=has_replayed, is_live=has_replayed, live_servers=all_servers
        ),
        patch.multiple(PeerTransport, start=Mock(), close=Mock()),
    ):
        main()
