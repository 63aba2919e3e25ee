import { manifest } from "../ui/site.ts";
import { formatCount, formatDateTime, formatPercent, translate } from "../ui/translation.ts";
import { computeQuorum, roundTurnout } from "./rules.ts";
import type { Turnout } from "../client/api-types.ts";

interface ChartProps {
  turnout: Turnout;
  /** All counted ballots. Unlike `turnout`, a result also has the paper ones. */
  count: number;
  endS: number;
}

interface TurnoutCardProps extends ChartProps {
  memberCount: number;
  /** Whether `count` has every ballot that a member has cast. */
  isComplete: boolean;
}

export function TurnoutCard({ isComplete, turnout, count, endS, memberCount }: TurnoutCardProps) {
  const quorums = manifest.questions.map(({ rules }) => computeQuorum(rules, memberCount));
  const distinctQuorums = [...new Set(quorums)].sort((left, right) => left - right);
  return (
    <section class="card">
      <h2>{translate("turnout.title")}</h2>
      <div>
        <p class="figure">{formatPercent(roundTurnout(manifest.questions, count, memberCount))}</p>
        <p>
          {translate(isComplete ? "turnout.count" : "turnout.counted", {
            count,
            total: memberCount,
          })}
        </p>
        {distinctQuorums.filter(Boolean).map((quorum) => (
          <p key={quorum} class="hint">
            {translate(count >= quorum ? "turnout.quorum_reached" : "turnout.quorum_missing", {
              quorum,
            })}
            {distinctQuorums.length > 1 &&
              ` ${translate("turnout.questions", {
                numbers: quorums
                  .flatMap((item, index) => (item === quorum ? index + 1 : []))
                  .join(", "),
              })}`}
          </p>
        ))}
      </div>
      {count > 0 && (
        <TurnoutChart
          turnout={turnout}
          count={count}
          endS={Math.max(endS, manifest.opensAtS + 1)}
        />
      )}
    </section>
  );
}

/** Returns a round, even number of at least `count`. */
function computeAxisMaximum(count: number): number {
  const step = 2 * 10 ** Math.floor(Math.log10(Math.max(count / 4, 1)));
  return Math.ceil(count / step) * step;
}

function TurnoutChart({ turnout, count, endS }: ChartProps) {
  const startS = manifest.opensAtS;
  const maximum = computeAxisMaximum(count);
  // The last sample carries the end of its time bucket, which may be in the future.
  const samples = [
    ...turnout.samples.filter((sample) => sample.time_s < endS),
    { time_s: endS, ballot_count: turnout.ballot_count },
    { time_s: endS, ballot_count: count },
  ];
  const points = samples
    .map(({ time_s, ballot_count }) => [
      Math.max(time_s - startS, 0) / (endS - startS),
      1 - ballot_count / maximum,
    ])
    .map((point) => point.map((fraction) => (100 * fraction).toFixed(2)).join())
    .join(" ");
  const times = { start: formatDateTime(startS, "short"), end: formatDateTime(endS, "short") };
  return (
    <div
      class="chart"
      dir="ltr"
      role="img"
      aria-label={translate("turnout.chart", { count, ...times })}
    >
      <div class="y-axis">
        {[maximum, maximum / 2, 0].map((tick) => (
          <span key={tick}>{formatCount(tick, "compact")}</span>
        ))}
      </div>
      <svg viewBox="0 0 100 100" preserveAspectRatio="none">
        <path d="M0 0H100M0 50H100M0 100H100" />
        <polygon points={`0,100 ${points} 100,100`} />
        <polyline points={points} />
      </svg>
      <div class="x-axis">
        <span>{times.start}</span>
        <span>{times.end}</span>
      </div>
    </div>
  );
}
