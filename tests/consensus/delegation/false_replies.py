"""Malicious endorsers and witnesses, on a network that also replays the replies of honest ones."""

from ruvera.consensus.authentication import PeerKeys
from ruvera.consensus.messages import Endorsement, EndorsementRequest
from ruvera.consensus.read_barrier import BarrierReply, BarrierRequest
from ruvera.consensus.recent_commits import CommitReport, CommitRequest
from ruvera.consensus.witnesses import WitnessReport, WitnessRequest


class FalseReplies:
    """Answers each request of an honest server first, twice, and in every malicious name."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._peer_keys = {
            index: PeerKeys(cluster.manifest, cluster.signing_keys[index], index)
            for index in cluster.attacks
        }
        self._answered_requests = set()
        # By reply type and receiver: the first reply of each honest sender.
        self._old_replies = {}
        cluster.world.message_filters.append(self._observe_message)

    def _observe_message(self, sender, receiver, message):
        if sender in self._cluster.attacks:
            return True
        if isinstance(message, Endorsement | WitnessReport | BarrierReply | CommitReport):
            self._old_replies.setdefault((type(message), receiver), {}).setdefault(sender, message)
        is_request = isinstance(
            message, EndorsementRequest | WitnessRequest | BarrierRequest | CommitRequest
        )
        if is_request and (sender, message) not in self._answered_requests:
            self._answered_requests.add((sender, message))
            self._cluster.hosts[sender].runtime.schedule(0.0, self._answer_request, sender, message)
        return True

    def _answer_request(self, requester, request):
        cluster = self._cluster
        log = cluster.get_context(requester).log
        match request:
            case EndorsementRequest():
                reply_type, replies = Endorsement, self._endorse_batch(requester)
            case WitnessRequest(request_id=request_id):
                report = WitnessReport(request_id, log.compute_nonces_digest(), 0.0)
                reply_type, replies = WitnessReport, dict.fromkeys(cluster.attacks, report)
            case CommitRequest(request_id=request_id):
                report = CommitReport(request_id, 0, log.get_root(0), 0.0)
                reply_type, replies = CommitReport, dict.fromkeys(cluster.attacks, report)
            case BarrierRequest(request_id=request_id):
                nonces = {i: log.get_nonce(i, log.committed_size) for i in cluster.attacks}
                replies = {i: BarrierReply(request_id, nonce, 0, 0) for i, nonce in nonces.items()}
                reply_type = BarrierReply
        old_replies = self._old_replies.get((reply_type, requester), {})
        for sender, reply in [*replies.items(), *replies.items(), *old_replies.items()]:
            cluster.deliver_message(sender, requester, reply)
        cluster.event_counts[f"false {reply_type.__name__}"] += len(replies)
        if isinstance(request, WitnessRequest | CommitRequest):
            # A malicious leader selects the witnesses, through its list of live servers.
            for server in cluster.list_honest_servers():
                cluster.deliver_message(requester, server.index, request)

    def _endorse_batch(self, leader_index):
        leader = self._cluster.get_replica(leader_index)._leader
        request = leader and leader.endorsements._request
        if not request:
            return {}
        digest, signing_keys = request.batch.content_digest, self._cluster.signing_keys
        return {
            index: Endorsement(
                digest, signing_keys[index].sign(digest), peer_keys.compute_round_macs(digest)
            )
            for index, peer_keys in self._peer_keys.items()
        }
