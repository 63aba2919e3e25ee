"""A real SMTP server on loopback, whose replies a test scripts."""

import asyncio
import socket
import ssl
import threading
from collections import defaultdict
from email import message_from_bytes, policy

import trustme
from aiosmtpd.smtp import SMTP, AuthResult

USERNAME, PASSWORD = "officer", "correct horse battery"
DISCONNECT, ACCEPT_AND_DISCONNECT = "disconnect", "accept and disconnect"


class SmtpServer:
    """Serves from a thread until `stop_server`, with a certificate of `authority` for `name`.

    `rcpt_replies[address]` and `data_replies[address]` are consumed one for each attempt, and the
    server then accepts. `on_message(address)` is awaited before the reply to an accepted message.
    """

    def __init__(self, security="starttls", name="127.0.0.1", requires_login=False):
        self.authority = trustme.CA()
        self.envelopes = []
        self.rcpt_replies, self.data_replies = defaultdict(list), defaultdict(list)
        self.on_message = None
        self.max_connection_count = 64
        self.ehlo_replies = []
        # The command MAIL, RCPT or DATA, the number of accepted messages, and the later replies.
        self.session_limit = (None, 0, None)
        self._protocols = set()
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        self.authority.issue_cert(name).configure_cert(context)
        listener = socket.create_server(("127.0.0.1", 0))
        self.port = listener.getsockname()[1]
        self._runner = asyncio.Runner(loop_factory=asyncio.new_event_loop)
        self._loop = self._runner.get_loop()

        def create_protocol():
            return SMTP(
                self,
                hostname="localhost",
                enable_SMTPUTF8=True,
                tls_context=context if security == "starttls" else None,
                authenticator=_authenticate_user,
                auth_required=requires_login,
                loop=self._loop,
            )

        self._server = self._loop.run_until_complete(
            self._loop.create_server(
                create_protocol, sock=listener, ssl=context if security == "tls" else None
            )
        )
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def stop_server(self):
        if self._thread.is_alive():
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._server.close()
            self._runner.close()

    def list_recipients(self):
        return sorted(address for envelope in self.envelopes for address in envelope.rcpt_tos)

    def list_messages(self, address):
        return [
            message_from_bytes(envelope.original_content, policy=policy.SMTPUTF8)
            for envelope in self.envelopes
            if envelope.rcpt_tos == [address]
        ]

    async def handle_EHLO(self, server, session, _envelope, hostname, replies):
        self._protocols = {item for item in self._protocols if item.transport} - {server}
        if len(self._protocols) >= self.max_connection_count:
            return ["421 Too many connections"]
        if self.ehlo_replies:
            return [self.ehlo_replies.pop(0)]
        self._protocols.add(server)
        session.host_name = hostname
        return replies

    def _get_limit_reply(self, command, session):
        limited_command, message_count, reply = self.session_limit
        is_exhausted = getattr(session, "message_count", 0) >= message_count
        return reply if command == limited_command and is_exhausted else None

    async def handle_MAIL(self, _server, session, envelope, address, options):
        if reply := self._get_limit_reply("MAIL", session):
            return reply
        envelope.mail_from, envelope.mail_options = address, options
        return "250 OK"

    async def handle_RCPT(self, server, session, envelope, address, _options):
        if reply := self._get_limit_reply("RCPT", session):
            return reply
        if self.rcpt_replies[address]:
            return _apply_reply(server, self.rcpt_replies[address].pop(0))
        envelope.rcpt_tos.append(address)
        return "250 OK"

    async def handle_DATA(self, server, session, envelope):
        if reply := self._get_limit_reply("DATA", session):
            return reply
        session.message_count = getattr(session, "message_count", 0) + 1
        [address] = envelope.rcpt_tos
        reply = self.data_replies[address].pop(0) if self.data_replies[address] else "250 OK"
        if reply in ("250 OK", ACCEPT_AND_DISCONNECT):
            self.envelopes.append(envelope)
            if self.on_message:
                await self.on_message(address)
        return _apply_reply(server, reply)


def _apply_reply(server, reply):
    if reply in (DISCONNECT, ACCEPT_AND_DISCONNECT):
        server.transport.abort()
    return reply


def _authenticate_user(_server, _session, _envelope, _mechanism, credentials):
    is_valid = tuple(credentials) == (USERNAME.encode(), PASSWORD.encode())
    return AuthResult(success=is_valid, handled=False)
