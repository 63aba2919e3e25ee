"""What the rules promise besides finality. Each function takes the module or a mutant of it."""

from ruvera.consensus.messages import Lock
from ruvera.election.checkpoint import Checkpoint
from tests.consensus.model.cluster import Cluster, parse_step
from tests.consensus.model.scenario import COLD_START, MEMBERS, RECOVERY, parse_scenario

FIRST_START = """
vote 1 COLD_START @ 0.0 1.0 2.0
round 1:COLD_START:0:/ /T1/*/ - @ 0.0 1.0 2.0
round 1:COLD_START:0:/ /T1/*/ 1:COLD_START:0:/T1/*/ @ 0.0 1.0 2.0
catch_up 1:COLD_START:2:/T1/*/ /T1/*/ @ 0.0 1.0 2.0
"""


def run_schedule(rules, scenario, text):
    """Require that each step in `text` has an effect on all its processes."""
    cluster = Cluster(rules, parse_scenario(scenario))
    for step in map(parse_step, filter(str.strip, text.splitlines())):
        assert cluster.apply_step(step) == len(step.process_names), f"refused: {step}"
    return cluster


def verify_progress(rules):
    """Honest leaders commit in every kind of term. A mutant that refuses more fails here."""
    cluster = run_schedule(
        rules,
        "cold:4:0",
        FIRST_START
        + """
        catch_up 1:COLD_START:2:/T1/*/ /T1/*/ @ 3.0
        round 1:COLD_START:0:/ /T1/*/x/ 1:COLD_START:2:/T1/*/ @ 1.0 2.0 3.0
        vote 2 MEMBERS @ 0.0 1.0 2.0
        round 2:MEMBERS:1:/T1/*/x/ /T1/*/x/T2/ - @ 1.0 2.0 3.0
        round 2:MEMBERS:1:/T1/*/x/ /T1/*/x/T2/ 2:MEMBERS:0:/T1/*/x/T2/ @ 1.0 2.0 3.0
        restart 1 empty @ 0.0
        rejoin 0 @ 0.1
        vote 3 FULL_START @ 0.1 1.0 2.0 3.0
        round 3:FULL_START:2:/T1/*/x/T2/ /T1/*/x/T2/T3/0.1<0/ - @ 0.1 1.0 2.0 3.0
        round 3:FULL_START:2:/T1/*/x/T2/ /T1/*/x/T2/T3/0.1<0/ 3:FULL_START:0:/T1/*/x/T2/T3/0.1<0/ @ 0.1 1.0 2.0 3.0
        adopt 3:FULL_START:6:/T1/*/x/T2/T3/0.1<0/ @ 0.1
        vote 4 COLD_START @ 0.1
        vote 5 MEMBERS @ 0.1
        """,  # noqa: E501
    )
    assert cluster.committed_log == "/T1/*/x/T2/T3/0.1<0/"
    cluster = run_schedule(
        rules,
        "close:3:0",
        FIRST_START
        + """
        close /T1/*/ @ 0.0 1.0
        restart 1 empty consent @ 0.0 1.0
        rejoin 0 @ 0.1 1.1
        vote 2 RECOVERY @ 0.1 1.1
        round 2:RECOVERY:1:/T1/*/ /T1/*/T2/R2/0.1<0/1.1<0/ - @ 0.1 1.1
        """,
    )
    assert "2:RECOVERY:0:/T1/*/T2/R2/0.1<0/1.1<0/" in cluster.certificates
    cluster.apply_step(parse_step("vote 3 MEMBERS @ 2.0"))
    assert not cluster.apply_step(parse_step("round 3:MEMBERS:1:/T1/*/ /T1/*/T3/ - view @ 2.0"))
    run_schedule(
        rules,
        "detected:3:0",
        FIRST_START
        + """
        record @ 0.0 1.0 2.0
        restart 1 current consent @ 0.0
        vote 2 COLD_START intact @ 0.1
        vote 2 COLD_START consenting @ 2.0
        restart 1 empty discard @ 1.0
        offer 1:COLD_START:2:/T1/*/ @ 1.1
        vote 3 RECOVERY @ 1.1
        """,
    )


def prevents_progress(rules):
    try:
        verify_progress(rules)
    except (AssertionError, AttributeError, IndexError):
        return True
    return False


def verify_one_vote_per_term(rules):
    """A leader that restarts with an old disk cannot lead a term twice, and contradict itself."""
    process = run_schedule(rules, "cold:3:0", FIRST_START).processes["0.0"]
    votes = [process.safety.cast_vote(term, MEMBERS) for term in (3, 3, 2)]
    assert [vote is not None for vote in votes] == [True, False, False]


def verify_lock_has_entries(rules):
    """A server holds the entries under its lock, so the one with the highest lock can lead."""
    schedule = """
        round 1:COLD_START:0:/ /T1/*/x/ 1:COLD_START:2:/T1/*/ @ 0.0 1.0
        adopt 1:MEMBERS:2:/T1/*/x/ @ 1.0 2.0
    """
    processes = run_schedule(rules, "cold:3:0", FIRST_START + schedule).processes
    assert [processes[name].safety.lock.root for name in ("1.0", "2.0")] == ["/T1/*/x/", "/T1/*/"]


