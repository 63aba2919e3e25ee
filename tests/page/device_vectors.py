"""Vectors of the form (stored state, server frames) -> the reaction of voter 0's device."""

from collections.abc import Callable, Sequence
from random import Random

import msgspec
from msgspec.structs import replace

from ruvera.crypto.signing import SigningKey
from ruvera.election.amendments import AmendmentKind
from ruvera.election.credentials import format_code
from ruvera.election.entries import ClusterAborted
from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.confirmation_macs import MAC_SIZE
from ruvera.protocol.device import Device
from ruvera.protocol.join import sign_header
from ruvera.serialization import encode
from tests.support.clusters import (
    LocalVoter,
    ScriptedCluster,
    append_amendment,
    attach_permits,
    create_receipt,
    create_unchecked_roster,
    create_welcome,
    grant_code,
    replace_members,
    sign_reserve,
    start_exposed_voters,
    start_voters,
)
from tests.support.ledgers import LedgerBuilder

MEMBER_COUNT = 11
RANDOMIZED_REPLIES = ("hello", "deal")


def observe_device(
    device: Device, state: bytes, choice: int | None, server_frames: Sequence[bytes], time_s: float
) -> dict | None:
    """Return the reaction to the last of `server_frames`, or None if the device refuses it."""
    device.wall_clock = lambda: time_s
    if choice is not None:
        device.cast(choice)
    for frame in server_frames[:-1]:
        device.handle_frame(frame)
    device.gateway_name = "the server of the last frame"
    is_casting = device.is_casting  # An idle page has no lock, and so persists no step.
    try:
        step = device.handle_frame(server_frames[-1])
    except VerificationError:
        return None
    reply = step.frames[0] if step.frames else None
    reply_tag = reply and msgspec.msgpack.decode(reply)[0]
    is_new_deposit = reply_tag == "deposit" and reply not in state
    return msgspec.to_builtins(
        {
            "replyTag": reply_tag,
            "reply": None if reply_tag in RANDOMIZED_REPLIES or is_new_deposit else reply,
            "reason": step.result.reason if step.result and step.state else None,
            "retryAfterMs": step.retry_after_s and step.retry_after_s * 1000,
            "nextFrameMs": step.next_frame_s * 1000,
            "stage": device.stage.value,
            "isPersisted": is_casting and step.state is not None,
            "exposureCount": msgspec.msgpack.decode(step.state or state)["exposure_count"],
            "refusal": device.status and device.status.refusal,
            "closesAtS": device.status.closes_at_s if device.status and not step.result else None,
        }
        | observe_deposit(device, reply if reply_tag == "deposit" else None)
    )


def observe_deposit(device: Device, deposit: bytes | None) -> dict:
    """Return only the fields that apply, so that cases without a deposit have none."""
    fields = {
        "isExclusive": deposit and frames.decode_device_frame(deposit).public.is_exclusive,
        "isSoleBallot": device.deposit_proof and device.deposit_proof.is_sole_ballot,
    }
    return {name: value for name, value in fields.items() if value is not None}


class InconsistentDealer(Device):
    """Sends position 1 the share of position 2."""

    def _split_ballot(self, exchange, remainder):
        commitments, shares = super()._split_ballot(exchange, remainder)
        return commitments, [shares[1], *shares[1:]]


class Recorder:
    def __init__(self, create_ledger: Callable[[], LedgerBuilder]) -> None:
        self._create_ledger = create_ledger
        self.states: list[bytes] = []
        self.cases: list[dict] = []

    def start_cluster(self, device_classes: dict[int, type] | None = None) -> ScriptedCluster:
        """Start a new ledger. `device_classes` replaces the Device of some voter indexes."""
        self.ledger = self._create_ledger()
        self.voters = start_voters(
            self.ledger,
            range(MEMBER_COUNT),
            lambda ledger, index: LocalVoter(
                ledger, index, (device_classes or {}).get(index, Device)
            ),
        )
        return ScriptedCluster(self.voters)

    def add_valid(self, name: str, *server_frames, choice: int | None = None) -> None:
        assert self._add_case(name, server_frames, choice) is not None, name

    def add_invalid(self, name: str, *server_frames) -> None:
        assert self._add_case(name, server_frames, None) is None, name

    def _add_case(self, name: str, server_frames: Sequence, choice: int | None) -> dict | None:
        # The page never stores the choice, so a vector that needs one casts it again.
        state = encode(msgspec.msgpack.decode(self.voters[0].state) | {"encrypted_choice": b""})
        if state not in self.states:
            self.states.append(state)
        ledger, data = self.ledger, [encode(frame) for frame in server_frames]
        credential = ledger.election.credentials[0]
        device = Device(ledger.manifest, ledger.state.election_key, credential, state, Random(0))
        expected = observe_device(device, state, choice, data, self.voters[0].wall_time_s)
        self.cases.append(
            {
                "name": name,
                "stateIndex": self.states.index(state),
                "choice": choice,
                "timeS": self.voters[0].wall_time_s,
                "frames": data,
                "expected": expected,
            }
        )
        return expected


