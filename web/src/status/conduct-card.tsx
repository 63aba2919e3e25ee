import { Fact, Notice } from "../ui/layout.tsx";
import { formatCount, formatDateTime, translate } from "../ui/translation.ts";
import type { Conduct } from "../client/api-types.ts";

const EVENT_KINDS = [
  "extend",
  "revoke",
  "reissue",
  "add",
  "remove",
  "postal",
  "recovery",
  "rollback",
] as const;

const GRACE_END_RESOLUTION_S = 5;

/** Says that the grace may have ended after `minEndS`, unless `maxEndS` is close to it. */
function MaxGraceEnd({ minEndS, maxEndS }: { minEndS: number; maxEndS: number | null }) {
  if (maxEndS === null) return <p class="hint">{translate("certificate.grace.unknown_end")}</p>;
  if (Math.round(maxEndS - minEndS) <= GRACE_END_RESOLUTION_S) return null;
  const time = formatDateTime(maxEndS);
  return <p class="hint">{translate("certificate.grace.max_end", { time })}</p>;
}

/** The officer's amendments, the recoveries, the rollbacks and the grace, if there were any. */
export function ConductCard({
  conduct,
  recoveryCount,
  rollbackCount,
}: {
  conduct: Conduct;
  recoveryCount: number;
  rollbackCount: number;
}) {
  const counts: Record<string, number> = {
    ...conduct.amendment_counts,
    recovery: recoveryCount,
    rollback: rollbackCount,
  };
  const kinds = EVENT_KINDS.filter((kind) => counts[kind]);
  const { grace_ended_at_s, grace_ballot_count } = conduct;
  if (kinds.length === 0 && grace_ended_at_s === null) return null;
  return (
    <section class="card">
      <h2>{translate("conduct.title")}</h2>
      {rollbackCount > 0 && (
        <Notice tone="warning" icon="warning">
          {translate("conduct.rollback_text")}
        </Notice>
      )}
      {recoveryCount > 0 && <p>{translate("conduct.recovery_text")}</p>}
      {conduct.is_officer_waived && grace_ended_at_s !== null && (
        <Notice tone="warning" icon="warning">
          {translate("certificate.officer_waived")}
        </Notice>
      )}
      <dl class="conduct">
        {kinds.map((kind) => (
          <Fact key={kind} label={translate(`conduct.${kind}`)}>
            {formatCount(counts[kind] ?? 0)}
          </Fact>
        ))}
        {grace_ended_at_s !== null && (
          <>
            <Fact label={translate("conduct.grace_end")}>{formatDateTime(grace_ended_at_s)}</Fact>
            <Fact label={translate("conduct.last_groups")}>
              {formatCount(grace_ballot_count ?? 0)}
            </Fact>
          </>
        )}
      </dl>
      {grace_ended_at_s !== null && (
        <MaxGraceEnd minEndS={grace_ended_at_s} maxEndS={conduct.max_grace_end_s ?? null} />
      )}
      {grace_ended_at_s !== null && <p class="hint">{translate("conduct.last_groups_text")}</p>}
    </section>
  );
}
