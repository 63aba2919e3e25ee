"""`ruvera export --data` on directories whose logs and certificates differ."""

import json
from base64 import b64encode
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import astuple, replace

from ruvera.audit.verify import verify_record
from ruvera.consensus.messages import Lock, LogRecord
from ruvera.consensus.store import LedgerStore, StoredLock
from ruvera.crypto.merkle import MerkleTree
from ruvera.election.checkpoint import hash_ledger_leaf
from ruvera.election.entries import (
    Recovered,
    RollbackReported,
    TermStarted,
    Verdict,
    encode_entry,
    encode_verdict,
)
from ruvera.election.files import encode_json_document
from ruvera.election.receipt import RECEIPT_VERSION, Receipt, encode_receipt
from ruvera.ledger.rollbacks import find_closed_root
from ruvera.protocol.evidence import decode_evidence
from ruvera.protocol.evidence_table import build_evidence_writes
from ruvera.protocol.fragment_table import build_fragment_write
from ruvera.protocol.fragments import ErasureCode
from ruvera.server.storage import BlockingStorage
from tests.compatibility.fixtures import read_json_lines, run_command
from tests.support.branch_choice import expect_needed_root, parse_branches
from tests.support.ledgers import LedgerBuilder, sign_checkpoint

EXPORT = "export --election election --output exported --data"
OTHER_ENTRY = (encode_entry(TermStarted(7, 2)), encode_verdict(Verdict()))


