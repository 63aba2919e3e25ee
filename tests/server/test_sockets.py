import asyncio
import socket
import ssl

import pytest
import uvloop

from ruvera.server.sockets import connect_socket, start_client_tls
from tests.server.support import wait_until
from tests.support.elections import HOST


def test_handshake_on_a_reset_connection_leaves_no_reader_on_its_descriptor():
    async def has_stale_reader():
        with socket.create_server((HOST, 0)) as listener:
            tcp_socket = await connect_socket(*listener.getsockname())
        descriptor, context = tcp_socket.fileno(), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context._aiofastnet_force_fallback_ssl = True
        with pytest.raises(OSError):
            await start_client_tls(tcp_socket, context, asyncio.Protocol())
        await wait_until(lambda: tcp_socket.fileno() < 0)
        return asyncio.get_running_loop().remove_reader(descriptor)

    assert not uvloop.run(has_stale_reader())
