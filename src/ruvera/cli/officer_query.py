"""The first request of each officer's command that combines the codes files with the ledger."""

from ruvera.admin.codes_file import CodesFile
from ruvera.cli.api_query import query_api
from ruvera.cli.client_support import get_election_directory
from ruvera.client.electorate_queries import fetch_amendments
from ruvera.election.amendments import AmendmentLog
from ruvera.election.manifest import Manifest
from ruvera.election.roll import Roll


def fetch_amendment_log(manifest: Manifest, codes: CodesFile | None = None) -> AmendmentLog:
    """Return the committed amendments, after checking that `codes` belongs to the election."""
    if codes is not None:
        codes.check_election(manifest, Roll.open(get_election_directory()))
    log = AmendmentLog(manifest)
    query_api(manifest, None, lambda api: fetch_amendments(api, log))
    return log
