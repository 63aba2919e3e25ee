"""The services that take a deposit from its holders to a subtotal."""

from ruvera.node.context import NodeContext
from ruvera.node.deposits.abandonment import Abandonment
from ruvera.node.deposits.copier import DepositCopier
from ruvera.node.deposits.deposit_table import DepositTable
from ruvera.node.deposits.holder import DepositHolder
from ruvera.node.deposits.messages import UploadAttested
from ruvera.node.deposits.monitor import DepositMonitor
from ruvera.node.deposits.recorder import DepositRecorder
from ruvera.node.deposits.reserve_history import ReserveHistory
from ruvera.node.deposits.set_assembler import SetAssembler
from ruvera.node.deposits.set_holder import SetHolder
from ruvera.node.deposits.set_opener import SetOpener
from ruvera.node.deposits.set_verifier import SetVerifier
from ruvera.node.deposits.trustee_service import TrusteeService
from ruvera.node.lifecycle.services import Lifecycle
from ruvera.node.lobby.placement import Placement


class DepositServices:
    """One server's part in deposits and sets."""

    def __init__(self, context: NodeContext, placement: Placement, lifecycle: Lifecycle) -> None:
        self._context = context
        self.table = table = DepositTable(context.storage)
        verifier = SetVerifier(context)
        self.holder = DepositHolder(context, table, lifecycle.clock)
        self.copier = DepositCopier(context, table)
        self.recorder = DepositRecorder(context, placement, self.copier)
        self.reserve_history = ReserveHistory(context, lifecycle.clock)
        self.set_opener = SetOpener(context)
        self.set_assembler = SetAssembler(context, placement, table, self.copier, verifier)
        self.set_holder = SetHolder(context, verifier)
        self.abandonment = Abandonment(context, lifecycle.exchange)
        self.monitor = DepositMonitor(context, lifecycle.clock, self.copier)
        self.trustee_service = TrusteeService(context, table, self.copier)
        context.runtime.subscribe(UploadAttested, self._handle_attestation)

    def start(self) -> None:
        """Start the timers."""
        self.copier.start()
        self.monitor.start()
        self.reserve_history.start()
        self.set_opener.start()

    def _handle_attestation(self, sender: int, message: UploadAttested) -> None:
        self.recorder.handle_attestation(sender, message)
        self.set_assembler.handle_attestation(sender, message)