def record_lobby(recorder: Recorder) -> None:
    cluster = recorder.start_cluster()
    recorder.add_valid("heartbeat", frames.Waiting(5000, False))
    recorder.add_valid("heartbeat that requires a reply", frames.Waiting(1500, True))
    recorder.add_valid("overload", frames.RetryAfter(750))
    recorder.add_valid("redirect to an unknown server", frames.RetryAfter(750, 3))
    recorder.add_valid("queued", frames.Waiting(5000, False, frames.WaitReason.QUEUED))
    for reason in frames.RefusalReason:
        needs_proof = reason.value in ("closed", "cancelled")
        add_case = recorder.add_invalid if needs_proof else recorder.add_valid
        add_case(f"refusal {reason.value}", frames.Refused(reason))
    recorder.add_valid("repeated refusal", *[frames.Refused(frames.RefusalReason.NOT_OPEN)] * 2)
    recorder.add_invalid("unknown tag", ["unknown"])
    recorder.add_invalid("missing field", ["waiting", 1])
    recorder.add_invalid("extra field", ["waiting", 1, True, "idle", 1, 1])
    recorder.add_invalid("delay out of range", ["retry_after", 60_001])
    recorder.add_invalid("truncated array", msgspec.Raw(b"\xdd\xff\xff\xff\xff"))
    recorder.add_invalid("request before the roster", frames.Poll(cluster.cluster_id))


def record_welcomes(recorder: Recorder) -> None:
    roster = recorder.start_cluster().roster
    ledger, closes_at_s = recorder.ledger, recorder.ledger.manifest.closes_at_s

    def begin_voter(time_s: float) -> None:
        voter = recorder.voters[0] = LocalVoter(ledger, 0)
        voter.wall_time_s = time_s
        voter.apply_step(voter.load_device().open())
        voter.wall_time_s += 20

    def prove_last_entry():
        return ledger.prove_entry(len(ledger.log) - 1)

    begin_voter(closes_at_s - 10)
    welcome = create_welcome(ledger)
    recorder.add_valid("welcome", welcome)
    recorder.add_invalid("roster before the cast", welcome, roster)
    recorder.add_invalid("welcome with another voter's key", create_welcome(ledger, 1))
    for name, changes in {
        "without a key": {"voter_key": None},
        "before the opening": {"period": frames.Period.BEFORE_OPENING},
    }.items():
        recorder.add_valid(f"one welcome {name}", replace(welcome, **changes))
        recorder.add_valid(f"two welcomes {name}", *[replace(welcome, **changes)] * 2)
    ledger.start_grace()
    unproven = replace(welcome, period=frames.Period.GRACE, time_until_close_ms=-30_000)
    grace = replace(unproven, grace_entry=prove_last_entry())
    recorder.add_valid("grace after a timely start", replace(grace, time_until_close_ms=-24_000))
    recorder.add_valid(
        "grace on a slow device clock", *[replace(grace, time_until_close_ms=-60_000)] * 2
    )
    begin_voter(closes_at_s + 10)
    recorder.add_valid("revoked code in the grace", *[replace(grace, voter_key=None)] * 2)
    recorder.add_valid("one grace after a late start", grace)
    recorder.add_valid("grace after a late start", grace, grace)
    recorder.add_valid("cast in the grace after a late start", grace, grace, choice=1)
    recorder.add_valid("unproven grace after a late start", unproven, unproven, choice=1)
    recorder.add_valid(
        "grace on a fast device clock", *[replace(grace, time_until_close_ms=-15_000)] * 2
    )
    recorder.add_invalid("wrong grace entry", replace(grace, grace_entry=grace.opening_entry))
    refusal = frames.Refused(frames.RefusalReason.CLOSED, grace.grace_entry)
    recorder.add_invalid("refusal at the start of the grace", refusal)
    extension = append_amendment(ledger, AmendmentKind.EXTEND, closes_at_s=closes_at_s + 5)
    recorder.add_valid("superseded grace", replace(welcome, extension=extension), grace, grace)
    extended = replace(welcome, extension=extension)
    recorder.add_valid("omitted extension", extended, welcome)
    recorder.add_valid("dropped extension", extended, welcome, welcome)
    forged = replace(extension, closes_at_s=closes_at_s + 6)
    recorder.add_invalid("forged extension", replace(welcome, extension=forged))
    grant = grant_code(LocalVoter(ledger, 0), AmendmentKind.REISSUE)
    recorder.add_invalid("grant as an extension", replace(welcome, extension=grant))
    recorder.add_valid("reissued code", *[create_welcome(ledger)] * 2)
    ledger.end_grace()
    begin_voter(closes_at_s - 10)
    ended = replace(grace, grace_entry=prove_last_entry())
    refusal = replace(refusal, entry=prove_last_entry())
    recorder.add_valid("one end of the grace", ended)
    recorder.add_valid("end of the grace", ended, ended)
    recorder.add_valid("one proven refusal", refusal, choice=1)
    recorder.add_valid("proven refusal", refusal, refusal, choice=1)


