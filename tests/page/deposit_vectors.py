"""Vectors of deposits, and the reactions of voter 0's device."""

from msgspec.structs import replace

from ruvera.crypto.group import encode_scalars
from ruvera.election.credentials import format_code
from ruvera.election.manifest import encode_manifest
from ruvera.page.site import pin_manifest
from ruvera.protocol import frames
from ruvera.protocol.deposit import compute_deposit_digest
from ruvera.protocol.reserve_proof import Claim, pack_join_keys
from ruvera.serialization import encode
from tests.page.device_vectors import MEMBER_COUNT, Recorder
from tests.support.clusters import (
    LocalVoter,
    create_certificate,
    create_fallback_request,
    create_open_ledger,
    create_unchecked_roster,
    create_welcome,
    sign_reserve,
)
from tests.support.deposit_ballots import create_test_deposit, open_test_share, record_test_deposits


def create_ledger():
    return create_open_ledger(
        7, 30, option_count=3, fault_limit=1, trustee_count=5, trustee_threshold=4
    )


EXCLUSIVE = frames.DepositRequest(True)
UNPROVEN = frames.DepositRequest(False)


def prove_deposit(recorder: Recorder, request: frames.DepositRequest) -> frames.Deposited:
    deposit = recorder.voters[0].deliver_frame(request)
    return frames.Deposited(record_test_deposits(recorder.ledger, deposit))


