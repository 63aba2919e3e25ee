import "fake-indexeddb/auto";
import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";
import { Connection } from "../../src/client/connection.ts";
import { Backoff, ServerRotation, UnreachableError } from "../../src/client/failover.ts";
import { GatewayLink } from "../../src/client/gateway-link.ts";
import { StateStore, SupersededError } from "../../src/client/state-store.ts";
import { sleep } from "../../src/client/timers.ts";
import type { Server } from "../../src/election/manifest.ts";
import { listPrimaries } from "../../src/election/primaries.ts";
import { election, manifest } from "../support/vectors.ts";

const { signal } = new AbortController();

beforeEach(() => {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout", "performance"] });
});
afterEach(() => vi.useRealTimers());

describe("ServerRotation", () => {
  test("alternates regions after failures, and then reports that no server is reachable", async () => {
    const request = vi
      .fn<(server: Server) => Promise<never>>()
      .mockRejectedValue(new Error("refused"));
    const result = new ServerRotation(manifest.servers).runHedged(request, signal);
    await vi.advanceTimersByTimeAsync(200);
    expect(request).toHaveBeenCalledTimes(4);
    await Promise.all([expect(result).rejects.toThrow(UnreachableError), vi.runAllTimersAsync()]);
    const regions = request.mock.calls.map(([server]) => server.region);
    expect(regions.slice(0, 3).sort()).toEqual([0, 1, 2]);
  });

  test.for([
    { name: "a hedge overtakes an unresponsive server", delaysMs: [60_000, 10], winner: 1 },
    { name: "a slow request survives its hedge", delaysMs: [1500, 1500], winner: 0 },
  ])("$name", async ({ delaysMs, winner }) => {
    const rotation = new ServerRotation(manifest.servers);
    const signals: AbortSignal[] = [];
    const result = rotation.runHedged(async (server, requestSignal) => {
      await sleep(delaysMs[signals.push(requestSignal) - 1] ?? 0);
      return server;
    }, signal);
    await vi.advanceTimersByTimeAsync(1600);
    const server = await result;
    expect(signals.map((item) => !item.aborted)).toEqual([winner === 0, winner === 1]);
    expect(await rotation.runHedged((next) => Promise.resolve(next), signal)).toBe(server);
  });
});

test("listPrimaries matches tests/client/test_failover.py", () => {
  const servers = Array.from({ length: 40 }, (_, index) => ({
    name: `${index}`,
    region: index % 4,
  }));
  const primaries = listPrimaries(
    { servers: servers as Server[], faultLimit: 4 },
    1,
    1_800_000_300,
  );
  expect(primaries.map((server) => Number(server.name))).toEqual([33, 37, 1, 5, 9, 13, 17, 21]);
});

test("Backoff retries at once, then waits a bounded time, and honours retry-after", () => {
  const backoff = new Backoff();
  const delaysMs = Array.from({ length: 2000 }, () => backoff.recordFailure(0));
  expect(delaysMs.slice(0, 3)).toEqual([0, 0, 0]);
  expect(Math.min(...delaysMs.slice(3))).toBeGreaterThanOrEqual(250);
  expect(Math.max(...delaysMs)).toBeLessThanOrEqual(5000);
  expect(backoff.recordFailure(25_000)).toBeGreaterThanOrEqual(25_000);
});

describe("GatewayLink", () => {
  afterEach(() => vi.restoreAllMocks());

  async function createLink() {
    const open = vi.spyOn(Connection, "open").mockImplementation((server) => {
      const connection = { server, frames: [], isOpen: true, roundTripMs: 70, close: vi.fn() };
      return Promise.resolve(connection as unknown as Connection);
    });
    const link = new GatewayLink(new ServerRotation(manifest.servers), () => null);
    await link.receive();
    return { link, open };
  }

  test.each([
    [false, 45],
    [true, 200],
  ])("leaves a gateway that only sends heartbeats (queued: %s)", async (isQueued, timeoutS) => {
    const { link } = await createLink();
    const { connection } = link;
    let elapsedS = 0;
    for (; link.connection === connection && elapsedS < 285; elapsedS++) {
      link.expectFrame(1250, isQueued);
      await vi.advanceTimersByTimeAsync(1000);
      connection?.frames.push(new Uint8Array(1));
      await link.receive();
    }
    expect(elapsedS).toBe(timeoutS);
    link.close();
  });

  test("replaces only the first server", async () => {
    const open = vi.spyOn(Connection, "open").mockRejectedValue(new Error("refused"));
    const primary = { name: "primary" } as Server;
    const link = new GatewayLink(
      new ServerRotation(manifest.servers),
      () => null,
      () => primary,
    );
    await vi.advanceTimersByTimeAsync(100);
    link.close();
    expect(open.mock.calls.map(([server]) => server === primary).slice(0, 3)).toEqual([
      true,
      false,
      false,
    ]);
  });

  test("follows only every second referral", async () => {
    const { link, open } = await createLink();
    const referredServer = { name: "referred" } as Server;
    for (let index = 0; index < 3; index++) {
      link.disconnect(0, referredServer);
      await vi.advanceTimersByTimeAsync(1);
      await link.receive();
    }
    const referrals = open.mock.calls.map(([server]) => server === referredServer);
    expect(referrals).toEqual([false, true, false, true]);
    link.close();
  });
});

test("StateStore refuses a write from a superseded tab", async () => {
  const [first, second] = [new StateStore("voter"), new StateStore("voter")];
  expect(await first.claim()).toBeNull();
  await first.save(Uint8Array.of(1));
  expect((await second.claim())?.data).toEqual(Uint8Array.of(1));
  await expect(first.save(Uint8Array.of(2))).rejects.toThrow(SupersededError);
  expect((await second.claim())?.data).toEqual(Uint8Array.of(1));
});

test("ElectionContext never returns a coefficient twice", () => {
  election.precomputeCoefficients();
  const scalars = [20, 20, 20]
    .flatMap((count) => election.takeRandomCoefficients(count))
    .flatMap(({ opening }) => opening);
  expect(new Set(scalars).size).toBe(120);
});
