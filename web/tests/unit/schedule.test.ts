import { expect, test } from "vitest";
import type { Status } from "../../src/client/api-types.ts";
import type { Server } from "../../src/election/manifest.ts";
import { confirmSchedule } from "../../src/status/schedule.ts";
import { manifest } from "../support/vectors.ts";

type Schedule = Pick<Status, "period" | "closes_at_s" | "has_quorum" | "phase">;

const nowS = Math.floor(Date.now() / 1000);
const EXTENDED: Schedule = {
  period: "open",
  closes_at_s: nowS + 3600,
  has_quorum: true,
  phase: "open",
};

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
  { ...EXTENDED, closes_at_s: nowS - 5400 },
  { ...EXTENDED, closes_at_s: nowS + 7200 },
])("one server cannot report $period until $closes_at_s", async (status) => {
  expect(await confirmStatus(status)).toEqual([EXTENDED, 3]);
});

test("no second server is asked while voting is open, or before the opening time", async () => {
  expect(await confirmStatus(EXTENDED)).toEqual([EXTENDED, 0]);
  const scheduled: Schedule = { ...EXTENDED, period: "before_opening" };
  expect(await confirmStatus(scheduled, nowS + 600)).toEqual([scheduled, 0]);
});

test.each([true, false])(
  "cut-off servers do not undo an extension (quorum: %s)",
  async (has_quorum) => {
    const election = { ...manifest, faultLimit: 1, closesAtS: nowS - 60 };
    election.servers = [...manifest.servers, ...structuredClone(manifest.servers)];
    const status = { ...EXTENDED, has_quorum };
    const stale: Schedule = {
      ...status,
      period: "grace",
      closes_at_s: nowS - 60,
      has_quorum: false,
    };
    const replies = [stale, stale];
    const request = () => Promise.resolve({ status: replies.shift() ?? status });
    expect(await confirmSchedule(election, { status }, request, election.closesAtS)).toEqual({
      status,
    });
  },
);