def verify_statement_is_one_log(rules):
    """A signature never commits more than it prepares, so it vouches for the stored entries."""
    schedule = "round 1:COLD_START:0:/ /T1/*/x/ 1:COLD_START:2:/T1/*/ @ 0.0 1.0"
    cluster = run_schedule(rules, "cold:3:0", FIRST_START + schedule)
    counts = [
        cluster.apply_step(parse_step(line))
        for line in (
            "append /T1/*/x/ @ 2.0",
            "round 1:COLD_START:0:/ /T1/*/ 1:MEMBERS:2:/T1/*/x/ @ 2.0",
            "round 1:COLD_START:0:/ /T1/*/x/ 1:MEMBERS:2:/T1/*/x/ @ 2.0",
        )
    ]
    assert counts == [1, 0, 1]


def verify_checkpoint_grows(rules):
    """A replayed certificate takes no commit back."""
    schedule = """
        round 1:COLD_START:0:/ /T1/*/x/ 1:COLD_START:2:/T1/*/ @ 0.0 1.0
        round 1:COLD_START:0:/ /T1/*/x/ 1:MEMBERS:2:/T1/*/x/ @ 0.0 1.0
        adopt 1:MEMBERS:3:/T1/*/x/ @ 0.0
        adopt 1:MEMBERS:2:/T1/*/x/ @ 0.0
    """
    process = run_schedule(rules, "cold:3:0", FIRST_START + schedule).processes["0.0"]
    assert process.committed_log == "/T1/*/x/"


def verify_only_contradicted_lock_is_discarded(rules):
    """A dropped branch's lock yields to a commit of a reused term, so its server can vote again."""
    for locked_log, expected_root in (("/T1/*/T9/", "/T1/*/x/"), ("/T1/*/x/T9/", "/T1/*/x/T9/")):
        cluster = run_schedule(rules, "cold:3:0", FIRST_START + "append /T1/*/x/ @ 0.0")
        process = cluster.processes["0.0"]
        process.safety.lock = Lock(9, locked_log.count("/") - 1, locked_log, None)
        process.adopt_certificate(Checkpoint(1, 3, "/T1/*/x/", b"", MEMBERS, 3, "/T1/*/x/"))
        assert process.safety.lock.root == expected_root


def verify_no_needless_rejoin(rules):
    """A cold start gets no Rejoined entry from a voter whose nonce is already the latest."""
    safety = run_schedule(rules, "cold:3:0", FIRST_START).processes["0.0"].safety
    assert not safety.may_rejoin(safety.nonce)


def verify_consent_lapses(rules):
    """An operator's consent is for one recovery, and a late `init` restricts one start."""
    schedule = """
        restart 1 initialized consent @ 0.0
        rejoin 0 @ 0.1
        round 1:COLD_START:0:/ /T1/*/0.1<0/ 1:COLD_START:2:/T1/*/ @ 1.0 2.0
        round 1:COLD_START:0:/ /T1/*/0.1<0/ 1:MEMBERS:2:/T1/*/0.1<0/ @ 1.0 2.0
    """
    cluster = run_schedule(rules, "detected:3:0", FIRST_START + schedule)
    assert cluster.processes["0.1"].safety.may_vote(RECOVERY)
    cluster.apply_step(parse_step("catch_up 1:MEMBERS:3:/T1/*/0.1<0/ /T1/*/0.1<0/ @ 0.1"))
    assert not cluster.processes["0.1"].safety.may_vote(RECOVERY)
    assert cluster.processes["0.1"].safety.may_vote(COLD_START)


_LOCK_CONFLICT = "log.contradicts_lock(self.lock, certificate.size, certificate.root)"
# By mutant: the promise that it breaks, if it neither breaks finality nor prevents progress.
OTHER_PROMISES = {
    "cast_vote: without term <= self.term": verify_one_vote_per_term,
    "adopt_certificate: without log.has_prefix(lock.size, lock.root)": verify_lock_has_entries,
    "sign_round: without _extends(log, prefix, Prefix(statement.size, statement.root))": (
        verify_statement_is_one_log
    ),
    "adopt_certificate: without committed.size <= committed_size": verify_checkpoint_grows,
    "adopt_certificate: False for self.checkpoint": verify_checkpoint_grows,
    **dict.fromkeys(
        [
            f"adopt_certificate: True for {_LOCK_CONFLICT}",
            f"adopt_certificate: False for {_LOCK_CONFLICT}",
            "adopt_certificate: without self.lock = FIRST_LOCK",
        ],
        verify_only_contradicted_lock_is_discarded,
    ),
    "may_rejoin: True for previous_nonce != self.nonce": verify_no_needless_rejoin,
    "adopt_certificate: without self.has_recovery_consent = False": verify_consent_lapses,
    "adopt_certificate: without self.is_initialized_late = self.may_discard_commits = False": (
        verify_consent_lapses
    ),
}
