import subprocess
import sys

# libuv aborts the process, so this runs in its own.
REDIAL_PROGRAM = """
import asyncio, socket, ssl, pytest, uvloop
from ruvera.server.sockets import connect_socket, start_client_tls

async def dial_twice():
    # Its accept queue is full, so the kernel drops each further SYN.
    silent_listener = socket.create_server(("127.0.0.1", 0), backlog=0)
    queued_connection = socket.create_connection(silent_listener.getsockname())
    with socket.create_server(("127.0.0.1", 0)) as listener:
        tcp_socket = await connect_socket(*listener.getsockname())
    lower_descriptor_socket = socket.socket()
    context = ssl.create_default_context()
    context._aiofastnet_force_fallback_ssl = True
    with pytest.raises(OSError):
        await start_client_tls(tcp_socket, context, asyncio.Protocol())
    await asyncio.sleep(0.1)
    with pytest.raises(TimeoutError):
        await connect_socket(*silent_listener.getsockname())
    await asyncio.sleep(0.1)

uvloop.run(dial_twice())
"""


def test_dial_that_times_out_on_the_descriptor_of_a_reset_one_does_not_abort_the_process():
    subprocess.run([sys.executable, "-c", REDIAL_PROGRAM], check=True)
