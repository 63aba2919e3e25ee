import "fake-indexeddb/auto";
import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";
import { Connection } from "../../src/client/connection.ts";
import { ServerRotation, UnreachableError } from "../../src/client/failover.ts";
import {
  computeProgressTimeoutMs,
  computeQueuedTimeoutMs,
  GatewayLink,
} from "../../src/client/gateway-link.ts";
import { RetryPolicy } from "../../src/client/retry-policy.ts";
import { listRowKeys, readRow, updateRow } from "../../src/client/row-log.ts";
import { StateStore, SupersededError } from "../../src/client/state-store.ts";
import { sleep } from "../../src/client/timers.ts";
import type { Server } from "../../src/election/manifest.ts";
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

test("RetryPolicy retries at once, then waits a bounded time, and honours retry-after", () => {
  const backoff = new RetryPolicy(5, 1000, () => 0);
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
    const link = new GatewayLink(
      new ServerRotation(manifest.servers),
      () => null,
      () => 260_000,
    );
    await link.receive();
    return { link, open };
  }

  test.each([
    [false, 260, false, 3600, 45],
    [true, 260, false, 3600, 200],
    [true, 30, false, 3600, 200],
    [true, 260, false, 240, 80],
    [true, 30, false, 30, 12],
    [true, 260, false, -10, 45],
    [false, 60, false, 3600, 20],
    [false, 5, false, 3600, 12],
    [false, 60, true, 3600, 45],
  ])(
    "leaves a gateway that only sends heartbeats (queued: %s, grace: %i s, proof: %s, left: %i s)",
    async (isQueued, graceS, hasDepositProof, remainingS, timeoutS) => {
      const { link } = await createLink();
      link.progressTimeoutMs = computeProgressTimeoutMs(graceS, hasDepositProof);
      link.queuedTimeoutMs = computeQueuedTimeoutMs(1000 * remainingS, link.progressTimeoutMs);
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
    },
  );

  test.each([
    [false, 36],
    [true, 12],
  ])("leaves a second queue (referred: %s) after %i s", async (isReferred, timeoutS) => {
    const { link } = await createLink();
    link.queuedTimeoutMs = 12_000;
    link.expectFrame(1250, true);
    const otherServer = manifest.servers.find((server) => server !== link.connection?.server);
    link.disconnect(0, isReferred ? otherServer : undefined);
    await vi.advanceTimersByTimeAsync(0);
    await link.receive();
    const { connection } = link;
    let elapsedS = 0;
    for (; link.connection === connection && elapsedS < 285; elapsedS++) {
      link.expectFrame(1250, true);
      await vi.advanceTimersByTimeAsync(1000);
      connection?.frames.push(new Uint8Array(1));
      await link.receive();
    }
    expect(elapsedS).toBe(timeoutS);
    link.close();
  });

  test.each([
    [true, 173],
    [false, 45],
  ])(
    "in a proven overload, leaves a gateway (queued: %s) after %i s",
    async (isQueued, timeoutS) => {
      const { link } = await createLink();
      link.queuedTimeoutMs = 87_000;
      link.provenUntilMs = performance.now() + 173_000;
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
    },
  );

  test("leaves a referred queue after 12 s although a late heartbeat cancels a failover", async () => {
    const { link, open } = await createLink();
    link.queuedTimeoutMs = 12_000;
    link.expectFrame(1250, true);
    const accomplice = manifest.servers.find((server) => server !== link.connection?.server);
    link.disconnect(0, accomplice);
    await vi.advanceTimersByTimeAsync(0);
    await link.receive();
    const { connection } = link;
    let elapsedS = 0;
    async function sendHeartbeat(delayS: number) {
      link.expectFrame(1250, true);
      await vi.advanceTimersByTimeAsync(1000 * delayS);
      connection?.frames.push(new Uint8Array(1));
      await link.receive();
      elapsedS += delayS;
    }
    await sendHeartbeat(2);
    expect(open).toHaveBeenCalledTimes(3);
    expect(link.connection?.server).toBe(accomplice);
    while (link.connection === connection && elapsedS < 285) await sendHeartbeat(1);
    expect(elapsedS).toBe(12);
    link.close();
  });

  test.each([0, 1, 2, 3, 4, 5])(
    "leaves the failed region after %i abandoned failovers",
    async (abandonedCount) => {
      const { link } = await createLink();
      const failedRegion = link.connection?.server.region;
      for (let index = 0; index <= abandonedCount; index++) {
        link.expectFrame(0);
        await vi.advanceTimersByTimeAsync(15_000);
        if (index < abandonedCount) link.connection?.frames.push(new Uint8Array(1));
        link.recordProgress();
        await link.receive();
      }
      expect(link.connection?.server.region).not.toBe(failedRegion);
      link.close();
    },
  );

  test.each([
    [false, false, 0],
    [true, false, 1000],
    [true, true, 0],
  ])("delays only an idle reconnection (idle: %s, cast: %s)", async (isIdle, isCast, delayMs) => {
    const { link, open } = await createLink();
    vi.spyOn(Math, "random").mockReturnValue(0.5);
    link.recordProgress(isIdle);
    link.disconnect();
    if (isCast) link.interrupt();
    let elapsedMs = 0;
    await vi.advanceTimersByTimeAsync(1);
    for (; open.mock.calls.length < 2; elapsedMs += 100) await vi.advanceTimersByTimeAsync(100);
    expect(elapsedMs).toBe(delayMs);
    link.close();
  });

  test("delays an idle reconnection longer after a busy gateway", async () => {
    const { link, open } = await createLink();
    vi.spyOn(Math, "random").mockReturnValue(0.5);
    link.recordProgress(true);
    link.isGatewayBusy = true;
    link.disconnect();
    await vi.advanceTimersByTimeAsync(11_400);
    expect(open).toHaveBeenCalledTimes(1);
    await vi.advanceTimersByTimeAsync(200);
    expect(open).toHaveBeenCalledTimes(2);
    link.close();
  });

  test.each([
    [70, 300],
    [400, 150],
  ])(
    "doubles the slack after a late first answer only on a fast link (%i ms)",
    async (roundTripMs, slackMs) => {
      const { link, open } = await createLink();
      Object.assign(link.connection ?? {}, { roundTripMs });
      link.expectFrame(0);
      await vi.advanceTimersByTimeAsync(roundTripMs + 100);
      link.connection?.frames.push(new Uint8Array(1));
      await link.receive();
      link.expectFrame(1000);
      await vi.advanceTimersByTimeAsync(1000 + slackMs - 1);
      expect(open).toHaveBeenCalledTimes(2);
      await vi.advanceTimersByTimeAsync(2);
      expect(open).toHaveBeenCalledTimes(3);
      link.close();
    },
  );

  test.each([
    [240, 0, 150],
    [260, 0, 0],
    [260, 100, 250],
  ])(
    "omits the slack only for an immediate answer on a slow link (%i ms, due in %i ms)",
    async (roundTripMs, delayMs, expectedMs) => {
      const { link, open } = await createLink();
      Object.assign(link.connection ?? {}, { roundTripMs });
      link.expectFrame(delayMs);
      let elapsedMs = 0;
      await vi.advanceTimersByTimeAsync(1);
      for (; open.mock.calls.length < 2; elapsedMs += 50) await vi.advanceTimersByTimeAsync(50);
      expect(elapsedMs).toBe(expectedMs);
      link.close();
    },
  );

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

test("concurrent updates of a row lose none, and a deletion leaves no key", async () => {
  const incrementRow = (key: string) => updateRow<number>(key, (count = 0) => count + 1);
  await Promise.all(["0", "0", "0", "1", "0", "1", "1", "0", "1", "0"].map(incrementRow));
  expect([await readRow("0"), await readRow("1")]).toEqual([6, 4]);
  await updateRow("0", () => undefined);
  expect(await listRowKeys("1")).toEqual(["1"]);
});

test("StateStore returns the intact copy of a damaged state", async () => {
  const store = new StateStore("damaged");
  await store.claim();
  await store.save(Uint8Array.of(1));
  await updateRow<{ state: object }>("damaged", (row) => ({
    state: { ...row?.state, data: Uint8Array.of(2) },
  }));
  expect((await store.claim())?.data).toEqual(Uint8Array.of(1));
});

test("ElectionContext never returns a coefficient twice", () => {
  while (election.precomputeCoefficient());
  const scalars = [20, 20, 20]
    .flatMap((count) => election.takeRandomCoefficients(count))
    .flatMap(({ opening }) => opening);
  expect(new Set(scalars).size).toBe(60 * election.openingSize);
});

test("StateStore returns no bytes if both copies are damaged", async () => {
  const store = new StateStore("destroyed");
  await store.claim();
  const state = { data: Uint8Array.of(2), copy: Uint8Array.of(3), checksum: new Uint8Array(32) };
  await updateRow("destroyed", () => ({ state }));
  expect((await store.claim())?.data).toHaveLength(0);
});