def record_exclusive_deposit(recorder: Recorder) -> None:
    cluster = recorder.start_cluster()
    ledger, headers = recorder.ledger, cluster.deals.headers
    certificate = create_certificate(ledger.election)
    welcome = create_welcome(ledger, reserve_certificate=certificate.certificate)
    fallback = certificate, UNPROVEN
    recorder.add_valid("exclusive request", EXCLUSIVE)
    recorder.add_valid("exclusive request after a certificate", certificate, EXCLUSIVE)
    recorder.add_valid("fallback request", *fallback)
    recorder.add_valid("fallback request after a certifying welcome", welcome, UNPROVEN)
    recorder.add_valid("fallback request without a reserve", UNPROVEN)
    recorder.add_valid("empty certificate", frames.ReserveCertified(b""), UNPROVEN)
    recorder.add_valid("request for the deposit that was sent", EXCLUSIVE, UNPROVEN)
    recorder.add_invalid("roster without a reserve", replace(cluster.roster, reserve_proof=b""))
    roster = replace(cluster.roster, reserve_proof=certificate.certificate)
    recorder.add_invalid("roster with only the certificate", roster)
    for frame, field, signed_headers in [
        (certificate, "certificate", []),
        (welcome, "reserve_certificate", []),
        (cluster.roster, "reserve_proof", headers),
    ]:
        for name, reserve_proof in {
            "one signer": sign_reserve(ledger.election, signed_headers, [0]),
            "a repeated signer": sign_reserve(ledger.election, signed_headers, [0, 0]),
            "a wrong signature": getattr(frame, field)[:-64] + bytes(64),
            "other joins": sign_reserve(ledger.election, headers[1:]),
        }.items():
            description = f"{type(frame).__name__} whose reserve proof has {name}"
            recorder.add_invalid(description, replace(frame, **{field: reserve_proof}))
    for name, listed_headers, signers, claim in [
        ("", headers, None, Claim.OVERLOAD),
        (" for other joins", [x for x in headers if x.voter_index], None, Claim.OVERLOAD),
        (" by one signer", headers, [0], Claim.OVERLOAD),
        (" of the reserve's claim", headers, None, Claim.RESERVE),
    ]:
        signatures = sign_reserve(ledger.election, listed_headers, signers, claim)
        overload = frames.OverloadProven(pack_join_keys(listed_headers), signatures)
        (recorder.add_invalid if name else recorder.add_valid)(f"overload proof{name}", overload)
    recorder.add_valid("roster after an exclusive deposit", EXCLUSIVE, cluster.roster)
    recorder.add_valid("roster after a fallback", *fallback, cluster.roster)
    recorder.add_valid("upgraded fallback", *fallback, EXCLUSIVE)
    recorder.add_valid("roster after an upgrade", *fallback, EXCLUSIVE, cluster.roster)
    recorder.add_valid("heartbeat for a set", frames.Waiting(5000, False, frames.WaitReason.SET))
    proof = prove_deposit(recorder, EXCLUSIVE)
    recorder.add_valid("repeated request", *fallback)
    recorder.add_valid("request of another choice", *fallback, choice=1)
    recorder.add_valid("one proof after a restart", proof)
    recorder.add_valid("two proofs after a restart", proof, proof)
    recorder.add_valid("two proofs after another choice", proof, proof, choice=1)
    recorder.add_valid("request after two proofs", proof, proof, EXCLUSIVE)
    recorder.add_valid("one proof after a withdrawal", proof, proof, EXCLUSIVE, proof)
    recorder.add_invalid("proof at another index", frames.Deposited(replace(proof.entry, index=0)))
    other = create_test_deposit(ledger.election, ledger.state.election_key, 20)
    recorder.add_invalid(
        "another voter's proof", frames.Deposited(record_test_deposits(ledger, other))
    )
    skipped = create_test_deposit(ledger.election, ledger.state.election_key, 0)
    repeated = frames.Deposited(record_test_deposits(ledger, skipped))
    recorder.add_valid("verdict that names the own deposit", repeated, repeated)
    recorder.add_invalid("unproven refusal", frames.Refused(frames.RefusalReason.INVALID_BALLOT))
    ledger.end_grace()
    grace_entry = ledger.prove_entry(len(ledger.log) - 1)
    refusal = frames.Refused(frames.RefusalReason.CLOSED, grace_entry)
    recorder.add_valid("refusal at the end of the grace", refusal, refusal)
    recorder.add_valid("refusal after two proofs", proof, proof, refusal)
    ledger.close_election()
    refusal = replace(refusal, entry=ledger.prove_entry(len(ledger.log) - 1))
    recorder.add_valid("refusal at the close", refusal, refusal)
    voter = recorder.voters[0] = LocalVoter(ledger, 0)
    voter.apply_step(voter.load_device().open())
    welcome = create_welcome(ledger, deposit_entry=proof.entry, grace_entry=grace_entry)
    recorder.add_valid("one welcome with a deposit", welcome)
    recorder.add_valid("two welcomes with a deposit", welcome, welcome)
    denial = replace(welcome, deposit_entry=None)
    recorder.add_valid("welcome without the proven deposit", welcome, welcome, denial)
    welcome = replace(welcome, grace_entry=refusal.entry)
    recorder.add_valid("welcomes with a deposit at the close", welcome, welcome)


def record_recovery(recorder: Recorder) -> None:
    cluster, ledger = recorder.start_cluster(), recorder.ledger
    cluster.collect_deals()
    assert ledger.append_recovery(range(ledger.manifest.quorum)).is_accepted
    recorder.add_valid("exclusion by a recovery", cluster.build_exclusion(), choice=0)


def record_upgrade(recorder: Recorder) -> None:
    cluster = recorder.start_cluster()
    proof = prove_deposit(recorder, create_fallback_request(recorder.voters[0]))
    recorder.add_valid("upgrade after a restart", EXCLUSIVE)
    recorder.add_valid("one proof of the fallback after its upgrade", EXCLUSIVE, proof)
    cluster.collect_deals()
    recorder.add_valid("upgrade after a deal", EXCLUSIVE)
    cluster.abort_cluster(cluster.collect_dissolves())
    recorder.add_valid("upgrade of an earlier join", EXCLUSIVE)


def record_seated_deposits(recorder: Recorder) -> None:
    for name in ("own", "another"):
        cluster = recorder.start_cluster()
        cluster.collect_deals()
        if name == "own":
            recorder.add_valid("seated request", EXCLUSIVE, choice=0)
            recorder.add_valid("seated request without a choice", UNPROVEN)
        cluster_id = cluster.cluster_id if name == "own" else None
        recorder.ledger.open_cluster(range(MEMBER_COUNT), cluster_id)
        proof = prove_deposit(recorder, UNPROVEN)
        recorder.add_valid(f"proof with {name} cluster", proof, proof)


