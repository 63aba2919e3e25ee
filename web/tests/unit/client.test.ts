import "fake-indexeddb/auto";
import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";
import { Backoff, ServerRotation, UnreachableError } from "../../src/client/failover.ts";
import { StateStore, SupersededError } from "../../src/client/state-store.ts";
import { sleep } from "../../src/client/timers.ts";
import type { Server } from "../../src/election/manifest.ts";
import { election, manifest } from "../support/vectors.ts";

const { signal } = new AbortController();

beforeEach(() => {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout"] });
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

test("Backoff retries at once, then waits a bounded time, and honours retry-after", () => {
  const backoff = new Backoff();
  const delaysMs = Array.from({ length: 2000 }, () => backoff.recordFailure(0));
  expect(delaysMs.slice(0, 3)).toEqual([0, 0, 0]);
  expect(Math.min(...delaysMs.slice(3))).toBeGreaterThanOrEqual(250);
  expect(Math.max(...delaysMs)).toBeLessThanOrEqual(5000);
  expect(backoff.recordFailure(25_000)).toBeGreaterThanOrEqual(25_000);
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