def record_grants(recorder: Recorder) -> None:
    recorder.start_cluster()
    added_voter = LocalVoter(recorder.ledger, recorder.ledger.manifest.roll_size)
    grant = grant_code(added_voter, AmendmentKind.ADD)
    added_voter.cast_ballot(0)
    roster = ScriptedCluster([*recorder.voters, added_voter]).roster
    recorder.add_valid("roster with a grant", roster)
    for name, grants in {
        "missing": (),
        "forged": (replace(grant, sequence=2),),
        "foreign": (grant_code(added_voter, AmendmentKind.REISSUE),),
    }.items():
        recorder.add_invalid(f"roster with a {name} grant", replace(roster, grants=grants))


def record_rosters(recorder: Recorder) -> None:
    roster = recorder.start_cluster().roster
    *others, last = roster.members
    recorder.add_valid("roster", roster)
    reversed_roster = replace_members(recorder.ledger, roster, roster.members[::-1])
    recorder.add_valid("roster in descending order", reversed_roster)
    invented_key = SigningKey(bytes(32))
    invented_header = sign_header(recorder.ledger.manifest, last.header, invented_key)
    invented_member = frames.RosterMember(invented_header, invented_key.public_key)
    swapped_header = replace(last.header, exchange_key=others[1].header.exchange_key)
    for name, members in {
        "of nine": others[:9],
        "without this device": roster.members[1:],
        "with a duplicate voter": [*others, others[1]],
        "with a swapped key": [*others, replace(last, header=swapped_header)],
        "with an invented member": [*others, invented_member],
        "with an invented member before the real one": [*others, invented_member, last],
    }.items():
        recorder.add_invalid(f"roster {name}", replace_members(recorder.ledger, roster, members))
    for name, proof in {
        "wrong": roster.roll_proof[::-1],
        "truncated": roster.roll_proof[:-1],
        "padded": roster.roll_proof + bytes(32),
    }.items():
        recorder.add_invalid(f"roster with a {name} roll proof", replace(roster, roll_proof=proof))


