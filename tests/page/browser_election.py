"""A real local election with an officer and injectable faults, for the browser tests in web/."""

import asyncio
import sys
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

import msgspec

from ruvera.cli.approvals import sign_approvals, submit_approvals
from ruvera.client.amendments import AmendmentSubmission
from ruvera.client.decisions import submit_decision
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.transport import Connection, open_websocket
from ruvera.client.voter import VoterClient
from ruvera.election.amendments import AmendmentKind, AmendmentLog, sign_postal_marks
from ruvera.election.ballot_layout import Choice
from ruvera.election.credentials import format_code
from ruvera.election.decision_entries import (
    CancellationRequested,
    compute_decision_digest,
    sign_decision,
)
from ruvera.election.manifest import ServerInfo, encode_manifest, load_manifest
from ruvera.node.lobby.tickets import SLOW_RESPONSE_TIME_S
from ruvera.page import local_server
from ruvera.protocol.frames import Hello, decode_device_frame
from ruvera.serialization import encode
from ruvera.simulator.election_setup import derive_credential, get_key_directory
from ruvera.simulator.local_cluster import LocalCluster
from tests.end_to_end.deposits import deposit_ballot, fill_reserve
from tests.end_to_end.harness import extend_python_path
from tests.end_to_end.peer_server import PeerCluster
from tests.page.ballot_types import BALLOT_TYPES
from tests.page.election_controller import ElectionController, cast_ballots
from tests.support.amendments import sign_next_amendment
from tests.support.elections import OFFICER_KEY

HELP_CONTACT = "Call 555 0100, or write to <help@example.org>."
ORGANIZATION = "Riverside <Housing> Cooperative"
GRACE_S = 30
AMENDMENT_TIMEOUT_S = 60
ROLL_SIZE = 400


