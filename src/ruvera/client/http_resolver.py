"""Name resolution for aiohttp, whose own resolver shares a few threads among all hosts."""

import socket

from aiohttp.abc import AbstractResolver, ResolveResult

from ruvera.net.resolver import resolve_host


class HttpResolver(AbstractResolver):
    """A connector runs at most one look-up for each host and port at a time."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=address[0],
                port=address[1],
                family=address_family,
                proto=protocol,
                flags=socket.AI_NUMERICHOST,
            )
            for address_family, _, protocol, _, address in await resolve_host(host, port)
        ]

    async def close(self) -> None:
        pass
