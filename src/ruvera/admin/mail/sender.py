"""Sends a mailing over several connections.

A pass reads the codes files once, and sends each message that the delivery log lacks. A connection
records a reply durably before its next message, so a crash repeats at most one message for each
connection. A deferred message is not recorded, and the next pass finds it. So there is no queue
to store, and a pass after a crash is like any other.
"""

import asyncio
import time
from collections.abc import Callable, Collection, Iterator
from typing import Protocol

from ruvera.admin.codes_file import CodeRow
from ruvera.admin.helpdesk import CodeStatus, NonVoterFilter
from ruvera.admin.mail.delivery_log import Delivery
from ruvera.admin.mail.mailing import Mailing, MailingReport, RecipientState
from ruvera.admin.mail.message import MessageComposer
from ruvera.admin.mail.settings import MailSettings, encode_address
from ruvera.admin.mail.smtp import SmtpConnection, SmtpUnavailableError
from ruvera.client.api import ApiClient
from ruvera.errors import InvariantError, RuveraError

# So many new rejections in a row indicate a quota or a blocked sender, not wrong addresses.
MAX_CONSECUTIVE_REJECTIONS = 50
_SKIPPED_ROWS_PER_YIELD = 256
_MAX_BURST_S = 0.02


class SendObserver(Protocol):
    """Displays the progress of a mailing."""

    def report_reply(self) -> None:
        """The server has accepted or rejected one message."""

    def report_retry(self, unsent_count: int, delay_s: float, reason: str) -> None:
        """Another pass starts after `delay_s`."""


class MailSender:
    """Sends `mailing`. `accepted_count` is the number of messages that the server took."""

    def __init__(
        self,
        mailing: Mailing,
        composer: MessageComposer,
        settings: MailSettings,
        create_connection: Callable[[], SmtpConnection],
        observer: SendObserver,
    ) -> None:
        self.accepted_count = 0
        self.deferral_reason = "codes were issued meanwhile"
        self._mailing = mailing
        self._composer = composer
        self._settings = settings
        self._create_connection = create_connection
        self._observer = observer
        self._rate_lock = asyncio.Lock()
        self._next_send_time_s = 0.0
        self._rejection_count = 0
        self._has_connected = False
        self._connection_error: SmtpUnavailableError | None = None
        self._failure: Exception | None = None

    async def send_mailing(self, api: ApiClient) -> MailingReport:
        """Send in passes until nothing is unsent or the retries end. Return the last report."""
        # A rejected message was not delivered, and its cause may have been corrected since.
        report = await self._send_pass(api, (RecipientState.UNSENT, RecipientState.REJECTED))
        for delay_s in self._settings.retry_delays_s:
            if not (unsent_count := report.counts[RecipientState.UNSENT]):
                break
            self._observer.report_retry(unsent_count, delay_s, self.deferral_reason)
            await asyncio.sleep(delay_s)
            report = await self._send_pass(api, (RecipientState.UNSENT,))
        return report

    async def _send_pass(self, api: ApiClient, states: Collection[RecipientState]) -> MailingReport:
        rows = self._mailing.iterate_rows()
        async with asyncio.TaskGroup() as tasks:
            for _ in range(self._settings.connection_count):
                tasks.create_task(self._run_connection(api, rows, states))
        if self._failure is not None:
            raise self._failure
        if not self._has_connected and self._connection_error is not None:
            raise self._connection_error
        await self._mailing.view.refresh_view(api)
        return self._mailing.write_letters()

    async def _run_connection(
        self, api: ApiClient, rows: Iterator[CodeRow], states: Collection[RecipientState]
    ) -> None:
        """Send rows of the shared iterator `rows` until it ends or a connection fails."""
        connection = self._create_connection()
        try:
            # First, so that a connection beyond the server's limit takes no row from the others.
            await connection.ensure_connected()
            self._has_connected = True
            for row_count, row in enumerate(rows, 1):
                if self._failure is not None:
                    break
                if (state := self._mailing.get_state(row)) in states:
                    await self._send_row(api, connection, row, state, self._mailing.view.non_voters)
                elif row_count % _SKIPPED_ROWS_PER_YIELD == 0:
                    await asyncio.sleep(0)
        except SmtpUnavailableError as error:
            # The server may limit the number of connections, so the others continue.
            self.deferral_reason, self._connection_error = str(error), error
        except Exception as error:
            # The other connections finish their messages, which cancellation would leave unknown.
            self._failure = self._failure or error
        finally:
            await connection.close_connection()

    async def _send_row(
        self,
        api: ApiClient,
        connection: SmtpConnection,
        row: CodeRow,
        state: RecipientState | CodeStatus | None,
        non_voters: NonVoterFilter,
    ) -> None:
        """Send `row` if it still has the `state` that it had according to `non_voters`."""
        mailing = self._mailing
        await self._wait_for_rate_limit()
        await connection.ensure_connected()
        # This follows every wait, during which the code may have been withdrawn.
        await mailing.view.refresh_view(api)
        has_changed = mailing.view.non_voters is not non_voters and mailing.get_state(row) != state
        if has_changed or self._failure is not None:
            return
        if (address := encode_address(row.member.email)) is None:
            raise InvariantError(f"a recipient in the state {state} has no valid address")
        grant_id, kind = mailing.get_grant_id(row), mailing.get_message_kind(row)
        closes_at_s, reason = mailing.view.log.closes_at_s, mailing.view.cancellation_reason
        text = self._composer.compose_text(kind, row, row.code, closes_at_s, reason)
        data = self._composer.encode_message(text, address)
        refusal = await connection.send_message(address, data)
        if refusal is not None and not refusal.is_permanent:
            self.deferral_reason = refusal.reason
            if refusal.needs_new_session:
                # The first message of a session never needs another, so this recurs once.
                await self._send_row(api, connection, row, state, non_voters)
            elif state is RecipientState.REJECTED:
                await mailing.deliveries.delete_delivery(grant_id)
            return
        rejection = None if refusal is None else refusal.reason
        await mailing.deliveries.record_delivery(grant_id, Delivery(rejection))
        self._observer.report_reply()
        if rejection is None:
            self.accepted_count += 1
            self._rejection_count = 0
        elif state is RecipientState.UNSENT:
            self._rejection_count += 1
            if self._rejection_count >= MAX_CONSECUTIVE_REJECTIONS:
                raise RuveraError(
                    f"the mail server rejected {self._rejection_count} messages in a row, the "
                    f"last with: {rejection}. Check its quota, sender and username, and repeat "
                    "the command, which tries them again"
                )

    async def _wait_for_rate_limit(self) -> None:
        async with self._rate_lock:
            now_s = time.monotonic()
            # A timer fires up to a few milliseconds late, which must not lower a high rate.
            send_time_s = max(self._next_send_time_s, now_s - _MAX_BURST_S)
            self._next_send_time_s = send_time_s + 1 / self._settings.messages_per_second
            if send_time_s > now_s:
                await asyncio.sleep(send_time_s - now_s)
