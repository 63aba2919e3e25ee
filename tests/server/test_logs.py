import json
import logging
import subprocess
import sys
from random import Random

from ruvera.consensus.errors import LedgerError, SupersededError
from ruvera.election.identity import generate_identity, save_identity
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


RESET_PROGRAM = """
import asyncio, select, socket, ssl, struct, sys
from pathlib import Path
from ruvera.server.logs import configure_logging
from ruvera.server.sockets import TlsListener, create_listening_socket
from ruvera.server.tls import create_public_context

async def write_after_reset():
    accepted = asyncio.get_running_loop().create_future()
    class Protocol(asyncio.Protocol):
        connection_made = staticmethod(accepted.set_result)
    listening_socket = create_listening_socket("127.0.0.1", 0)
    server_context = create_public_context(Path(sys.argv[1]), None)
    listener = TlsListener(listening_socket, server_context, Protocol)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    tcp_socket = socket.create_connection(listening_socket.getsockname())
    client = await asyncio.to_thread(context.wrap_socket, tcp_socket)
    transport = await accepted
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.close()
    select.select([transport.get_extra_info("socket")], [], [], 10)
    for _ in range(20):
        assert not transport.is_closing()
        transport.write(b"data")
    listener.close()

configure_logging("server-0", "info")
asyncio.run(write_after_reset())
"""


def test_writes_to_a_connection_that_was_just_reset_log_no_warning(tmp_path):
    save_identity(generate_identity("a.test", "a.test", Random(0)), tmp_path / "keys")
    command = [sys.executable, "-c", RESET_PROGRAM, tmp_path / "keys"]
    result = subprocess.run(command, capture_output=True, check=False)
    assert (result.returncode, result.stderr) == (0, b"")
