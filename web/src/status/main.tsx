import "../polyfills.ts";
import { RECEIPT_CHECK_FRAGMENT, renderPage, siteName } from "../ui/layout.tsx";
import { manifest } from "../ui/site.ts";
import { formatTime, translate } from "../ui/translation.ts";
import { ConductCard } from "./conduct-card.tsx";
import { DepositsCard } from "./deposits-card.tsx";
import { PaperCard } from "./paper-card.tsx";
import { ResultCard } from "./result-card.tsx";
import { ServersCard } from "./servers-card.tsx";
import {
  fetchFullSnapshot,
  getElectionState,
  hasNewRollback,
  isOnlineTotalFinal,
  type Snapshot,
} from "./snapshot.ts";
import { StateCard } from "./state-card.tsx";
import { TurnoutCard } from "./turnout-card.tsx";
import { type SnapshotSource, useSnapshot } from "./use-snapshot.ts";

let resultSnapshot: Snapshot | undefined;

/** A result stays on the page, but a rollback can still be reported until the final files exist. */
const SOURCE: SnapshotSource = {
  async fetchLive(onProvisional) {
    if (resultSnapshot && !(await hasNewRollback(resultSnapshot))) return resultSnapshot;
    const snapshot = await fetchFullSnapshot(onProvisional);
    if (typeof snapshot !== "string" && snapshot.result) resultSnapshot = snapshot;
    return resultSnapshot ?? snapshot;
  },
  isFinal: () => false,
};

function StatusApp() {
  const { snapshot, failure, isRetrying, retryPoll } = useSnapshot(SOURCE);
  return (
    <>
      <StateCard {...{ snapshot, failure, isRetrying }} onRetry={retryPoll} />
      {snapshot && <Cards snapshot={snapshot} isStale={failure !== undefined} />}
      <p class="source full-width">
        <a href={`./${location.search}${RECEIPT_CHECK_FRAGMENT}`}>{translate("check.title")}</a>
      </p>
    </>
  );
}

function Cards({ snapshot, isStale }: { snapshot: Snapshot; isStale: boolean }) {
  const { live, conduct, recoveryCount, rollbackCount, turnout, result } = snapshot;
  const [paper, deposits] = [result?.paper ?? conduct.paper, live?.status.deposits];
  const isPaperOmitted = paper?.status === "too_few" || paper?.status === "waived";
  const uncountedCount = result ? result.uncounted_deposit_count : deposits?.uncounted_count;
  return (
    <>
      {result && <ResultCard result={result} server={live?.server} />}
      <PaperCard paper={paper} totalCount={result?.ballot_count} />
      {turnout && (
        <TurnoutCard
          turnout={turnout}
          count={result?.ballot_count ?? turnout.ballot_count}
          isComplete={!uncountedCount && !isPaperOmitted}
          memberCount={result?.member_count ?? live?.status.electorate_size ?? manifest.rollSize}
          endS={
            conduct.grace_ended_at_s ??
            (live && !result ? live.status.election_time_s : conduct.closes_at_s)
          }
        />
      )}
      {live && deposits && !result && (
        <DepositsCard deposits={deposits} isFinal={isOnlineTotalFinal(live.status)} />
      )}
      {live && !isStale && !result && (
        <ServersCard status={live.status} state={getElectionState(snapshot)} />
      )}
      <ConductCard conduct={conduct} recoveryCount={recoveryCount} rollbackCount={rollbackCount} />
      {live && (
        <p class="hint source full-width">
          {translate("status.source", {
            server: live.server.name,
            time: formatTime(live.status.election_time_s),
          })}
        </p>
      )}
    </>
  );
}

document.title = `${translate("status.title")} · ${siteName}`;
renderPage("status", <StatusApp />);
