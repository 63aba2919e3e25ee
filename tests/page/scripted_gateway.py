"""The servers and clustermates of one browser device, for web/benchmarks.

Prints one JSON line with the election, then runs one cluster for each hello on stdin. Every
further line is one frame in base64.
"""

import gzip
import sys
from dataclasses import replace
from random import Random

import msgspec

from ruvera.election.browser_urls import expand_server_urls
from ruvera.election.credentials import format_code
from ruvera.election.manifest import Manifest
from ruvera.election.roll import Roll
from ruvera.page.site import build_site, pin_manifest
from ruvera.protocol import frames
from ruvera.serialization import encode
from tests.page.ballot_types import BALLOT_TYPES
from tests.support.clusters import LocalVoter, ScriptedCluster, create_receipt
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder
from tests.support.questions import generate_answers

ROLL_SIZE = 2_000_000
VOTER_PAGE_FILES = ("index.html", "icon.svg")


def print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode(), flush=True)


def read_frame() -> frames.DeviceFrame:
    return frames.decode_device_frame(msgspec.json.decode(sys.stdin.readline(), type=bytes))


class RemoteVoter(LocalVoter):
    def deliver_frame(self, frame):
        print_json(encode(frame))
        return read_frame()


def create_full_size_ledger(ballot_type: str, server_count: int, voter_count: int) -> LedgerBuilder:
    """Pad the roll with random keys, so that Merkle proofs have their production depth."""
    election = create_test_election(server_count, voter_count, questions=BALLOT_TYPES[ballot_type])
    keys = [election.roll.get_public_key(index) for index in range(voter_count)]
    rng = Random(0)
    roll = Roll.from_public_keys(
        keys + [rng.randbytes(32) for _ in range(ROLL_SIZE - voter_count)],
        election.roll.election_id,
    )
    fields = msgspec.structs.asdict(election.manifest) | {
        "roll_size": roll.size,
        "roll_root": roll.root,
    }
    ledger = LedgerBuilder(replace(election, manifest=Manifest(**fields), roll=roll))
    ledger.open_election()
    return ledger


def run_clusters(
    ballot_type: str, server_count: int, cluster_size: int, cluster_count: int
) -> None:
    ledger = create_full_size_ledger(ballot_type, server_count, cluster_size * cluster_count)
    urls = expand_server_urls(ledger.manifest, "https://{name}.tally.example.org")
    site = build_site(ledger.manifest, urls)
    credentials = ledger.election.credentials[::cluster_size]
    print_json(
        {
            "manifest": pin_manifest(ledger.manifest, urls),
            "opening": ledger.prove_entry(ledger.state.opened_index),
            "codes": [format_code(credential) for credential in credentials],
            "gzipBytes": sum(len(gzip.compress(site[name], 6)) for name in VOTER_PAGE_FILES),
        }
    )
    for credential in credentials:
        index = credential.voter_index
        browser = RemoteVoter(ledger, index)
        browser.traffic.append(read_frame())
        clustermates = [LocalVoter(ledger, index + offset) for offset in range(1, cluster_size)]
        for voter in clustermates:
            voter.cast_ballot(generate_answers(ledger.manifest.questions, ledger.rng))
        # The last position has the most expensive commitment check.
        cluster = ScriptedCluster([*clustermates, browser])
        cluster.assemble_subtotal()
        cluster.commit_subtotal()
        print_json(encode(frames.Counted(create_receipt(ledger, index))))


if __name__ == "__main__":
    run_clusters(sys.argv[1], *map(int, sys.argv[2:]))
