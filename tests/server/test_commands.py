import asyncio
import json
import os
import resource
import shutil
import signal
import socket
import sys
from dataclasses import replace

import pytest
from click.testing import CliRunner

from ruvera.cli.main import main
from ruvera.election.roll import ROLL_FILE
from ruvera.server.database import DATABASE_FILE_NAME
from tests.server.support import TIMEOUT_S, wait_for_disconnect
from tests.support.elections import HOST, create_test_election


def build_arguments(command, options):
    return [
        command,
        f"--election={options.election_directory}",
        f"--keys={options.key_directory}",
        f"--data={options.data_directory}",
    ]


def run_init(options):
    result = CliRunner().invoke(main, build_arguments("init", options), catch_exceptions=False)
    return result.output


@pytest.fixture
async def start_process(deployment):
    processes = []

    async def start_process(**keywords):
        arguments = [*build_arguments("server", deployment.options[0]), f"--listen={HOST}"]
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", "ruvera", *arguments, stderr=asyncio.subprocess.PIPE, **keywords
        )
        processes.append(process)
        return process

    yield start_process
    for process in processes:
        if process.returncode is None:
            process.kill()
            await process.communicate()


async def wait_for_exit(process):
    _, output = await asyncio.wait_for(process.communicate(), TIMEOUT_S)
    return process.returncode, output.decode()


async def test_server_locks_its_directory_stops_on_a_signal_and_restarts(deployment, start_process):
    assert "Initialized" in run_init(deployment.options[0])
    key_payloads = set()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        process = await start_process()
        key_payloads.add((await deployment.wait_for_status("/v1/election-key")).document["payload"])
        for port in (deployment.manifest.servers[0].port, deployment.manifest.servers[0].peer_port):
            for data in (b"", b"\x16\x03", b"GET / HTTP/1.1\r\n\r\n"):
                with socket.create_connection((HOST, port)) as failed_handshake:
                    failed_handshake.sendall(data)
        reader, writer = await deployment.open_stream()
        writer.write(b"\0\r\n\r\n")
        await wait_for_disconnect(reader, writer)
        assert "in use by another process" in (await wait_for_exit(await start_process()))[1]
        async with deployment.session.ws_connect(deployment.build_url("/v1/vote")):
            process.send_signal(signal_number)
            exit_status, output = await wait_for_exit(process)
        assert exit_status == 0
        assert {json.loads(line)["level"] for line in output.splitlines()} == {"info"}, output
    assert len(key_payloads) == 1


async def test_corrupt_database_stops_the_server_with_one_line(deployment, start_process):
    run_init(deployment.options[0])
    (deployment.options[0].data_directory / DATABASE_FILE_NAME).write_bytes(b"x" * 8192)
    exit_status, output = await wait_for_exit(await start_process())
    assert (exit_status, output.count("\n")) == (1, 1)
    assert "is corrupt" in output


async def test_failed_write_stops_the_server_and_a_restart_recovers(deployment, start_process):
    def limit_file_size():
        resource.setrlimit(resource.RLIMIT_FSIZE, (33_000, 33_000))

    run_init(deployment.options[0])
    environment = {**os.environ, "PYTHONDONTWRITEBYTECODE": "1"}
    process = await start_process(preexec_fn=limit_file_size, env=environment)
    exit_status, output = await wait_for_exit(process)
    assert exit_status == 1
    assert "check the disk's free space" in json.loads(output.splitlines()[-1])["message"]
    await start_process()
    await deployment.wait_for_status("/v1/election-key")


async def test_second_init_is_refused_even_after_the_disk_is_lost(deployment):
    options = deployment.options[0]
    run_init(options)
    assert "already initialized" in run_init(options)
    shutil.rmtree(options.data_directory)
    assert "already initialized" in run_init(options)
    assert not options.data_directory.exists()


async def test_keys_inside_the_data_directory_are_refused(deployment, tmp_path):
    assert "must be outside" in run_init(replace(deployment.options[0], data_directory=tmp_path))


async def test_files_of_another_election_are_refused(deployment, tmp_path):
    options, other_directory = deployment.options[0], tmp_path / "other"
    create_test_election(1, 5, seed=1).write(other_directory)
    assert "does not belong" in run_init(replace(options, election_directory=other_directory))
    shutil.copy(other_directory / ROLL_FILE, options.election_directory)
    assert "but the manifest expects" in run_init(options)
    assert not options.data_directory.exists()