def record_complete_round(recorder: Recorder) -> None:
    cluster = recorder.start_cluster()
    positions = tuple(cluster.members)
    poll, dissolve = frames.Poll(cluster.cluster_id), frames.DissolveRequest(cluster.cluster_id)
    wrong_code = frames.Refused(frames.RefusalReason.WRONG_CODE)
    recorder.add_valid("one refusal before the deal", wrong_code, cluster.roster, wrong_code)
    keys = cluster.deals.cluster.keys
    other_keys = replace(keys, roster_digest=bytes(32))
    recorder.add_invalid("decline before the deal", frames.DeclineRequest(other_keys))
    # Also valid with f = 1.
    reserve_proof = sign_reserve(recorder.ledger.election, cluster.deals.headers, [0, 1])
    roster = replace(cluster.roster, reserve_proof=reserve_proof)
    recorder.add_valid("roster of the counted cluster", roster)
    cluster.collect_deals()
    proposal = cluster.build_proposal(positions, 1)
    recorder.add_valid("repeated roster", cluster.roster)
    recorder.add_invalid("second roster", replace(cluster.roster, nonce=bytes(32)))
    recorder.add_valid("decline of a second roster", frames.DeclineRequest(other_keys))
    recorder.add_invalid("decline of the own roster", frames.DeclineRequest(keys))
    foreign_keys = replace(other_keys, signing_keys=keys.signing_keys[1:])
    recorder.add_invalid(
        "decline of a roster without the join", frames.DeclineRequest(foreign_keys)
    )
    recorder.add_invalid("refusal after the deal", frames.Refused(frames.RefusalReason.CLOSED))
    recorder.add_valid("replaced code after the deal", wrong_code, wrong_code)
    recorder.add_invalid("request for another cluster", frames.Poll(bytes(32)))
    recorder.add_valid("poll after the deal", poll)
    recorder.add_valid("proposal", proposal)
    heartbeat = frames.Waiting(5000, False, default_next_frame_ms=500)
    recorder.add_valid("proposal after an announced frame interval", heartbeat, proposal)
    recorder.add_valid("proposal after a dissolve", dissolve, proposal)
    commitments = proposal.commitments
    recorder.add_valid("wrong commitments", replace(proposal, commitments=bytes(len(commitments))))
    recorder.add_invalid("too few commitments", replace(proposal, commitments=commitments[65:]))
    recorder.add_invalid("set of nine", cluster.build_proposal(positions[:9], 1))
    recorder.add_invalid("set without this device", cluster.build_proposal(positions[1:], 1))
    recorder.add_invalid("unsorted set", replace(proposal, positions=positions[::-1]))
    recorder.add_invalid("set beyond the roster", replace(proposal, positions=(*positions[1:], 12)))
    recorder.add_invalid("truncated shares", replace(proposal, shares=proposal.shares[:-1]))
    recorder.add_valid(
        "unauthentic share", replace(proposal, shares=proposal.shares[:-16] + bytes(16))
    )

    cluster.certify_set(positions)
    certificate, signatures = cluster.certificate, cluster.certificate.signatures
    recorder.add_valid("repeated proposal", proposal)
    recorder.add_invalid("second set", cluster.build_proposal(positions[:-1], 1))
    recorder.add_valid("poll after the confirmation", poll)
    recorder.add_valid("certificate", certificate)
    recorder.add_valid("certificate after a dissolve", dissolve, certificate)
    ledger, other_set = recorder.ledger, replace(certificate, positions=positions[:-1])
    signers = range(ledger.manifest.fault_limit + 1)
    for name, changes in {
        "too few signatures": {"signatures": signatures[1:]},
        "only t signatures": {"signatures": cluster.extract_certificate().signatures},
        "a duplicate signature": {"signatures": (*signatures[1:], signatures[1])},
        "signatures on another set": {"positions": positions[:-1]},
        "too few permits": {"permits": attach_permits(ledger, certificate, signers[1:]).permits},
        "a duplicate permit": {"permits": attach_permits(ledger, certificate, [0, 0]).permits},
        "permits for another set": {"permits": attach_permits(ledger, other_set).permits},
    }.items():
        recorder.add_invalid(f"certificate with {name}", replace(certificate, **changes))

    cluster.collect_releases()
    cluster.commit_subtotal()
    recorder.add_valid("dissolve request after the release", dissolve)
    recorder.add_valid("repeated certificate", certificate)
    recorder.add_invalid("repeated certificate without permits", replace(certificate, permits=b""))
    recorder.add_invalid("exclusion of a counted voter", cluster.build_exclusion(certificate))
    counted = frames.Counted(create_receipt(recorder.ledger, 0))
    recorder.add_valid("receipt", counted)
    welcome = create_welcome(recorder.ledger, receipt=counted.receipt)
    recorder.add_valid("welcome with a receipt", welcome)
    recorder.add_valid("receipt of an earlier cast", counted, choice=1)
    recorder.add_invalid(
        "another voter's receipt", frames.Counted(create_receipt(recorder.ledger, 1))
    )


def record_confirmation_macs(recorder: Recorder) -> None:
    cluster = recorder.start_cluster()
    cluster.collect_deals()
    cluster.certify_set(cluster.members)
    certificate = cluster.build_certificate(1)
    macs, own_macs = certificate.macs, recorder.voters[0].traffic[-1].macs
    signatures = tuple(replace(item, signature=bytes(64)) for item in certificate.signatures)
    unsigned = replace(certificate, signatures=signatures)
    recorder.add_valid("certificate with MACs", certificate)
    recorder.add_valid("certificate with wrong MACs", replace(certificate, macs=macs[::-1]))
    recorder.add_valid("unsigned certificate with MACs", unsigned)
    for name, changes in {
        "a truncated MAC": {"macs": macs[:-8]},
        "one wrong MAC": {"macs": macs[:-8] + bytes(8)},
        "reflected MACs": {"macs": own_macs[: len(macs)]},
        "another receiver's MACs": {"macs": cluster.build_certificate(2).macs},
        "MACs of another set": {"positions": certificate.positions[:-1]},
        "too few MACs": {"signatures": signatures[:-1]},
        "a duplicate MAC": {
            "signatures": (*signatures[:-1], signatures[0]),
            "macs": macs[:-MAC_SIZE] + macs[:MAC_SIZE],
        },
        "a signer beyond the roster": {
            "signatures": (*signatures[:-1], replace(signatures[-1], position=MEMBER_COUNT + 1))
        },
    }.items():
        recorder.add_invalid(f"unsigned certificate with {name}", replace(unsigned, **changes))


