"""Repairs a key share that a dealer made invalid while its server was down.

The peers reveal what they got from the dealers that complaints prove malicious, which those dealers
know anyway. The server interpolates its own share of these dealings from a majority of the values.
"""

import logging
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property
from math import inf

from ruvera.crypto.group import ORDER, Point, encode_scalars
from ruvera.crypto.sharing import interpolate_scalars
from ruvera.crypto.threshold import (
    Dealing,
    create_complaint,
    recover_key_share,
    verify_complaint,
    verify_dealt_sum,
)
from ruvera.election.entries import DealerAccused, compute_key_context
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.runtime import Put, Table
from ruvera.serialization import Bytes32, Decoder, Index, Record, encode

logger = logging.getLogger(__name__)

STORAGE_KEY = b"key-share-repair"


class KeyShareRequest(Record, frozen=True, tag="key_share_request"):
    """Asks for the sum of the receiver's shares from the accused dealers."""

    accusations: tuple[DealerAccused, ...]


class KeyShareReply(Record, frozen=True, tag="key_share_reply"):
    """That sum or, if another dealer's error cancels one in it, an `accusation` of that dealer."""

    value: Bytes32 | None
    accusation: DealerAccused | None


class _Repair(Record, frozen=True):
    """The sum that the malicious `dealers` owed this server. Alone, it is no secret."""

    dealers: tuple[Index, ...]
    value: Bytes32


_decode_repair = Decoder[_Repair](_Repair, "key share repair").decode


def create_accusations(context: NodeContext) -> Iterator[DealerAccused]:
    """Yield a complaint about each dealer whose share for this server is invalid."""
    server_index, secret = context.runtime.server_index, context.identity.exchange_key
    proof_context = compute_key_context(context.manifest.digest, server_index)
    for dealer, dealing in context.state.dealings.items():
        rng = context.runtime.rng
        if complaint := create_complaint(proof_context, dealing, server_index, secret, rng):
            yield DealerAccused(server_index, dealer, complaint)


class KeyShareRepair:
    """Both sides of the exchange. It runs only after the opening, which fixes the dealings."""

    def __init__(self, context: NodeContext) -> None:
        self.key_share: int | None = None
        self._context = context
        self._accusations: dict[int, DealerAccused] = {}  # by dealer
        self._values: dict[int, int] = {}  # verified, by the sender's position
        self._request_times_s: dict[int, float] = {}
        context.runtime.subscribe(KeyShareRequest, self._handle_request)
        context.runtime.subscribe(KeyShareReply, self._handle_reply)

    def request_shares(self) -> None:
        """Set `key_share` from a stored repair, or ask the peers whose values are missing."""
        context = self._context
        with suppress(VerificationError):
            self._apply_repair(_decode_repair(context.storage.get(Table.CACHE, STORAGE_KEY) or b""))
            return
        self._accusations |= {item.dealer: item for item in self._own_accusations}
        receivers = [
            server
            for server in range(context.manifest.server_count)
            if server != context.runtime.server_index and server + 1 not in self._values
        ]
        context.runtime.broadcast(receivers, KeyShareRequest(tuple(self._accusations.values())))

    @cached_property
    def _own_accusations(self) -> list[DealerAccused]:
        return list(create_accusations(self._context))

    def _handle_request(self, sender: int, request: KeyShareRequest) -> None:
        context, now_s = self._context, self._context.runtime.get_monotonic_s()
        is_repeated = now_s - self._request_times_s.get(sender, -inf) < PEER_TIMEOUT_S
        if is_repeated or context.state.opened_index is None:
            return
        self._request_times_s[sender] = now_s
        accusers = [item.accuser for item in request.accusations]
        if sender not in accusers or len(accusers) > context.manifest.fault_limit:
            raise VerificationError(
                f"a key share request needs an accusation by its sender {sender}, and at "
                f"most {context.manifest.fault_limit} in all"
            )
        dealings = {item.dealer: self._verify_accusation(item) for item in request.accusations}
        try:
            own_index, secret = context.runtime.server_index, context.identity.exchange_key
            value = recover_key_share(tuple(dealings.values()), own_index, secret)
            reply = KeyShareReply(encode_scalars([value]), None)
        except VerificationError:
            others = (item for item in self._own_accusations if item.dealer not in dealings)
            reply = KeyShareReply(None, next(others, None))
        context.runtime.send(sender, reply)

    def _handle_reply(self, sender: int, reply: KeyShareReply) -> None:
        context = self._context
        if self.key_share is not None or not self._accusations:
            return
        if reply.accusation is not None and reply.accusation.dealer not in self._accusations:
            self._verify_accusation(reply.accusation)
            self._accusations[reply.accusation.dealer] = reply.accusation
            self._values.clear()
        elif reply.value is not None:
            dealings = [context.state.dealings[dealer] for dealer in self._accusations]
            verify_dealt_sum(dealings, sender, int.from_bytes(reply.value))
            self._values[sender + 1] = int.from_bytes(reply.value)
        if len(self._values) == context.manifest.decryption_threshold:
            value = interpolate_scalars(self._values, context.runtime.server_index + 1)
            repair = _Repair(tuple(self._accusations), encode_scalars([value]))
            self._apply_repair(repair)
            context.storage.write([Put(Table.CACHE, STORAGE_KEY, encode(repair))])
            logger.warning("repaired the invalid key shares from the servers %s", repair.dealers)

    def _verify_accusation(self, accusation: DealerAccused) -> Dealing:
        """Return the dealing that `accusation` proves invalid."""
        manifest, accuser = self._context.manifest, accusation.accuser
        dealing = self._context.state.dealings.get(accusation.dealer)
        if dealing is None or accuser >= manifest.server_count:
            raise VerificationError(f"unknown dealer {accusation.dealer} or accuser {accuser}")
        proof_context = compute_key_context(manifest.digest, accuser)
        exchange_key = Point.decode(manifest.servers[accuser].exchange_key)
        verify_complaint(proof_context, dealing, accuser, exchange_key, accusation.complaint)
        return dealing

    def _apply_repair(self, repair: _Repair) -> None:
        context, dealings = self._context, self._context.state.dealings
        own_index, secret = context.runtime.server_index, context.identity.exchange_key
        others = tuple(item for dealer, item in dealings.items() if dealer not in repair.dealers)
        key_share = recover_key_share(others, own_index, secret) + int.from_bytes(repair.value)
        verify_dealt_sum(tuple(dealings.values()), own_index, key_share)
        self.key_share = key_share % ORDER
