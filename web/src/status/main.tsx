import "../polyfills.ts";
import { useEffect, useState } from "preact/hooks";
import { renderPage } from "../ui/layout.tsx";
import { manifest } from "../ui/site.ts";
import { formatTime, translate } from "../ui/translation.ts";
import { ConductCard } from "./conduct-card.tsx";
import { pollSnapshots } from "./polling.ts";
import { ResultCard } from "./result-card.tsx";
import { ServersCard } from "./servers-card.tsx";
import type { Snapshot } from "./snapshot.ts";
import { StateCard } from "./state-card.tsx";
import { TurnoutCard } from "./turnout-card.tsx";

function StatusApp() {
  const [snapshot, setSnapshot] = useState<Snapshot>();
  const [isUnreachable, setIsUnreachable] = useState(false);
  useEffect(() => {
    void pollSnapshots((newSnapshot) => {
      setIsUnreachable(!newSnapshot);
      if (newSnapshot) setSnapshot(newSnapshot);
    });
  }, []);
  return (
    <>
      <StateCard snapshot={snapshot} isUnreachable={isUnreachable} />
      {snapshot && <Cards {...snapshot} isStale={isUnreachable} />}
    </>
  );
}

function Cards({
  live,
  conduct,
  recoveryCount,
  turnout,
  result,
  isStale,
}: Snapshot & { isStale: boolean }) {
  return (
    <>
      {result && <ResultCard result={result} server={live?.server} />}
      {turnout && (
        <TurnoutCard
          turnout={turnout}
          memberCount={result?.member_count ?? live?.status.electorate_size ?? manifest.rollSize}
          endS={
            conduct.grace_ended_at_s ?? (live && !result ? live.status.time_s : conduct.closes_at_s)
          }
        />
      )}
      {live && !isStale && !result && <ServersCard status={live.status} />}
      <ConductCard conduct={conduct} recoveryCount={recoveryCount} />
      {live && (
        <p class="hint source full-width">
          {translate("status.source", {
            server: live.server.name,
            time: formatTime(live.status.time_s),
          })}
        </p>
      )}
    </>
  );
}

document.title = `${translate("status.title")} · ${translate("site.name")}`;
renderPage("status", <StatusApp />);