def record_exposed_deposit(recorder: Recorder) -> None:
    recorder.start_cluster().collect_deals()
    recorder.ledger.end_grace()
    grace_entry = recorder.ledger.prove_entry(len(recorder.ledger.log) - 1)
    refusal = frames.Refused(frames.RefusalReason.CLOSED, grace_entry)
    recorder.add_valid("close exposes a seated device", refusal, refusal)
    cluster = recorder.start_cluster()
    cluster.collect_deals()
    cluster.abort_cluster()
    recorder.add_valid("exposed request", EXCLUSIVE)
    recorder.add_valid("roster of an exposed device", create_unchecked_roster(recorder.voters))
    recorder.start_cluster()
    recorder.ledger.count_ballots(range(10))
    recorder.add_invalid("skipped deposit", prove_deposit(recorder, UNPROVEN))


def record_order_of_casts(recorder: Recorder) -> None:
    recorder.start_cluster()
    ledger = recorder.ledger
    other = create_test_deposit(ledger.election, ledger.state.election_key, 0)
    recent = frames.Deposited(record_test_deposits(ledger, other))
    old, heartbeat = replace(recent, age_ms=60_000), frames.Waiting(1000, False)
    recorder.add_valid("deposit after the cast", recent, recent, choice=1)
    recorder.add_valid("deposit before the cast", recent, old, choice=1)
    recorder.add_valid("deposit that the cast already names", old, old, choice=1)
    recorder.add_valid("old deposit after a restart", recent, old)
    recorder.add_valid("old deposit after a request", UNPROVEN, recent, old, choice=1)
    recorder.add_valid("old deposit after its proof's heartbeat", recent, heartbeat, old, choice=1)
    listed = frames.ListedDeposit(compute_deposit_digest(ledger.manifest.digest, other.public), 0)
    request = replace(UNPROVEN, listed_deposit=listed)
    recorder.add_valid("request that lists another deposit", request, choice=1)
    request = replace(request, listed_deposit=replace(listed, age_ms=60_000))
    recorder.add_valid("request that lists an older deposit", request, choice=1)
    deposit = recorder.voters[0].deliver_frame(EXCLUSIVE)
    listed = frames.ListedDeposit(compute_deposit_digest(ledger.manifest.digest, deposit.public), 0)
    request = replace(UNPROVEN, listed_deposit=listed)
    recorder.add_valid("request that lists the earlier cast's deposit", request, choice=1)


def generate_deposit_vectors() -> dict:
    recorder = Recorder(create_ledger)
    record_exclusive_deposit(recorder)
    record_upgrade(recorder)
    record_seated_deposits(recorder)
    record_recovery(recorder)
    record_order_of_casts(recorder)
    record_exposed_deposit(recorder)
    election, key = recorder.ledger.election, recorder.ledger.state.election_key
    manifest, deposit = election.manifest, create_test_deposit(election, key, 0, 2)
    indexes = range(manifest.trustee_count)
    return {
        "manifestFile": encode_manifest(manifest).decode(),
        "manifest": pin_manifest(manifest, [f"servers/{item.name}" for item in manifest.servers]),
        "electionKey": key.encode(),
        "trusteeExchangeKeys": [
            encode_scalars([item.exchange_key]) for item in election.trustee_identities
        ],
        "serverSeeds": [item.signing_key.seed for item in election.identities],
        "deposit": encode(deposit),
        "digest": compute_deposit_digest(manifest.digest, deposit.public),
        "shares": [encode_scalars(open_test_share(election, key, deposit, i)) for i in indexes],
        "device": {
            "code": format_code(election.credentials[0]),
            "states": recorder.states,
            "cases": recorder.cases,
        },
    }
