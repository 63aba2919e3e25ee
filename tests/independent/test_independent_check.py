"""One short scenario keeps every promise, and each check detects a corruption of its history."""

from copy import deepcopy

from msgspec import msgpack
from msgspec.structs import replace

from tests.independent.checks import CHECKS, list_violations
from tests.independent.election import list_files_with_shares
from tests.independent.history import Frame, Response
from tests.independent.planted_faults import generate_planted_faults, list_undetected_faults
from tests.independent.public_record import CHECKPOINT_FIELDS, PublicRecord, list_bodies
from tests.independent.run import record_scenario

ACCEPTED_VERDICT = msgpack.encode([None, [], False])


def encode_row(*fields):
    return b"\5" + msgpack.encode(fields), ACCEPTED_VERDICT


def generate_corruptions(history):
    """Yield a check's name, the text of its expected violation, and a corrupted `history`."""
    record = PublicRecord(history)
    (peer_entry, *_), (set_entry, *_) = record.list_subtotals()
    cast = next(
        cast
        for cast in history.casts
        if cast.reason == "saved" and cast.receipt["entry"]["index"] == peer_entry.index
    )
    end_s = history.responses[-1].time_s
    other_choice = [*cast.choice[:-1], [cast.choice[-1][0] ^ 1]]

    def add_cast(**fields):
        return replace(history, casts=[*history.casts, replace(cast, **fields)])

    def add_frames(time_s, *frames):
        return add_cast(frames=[Frame(time_s, "", True, *frame) for frame in frames])

    def add_response(path, time_s=end_s, status=200, **fields):
        body = list_bodies(history, path)[-1][1] | fields if status == 200 else {}
        response = Response(time_s, 0, time_s, path, status, body)
        return replace(history, responses=[*history.responses, response])

    def replace_entry(tag, edit_fields):
        entry = peer_entry if tag == peer_entry.tag else record.list_accepted(tag)[0]
        rows = list(record.rows)
        rows[entry.index] = encode_row(tag, *edit_fields(*entry.fields))
        return replace(history, ledgers={0: rows})

    def append_row(row):
        return replace(history, ledgers={0: [*record.rows, row]})

    receipt = deepcopy(cast.receipt)
    checkpoint = receipt["entry"]["checkpoint"]
    checkpoint["signatures"] = checkpoint["signatures"][:66] * record.quorum
    small_subtotal = replace_entry(
        "subtotal_committed", lambda item, *rest: ([item[0], item[1][:9], *item[2:]], *rest)
    )
    yield "receipts", "no quorum", add_cast(receipt=receipt)
    wrong_proof = cast.receipt | {"entry": cast.receipt["entry"] | {"proof": b""}}
    yield "receipts", "does not prove", add_cast(receipt=wrong_proof)
    yield "receipts", "lacks", small_subtotal
    yield "receipts", "is counted", add_cast(choice=other_choice, commitment_digests=[])
    samples = [replace(sample, logs=sample.logs[:1]) for sample in history.disk_samples]
    yield "durability", "on 1 disks", replace(history, disk_samples=samples)
    yield "exposure", "both", add_frames(end_s, ("release", b""), ("dissolve", b""))
    yield "exposure", "before the cast", add_frames(0, ("hello", None))
    yield "subtotals", "9 ballots", small_subtotal
    yield "subtotals", "0 attesters", small_subtotal
    wrong_prefix = replace_entry("subtotal_committed", lambda *fields: (*fields[:-1], bytes(32)))
    yield "subtotals", "another key", wrong_prefix
    no_cluster = replace_entry("subtotal_committed", lambda item, *rest: ([b"", *item[1:]], *rest))
    yield "subtotals", "does not reserve", no_cluster
    yield "subtotals", "2 times", append_row(record.rows[record.ballots[0].ledger_index])
    yield "answers", "no answer", add_cast(ended_s=cast.cast_s + 301)
    yield "answers", "got closed", add_cast(reason="closed")
    yield "answers", "that code counts", add_cast(reason="closed", commitment_digests=[])
    yield "answers", "current code", add_cast(reason="wrong_code", is_entitled=True)
    yield "answers", "began before", add_cast(reason="too_late", is_entitled=True)
    yield "one_total", "exactly once", small_subtotal
    yield "one_total", "no record", replace(history, closing_records=[])
    other_root = [(0, {"root": "AA==", "decrypted_root": None})]
    yield "one_total", "another root", replace(history, closing_records=other_root)
    yield "result_secrecy", "served", add_response("/v1/result", record.closes_at_s)
    unsigned_close = replace_entry("election_closed", lambda root, items: (root, items[:1]))
    yield "result_secrecy", "no election_closed with a closing quorum", unsigned_close
    share_row = record.rows[record.list_accepted("decryption_shared")[0].index]
    early_share = {0: [share_row, *record.rows]}
    yield "result_secrecy", "share", replace(history, ledgers=early_share)
    yield "tally", "expected", add_cast(choice=other_choice)
    yield "tally", "top-level", add_response("/v1/result", counts=[0])
    questions = deepcopy(list_bodies(history, "/v1/result")[-1][1]["questions"])
    questions[1]["outcome"]["winning_options"] = [4]
    yield "outcomes", "question 1", add_response("/v1/result", questions=questions)
    yield "agreement", "ledger", replace(history, ledgers=history.ledgers | early_share)
    yield "agreement", "checkpoint", add_response("/v1/checkpoint", size=1)
    yield "agreement", "diverges", add_response("/v1/checkpoint", size=len(record.rows) + 1)
    yield "agreement", "no quorum", add_response("/v1/checkpoint", signatures="")
    yield "agreement", "recovery_digest", add_response("/v1/checkpoint", recovery_digest="AA==")
    yield "catch_up", "reported 0", add_response("/v1/status", ballot_count=0)
    yield "catch_up", "denied", add_response(f"/v1/receipts/{cast.voter_index}", status=404)
    yield "timely_voters", "not counted", add_cast(voter_index=0, receipt=None, is_entitled=True)
    recovered = replace(small_subtotal, dropped_ledger=record.rows, faults=[(0, "recover")])
    yield "receipts", "lacks", recovered
    restored_logs = [payload for payload, _ in record.rows]
    yield (
        "receipts",
        "lacks",
        replace(recovered, faults=[(end_s, "recover")], restored_logs=restored_logs),
    )
    yield "deadline", "late", add_cast(began_s=end_s)
    yield "deadline", "follows", append_row(encode_row("cluster_opened", b"", 0, [], []))
    yield "deadline", "majority", replace_entry("grace_ended", lambda _, items: (0, items))
    yield "amendments", "lacks", replace(history, amendment_signatures=[b""])
    revocation = encode_row("amended", 1, "revoke", cast.voter_index, b"", 0, b"", b"", b"1", b"")
    yield "amendments", "chain", append_row(revocation)
    yield "amendments", "counted voter", append_row(revocation)
    yield "amendments", "did not sign", append_row(revocation)
    yield "amendments", "invalid code", replace(history, ledgers={0: [revocation, *record.rows]})
    recovery = encode_row("recovered", 1, 1, [], b"")
    yield "recovery", "recorded: True", append_row(recovery)
    yield "recovery", "does not list 1", replace(history, ledgers={0: [recovery, *record.rows]})
    yield "resumption", "no quorum", append_row(recovery)
    yield "resumption", "precedes", replace(history, ledgers={0: [recovery, *record.rows]})
    yield "resumption", "not the officer's", append_row(encode_row("voting_resumed", b"", 0, b""))

    report = encode_row("rollback_reported", *(checkpoint.get(i, b"") for i in CHECKPOINT_FIELDS))
    yield "rollback_reports", "contradicts nothing", append_row(report)
    yield "rollback_reports", "no quorum", append_row(report)
    yield "rollback_reports", "certificate", append_row(report)
    yield "rollback_reports", "awaited", replace(history, ledgers={0: [report, *record.rows]})
    late_tick = append_row(encode_row("voting_ticked", b"", 1000, True, []))
    yield "voting_ticks", "0 signers", late_tick
    yield "voting_ticks", "no server ran", late_tick
    false_outage = {"outages": [{"started_at_s": 0, "ended_at_s": 30, "is_uncertain": False}]}
    certificate = history.certificate | false_outage
    yield "voting_ticks", "the certificate lists", replace(history, certificate=certificate)
    false_count = history.certificate | {"grace_ballot_count": len(history.casts) + 1}
    yield "grace_ballot_count", "expected", replace(history, certificate=false_count)
    rows = [row for row in record.rows if b"voting_ticked" not in row[0]]
    yield "voting_ticks", "was cast and saved", replace(history, ledgers={0: rows})
    unsigned_tick = replace_entry("grace_ticked", lambda *fields: (*fields[:3], [9] * 9, fields[4]))
    yield "grace_ticks", "0 signers", unsigned_tick
    yield (
        "grace_ticks",
        "ticks give",
        replace_entry("grace_ended", lambda ms, items: (ms + 1, items)),
    )

    lookup = next(r for r in history.responses if "/receipts/" in r.path and r.status == 200)
    wrong_entry = lookup.body["entry"] | {"proof": ""}
    yield "lookups", "proves no", add_response(lookup.path, entry=wrong_entry)
    yield "equivocation", "two clusters", add_frames(end_s, ("deal", b"1"), ("deal", b"2"))
    confirmations = [("confirm", b"", [], signature) for signature in (b"1", b"2")]
    yield "equivocation", "two sets", add_frames(end_s, *confirmations)
    yield "peer_sums", "stated 0", add_frames(end_s, ("release", b""), ("hello", None))
    yield "peer_sums", "no deal", no_cluster
    yield "peer_sums", "2 peer sums", add_frames(end_s, ("release", b""))
    yield "peer_sums", "exclusive", add_frames(end_s, ("deposit", None, [], b"", 0, True))
    for fields in ({"reserve_proof": b""}, {"sample": bytes(32)}):
        frames = [replace(frame, **fields) for frame in cast.frames]
        yield "reserve_proofs", "dealt without", add_cast(began_s=0, frames=frames)
    fallback = [Frame(end_s, "", True, "deposit")]
    yield "reserve_proofs", "fallback without", add_cast(began_s=0, frames=fallback)
    yield "share_storage", "contains", replace(history, files_with_shares=["server.log"])
    abort = encode_row("cluster_aborted", b"", [[b"", []], []], [], [])
    yield "aborts", "f + 1 statements", append_row(abort)
    yield "aborts", "valid proof", append_row((abort[0], msgpack.encode([None, [], True])))
    opening = encode_row("cluster_opened", b"", 0, [cast.voter_index], [])
    yield "reservations", "exposed or counted", append_row(opening)
    yield "reservations", "fourth", replace(history, ledgers={0: [*record.rows, *[opening] * 3]})
    one_holder = replace_entry("subtotal_committed", lambda item, _, *rest: (item, [0], *rest))
    yield "holders", "only 1 holders", one_holder
    yield "holders", "one region", one_holder
    cluster_id = peer_entry.fields[0][0]
    yield "ballots", "not that of its evidence", small_subtotal
    draft, completion = map(msgpack.decode, msgpack.decode(history.evidence[cluster_id]))
    draft[3][0][1] = draft[3][1][1]  # The first dealer has the second one's ballot.
    evidence = msgpack.encode([msgpack.encode(draft), msgpack.encode(completion)])
    for text in ("validity proof", "pad proof", "does not open"):
        yield "ballots", text, replace(history, evidence={cluster_id: evidence})
    no_attester = replace_entry("deposits_recorded", lambda *fields: (*fields[:-1], []))
    yield "deposits", "0 attesters", no_attester
    proof = [Frame(end_s, "", False, "deposited")]
    yield "deposits", "not counted", add_cast(voter_index=0, receipt=None, frames=proof)
    all_malicious = replace(history, malicious_servers=set(range(record.server_count)))
    set_rows = {entry.index for entry in record.list_subtotals()[1]}
    rows = [row for index, row in enumerate(record.rows) if index not in set_rows]
    yield "deposits", "not counted", replace(all_malicious, ledgers={0: rows})
    release = encode_row("set_released", 0, b"", b"", b"")
    yield "releases", "did not sign", append_row(release)
    yield "releases", "0 confirmations", append_row(release)
    set_id = set_entry.fields[0][0]

    def edit_deposits(edit_deposit):
        draft, completion = msgpack.decode(history.evidence[set_id])
        *fields, deposits = msgpack.decode(draft)
        draft = msgpack.encode([*fields, [edit_deposit(*item) for item in deposits]])
        return replace(history, evidence={set_id: msgpack.encode([draft, completion])})

    fallbacks = edit_deposits(lambda join, _, *fields: [join, False, *fields])
    for text in ("another set", "no earlier entry", "did not sign", "0 exclusive"):
        yield "sets", text, fallbacks
    exposed = edit_deposits(lambda join, *rest: [[[*join[0][:4], 1, *join[0][5:]], join[1]], *rest])
    yield "sets", "states an exposure", exposed
    first_ballot = msgpack.decode(msgpack.decode(history.evidence[set_id])[0])[3][0][0][1]
    copies = edit_deposits(lambda join, *fields: [[join[0], first_ballot], *fields])
    yield "ballots", "does not open", copies
    yield "evidence", "lost: True, destroyed: False", replace(history, lost_evidence={cluster_id})
    destroyed = replace(history, destroyed_evidence={cluster_id: []})
    yield "evidence", "lost: False, destroyed: True", destroyed
    yield "evidence", "intact holders", replace(destroyed, lost_evidence={cluster_id})
    other_server = replace_entry("key_share_confirmed", lambda server, proof: (server + 1, proof))
    yield "key_proofs", "key-share-proof", other_server
    other_dealer = replace_entry("key_dealt", lambda dealer, *rest: (dealer + 1, *rest))
    yield "key_proofs", "dealing-proof", other_dealer
    yield (
        "key_proofs",
        "election key",
        append_row(record.rows[record.list_accepted("key_dealt")[0].index]),
    )
    other_share = replace_entry("decryption_shared", lambda _, share: (record.server_count, share))
    yield "key_proofs", "decryption-proof", other_share
    yield "decryption", "does not decrypt", other_share


def test_short_scenario_passes_and_each_check_detects_a_corrupted_history(tmp_path):
    history = record_scenario("wipe_leader_and_kill_all", tmp_path, seed=0)
    assert list_violations(history) == []

    assert list_undetected_faults(history) == []
    tested_checks = {f"check_{name}" for name, _, _ in generate_planted_faults(history)}
    for name, expected_text, corrupted_history in generate_corruptions(history):
        violations = list_violations(corrupted_history)
        texts = [text for check, text in violations if check == f"check_{name}"]
        assert any(expected_text in text for text in texts), (name, expected_text, texts)
        tested_checks.add(f"check_{name}")
    assert tested_checks == {check.__name__ for check in CHECKS}

    # record_scenario saves the history, which has the sampled shares, after its own search.
    assert list_files_with_shares(history, tmp_path) == [str(tmp_path / "history.msgpack")]


def test_malicious_leader_breaks_no_promise_and_every_voter_gets_a_receipt(tmp_path):
    history = record_scenario("run_leader_with_every_attack", tmp_path, seed=0)
    assert list_violations(history) == []
    assert any(b"signature is invalid" in path.read_bytes() for path in tmp_path.rglob("*.log"))
