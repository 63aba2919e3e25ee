import { expect, test } from "vitest";
import type { Status } from "../../src/client/api-types.ts";
import type { Server } from "../../src/election/manifest.ts";
import { confirmSchedule } from "../../src/status/schedule.ts";
import { manifest } from "../support/vectors.ts";

type Schedule = Pick<Status, "period" | "closes_at_s">;

const nowS = Math.floor(Date.now() / 1000);
const EXTENDED: Schedule = { period: "open", closes_at_s: nowS + 3600 };

/** The server that is asked first reports `status`, and the others report EXTENDED. */
async function confirmStatus(status: Schedule, opensAtS = nowS - 7200) {
  const queriedServers: Server[] = [];
  const election = { ...manifest, faultLimit: 1, opensAtS, closesAtS: opensAtS + 1800 };
  const response = await confirmSchedule(
    election,
    { status },
    (server) => Promise.resolve({ status: queriedServers.push(server) === 1 ? status : EXTENDED }),
    EXTENDED.closes_at_s,
  );
  return [response.status, queriedServers.length];
}

test.each<Schedule>([
  { ...EXTENDED, period: "closed" },
  { ...EXTENDED, period: "grace" },
  { ...EXTENDED, period: "before_opening" },
  { period: "open", closes_at_s: nowS - 5400 },
  { period: "open", closes_at_s: nowS + 7200 },
])("one server cannot report $period until $closes_at_s", async (status) => {
  expect(await confirmStatus(status)).toEqual([EXTENDED, 3]);
});

test("no second server is asked while voting is open, or before the opening time", async () => {
  expect(await confirmStatus(EXTENDED)).toEqual([EXTENDED, 0]);
  const scheduled: Schedule = { ...EXTENDED, period: "before_opening" };
  expect(await confirmStatus(scheduled, nowS + 600)).toEqual([scheduled, 0]);
});
