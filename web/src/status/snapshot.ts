/** The state of the election, from the site's final files or, but for the result, one server. */

import { bytesToHex } from "@noble/hashes/utils.js";
import { fetchAgreedCancellation, fetchAgreedResult } from "../client/agreement.ts";
import { type Conduct, type Result, Status, Turnout } from "../client/api-types.ts";
import { fetchResource } from "../client/api.ts";
import { fetchCertificate, fetchFinalFile } from "../client/final-data.ts";
import type { Server } from "../election/manifest.ts";
import { VerificationError } from "../errors.ts";
import { manifest, siteUrl } from "../ui/site.ts";
import { confirmSchedule, isStatusCurrent } from "./schedule.ts";
import { type SearchFailure, ServerSearch } from "./server-search.ts";

const RESULT_TIMEOUT_MS = 20_000;

export interface Snapshot {
  /** Null if the snapshot comes from the final files. */
  live: { server: Server; status: Status } | null;
  conduct: Conduct;
  recoveryCount: number;
  rollbackCount: number;
  turnout: Turnout | null;
  result: Result | null;
  /** Set only from the final files, or once enough servers agree on it. */
  cancellationReason?: string | null;
  /** Whether the cancellation is in the site's final files. */
  isPublished?: boolean;
}

export type ElectionState = ReturnType<typeof getElectionState>;

export function getElectionState({ live, result, cancellationReason }: Snapshot) {
  if (cancellationReason) return "cancelled";
  if (!live || result) return "final";
  const { phase, period, has_quorum } = live.status;
  if (phase === null || phase === "cancelled") return "unavailable";
  if (phase === "key_generation") return "preparing";
  if (phase === "decrypted") return "unconfirmed";
  if (isAwaitingOfficer(live.status) || isRolledBack(live.status)) return "paused";
  if (phase === "closed" || period === "closed") return "counting";
  if (period === "before_opening") return "scheduled";
  if (!has_quorum) return "paused";
  return period === "grace" ? "grace" : "open";
}

export function isAwaitingOfficer({ blocker_details }: Status): boolean {
  return blocker_details.some(({ code }) => code === "awaiting_officer");
}

/** Returns whether no further deposit can be counted. */
export function isOnlineTotalFinal({ blocker_details, deposits, phase }: Status): boolean {
  const isAwaitingPaper = blocker_details.some(({ code }) => code === "awaiting_paper");
  const isClosed = phase === "closed" || phase === "decrypted";
  return isClosed || isAwaitingPaper || deposits?.is_abandoned === true;
}

/** Returns whether a reported rollback keeps the election from closing. */
export function isRolledBack({ blocker_details, phase }: Status): boolean {
  const isClosed = phase === "closed" || phase === "decrypted";
  return !isClosed && blocker_details.some(({ code }) => code === "rollback");
}

/** Returns whether the officer may still restore an extension that the ledger has lost. */
export function isExtensionRestorable(status: Status): boolean {
  return isRolledBack(status) || (isAwaitingOfficer(status) && !status.is_officer_waived);
}

/** Returns false if the server may lack ballots or an extension that others have. */
export function isCurrent({ live }: Snapshot): boolean {
  return !live || isStatusCurrent(live.status);
}

/** Returns null unless the site has the final files of this election. */
export async function fetchFinalSnapshot(): Promise<Snapshot | null> {
  try {
    const conduct = await fetchCertificate(manifest, siteUrl);
    if (!("result" in conduct)) {
      return { ...createCancelledSnapshot(conduct.cancellation_reason), isPublished: true };
    }
    const turnout = await fetchFinalFile(siteUrl, "turnout", Turnout);
    const { recoveries, rollbacks, uncounted_deposits } = conduct;
    const result = { ...conduct.result, uncounted_deposit_count: uncounted_deposits.length };
    const counts = { recoveryCount: recoveries.length, rollbackCount: rollbacks.length };
    return { live: null, conduct, ...counts, turnout, result };
  } catch (error) {
    console.info("The final files are unavailable:", error);
    return null;
  }
}

function createCancelledSnapshot(cancellationReason: string): Snapshot {
  const conduct = {
    closes_at_s: manifest.closesAtS,
    grace_ended_at_s: null,
    grace_ballot_count: null,
    is_officer_waived: false,
    amendment_counts: {},
  };
  const counts = { recoveryCount: 0, rollbackCount: 0 };
  return { live: null, conduct, ...counts, turnout: null, result: null, cancellationReason };
}

