import type { Server } from "../election/manifest.ts";
import { manifest } from "../ui/site.ts";
import { formatCount, formatPercent, translate } from "../ui/translation.ts";
import type { Result } from "./snapshot.ts";

export function ResultCard({ result, server }: { result: Result; server: Server }) {
  const { decision, winning_option } = result.outcome;
  const option = manifest.options[winning_option ?? -1] ?? "";
  return (
    <section class="card full-width">
      <h2>{translate("result.title")}</h2>
      <div>
        <p class="figure">{translate(`result.${decision}`, { option })}</p>
        <p class="hint">
          {translate(`result.rule.${manifest.majorityRule}`)} {translate("result.percentages")}
        </p>
      </div>
      <ul class="counts">
        {result.counts.map((count, index) => (
          <li key={index}>
            <p class="row">
              <strong dir="auto">{manifest.options[index]}</strong>
              <span>
                <strong>{formatCount(count)}</strong>{" "}
                <span class="hint">({formatPercent(count, result.ballot_count)})</span>
              </span>
            </p>
            <div class="bar">
              <div style={{ width: `${count && (100 * count) / result.ballot_count}%` }} />
            </div>
          </li>
        ))}
      </ul>
      <div class="record">
        <p class="hint">{translate("result.verify")}</p>
        <a class="button" href={`${server.url}/v1/record`} download>
          {translate("result.download")}
        </a>
      </div>
    </section>
  );
}