@pytest.fixture
def ledger(record_writer, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    record_writer.ledger.election.write(Path("election"))
    return record_writer.ledger


@pytest.fixture
def write_directory(record_writer, ledger):
    def write(name, log, committed_size, *, term=1, signers=None, replaced=(), has_evidence=True):
        tree = MerkleTree(hash_ledger_leaf(*entry) for entry in log)
        root = tree.get_root(committed_size)
        with closing(BlockingStorage(Path(name), ledger.manifest.digest)) as storage:
            store = LedgerStore(storage)
            store.write_records(0, [LogRecord(term, *entry) for entry in log], lambda: None)
            store.write_latest_checkpoint(
                sign_checkpoint(ledger.election, term, committed_size, root, signers)
            )
            lock = Lock(term, committed_size + len(replaced), bytes(32), None)
            store.write_lock(StoredLock(lock, tuple(LogRecord(term, *entry) for entry in replaced)))
            store.flush_writes()
            for cluster_id, evidence in (
                record_writer.evidence_by_cluster.items() if has_evidence else ()
            ):
                parts = decode_evidence(evidence)
                storage.write(build_evidence_writes(cluster_id, parts.draft, parts.completion))

    return write


def list_indexes(directory, file_name="ledger.jsonl", field="index"):
    return [line[field] for line in read_json_lines(Path("exported", directory, file_name))]


def test_directories_complete_each_other_to_the_servers_record(
    ledger, write_directory, record_path
):
    write_directory("a", ledger.log, len(ledger.log), has_evidence=False)
    write_directory("b", ledger.log[:19], 10)
    assert "pass --declare-lost 3" in run_command(f"{EXPORT} a --declare-lost 2", 1).output
    assert not Path("exported").exists()
    run_command(f"{EXPORT} b a")
    assert verify_record(Path("exported")).result.counts == (12, 11, 11)
    assert sorted(path.name for path in Path("exported").iterdir()) == sorted(
        path.name for path in record_path.iterdir()
    )
    for name in ("ledger.jsonl", "evidence.jsonl", "result.json", "roll.bin", "manifest.json"):
        assert Path("exported", name).read_bytes() == (record_path / name).read_bytes()


def test_fragments_replace_every_full_copy(ledger, write_directory, record_writer):
    code, names = ErasureCode(ledger.manifest), "abcde"[: ledger.manifest.server_count]
    for name in names:
        write_directory(name, ledger.log, len(ledger.log), has_evidence=False)
    evidence = list(map(decode_evidence, record_writer.evidence_by_cluster.values()))
    for items in (evidence[:2], evidence[2:]):
        encoding = code.encode_segment(items, 0)
        root, fragments = encoding.root, list(encoding.fragments)
        fragments[0] = replace(fragments[0], data=bytes(len(fragments[0].data)))
        for name, fragment in zip(names, fragments, strict=True):
            with closing(BlockingStorage(Path(name), ledger.manifest.digest)) as storage:
                storage.write([build_fragment_write(root, fragment)])
    threshold = code.compute_threshold(0)
    assert "--declare-lost 3" in run_command(f"{EXPORT} {' '.join(names[:threshold])}", 1).output
    run_command(f"{EXPORT} {' '.join(names[: threshold + 1])}")
    assert verify_record(Path("exported")).result.counts == (12, 11, 11)


def test_declared_loss_leaves_the_evidence_empty(ledger, write_directory):
    write_directory("a", ledger.log, len(ledger.log), has_evidence=False)
    assert "declared lost: 3" in run_command(f"{EXPORT} a --declare-lost 3").output
    run_command("verify exported", 3)


def test_decryption_after_the_checkpoint_gives_no_result(ledger, write_directory):
    write_directory("a", ledger.log, 15)
    output = run_command(f"{EXPORT} a").output
    assert f"Unconfirmed entries: {len(ledger.log) - 15}" in output
    assert list_indexes(".") + list_indexes("unconfirmed/1") == list(range(len(ledger.log)))
    assert list_indexes("unconfirmed/1", "evidence.jsonl", "ledger_index") == [16, 18]
    assert not Path("exported/result.json").exists()


def test_receipt_confirms_the_tail_or_names_the_missing_entries(ledger, write_directory):
    write_directory("short", ledger.log[:19], 15)
    write_directory("whole", ledger.log, 15)
    receipt = Receipt(RECEIPT_VERSION, ledger.manifest.digest, 22, ledger.prove_entry(18))
    Path("receipt.json").write_bytes(encode_receipt(receipt))
    assert (
        "no data directory has them all"
        in run_command(f"{EXPORT} short --receipt receipt.json", 1).output
    )
    Path("forged.json").write_text(
        json.dumps(json.loads(encode_receipt(receipt)) | {"voter_index": 0})
    )
    assert (
        "--receipt forged.json: voter 0 is not"
        in run_command(f"{EXPORT} whole --receipt forged.json", 1).output
    )
    assert "Unconfirmed" not in run_command(f"{EXPORT} short whole --receipt receipt.json").output
    run_command("verify exported --receipt receipt.json")


def test_checkpoint_without_a_quorum_confirms_nothing(ledger, write_directory):
    write_directory("a", ledger.log, len(ledger.log), signers=[0, 1])
    run_command(f"{EXPORT} a")
    assert (list_indexes("."), len(list_indexes("unconfirmed/1"))) == ([], len(ledger.log))
    assert not Path("exported/checkpoint.json").exists()


def write_recovered_directory(ledger, write_directory, reported_size=None):
    """Fork `ledger` after 15 entries. A report names its first `reported_size` entries."""
    entries = [TermStarted(7, 2), Recovered(7, 16, (), bytes(32))]
    if reported_size is not None:
        root = MerkleTree(hash_ledger_leaf(*entry) for entry in ledger.log).get_root(reported_size)
        report = astuple(sign_checkpoint(ledger.election, 1, reported_size, root))
        entries = [RollbackReported(*report), entries[0], replace(entries[1], index=17)]
    log = [*ledger.log[:15], *((encode_entry(x), encode_verdict(Verdict())) for x in entries)]
    write_directory("recovered", log, len(log), term=7)


@pytest.mark.parametrize(
    "reported_size", [19, pytest.param(None, marks=expect_needed_root(AssertionError))]
)
@pytest.mark.parametrize("dropped_term", [1, 7, 9])
def test_recovery_supersedes_a_longer_commit_whose_entries_are_kept(
    ledger, write_directory, dropped_term, reported_size
):
    """K721."""
    write_directory("dropped", ledger.log[:19], 19, term=dropped_term)
    write_recovered_directory(ledger, write_directory, reported_size)
    run_command(f"{EXPORT} dropped recovered --without-result")
    entry_types = list_indexes(".", field="type")[15:]
    assert entry_types == ["rollback_reported"] * bool(reported_size) + [
        "term_started",
        "recovered",
    ]
    assert list_indexes("unconfirmed/1") == [15, 16, 17, 18]


@pytest.mark.parametrize(("kept_size", "unconfirmed"), [(16, [15, 16, 17, 18]), (19, [15])])
def test_contradiction_without_a_recovery_needs_a_root(
    ledger, write_directory, kept_size, unconfirmed
):
    write_directory("a", ledger.log[:19], 19)
    write_directory("b", [*ledger.log[:15], OTHER_ENTRY], 16, term=7)
    branches = parse_branches(run_command(f"{EXPORT} a b", 1).output)
    assert [(x.ballot_count, x.holders) for x in branches] == [(34, ["a"]), (10, ["b"])]
    assert "no branch ends with" in run_command(f"{EXPORT} a b --keep {'0' * 64}", 1).output
    assert "64 hexadecimal digits" in run_command(f"{EXPORT} a b --keep 12", 2).output
    assert not Path("exported").exists()
    root = next(item.root for item in branches if item.size == kept_size)
    run_command(f"{EXPORT} a b --keep {root.hex()}", 3)
    assert (len(list_indexes(".")), list_indexes("unconfirmed/1")) == (kept_size, unconfirmed)


def test_close_prevails_and_the_record_shows_the_contradicting_commit(ledger, write_directory):
    """K772."""
    write_directory("a", ledger.log, len(ledger.log))
    write_directory("b", [*ledger.log[:15], OTHER_ENTRY], 16, term=7)
    _, other = parse_branches(run_command(f"{EXPORT} a b --keep {'0' * 64}", 1).output)
    assert "lacks the close" in run_command(f"{EXPORT} a b --keep {other.root.hex()}", 1).output
    assert "prove a rollback" in run_command(f"{EXPORT} a b", 3).output
    assert "checkpoint of 16 ledger entries" in run_command("verify exported", 3).output


def test_saved_checkpoint_is_compared_with_the_directories(ledger, write_directory):
    """K772."""
    write_directory("a", ledger.log, len(ledger.log))
    data = encode_json_document(sign_checkpoint(ledger.election, 1, 16, bytes(32)))
    Path(f"checkpoint-{ledger.manifest.digest.hex()[:16]}.json").write_bytes(data)
    assert "have lost committed entries" in run_command(f"{EXPORT} a", 3).output
    assert "rolled back" in run_command("verify exported", 3).output


def test_later_term_that_commits_less_keeps_the_longer_commit(ledger, write_directory):
    write_directory("a", ledger.log[:19], 19)
    write_directory("b", ledger.log[:19], 15, term=7)
    run_command(f"{EXPORT} a b")
    assert len(list_indexes(".")) == 19


def test_locked_entries_that_the_log_replaced_are_exported(ledger, write_directory):
    write_directory("a", [*ledger.log[:15], OTHER_ENTRY], 15, replaced=ledger.log[15:17])
    run_command(f"{EXPORT} a")
    assert (list_indexes("unconfirmed/1"), list_indexes("unconfirmed/2")) == ([15], [15, 16])


@pytest.mark.parametrize("is_reported", [False, True])
def test_recovery_retires_no_closed_branch(ledger, write_directory, is_reported):
    """K810."""
    write_recovered_directory(ledger, write_directory, len(ledger.log) if is_reported else None)
    write_directory("closed", ledger.log, len(ledger.log))
    assert "prove a rollback" in run_command(f"{EXPORT} recovered closed", 3).output
    assert len(list_indexes(".")) == len(ledger.log)


@pytest.mark.parametrize("reported_size", [None, 17])
@pytest.mark.parametrize("term", [1, 7, 9])
def test_branch_that_began_after_a_recovery_needs_a_root(
    ledger, write_directory, reported_size, term
):
    """K810. A report retires neither another commit with its digest, nor an extension."""
    write_recovered_directory(ledger, write_directory, reported_size)
    write_directory("later", ledger.log[:19], 19, term=term)
    output = run_command(f"{EXPORT} recovered later --without-result", 1).output
    assert "Pass --keep ROOT" in output
    root = next(item.root for item in parse_branches(output) if item.holders == ["later"])
    run_command(f"{EXPORT} recovered later --without-result --keep {root.hex()}", 3)
    assert len(list_indexes(".")) == 19


@pytest.fixture
def outdated_mirror(ledger, write_directory):
    """The directory `mirror` has the result, and the saved checkpoint has one further entry."""
    write_directory("mirror", ledger.log, len(ledger.log))
    tree = MerkleTree(hash_ledger_leaf(*entry) for entry in (*ledger.log, OTHER_ENTRY))
    checkpoint = sign_checkpoint(ledger.election, 7, tree.size, tree.get_root(tree.size))
    path = Path(f"checkpoint-{ledger.manifest.digest.hex()[:16]}.json")
    path.write_bytes(encode_json_document(checkpoint))
    return path


@pytest.mark.usefixtures("outdated_mirror")
def test_remedy_for_a_record_that_ends_before_the_saved_checkpoint_works(ledger, write_directory):
    """K812."""
    assert "a server's latest data directory" in run_command(f"{EXPORT} mirror", 3).output
    write_directory("server", [*ledger.log, OTHER_ENTRY], len(ledger.log) + 1, term=7)
    run_command("export --election election --output complete --data mirror server")


@pytest.mark.parametrize("has_same_close", [True, False])
def test_entries_after_the_result_are_no_sign_of_a_rollback(
    ledger, outdated_mirror, has_same_close
):
    """K812. After a rollback, the shorter branch has a result too."""
    root = ledger.tree.get_root(ledger.state.closed_index + 1) if has_same_close else bytes(32)
    document = json.loads(outdated_mirror.read_text()) | {"closed_root": b64encode(root).decode()}
    outdated_mirror.write_text(json.dumps(document))
    for command in (f"{EXPORT} mirror", "verify exported"):
        run_command(command, 0 if has_same_close else 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K812: 0.6.0 saved no closed_root")
@pytest.mark.usefixtures("outdated_mirror")
def test_entries_after_the_result_are_no_sign_of_a_rollback_in_an_earlier_file():
    run_command(f"{EXPORT} mirror")


def test_record_that_lacks_a_later_rollback_report_exits_with_3(ledger, write_directory):
    """K923. The mirror has the same close, but stopped before the report."""
    write_directory("mirror", ledger.log, len(ledger.log))
    lost_checkpoint = sign_checkpoint(ledger.election, 1, 17, bytes(32))
    longer = LedgerBuilder(ledger.election)  # Other tests share `ledger`.
    for payload, verdict in ledger.log:
        longer.append_payload(payload, verdict)
    longer.append_entry(RollbackReported(*astuple(lost_checkpoint)))
    assert longer.state.rollbacks
    size, get_root = longer.tree.size, longer.tree.get_root
    checkpoint = sign_checkpoint(ledger.election, 7, size, get_root(size))
    closed_root = b64encode(find_closed_root(longer.state, size, get_root)).decode()
    document = json.loads(encode_json_document(checkpoint)) | {"closed_root": closed_root}
    Path(f"checkpoint-{ledger.manifest.digest.hex()[:16]}.json").write_text(json.dumps(document))
    for command in (f"{EXPORT} mirror", "verify exported"):
        run_command(command, 3)
