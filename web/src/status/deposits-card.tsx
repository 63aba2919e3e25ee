import type { Deposits } from "../client/api-types.ts";
import { Notice } from "../ui/layout.tsx";
import { translate } from "../ui/translation.ts";

/** With `isFinal`, no further deposit can be counted. */
export function DepositsCard({ deposits, isFinal }: { deposits: Deposits; isFinal: boolean }) {
  const count = isFinal ? deposits.uncounted_count : deposits.waiting_count;
  if (!count) return null;
  return (
    <section class="card">
      <h2>{translate("deposits.title")}</h2>
      {isFinal ? (
        <UncountedDeposits count={count} />
      ) : (
        <>
          <p>{translate("deposits.count", { count })}</p>
          <DepositBlockers deposits={deposits} />
        </>
      )}
    </section>
  );
}

export function UncountedDeposits({ count }: { count: number | undefined }) {
  if (!count) return null;
  return (
    <Notice tone="warning" icon="warning">
      {translate("deposits.uncounted", { count })}
    </Notice>
  );
}

/** Says whether the deposits wait for further members, and for which trustees. */
export function DepositBlockers({ deposits }: { deposits: Deposits }) {
  const names = deposits.awaited_trustees.join(", ");
  return (
    <>
      {deposits.needs_more_ballots && <p>{translate("deposits.members")}</p>}
      {names && <p>{translate("deposits.trustees", { names })}</p>}
    </>
  );
}