/** Returns when the grace ends if the ledger stays available. */
export function getGraceEndS({ election_time_s, remaining_grace_s }: Status): number {
  return election_time_s + (remaining_grace_s ?? 0);
}

async function fetchServerStatus(server: Server, signal: AbortSignal) {
  const status = await fetchResource(server, "/v1/status", Status, signal);
  if (status?.manifest_digest !== bytesToHex(manifest.digest)) {
    throw new VerificationError(`server ${server.name} runs an election with another manifest`);
  }
  // After the grace, no deposit waits for a further member.
  if (status.deposits && status.period === "closed") status.deposits.needs_more_ballots = false;
  return { server, status, turnout: null };
}

async function fetchServerTurnout(server: Server, signal: AbortSignal) {
  const { status } = await fetchServerStatus(server, signal);
  const turnout = status.phase && (await fetchResource(server, "/v1/turnout", Turnout, signal));
  return { server, status, turnout };
}

type ServerResponse = Awaited<ReturnType<typeof fetchServerTurnout>>;

function createSnapshot({ server, status, turnout }: ServerResponse): Snapshot {
  const counts = {
    recoveryCount: status.recovery_count ?? 0,
    rollbackCount: status.rollback_count ?? 0,
  };
  return { live: { server, status }, conduct: status, ...counts, turnout, result: null };
}

const search = new ServerSearch(manifest.servers);
let confirmedClosesAtS = manifest.closesAtS;

/** Returns null unless enough servers agree that the election is cancelled. */
async function confirmCancellation(): Promise<Snapshot | null> {
  search.forgetServer();
  const timeout = AbortSignal.timeout(RESULT_TIMEOUT_MS);
  const reason = await fetchAgreedCancellation(manifest, timeout).catch(() => null);
  return reason ? createCancelledSnapshot(reason) : null;
}

/** Returns a snapshot without the turnout and the result. */
export async function fetchStatusSnapshot(): Promise<Snapshot | SearchFailure> {
  const response = await search.findResponse(fetchServerStatus);
  if (typeof response === "string") return response;
  if (response.status.phase === "cancelled") return (await confirmCancellation()) ?? "unreachable";
  const confirmed = await confirmSchedule(
    manifest,
    response,
    fetchServerStatus,
    confirmedClosesAtS,
  ).catch(() => null);
  if (confirmed?.status.period) confirmedClosesAtS = confirmed.status.closes_at_s;
  if (confirmed?.status.period !== response.status.period) search.forgetServer();
  return confirmed ? createSnapshot(confirmed) : "unreachable";
}

/** Returns whether a server reports more rollbacks than `snapshot` has. */
export async function hasNewRollback({ rollbackCount }: Snapshot): Promise<boolean> {
  search.forgetServer();
  const response = await search.findResponse(fetchServerStatus);
  return typeof response !== "string" && (response.status.rollback_count ?? 0) > rollbackCount;
}

/** Returns a snapshot with the turnout, and with the result once enough servers agree on it. */
export async function fetchFullSnapshot(
  onProvisional?: (snapshot: Snapshot) => void,
): Promise<Snapshot | SearchFailure> {
  const response = await search.findResponse(fetchServerTurnout, (provisionalResponse) =>
    onProvisional?.(createSnapshot(provisionalResponse)),
  );
  if (typeof response === "string") return response;
  const snapshot = createSnapshot(response);
  // One server must not be able to withhold the result for good.
  if (Date.now() >= 1000 * manifest.closesAtS) search.forgetServer();
  const timeout = AbortSignal.timeout(RESULT_TIMEOUT_MS);
  if (response.status.phase === "cancelled") return (await confirmCancellation()) ?? snapshot;
  if (response.status.phase !== "decrypted") return snapshot;
  const result = await fetchAgreedResult(manifest, timeout).catch(() => null);
  // This server may have lied about the phase.
  if (!result) search.forgetServer();
  // The agreed count, so that this server cannot hide a rollback.
  return { ...snapshot, result, rollbackCount: result?.rollback_count ?? snapshot.rollbackCount };
}
