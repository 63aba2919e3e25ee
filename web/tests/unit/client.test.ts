import "fake-indexeddb/auto";
import { decode, encode } from "@msgpack/msgpack";
import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";
import { Connection } from "../../src/client/connection.ts";
import { Backoff, ServerRotation, UnreachableError } from "../../src/client/failover.ts";
import { Lookup } from "../../src/client/lookup.ts";
import { StateStore, StorageError, SupersededError } from "../../src/client/state-store.ts";
import { sleep } from "../../src/client/timers.ts";
import { CAST_TIMEOUT_MS, VoterClient } from "../../src/client/voter.ts";
import type { Server } from "../../src/election/manifest.ts";
import { Device } from "../../src/protocol/device.ts";
import { credential, election, getDeviceVector, manifest, vectors } from "../support/vectors.ts";

const { signal } = new AbortController();

beforeEach(() => {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout"] });
  vi.spyOn(console, "info").mockReturnValue();
  vi.stubGlobal("fetch", () => Promise.reject(new TypeError("offline")));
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
  expect(Math.max(...delaysMs)).toBeLessThanOrEqual(6000);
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

test("Device repeats its arrival token after a reload", async () => {
  const { frame, state } = getDeviceVector("arrival token");
  const step = await new Device(election, credential, state).handleFrame(frame);
  const hello = new Device(election, credential, step.state ?? null).buildHello(70);
  expect(hello).toMatchObject({ arrivalToken: { serverIndex: 1 } });
});

describe("VoterClient", () => {
  function createClient(
    save = () => Promise.resolve(),
    state: Uint8Array | null = null,
  ): VoterClient {
    const lookup = new Lookup(manifest, new ServerRotation(manifest.servers));
    return new VoterClient(
      new Device(election, credential, state),
      { save },
      lookup,
      signal,
      vi.fn(),
    );
  }

  /** Makes connections deliver `frames` in order. Returns the tags sent on each connection. */
  function mockGateways(frames: Uint8Array[]): unknown[][] {
    const sentTags: unknown[][] = [];
    vi.spyOn(Connection, "open").mockImplementation(() => {
      const tags: unknown[] = [];
      sentTags.push(tags);
      return Promise.resolve({
        roundTripMs: 0,
        send: (frame: Uint8Array) => tags.push((decode(frame) as unknown[])[0]),
        receive: () => Promise.resolve(frames.shift()),
        close: vi.fn(),
      } as unknown as Connection);
    });
    return sentTags;
  }

  async function castWithoutGateway() {
    vi.spyOn(Connection, "open").mockRejectedValue(new Error("refused"));
    const client = createClient();
    await client.device.cast(1);
    const result = client.resume();
    const onResult = vi.fn();
    void result.then(onResult);
    await vi.advanceTimersByTimeAsync(CAST_TIMEOUT_MS - 1);
    expect(onResult).not.toHaveBeenCalled();
    await vi.advanceTimersByTimeAsync(1);
    // With fake timers, each poll advances the clock by the polling interval.
    await vi.waitUntil(() => onResult.mock.calls.length, { timeout: 300_000 - CAST_TIMEOUT_MS });
    return result;
  }

  test("fails over after an invalid frame", async () => {
    vi.useRealTimers();
    const sentTags = mockGateways([
      getDeviceVector("roster of nine").frame,
      encode(["refused", "too_few_voters"]),
    ]);
    expect(await createClient().cast(0)).toEqual({ reason: "too_few_voters" });
    expect(sentTags).toEqual([["hello"], ["hello"]]);
  });

  test("tells the next gateway how long the cast has waited", async () => {
    vi.useRealTimers();
    mockGateways([encode(["retry_after", 200]), encode(["refused", "too_few_voters"])]);
    const client = createClient();
    const buildHello = vi.spyOn(client.device, "buildHello");
    await client.cast(0);
    const hello = buildHello.mock.results[1]?.value as { earlierWaitMs: number };
    expect(hello.earlierWaitMs).toBeGreaterThan(190);
  });

  test("sends no deal that it could not persist", async () => {
    const { frame, state } = getDeviceVector("roster");
    const sentTags = mockGateways([frame]);
    const client = createClient(() => Promise.reject(new StorageError("disk full")), state);
    await expect(client.resume()).rejects.toThrow(StorageError);
    expect(sentTags).toEqual([["hello"]]);
  });

  test("says to vote again at the deadline when no server answers", async () => {
    expect(await castWithoutGateway()).toEqual({ reason: "no_receipt" });
  });

  test("connects rarely while every server refuses, as under overload", async () => {
    vi.spyOn(Date, "now").mockReturnValue(1000 * (manifest.closesAtS - 60));
    await castWithoutGateway();
    expect(vi.mocked(Connection.open).mock.calls.length).toBeLessThan(40);
  });

  test("connects at least every 6 s during an outage after the closing time", async () => {
    vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout", "Date"] });
    vi.setSystemTime(1000 * manifest.closesAtS);
    const open = vi.spyOn(Connection, "open").mockRejectedValue(new Error("refused"));
    const client = createClient();
    await client.device.cast(1);
    void client.resume();
    for (let interval = 0; interval < 20; interval++) {
      open.mockClear();
      await vi.advanceTimersByTimeAsync(6000);
      expect(open).toHaveBeenCalled();
    }
  });

  test("looks up the receipt at the deadline, and skips a server with an invalid one", async () => {
    const files = [vectors.receipts.at(-1)?.file, vectors.receipts[0]?.file];
    vi.stubGlobal("fetch", () => Promise.resolve(new Response(files.shift())));
    expect(await castWithoutGateway()).toMatchObject({ reason: "already_voted" });
    expect(files).toEqual([]);
  });
});
