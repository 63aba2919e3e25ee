import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { ApiError } from "../../src/client/api.ts";
import type { Server } from "../../src/election/manifest.ts";
import { ServerSearch } from "../../src/status/server-search.ts";

const BEHAVIOURS = {
  healthy: () => Promise.resolve({ status: { has_quorum: true, phase: "open" as const } }),
  isolated: () => Promise.resolve({ status: { has_quorum: false, phase: "open" as const } }),
  dead: () => Promise.reject(new TypeError("connection refused")),
  busy: () => Promise.reject(new ApiError("busy")),
  silent: (signal: AbortSignal) =>
    new Promise<never>((_, reject) => {
      signal.addEventListener("abort", reject);
    }),
};
type Behaviour = keyof typeof BEHAVIOURS;

beforeEach(() => vi.useFakeTimers());
afterEach(() => vi.useRealTimers());

/** The server of request `index` has the behaviour `getBehaviour(index)`. */
function createSearch(serverCount: number) {
  const servers = Array.from({ length: serverCount }, (_, index) => ({
    name: `${index}`,
    region: 0,
    url: "",
    signingKey: new Uint8Array(),
  }));
  const search = new ServerSearch(servers);
  return async (getBehaviour: (index: number) => Behaviour) => {
    const queriedServers: Server[] = [];
    const result = search.findResponse((server, signal) =>
      BEHAVIOURS[getBehaviour(queriedServers.push(server) - 1)](signal),
    );
    await vi.advanceTimersByTimeAsync(10_000);
    return { result: await result, queriedServers };
  };
}

test.for(["dead", "silent", "isolated"] as const)(
  "finds the last of 8 servers if the others are %s, and starts there next time",
  async (behaviour) => {
    const runSearch = createSearch(8);
    const { result, queriedServers } = await runSearch((index) =>
      index < 7 ? behaviour : "healthy",
    );
    expect(result).toMatchObject({ status: { has_quorum: true } });
    expect(new Set(queriedServers).size).toBe(8);
    expect((await runSearch(() => "healthy")).queriedServers).toEqual(queriedServers.slice(7));
  },
);

test.for([
  [8, "dead", "unreachable", 8],
  [200, "dead", "unreachable", 16],
  [200, "busy", "busy", 3],
  [8, "isolated", { status: { has_quorum: false, phase: "open" } }, 8],
] as const)(
  "%i servers that are %s give %j after %i requests",
  async ([serverCount, behaviour, expectedResult, expectedCount]) => {
    const { result, queriedServers } = await createSearch(serverCount)(() => behaviour);
    expect(result).toEqual(expectedResult);
    expect(queriedServers).toHaveLength(expectedCount);
  },
);

test("without a quorum, the server with the most commits since the latest recovery is chosen", async () => {
  const statuses = [
    [1, 20],
    [0, 90],
    [1, 30],
    [1, 25],
  ].map(([recovery_count = 0, ledger_size = 0]) => ({
    has_quorum: false,
    phase: "open" as const,
    recovery_count,
    ledger_size,
  }));
  const server = { name: "", region: 0, url: "", signingKey: new Uint8Array() };
  const responses = statuses.map((status) => Promise.resolve({ status }));
  const result = new ServerSearch(statuses.map(() => server)).findResponse(
    () => responses.shift() ?? BEHAVIOURS.dead(),
  );
  await vi.advanceTimersByTimeAsync(10_000);
  expect(await result).toEqual({ status: statuses[2] });
});
