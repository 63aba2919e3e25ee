import "../polyfills.ts";
import { RECEIPT_CHECK_FRAGMENT, renderPage, siteName } from "../ui/layout.tsx";
import { manifest } from "../ui/site.ts";
import { formatTime, translate } from "../ui/translation.ts";
import { ConductCard } from "./conduct-card.tsx";
import { DepositsCard } from "./deposits-card.tsx";
import { PaperCard } from "./paper-card.tsx";
import { ResultCard } from "./result-card.tsx";
import { ServersCard } from "./servers-card.tsx";
import { fetchFullSnapshot, getElectionState, type Snapshot } from "./snapshot.ts";
import { StateCard } from "./state-card.tsx";
import { TurnoutCard } from "./turnout-card.tsx";
import { type SnapshotSource, useSnapshot } from "./use-snapshot.ts";

const SOURCE: SnapshotSource = {
  fetchLive: fetchFullSnapshot,
  isFinal: ({ result }) => result !== null,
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
  return (
    <>
      {result && <ResultCard result={result} server={live?.server} />}
      <PaperCard paper={result?.paper ?? conduct.paper} totalCount={result?.ballot_count} />
      {turnout && (
        <TurnoutCard
          turnout={turnout}
          count={result?.ballot_count ?? turnout.ballot_count}
          memberCount={result?.member_count ?? live?.status.electorate_size ?? manifest.rollSize}
          endS={
            conduct.grace_ended_at_s ??
            (live && !result ? live.status.election_time_s : conduct.closes_at_s)
          }
        />
      )}
      {live?.status.deposits && !result && <DepositsCard deposits={live.status.deposits} />}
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
