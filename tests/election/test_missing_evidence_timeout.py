from types import SimpleNamespace

from ruvera.election import record


def test_each_cluster_gets_the_whole_wait(monkeypatch):
    now_s = 0
    monkeypatch.setattr(record, "time", SimpleNamespace(monotonic=lambda: now_s))
    timeout = record.MissingEvidenceTimeout()
    assert timeout.should_retry(b"first")
    now_s += record.MISSING_EVIDENCE_WAIT_S
    assert not timeout.should_retry(b"first")
    assert timeout.should_retry(b"second")
    now_s += record.MISSING_EVIDENCE_WAIT_S
    assert not timeout.should_retry(b"second")