def record_invalid_dealer(recorder: Recorder) -> None:
    cluster = recorder.start_cluster({3: InconsistentDealer})
    cluster.collect_deals()
    recorder.add_valid("inconsistent share", cluster.build_proposal(cluster.members, 1))


def record_exposed_member(recorder: Recorder) -> None:
    recorder.start_cluster()
    exposed_voters = start_exposed_voters(recorder.ledger, [1], MEMBER_COUNT)
    roster = create_unchecked_roster(recorder.voters + exposed_voters)
    recorder.add_invalid("roster with an exposed member", roster)


def record_late_deal(recorder: Recorder) -> None:
    cluster = recorder.start_cluster()
    others = range(2, MEMBER_COUNT + 1)
    cluster.collect_deals()
    cluster.certify_set(others, others)
    recorder.add_valid("certificate without a proposal", cluster.certificate)
    cluster.collect_releases(others)
    cluster.commit_subtotal()
    exclusion = cluster.build_exclusion(cluster.extract_certificate())
    recorder.add_valid("exclusion with a certificate", exclusion, choice=2)
    recorder.add_valid("exclusion without a certificate", cluster.build_exclusion(), choice=2)
    recorder.add_valid("exclusion after the choice was erased", exclusion)
    recorder.ledger.close_election()
    recorder.add_invalid("exclusion by the close", cluster.build_exclusion())
    closed = frames.Refused(frames.RefusalReason.CLOSED, cluster.build_exclusion().entry)
    recorder.add_valid("one close after the deal", closed, choice=2)
    recorder.add_valid("close after the deal", closed, closed, choice=2)


def record_aborts(recorder: Recorder) -> None:
    for signature_count in (0, 6, 7):
        cluster = recorder.start_cluster()
        cluster.collect_deals()
        proof = cluster.collect_dissolves(range(2, 2 + signature_count))
        recorder.ledger.open_cluster(range(MEMBER_COUNT), cluster.cluster_id)
        entry = ClusterAborted(cluster.cluster_id, proof if signature_count else None)
        recorder.ledger.append_joint_entry(entry)
        name = f"abort with {signature_count} dissolve signatures"
        recorder.add_valid(name, cluster.build_exclusion(), choice=0)
    recorder.ledger.append_joint_entry(entry)
    recorder.add_invalid("rejected abort", cluster.build_exclusion())
    recorder.ledger.append_joint_entry(replace(entry, cluster_id=recorder.ledger.open_cluster([])))
    recorder.add_invalid("abort of another cluster", cluster.build_exclusion())
    for absent_voters in [(0,), (1, 2)]:
        cluster = recorder.start_cluster()
        cluster.collect_deals()
        proof = cluster.collect_dissolves(range(2, 9))
        recorder.ledger.open_cluster(range(MEMBER_COUNT), cluster.cluster_id)
        entry = ClusterAborted(cluster.cluster_id, proof, absent_voters)
        recorder.ledger.append_joint_entry(entry)
        name = f"abort with absent {absent_voters}"
        recorder.add_valid(name, cluster.build_exclusion(), choice=0)


def record_dissolved_release(recorder: Recorder) -> None:
    cluster = recorder.start_cluster()
    cluster.collect_deals()
    cluster.certify_set(cluster.members)
    cluster.broadcast_frame(cluster.certificate, [1])
    recorder.ledger.open_cluster(range(MEMBER_COUNT), cluster.cluster_id)
    entry = ClusterAborted(cluster.cluster_id, cluster.collect_dissolves())
    assert recorder.ledger.append_joint_entry(entry).is_dissolved
    recorder.add_valid("dissolve proof after the release", cluster.build_exclusion(), choice=0)


def generate_device_vectors(create_ledger: Callable[[], LedgerBuilder]) -> dict:
    recorder = Recorder(create_ledger)
    record_lobby(recorder)
    record_welcomes(recorder)
    record_grants(recorder)
    record_rosters(recorder)
    record_complete_round(recorder)
    record_confirmation_macs(recorder)
    record_invalid_dealer(recorder)
    record_exposed_member(recorder)
    record_late_deal(recorder)
    record_aborts(recorder)
    record_dissolved_release(recorder)
    code = format_code(recorder.ledger.election.credentials[0])
    return {"code": code, "states": recorder.states, "cases": recorder.cases}