class Controller(ElectionController):
    def __init__(self, cluster: LocalCluster) -> None:
        super().__init__(cluster)
        self._replacements: dict[str, list | None] = {}
        self._open_clients: list[VoterClient] = []
        self._is_slowness_hidden = False

    async def cast_ballots(self, voter_indexes: list[int], choice: Choice) -> list[str]:
        credentials = list(map(self.cluster.get_credential, voter_indexes))
        return await cast_ballots(self.cluster.manifest, credentials, choice)

    async def deposit_ballots(self, voter_indexes: list[int], choice: Choice) -> None:
        """Cast each ballot alone, and leave as soon as its deposit is proven."""
        for credential in map(self.cluster.get_credential, voter_indexes):
            await deposit_ballot(self.cluster.manifest, credential, choice)

    async def kill_trustees(self, trustee_indexes: list[int]) -> list[str]:
        """Return the names of the killed trustees."""
        await asyncio.gather(*(self.cluster.trustees[index].kill() for index in trustee_indexes))
        return [self.cluster.manifest.trustees[index].name for index in trustee_indexes]

    async def open_ballots(self, voter_indexes: list[int]) -> None:
        self._open_clients = [
            VoterClient(self.cluster.manifest, None, credential, MemoryStateStore())
            for credential in map(self.cluster.get_credential, voter_indexes)
        ]
        await asyncio.gather(*(client.open() for client in self._open_clients))

    async def cast_open_ballots(self) -> list[str]:
        results = await asyncio.gather(*(client.cast(0) for client in self._open_clients))
        return [result.reason for result in results]

    async def commit_amendment(self, kind: str, fields: dict) -> None:
        def sign_next(log: AmendmentLog):
            return sign_next_amendment(log, AmendmentKind(kind), **fields)

        submission = AmendmentSubmission(AmendmentLog(self.cluster.manifest), sign_next)
        await submission.wait_for_commit(AMENDMENT_TIMEOUT_S, sys.stderr.write)

    async def grant_code(self, kind: str, voter_index: int) -> str:
        credential = derive_credential(1, voter_index)
        public_key = credential.derive_signing_key(self.cluster.manifest.election_id).public_key
        await self.commit_amendment(kind, {"voter_index": voter_index, "public_key": public_key})
        return format_code(credential)

    async def mark_voter(self, voter_index: int) -> None:
        def sign_next(log: AmendmentLog):
            arguments = (log.next_sequence, [voter_index], bytes(16))
            return sign_postal_marks(log.manifest, OFFICER_KEY, *arguments)

        submission = AmendmentSubmission(AmendmentLog(self.cluster.manifest), sign_next)
        await submission.wait_for_commit(AMENDMENT_TIMEOUT_S, sys.stderr.write)

    async def cancel_election(self, reason: str) -> None:
        manifest = self.cluster.manifest
        request = sign_decision(manifest.digest, OFFICER_KEY, CancellationRequested(b"", 1, reason))
        await submit_decision(manifest, request, lambda status: status.request == request)
        prepared_directory = self.cluster.directory / "prepared"
        directories = [get_key_directory(prepared_directory, i) for i in range(manifest.quorum)]
        subject = compute_decision_digest(manifest.digest, request)
        approvals = sign_approvals(manifest, directories, subject)
        await asyncio.to_thread(submit_approvals, manifest, approvals, lambda item: item.approvers)

    async def generate_code(self, voter_index: int) -> str:
        return format_code(derive_credential(1, voter_index))

    async def kill_server(self, server_index: int) -> None:
        await self.cluster.servers[server_index].kill()

    async def set_paused(self, server_index: int, is_paused: bool) -> None:
        self.cluster.servers[server_index].set_paused(is_paused)

    async def replace_frames(self, replacements: dict[str, list | None]) -> None:
        """Make the local site send `replacements[tag]` instead of each server frame with `tag`.

        None makes the connection silent from that frame on. Heartbeats before a cast are exempt.
        """
        self._replacements = replacements

    async def hide_slowness(self) -> None:
        """Cap the response time in each Hello, so that no lobby treats a loaded browser as slow."""
        self._is_slowness_hidden = True

    async def open_intercepted_websocket(self, server: ServerInfo) -> Connection:
        connection = await open_websocket(server)
        send_original, receive_original = connection.send, connection.receive

        async def send_capped(data: bytes) -> None:
            if self._is_slowness_hidden and isinstance(frame := decode_device_frame(data), Hello):
                time_ms = min(frame.response_time_ms, int(1000 * SLOW_RESPONSE_TIME_S) - 1)
                data = encode(msgspec.structs.replace(frame, response_time_ms=time_ms))
            await send_original(data)

        async def receive_replaced() -> bytes:
            frame = await receive_original()
            tag, *fields = msgspec.msgpack.decode(frame)
            if tag not in self._replacements or "idle" in fields:
                return frame
            if self._replacements[tag] is None:
                await asyncio.Event().wait()
            return msgspec.msgpack.encode(self._replacements[tag])

        connection.send, connection.receive = send_capped, receive_replaced
        return connection


async def run_election(
    directory: Path,
    server_count: int,
    option_count: int,
    duration_s: int,
    ballot_type: str = "",
    mode: str = "peers",
) -> None:
    """The `mode` "peers" fills the reserve with votes for option 0; "deposits" changes nothing."""
    cluster_class = {"peers": PeerCluster, "deposits": LocalCluster}[mode]
    async with cluster_class(directory, server_count, ROLL_SIZE, option_count) as cluster:
        template_path = directory / "prepared/manifest-template.json"
        template = msgspec.structs.replace(
            load_manifest(template_path),
            officer_key=OFFICER_KEY.public_key,
            help_contact=HELP_CONTACT,
        )
        if ballot_type:
            template = msgspec.structs.replace(
                template, questions=BALLOT_TYPES[ballot_type], organization=ORGANIZATION
            )
        template_path.write_bytes(encode_manifest(template))
        await cluster.start(int(time.time()), int(time.time()) + duration_s, GRACE_S)
        await cluster.wait_until_open()
        if mode == "peers":
            answers = [range(max(1, item.min_choices)) for item in cluster.manifest.questions]
            await fill_reserve(cluster, tuple(map(tuple, answers)))
        controller = Controller(cluster)
        with patch.object(local_server, "open_websocket", controller.open_intercepted_websocket):
            async with local_server.serve_local_site(cluster.manifest) as site_url:
                await controller.serve_commands(site_url)


if __name__ == "__main__":
    with extend_python_path(), tempfile.TemporaryDirectory(prefix="ruvera-browser-") as directory:
        arguments = [*map(int, sys.argv[1:4]), *sys.argv[4:]]
        asyncio.run(run_election(Path(directory), *arguments))
