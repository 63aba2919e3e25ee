import type { Deposits } from "../client/api-types.ts";
import { translate } from "../ui/translation.ts";

export function DepositsCard({ deposits }: { deposits: Deposits }) {
  if (deposits.waiting_count === 0) return null;
  return (
    <section class="card">
      <h2>{translate("deposits.title")}</h2>
      <p>{translate("deposits.count", { count: deposits.waiting_count })}</p>
      <DepositBlockers deposits={deposits} />
    </section>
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
