/** The retry budget. tests/client/test_retry_policy.py runs the same vectors and cases. */

import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";
import vectors from "../../../tests/page/retry_vectors.json";
import { getItem } from "../../src/arrays.ts";
import { Connection } from "../../src/client/connection.ts";
import { ServerRotation } from "../../src/client/failover.ts";
import { GatewayLink } from "../../src/client/gateway-link.ts";
import { MAX_BACKOFF_MS, RetryPolicy } from "../../src/client/retry-policy.ts";
import { sleep } from "../../src/client/timers.ts";
import type { Server } from "../../src/election/manifest.ts";
import { CAST_TIMEOUT_MS } from "../../src/protocol/cast-clock.ts";
import { manifest } from "../support/vectors.ts";

let link: GatewayLink | undefined;
let startTimesMs: number[];

beforeEach(() => {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout", "Date", "performance"], now: 0 });
  vi.spyOn(Math, "random").mockReturnValue(0.5);
  vi.stubGlobal("navigator", { onLine: true });
  startTimesMs = [];
});
afterEach(() => {
  link?.close();
  vi.restoreAllMocks();
  vi.useRealTimers();
});

test.for(vectors)(
  "follows the shared vector: $name",
  ({ serverCount, remainingS, jitter, delaysS }) => {
    vi.spyOn(Math, "random").mockReturnValue(jitter);
    const policy = new RetryPolicy(serverCount, 1000, () => 1000 * remainingS);
    const observedDelaysS = delaysS.map(([event]) => {
      if (event === "failure") return [event, policy.recordFailure() / 1000];
      if (event === "unanswered") return [event, policy.recordUnansweredFailure() / 1000];
      const delayS = event === "hedge" ? policy.computeHedgeDelayMs() / 1000 : null;
      if (event === "hedge") policy.recordHedge();
      if (event === "progress") policy.recordProgress();
      if (event === "connection") policy.recordConnection();
      return [event, delayS];
    });
    expect(observedDelaysS).toEqual(delaysS);
  },
);

function startLink(
  isSilent: boolean,
  isAccepted: (server: Server) => boolean,
  deadlineMs = CAST_TIMEOUT_MS,
): GatewayLink {
  vi.spyOn(Connection, "open").mockImplementation(async (server, signal) => {
    startTimesMs.push(Date.now());
    if (isAccepted(server)) {
      return { server, frames: [], isOpen: true, close: vi.fn() } as unknown as Connection;
    }
    if (isSilent) await sleep(10 * CAST_TIMEOUT_MS, signal);
    throw new Error("cannot connect");
  });
  const getRemainingMs = () => Math.min(deadlineMs - Date.now(), 1000 * manifest.graceS);
  return (link = new GatewayLink(new ServerRotation(manifest.servers), () => null, getRemainingMs));
}

function listIntervalsMs(): number[] {
  return startTimesMs.slice(1).map((timeMs, index) => timeMs - getItem(startTimesMs, index));
}

describe.each([false, true])("unanswered attempts (silent: %s)", (isSilent) => {
  test("are bounded in a cast", async () => {
    startLink(isSilent, () => false);
    await vi.advanceTimersByTimeAsync(CAST_TIMEOUT_MS);
    const sweepSize = isSilent ? manifest.servers.length : 0;
    expect(startTimesMs.filter((timeMs) => timeMs < 180_000).length).toBeLessThanOrEqual(
      8 + sweepSize,
    );
    expect(startTimesMs.length).toBeLessThanOrEqual(16 + sweepSize);
  });

  test.each([-100, 10, 30, 120])("resume in time for %i s of grace", async (remainingS) => {
    const link = startLink(isSilent, () => Date.now() >= 100_000, 100_000 + 1000 * remainingS);
    await vi.advanceTimersByTimeAsync(100_000 + Math.max(500 * remainingS, MAX_BACKOFF_MS));
    await Promise.race([link.receive(), Promise.resolve()]);
    expect(link.connection).not.toBeNull();
  });

  test("of a failed region do not slow the polling of an outage", async () => {
    const link = startLink(isSilent, (server) => server.region !== 0);
    while (Date.now() < CAST_TIMEOUT_MS) {
      const received = link.receive();
      await vi.advanceTimersByTimeAsync(2 * MAX_BACKOFF_MS);
      await received;
      expect(link.connection).not.toBeNull();
      link.disconnect();
    }
  });

  test("do not delay the failover of an admitted cast", async () => {
    const link = startLink(isSilent, () => [6, 8].includes(startTimesMs.length));
    await vi.advanceTimersByTimeAsync(200_000);
    await link.receive();
    link.retryPolicy.recordProgress();
    link.disconnect();
    await vi.advanceTimersByTimeAsync(1500);
    expect(startTimesMs.slice(6)).toEqual([200_000, isSilent ? 201_500 : 200_000]);
  });

  test("after a referral lead back to the referring gateway", async () => {
    const link = startLink(isSilent, () => [1, 4].includes(startTimesMs.length));
    await link.receive();
    const referrer = link.connection?.server;
    link.disconnect(
      0,
      manifest.servers.find((server) => server !== referrer),
    );
    await vi.advanceTimersByTimeAsync(MAX_BACKOFF_MS);
    await link.receive();
    expect(link.connection?.server).toBe(referrer);
  });

  test("of an open page do not delay its cast", async () => {
    const link = startLink(isSilent, () => Date.now() >= 200_000, Infinity);
    await vi.advanceTimersByTimeAsync(200_000);
    link.interrupt();
    await vi.advanceTimersByTimeAsync(1500);
    await link.receive();
    expect(link.connection).not.toBeNull();
  });
});

test("an offline device uses no budget", async () => {
  vi.stubGlobal("navigator", { onLine: false });
  startLink(false, () => false);
  await vi.advanceTimersByTimeAsync(CAST_TIMEOUT_MS);
  expect(startTimesMs.length).toBeGreaterThan(CAST_TIMEOUT_MS / MAX_BACKOFF_MS);
  expect(Math.max(...listIntervalsMs())).toBeLessThanOrEqual(MAX_BACKOFF_MS);
});
