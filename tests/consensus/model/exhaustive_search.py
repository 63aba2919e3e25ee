"""Visits every state within given bounds, up to a permutation of the honest servers.

The leader of a term may use any base of an earlier term, and any log that the bounds allow. It
sends any round to any process, in any order. Steps that can only restrict a process, such as a
view without a round or a commit for a member, are left to the random search. States are compared
by a 64-bit hash.
"""

import re
from functools import cache
from itertools import product
from typing import NamedTuple

from ruvera.election.checkpoint import QuorumKind
from tests.consensus.model.cluster import (
    NONE,
    Cluster,
    Step,
    encode_certificate,
    encode_view,
    parse_step,
)
from tests.consensus.model.log import EMPTY_LOG, encode_rejoin, get_text
from tests.consensus.model.scenario import MEMBERS, RECOVERY, parse_scenario


class Bounds(NamedTuple):
    """The limits of a search.

    `terms` has a word for each term, with the initials of its kinds of vote. They follow the first
    start if `is_started`. After its TermStarted a log has one of `suffixes`, where J is the
    Rejoined of any running process. A restart may be of any server, disk and mode.
    """

    scenario: str
    terms: str
    suffixes: tuple[str, ...]
    restart_count: int = 0
    is_started: bool = True

    def __str__(self):
        return " ".join(map(str, self))


SHORT_BOUNDS = (
    Bounds("cold:5:1", "M M", ("",)),
    Bounds("cold:5:1", "M", ("x", "y")),
    Bounds("cold:5:1", "M C", ("",)),
    Bounds("cold:3:0", "C C", ("",), is_started=False),
    Bounds("cold:3:0", "M", ("x", "J"), restart_count=1),
    Bounds("cold:3:0", "C", ("x", "J"), restart_count=1),
)
LONG_BOUNDS = (
    Bounds("cold:3:0", "M C", ("",), restart_count=1),
    Bounds("cold:3:0", "M M", ("x", "y")),
    Bounds("cold:3:0", "MCF", ("x", "J"), restart_count=1),
    Bounds("cold:5:1", "MC", ("x", "J"), restart_count=1),
    Bounds("cold:5:1", "M", ("x", "y", "xy")),
    Bounds("cold:6:1", "M M", ("",)),
)
_KINDS = {kind.name[0]: kind for kind in QuorumKind}


def count_states(rules, bounds):
    """Return the number of reachable states, or raise ViolationError."""
    cluster = Cluster(rules, parse_scenario(bounds.scenario))
    names = " ".join(cluster.processes)
    first_start = (
        f"vote 1 COLD_START @ {names}",
        f"round 1:COLD_START:0:/ /T1/*/ - @ {names}",
        f"round 1:COLD_START:0:/ /T1/*/ 1:COLD_START:0:/T1/*/ @ {names}",
        f"adopt 1:COLD_START:2:/T1/*/ @ {names}",
    )
    for line in first_start if bounds.is_started else ():
        cluster.apply_step(parse_step(line))
    stack, visited_hashes = [cluster], {_hash_state(cluster, bounds)}
    while stack:
        cluster = stack.pop()
        successor = cluster.clone()
        for step in _list_steps(cluster, bounds):
            if successor.apply_step(step):
                _sign_all_rejoins(successor, step)
                if (state_hash := _hash_state(successor, bounds)) not in visited_hashes:
                    visited_hashes.add(state_hash)
                    stack.append(successor)
                successor = cluster.clone()
    return len(visited_hashes)


def _sign_all_rejoins(cluster, step):
    """Give the adversary every Rejoined signature at once, since none changes its signer."""
    for name in cluster.used_names if step.action == "restart" else ():
        server, nonce = name.split(".")
        signers = tuple(item for item in cluster.processes if item.startswith(f"{server}."))
        cluster.apply_step(Step("rejoin", (nonce,), signers))


def _count_restarts(cluster):
    return len(cluster.used_names) - cluster.scenario.honest_count


