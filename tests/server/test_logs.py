import json
import logging
import subprocess
import sys

from ruvera.consensus.errors import LedgerError, SupersededError
from ruvera.server.fatal import abort_process
from ruvera.server.logs import MAX_RECORDS_PER_WINDOW, WINDOW_S, JsonFormatter, RateLimitFilter


def create_record(message="message", created_s=0, line_number=1):
    return logging.makeLogRecord(
        {
            "name": "ruvera",
            "msg": message,
            "created": created_s,
            "lineno": line_number,
            "levelname": "WARNING",
        }
    )


def test_client_text_stays_inside_one_json_line():
    message = 'a"}\n{"level": "critical\x1b[2J\u2028\udc80'
    line = JsonFormatter("server-0").format(create_record(message))
    assert line.isprintable()
    assert json.loads(line)["message"] == message


def test_each_statement_is_rate_limited_and_reports_the_suppressed_count():
    rate_limit = RateLimitFilter()
    results = [rate_limit.filter(create_record()) for _ in range(MAX_RECORDS_PER_WINDOW + 7)]
    assert results.count(False) == 7
    assert rate_limit.filter(create_record(line_number=2))
    later_record = create_record(created_s=WINDOW_S)
    assert rate_limit.filter(later_record)
    assert json.loads(JsonFormatter("server-0").format(later_record))["suppressed_count"] == 7


def test_only_a_superseded_process_exits_with_the_status_that_prevents_a_restart(exit_statuses):
    abort_process(SupersededError.__new__(SupersededError))
    abort_process(LedgerError("unusable"))
    assert [exit_statuses.pop(0), exit_statuses.pop(0)] == [3, 1]


def test_unraisable_exceptions_are_rate_limited_json_lines():
    program = """
from ruvera.server.logs import configure_logging
configure_logging("server-0", "info")
class FailingFinalizer:
    def __del__(self):
        b"\\xff".decode("ascii")
for _ in range(1000):
    FailingFinalizer()
"""
    output = subprocess.run([sys.executable, "-c", program], capture_output=True, check=True).stderr
    records = [json.loads(line) for line in output.splitlines()]
    assert MAX_RECORDS_PER_WINDOW <= len(records) <= 2 * MAX_RECORDS_PER_WINDOW