def _list_steps(cluster, bounds):
    messages = []
    for term, initials in enumerate(bounds.terms.split(), 1 + bounds.is_started):
        for kind in map(_KINDS.get, initials):
            messages.append(("vote", (str(term), kind.name)))
            messages += [("round", item) for item in _list_rounds(cluster, bounds, term, kind)]
    if (restart_count := _count_restarts(cluster)) < bounds.restart_count:
        nonce = str(restart_count + 1)
        modes = ("consent",) if cluster.scenario.allows_consent else (NONE, "duplicate")
        # The backup is from before the bounded terms.
        disk_names = ("synced", "current", "empty", str(int(bounds.is_started)))
        messages += [("restart", (nonce, *item)) for item in product(disk_names, modes)]
    steps = [Step(*message, (name,)) for message in messages for name in cluster.processes]
    return steps + [
        Step("catch_up", (name, certificate.root), (process.name,))
        for process in cluster.processes.values()
        for name, certificate in cluster.certificates.items()
        if certificate.size and not process.safety.is_member
    ]


def _list_rounds(cluster, bounds, term, kind):
    if len(cluster.votes.get((term, kind), ())) < cluster.count_honest_signers(kind):
        return
    certificates = cluster.certificates
    bases = {(item.term, item.next_root) for item in certificates.values()} | {(0, EMPTY_LOG)}
    for base in (item for item in bases if item[0] < term):
        view_name = encode_view(term, kind, base)
        views = [cluster.find_view(view_name, item) for item in cluster.processes.values()]
        if not any(cluster.rules.is_valid_view(cluster.manifest, view) for view in views):
            continue
        text = f"{base[1]}T{term}/" + f"R{term}/" * (kind is RECOVERY) + "*/" * (base[0] == 0)
        logs = [log for item in bounds.suffixes for log in _list_extensions(cluster, text, item)]
        for log in logs:
            yield view_name, log, NONE
            for name, item in certificates.items():
                # Otherwise the certificate that prepared the same log yields the same statement.
                is_distinct = kind is not MEMBERS or item.size < item.next_size
                if item.term == term and log.startswith(item.next_root) and is_distinct:
                    yield view_name, log, name


def _list_extensions(cluster, text, suffix):
    if not suffix:
        return [text]
    entries = [suffix[0]]
    if suffix[0] == "J":
        log = cluster.get_log(text)
        rejoins = (
            encode_rejoin(name, log.get_nonce(process.server, log.size))
            for name, process in cluster.processes.items()
        )
        entries = [entry for entry in rejoins if entry in cluster.signed_rejoins]
    return [
        extension
        for entry in entries
        for extension in _list_extensions(cluster, f"{text}{entry}/", suffix[1:])
    ]


@cache
def _anonymize(root):
    """Remove the server indexes from a log. The nonces still identify the restarted servers."""
    return re.sub(r"\d+\.", "", get_text(root))


def _describe_disk(disk, may_restart):
    lock = disk.lock
    committed_size = lock.certificate and lock.certificate.size
    flags = disk.has_data, disk.has_recovery_consent
    return disk.term, lock.term, _anonymize(lock.root), flags, may_restart and committed_size


def _hash_state(cluster, bounds):
    """Omit each process's view and uncommitted entries, which the next round replaces."""
    facts = [[] for _ in range(cluster.scenario.honest_count)]
    may_restart = _count_restarts(cluster) < bounds.restart_count
    for process in cluster.processes.values():
        safety = process.safety
        facts[process.server].append(
            (
                safety.nonce,
                safety.is_member,
                _describe_disk(process.get_disk(), may_restart),
                _anonymize(process.committed_log),
                safety.signed_prefix and _anonymize(safety.signed_prefix.root),
                may_restart and (_describe_disk(process.synced_disk, True), process.is_exclusive),
            )
        )
    for key, votes in cluster.votes.items():
        for vote in votes:
            facts[vote.server].append((key, vote.nonce, vote.rank, vote.has_data))
    for statement, signers in cluster.signers.items():
        for server in signers:
            facts[server].append(_anonymize(encode_certificate(statement)))
    for server in cluster.stale_servers if may_restart else ():
        facts[server].append("stale")
    for entry in cluster.signed_rejoins:
        facts[int(entry.split(".")[0])].append(_anonymize(entry))
    server_hashes = sorted(hash(frozenset(items)) for items in facts)
    return hash((*server_hashes, frozenset(map(_anonymize, cluster.certificates))))
