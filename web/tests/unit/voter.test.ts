/** VoterClient against mock WebSockets, on fake timers. */

import { decode, encode } from "@msgpack/msgpack";
import { base64 } from "@scure/base";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { getItem } from "../../src/arrays.ts";
import { bytesToHex } from "../../src/bytes.ts";
import { ServerRotation } from "../../src/client/failover.ts";
import { Lookup } from "../../src/client/lookup.ts";
import { MAX_BACKOFF_MS } from "../../src/client/retry-policy.ts";
import { StorageError } from "../../src/client/row-log.ts";
import { sleep } from "../../src/client/timers.ts";
import { VoterClient } from "../../src/client/voter.ts";
import { verifySignature } from "../../src/crypto/signing.ts";
import { decodeDeviceState, minimizeDeviceState } from "../../src/protocol/device-state.ts";
import { CAST_TIMEOUT_MS, RECENT_RECEIPT_MS } from "../../src/protocol/cast-clock.ts";
import { Device } from "../../src/protocol/device.ts";
import { credential, election, getDeviceVector, manifest, vectors } from "../support/vectors.ts";

const WELCOME = getDeviceVector("welcome").frame;
const TIME_UNTIL_CLOSE_INDEX = 3;
const VOTER_KEY_INDEX = 4;
const OPENING_ENTRY_INDEX = 8;
const RECEIPT_INDEX = 10;
const RESPONSE_TIME_INDEX = 5;
// One server's receipt ends a cast if faultLimit is 0. It is that of another device's ballot.
const COUNTED = getDeviceVector("receipt").frame;
const options = { signal: new AbortController().signal, onProgress: () => undefined };
const setRealTimeout = setTimeout;

let sockets: MockSocket[];
let isReachable: () => boolean;
let getReply: (tag: string, socketIndex: number) => Uint8Array | undefined;
let client: VoterClient;
let savedState: Uint8Array;

class MockSocket {
  static readonly OPEN = 1;
  readonly sent: unknown[][] = [];
  readonly startMs = Date.now();
  readyState = 0;
  onopen?: () => void;
  onclose?: () => void;
  onmessage?: (event: { data: ArrayBuffer }) => void;

  constructor(readonly url: string) {
    sockets.push(this);
    const frame = new URL(url, "ws://localhost").searchParams.get("frame");
    queueMicrotask(() => {
      if (!isReachable()) {
        this.close();
        return;
      }
      this.readyState = MockSocket.OPEN;
      this.onopen?.();
      if (frame) this.send(base64.decode(frame));
    });
  }

  send(data: Uint8Array): void {
    const frame = decode(data) as [string];
    this.sent.push(frame);
    const reply = getReply(frame[0], sockets.indexOf(this));
    if (reply) this.deliverFrame(reply);
  }

  deliverFrame(frame: Uint8Array): void {
    this.onmessage?.({ data: frame.slice().buffer });
  }

  close(): void {
    if (this.readyState === 3) return;
    this.readyState = 3;
    this.onclose?.();
  }
}

beforeEach(() => {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout", "Date", "performance"], now: 0 });
  vi.spyOn(console, "info").mockReturnValue();
  vi.stubGlobal("fetch", () => Promise.reject(new TypeError("offline")));
  vi.stubGlobal("WebSocket", MockSocket);
  vi.stubGlobal("navigator", { userAgent: "Gecko/20100101 Firefox/140.0", onLine: true });
  sockets = [];
  isReachable = () => true;
  getReply = (tag) => (tag === "open" ? WELCOME : COUNTED);
});
afterEach(() => {
  client.close();
  vi.restoreAllMocks();
  vi.useRealTimers();
});

async function loadClient(
  state: Uint8Array | null = null,
  electionKey: Uint8Array | null = null,
  faultLimit = 0,
) {
  const save = vi.fn((data: Uint8Array) => {
    savedState = data;
    return Promise.resolve();
  });
  // Connection failures are recorded for each server object.
  const servers = structuredClone(manifest.servers);
  const lookup = new Lookup(
    { ...manifest, servers, electionKey, faultLimit },
    new ServerRotation(servers),
  );
  client = new VoterClient(lookup, credential);
  await client.load({ save }, state);
  return save;
}

/** Waits for `promise` while fake time advances by `stepMs` for each real millisecond. */
async function waitForResult<T>(promise: Promise<T>, stepMs = 1): Promise<T> {
  const onSettled = vi.fn();
  promise.then(onSettled, onSettled);
  while (onSettled.mock.calls.length === 0) {
    await vi.advanceTimersByTimeAsync(stepMs);
    await new Promise((resolve) => setRealTimeout(resolve));
  }
  return promise;
}

function listSentTags(): unknown[][] {
  return sockets.map((socket) => socket.sent.map((frame) => frame[0]));
}

test("casts on the connection that it opened ten minutes earlier, and stores nothing before", async () => {
  const save = await loadClient();
  const prepareNextPart = vi.spyOn(client.device, "prepareNextPart");
  expect(await client.open()).toMatchObject({ period: "open", receipt: null, refusal: null });
  // WebCrypto takes real time, during which the fake clock would otherwise pass a heartbeat's timeout.
  await vi.waitFor(
    () => {
      expect(prepareNextPart).toHaveLastResolvedWith(false);
    },
    { interval: 1, timeout: 60_000 },
  );
  for (let index = 0; index < 15; index++) {
    await vi.advanceTimersByTimeAsync(40_000);
    sockets[0]?.deliverFrame(encode(["waiting", 45_000, false, "idle", 1250]));
  }
  expect(save).toHaveBeenCalledOnce();
  expect(await client.cast([[1]], options)).toMatchObject({ reason: "already_voted" });
  expect(listSentTags()).toEqual([["open", "hello"]]);
});

test("K481: gets a status before the state is loaded, as a tab without the lock does", async () => {
  client = new VoterClient(new Lookup(manifest, new ServerRotation(manifest.servers)), credential);
  expect(await client.open()).toMatchObject({ period: "open", receipt: null, refusal: null });
  await expect(client.cast([[1]], options)).rejects.toThrow("has not been loaded");
  expect(listSentTags()).toEqual([["open"]]);
});

test("resets the backoff once a gateway has admitted the cast to the lobby", async () => {
  const redirect = encode(["retry_after", 0, null]);
  getReply = (tag, index) => {
    if (tag === "open") return WELCOME;
    if (index === 8) sockets[8]?.deliverFrame(encode(["waiting", 1250, false, "lobby", 1250]));
    return index <= 8 ? redirect : COUNTED;
  };
  await loadClient();
  await waitForResult(client.cast([[1]], options), 10);
  const getStartMs = (index: number) => getItem(sockets, index).startMs;
  expect(getStartMs(8) - getStartMs(7)).toBeGreaterThan(2000);
  expect(getStartMs(9) - getStartMs(8)).toBeLessThan(2000);
});

test("casts with the page's election key, after a Welcome without the key's proof", async () => {
  const fields = decode(WELCOME) as unknown[];
  fields[OPENING_ENTRY_INDEX] = null;
  getReply = (tag) => (tag === "open" ? encode(fields) : COUNTED);
  await loadClient(null, base64.decode(vectors.electionKey));
  expect(await client.open()).toMatchObject({ period: "open", refusal: null });
  expect(client.device.buildOpen()).toMatchObject({ hasElectionKey: true });
  expect(await client.cast([[1]], options)).toMatchObject({ reason: "already_voted" });
  expect(listSentTags()).toEqual([["open", "hello"]]);
});

test("leaves a silently dead connection 150 ms after the cast", async () => {
  await loadClient();
  await client.open();
  const helloSent = new Promise<void>((resolve) => {
    getReply = (_tag, socketIndex) => {
      resolve();
      return socketIndex > 0 ? COUNTED : undefined;
    };
  });
  const result = client.cast([[1]], options);
  await helloSent;
  await vi.advanceTimersByTimeAsync(150);
  expect(await result).toMatchObject({ reason: "already_voted" });
  expect(listSentTags()).toEqual([["open", "hello"], ["hello"]]);
  expect(sockets[1]?.sent[0]?.at(-6)).toBe(150);
});

test("signs each Hello for the server of its connection", async () => {
  getReply = (tag) => (tag === "open" ? WELCOME : undefined);
  await loadClient();
  await client.open();
  getReply = (_tag, socketIndex) => (socketIndex > 0 ? COUNTED : undefined);
  await waitForResult(client.cast([[1]], options));
  expect(sockets).toHaveLength(2);
  for (const { url, sent } of sockets) {
    const hello = sent.at(-1) as [string, number, Uint8Array, [Uint8Array[]], ...Uint8Array[]];
    const serverIndex = manifest.servers.findIndex((server) => url.includes(server.name));
    const digest = base64.decode(getItem(vectors.gatewayDigests, serverIndex));
    await verifySignature(getItem(hello[3][0], 2), digest, hello.at(-4) as Uint8Array);
  }
});

test("reconnects when an idle connection closes", async () => {
  await loadClient();
  const laterStatus = new Promise((resolve) => {
    void client.open(resolve).then(() => sockets[0]?.close());
  });
  expect(await waitForResult(laterStatus)).toMatchObject({ refusal: null });
  expect(listSentTags()).toEqual([["open"], ["open"]]);
});

test("keeps its join after one server's invalid frame, but not after a second one's", async () => {
  const { frame } = getDeviceVector("roster of nine");
  const replies = [WELCOME, frame, frame, COUNTED];
  getReply = () => replies.shift();
  await loadClient();
  expect(await waitForResult(client.cast([[0]], options))).toMatchObject({
    reason: "already_voted",
  });
  expect(listSentTags()).toEqual([["open", "hello"], ["hello"], ["hello"]]);
  const joins = sockets.map((socket) => socket.sent.at(-1)?.[3]);
  expect(joins[1]).toEqual(joins[0]);
  expect(joins[2]).not.toEqual(joins[0]);
});

test.each(["cast", "resume"])("the Hello of a %s states the time of a slow write", async (kind) => {
  const state = kind === "resume" ? getDeviceVector("roster of nine").state : null;
  await loadClient(state, state && base64.decode(vectors.electionKey));
  const save = () => new Promise<void>((resolve) => setTimeout(resolve, 6000));
  await waitForResult(client.load({ save }, state), 100);
  await waitForResult(state ? client.resume(options) : client.cast([[1]], options), 100);
  const hello = sockets.flatMap((socket) => socket.sent).find((frame) => frame[0] === "hello");
  expect(hello?.[RESPONSE_TIME_INDEX]).toBeGreaterThanOrEqual(6000);
});

test("a reloaded page also replaces its join after two servers' invalid frames", async () => {
  const { frame, state } = getDeviceVector("roster of nine");
  const replies = [frame, frame, COUNTED];
  getReply = () => replies.shift();
  await loadClient(state, base64.decode(vectors.electionKey));
  expect(await waitForResult(client.resume(options))).toHaveProperty("receipt");
  expect(listSentTags()).toEqual([["hello"], ["hello"], ["hello"]]);
  const joins = sockets.map((socket) => socket.sent[0]?.[3]);
  expect(joins[2]).not.toEqual(joins[0]);
});

test("asks the other servers for a receipt at once, and needs not all to answer", async () => {
  const { frame } = getDeviceVector("welcome with a receipt");
  getReply = (_tag, socketIndex) => (socketIndex === 1 ? undefined : frame);
  await loadClient(null, null, 1);
  expect((await client.open()).receipt).not.toBeNull();
  expect(sockets.map((socket) => [socket.startMs, socket.readyState])).toEqual(
    Array(3).fill([0, 3]),
  );
});

test("follows a redirect, and counts one server's refusals once", async () => {
  const turn = [encode(["retry_after", 0, 2]), encode(["refused", "wrong_election", null])];
  const replies = [...turn, ...turn, WELCOME];
  getReply = () => replies.shift();
  await loadClient();
  expect(await waitForResult(client.open(), 10)).toMatchObject({ refusal: null });
  for (const index of [1, 3]) expect(sockets[index]?.url).toContain("server-2");
});

test("a refusal from before the cast does not confirm a later one", async () => {
  await loadClient();
  const { device } = client;
  const refusal = getDeviceVector("refusal wrong_code").frame;
  device.gatewayName = "honest";
  await device.handleFrame(refusal);
  await device.cast([[0]]);
  device.gatewayName = "malicious";
  expect(await device.handleFrame(refusal)).toEqual({ retryAfterMs: 0 });
});

test("votes again through another gateway", async () => {
  const refusal = getDeviceVector("refusal wrong_code").frame;
  getReply = (tag) => (tag === "open" ? WELCOME : refusal);
  await loadClient();
  for (let index = 0; index < 2; index++) {
    expect(await waitForResult(client.cast([[0]], options), 10)).toEqual({ reason: "wrong_code" });
  }
  const urls = sockets.map((socket) => socket.url.split("?")[0]);
  expect(urls).toHaveLength(4); // Each cast needs the refusals of two servers.
  expect(urls[2]).not.toBe(urls[1]);
});

test("sends no deal that it could not persist, and requests a deposit instead", async () => {
  const { frame, state } = getDeviceVector("roster");
  const replies = [WELCOME, frame];
  getReply = () => replies.shift() ?? COUNTED;
  (await loadClient(state)).mockRejectedValue(new StorageError("disk full"));
  expect(await waitForResult(client.resume(options), 10)).toHaveProperty("receipt");
  expect(listSentTags()).toEqual([["open", "hello"], ["hello"]]);
  expect(sockets[1]?.sent[0]?.at(-3)).toBe("exclusive");
});

test("still tries to erase the stored attempt after a failed write", async () => {
  const { frame, state } = getDeviceVector("roster");
  const replies = [WELCOME, frame];
  getReply = () => replies.shift() ?? COUNTED;
  (await loadClient(state)).mockRejectedValueOnce(new StorageError("disk full"));
  await waitForResult(client.resume(options), 10);
  expect(decodeDeviceState(savedState)).toMatchObject({ attempt: null, is_exclusive: true });
});

async function castWithoutElectionKey(onLine: boolean, maxIntervalMs: number) {
  vi.stubGlobal("navigator", { userAgent: navigator.userAgent, onLine });
  const attemptTimesMs: number[] = [];
  isReachable = () => attemptTimesMs.push(Date.now()) > 0 && Date.now() > 200_000;
  vi.stubGlobal("fetch", () =>
    isReachable() ? new Response() : Promise.reject(new TypeError("offline")),
  );
  await loadClient();
  const result = client.cast([[1]], options);
  await vi.advanceTimersByTimeAsync(200_000);
  const intervalsMs = attemptTimesMs
    .slice(1)
    .map((timeMs, index) => timeMs - getItem(attemptTimesMs, index));
  expect(Math.min(...intervalsMs.slice(8))).toBeGreaterThanOrEqual(MAX_BACKOFF_MS / 2);
  expect(await waitForResult(result, 10)).toMatchObject({ reason: "already_voted" });
  expect(Math.max(...intervalsMs)).toBeLessThanOrEqual(maxIntervalMs);
}

test.each([
  [false, MAX_BACKOFF_MS],
  [true, CAST_TIMEOUT_MS / 3],
])(
  "keeps trying without the election key (online: %s), at intervals of up to %i ms",
  castWithoutElectionKey,
);

test.fails("K940: an online browser without the election key tries every 5 s", async () => {
  vi.spyOn(Math, "random").mockReturnValue(0.5);
  await castWithoutElectionKey(true, MAX_BACKOFF_MS);
});

test("an outage does not raise Firefox's delay of WebSockets above 2 s", async () => {
  isReachable = () => false;
  await loadClient();
  await waitForResult(client.cast([[1]], options), 1000);
  const failures = new Map<string, { timeMs: number; delayMs: number }>();
  for (const { url, startMs } of sockets) {
    const last = failures.get(url);
    const delayMs =
      last && startMs - last.timeMs < 60_000 + last.delayMs ? 1.5 * last.delayMs : 400;
    expect(delayMs).toBeLessThan(2000);
    failures.set(url, { timeMs: startMs, delayMs });
  }
  expect(failures.size).toBe(manifest.servers.length);
});

async function castThroughOutage(remainingS: number, maxDelayMs: number, stepMs = 10) {
  vi.spyOn(Device.prototype, "getTimeUntilGraceEndMs").mockImplementation(
    () => 70_000 + 1000 * remainingS - Date.now(),
  );
  vi.stubGlobal("navigator", {
    userAgent: "AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0",
    onLine: true,
  });
  isReachable = () => Date.now() > 70_000;
  await loadClient();
  const result = client.cast([[1]], options);
  await vi.advanceTimersByTimeAsync(70_000 + maxDelayMs);
  const sentTags = listSentTags().flat();
  await waitForResult(result, stepMs);
  expect(sentTags).toContain("open");
}

test.each([
  ["in the grace's last 15 s", 15, MAX_BACKOFF_MS + 2500],
  ["after the grace by its clock", 0, MAX_BACKOFF_MS],
  ["long before the close", 3600, CAST_TIMEOUT_MS / 3],
])("another browser returns %s although the servers refuse readers", (_, remainingS, maxDelayMs) =>
  castThroughOutage(remainingS, maxDelayMs),
);

test.each([
  ["a slow clock", -300_000, 0, [0]],
  ["a clock that steps back", 0, -300_000, [0]],
  ["a second gateway that lies", -300_000, 0, [0, -3_600_000]],
  ["an only gateway that lies", 0, 0, [-3_600_000]],
])("K870: the grace limits each delay despite %s", async (_, offsetMs, stepMs, statedOffsetsMs) => {
  vi.spyOn(Math, "random").mockReturnValue(0.5);
  vi.stubGlobal("navigator", { userAgent: "AppleWebKit/537.36 Chrome/140.0", onLine: true });
  const [untilCloseMs, remainingMs] = [10_000, 110_000];
  vi.setSystemTime(1000 * manifest.closesAtS - untilCloseMs + offsetMs);
  isReachable = () => false;
  await loadClient();
  for (const statedOffsetMs of statedOffsetsMs) {
    const welcome = decode(WELCOME) as unknown[];
    welcome[TIME_UNTIL_CLOSE_INDEX] = untilCloseMs - statedOffsetMs;
    await client.device.handleFrame(encode(welcome));
  }
  vi.setSystemTime(Date.now() + stepMs);
  await vi.advanceTimersByTimeAsync(untilCloseMs + 1000 * manifest.graceS - remainingMs);
  const graceEndMs = Date.now() + remainingMs;
  sockets = [];
  await waitForResult(client.cast([[1]], options), 1000);
  expect(getItem(sockets, sockets.length - 1).startMs).toBeGreaterThan(graceEndMs);
  for (const [index, { startMs }] of sockets.slice(0, -1).entries()) {
    const maxDelayMs = Math.max((graceEndMs - startMs) / 3, MAX_BACKOFF_MS);
    expect(getItem(sockets, index + 1).startMs - startMs).toBeLessThanOrEqual(maxDelayMs + 10);
  }
});

test.fails("K940: another browser returns within 5 s of an outage before the close", async () => {
  vi.spyOn(Math, "random").mockReturnValue(0.5);
  await castThroughOutage(3600, MAX_BACKOFF_MS, 200);
});

test("waits for the first status through an outage of over 30 minutes", async () => {
  getReply = () => (Date.now() > 1_900_000 ? WELCOME : encode(["retry_after", 60_000, null]));
  await loadClient();
  expect(await waitForResult(client.open(), 30_000)).toMatchObject({ refusal: null });
});

test("a reloaded page states the deal time of a slow phone", async () => {
  await loadClient(getDeviceVector("roster").state, base64.decode(vectors.electionKey));
  await waitForResult(client.resume(options));
  expect(sockets[0]?.sent[0]?.[5]).toBeGreaterThanOrEqual(2000);
});

test("a reload keeps the deadline of the cast", async () => {
  isReachable = () => false;
  vi.stubGlobal("fetch", () => Promise.resolve(new Response(null, { status: 404 })));
  vi.setSystemTime(200_000);
  await loadClient(getDeviceVector("roster").state);
  const result = client.resume(options);
  await vi.advanceTimersByTimeAsync(CAST_TIMEOUT_MS - 200_001);
  expect(client.device.isCasting).toBe(true);
  await vi.advanceTimersByTimeAsync(1);
  expect(await waitForResult(result, 10)).toEqual({ reason: "no_receipt" });
  expect(Date.now()).toBeLessThan(300_000);
});

const COUNTED_WELCOME = getDeviceVector("welcome with a receipt").frame;

function changeCountedWelcome(fieldIndex: number, value: unknown): Uint8Array {
  const fields = decode(COUNTED_WELCOME) as unknown[];
  fields[fieldIndex] = value;
  return encode(fields);
}

test("looks up the receipt at the deadline, and skips a server with an invalid one", async () => {
  const [, foreignReceipt] = decode(getDeviceVector("another voter's receipt").frame) as unknown[];
  const replies = [changeCountedWelcome(RECEIPT_INDEX, foreignReceipt), COUNTED_WELCOME];
  getReply = () => replies.shift();
  vi.setSystemTime(CAST_TIMEOUT_MS);
  await loadClient(getDeviceVector("roster").state);
  expect(await waitForResult(client.resume(options))).toMatchObject({ reason: "saved" });
  expect(replies).toEqual([]);
});

test("does not believe one server's receipt at the deadline", async () => {
  getReply = (_tag, socketIndex) => (socketIndex === 0 ? COUNTED_WELCOME : WELCOME);
  vi.setSystemTime(CAST_TIMEOUT_MS);
  await loadClient(getDeviceVector("roster").state, null, 1);
  expect(await waitForResult(client.resume(options))).toEqual({ reason: "no_receipt" });
});

test("does not take the receipt of a code that replaced its own at the deadline", async () => {
  getReply = () => changeCountedWelcome(VOTER_KEY_INDEX, new Uint8Array(32));
  const headers = { "Ruvera-Manifest": bytesToHex(manifest.digest) };
  vi.stubGlobal("fetch", () => new Response(vectors.receipts[0]?.file, { headers }));
  vi.setSystemTime(CAST_TIMEOUT_MS);
  await loadClient(getDeviceVector("roster").state);
  expect(await waitForResult(client.resume(options))).toEqual({ reason: "no_receipt" });
});

test.for([-3_600_000, 600_000])(
  "a clock step of %i ms does not change the stated wait",
  async (stepMs) => {
    await loadClient();
    getReply = (tag) => {
      vi.setSystemTime(stepMs);
      return tag === "open" ? WELCOME : COUNTED;
    };
    await client.cast([[1]], options);
    expect(sockets[0]?.sent[1]?.at(-6)).toBe(0);
  },
);

test.for([-60_000, 600_000])(
  "a reload after a clock step of %i ms keeps the cast's age",
  async (stepMs) => {
    const [device, reloadedDevice] = [
      new Device(manifest, credential, election),
      new Device(manifest, credential, election),
    ];
    device.load(null);
    const { state } = await device.cast([[1]]);
    vi.advanceTimersByTime(120_000);
    vi.setSystemTime(Date.now() + stepMs);
    const step = await device.handleFrame(encode(["waiting", 1000, false, "lobby", 1000]));
    reloadedDevice.load(step.state ?? state ?? null);
    expect(reloadedDevice.getCastDurationMs()).toBe(120_000);
  },
);

test("a cast without a connection stores its time again after a clock step", async () => {
  isReachable = () => false;
  await loadClient();
  const controller = new AbortController();
  const result = client.cast([[1]], { ...options, signal: controller.signal });
  await waitForResult(sleep(60_000), 1000);
  vi.setSystemTime(Date.now() - 3_600_000);
  await waitForResult(sleep(40_000), 1000);
  const durationMs = client.device.getCastDurationMs();
  controller.abort();
  await expect(result).rejects.toThrow();
  await loadClient(savedState);
  expect(client.device.getCastDurationMs()).toBe(durationMs);
});

test("the wait for another tab counts toward the deadline", async () => {
  isReachable = () => false;
  await loadClient();
  const times = { timeMs: performance.now() - 280_000, wallTimeMs: Date.now() - 280_000 };
  const result = client.cast([[1]], options, { castId: "", ...times });
  expect(await waitForResult(result, 100)).toEqual({ reason: "no_receipt" });
  expect(Date.now()).toBeLessThan(20_000);
});

test("an old stored receipt is fetched again, and counts as an exposure", async () => {
  const { frame, state } = getDeviceVector("receipt");
  getReply = () => frame;
  await loadClient(state);
  expect((await client.resume(options)).reason).toBe("saved");
  vi.setSystemTime(30_000);
  await loadClient(savedState);
  expect(decode(savedState)).toMatchObject({ receipt: null, exposure_count: 1 });
});

test("leaves a gateway that withholds the opening", async () => {
  await loadClient();
  vi.setSystemTime(1000 * manifest.opensAtS - 1);
  await client.device.handleFrame(getDeviceVector("one welcome before the opening").frame);
  vi.setSystemTime(1000 * manifest.opensAtS);
  const heartbeat = getDeviceVector("heartbeat").frame;
  expect(await client.device.handleFrame(heartbeat)).toEqual({ retryAfterMs: 0 });
});

test("shows the receipt of an earlier cast only once an honest server has sent it", async () => {
  const counted = getDeviceVector("receipt").frame;
  getReply = (_tag, socketIndex) => (socketIndex === 0 ? counted : WELCOME);
  await loadClient(null, null, 1);
  expect(await waitForResult(client.open())).toMatchObject({ receipt: null, refusal: null });
  client.close();
  getReply = () => counted;
  expect((await waitForResult(client.open())).receipt).not.toBeNull();
});

test.for([
  { delayMs: RECENT_RECEIPT_MS - 1, expected: { result: { reason: "saved" } } },
  { delayMs: RECENT_RECEIPT_MS, expected: { retryAfterMs: 0 } },
])("one gateway's receipt $delayMs ms after the deal", async ({ delayMs, expected }) => {
  const { frame, state } = getDeviceVector("roster of the counted cluster");
  await loadClient(state, base64.decode(vectors.electionKey), 1);
  client.device.resume();
  await client.device.handleFrame(frame);
  vi.setSystemTime(delayMs);
  expect(await client.device.handleFrame(getDeviceVector("receipt").frame)).toMatchObject(expected);
});

test("an aborted cast throws the signal's reason and closes its connection", async () => {
  const controller = new AbortController();
  await loadClient();
  await client.open();
  getReply = () => {
    controller.abort(new Error("superseded"));
    return undefined;
  };
  await expect(client.cast([[1]], { ...options, signal: controller.signal })).rejects.toThrow(
    "superseded",
  );
  expect(sockets.map((socket) => socket.readyState)).toEqual([3]);
});

test("a minimized state keeps an unresolved seat, but no cast and no undealt join", async () => {
  await loadClient(minimizeDeviceState(getDeviceVector("roster").state));
  expect(decode(savedState)).toMatchObject({ attempt: null, cast_at_s: null, cast_digests: [] });
  await loadClient(minimizeDeviceState(getDeviceVector("proposal").state));
  expect([client.device.stage, client.device.isCasting]).toEqual(["dealt", false]);
});

test("a seat of release 0.6.0, which lacks the certificate's signatures, is kept", async () => {
  const state = decode(getDeviceVector("proposal").state) as { attempt: unknown[][] };
  expect(state.attempt.at(-1)?.pop()).toEqual([]);
  await loadClient(encode(state));
  expect(client.device.stage).toBe("dealt");
  expect(decodeDeviceState(encode(state)).attempt?.seat?.certificateSignatures).toEqual([]);
});

test("a damaged state is replaced by an exposed one, but a later version is refused", async () => {
  await loadClient(getDeviceVector("roster").state.slice(0, -1));
  expect(decode(savedState)).toMatchObject({ attempt: null, exposure_count: 1 });
  await expect(loadClient(encode({ version: 4 }))).rejects.toThrow("malformed device state");
});

test("deposits by its own timer, once, on a gateway that only states a queue", async () => {
  const heartbeat = encode(["waiting", 45_000, false, "queued", 1250]);
  const depositTimesMs: number[] = [];
  getReply = (tag) => {
    if (tag === "deposit") depositTimesMs.push(Date.now());
    return tag === "open" ? WELCOME : heartbeat;
  };
  await loadClient();
  await client.open();
  const result = client.cast([[1]], options);
  await waitForResult(sleep(10_000), 10);
  expect(listSentTags()).toEqual([["open", "hello", "deposit"]]);
  expect(depositTimesMs[0]).toBeGreaterThanOrEqual(1500);
  expect(decodeDeviceState(savedState).deposit).not.toBeNull();
  sockets[0]?.deliverFrame(COUNTED);
  expect(await waitForResult(result)).toHaveProperty("receipt");
});

test.each(["queued", "set"])("a cast that waits (%s) changes its gateway once", async (reason) => {
  getReply = (tag) => (tag === "open" ? WELCOME : undefined);
  await loadClient();
  await client.open();
  const result = client.cast([[1]], options);
  while (Date.now() < CAST_TIMEOUT_MS - 10_000) {
    for (const socket of sockets)
      socket.deliverFrame(encode(["waiting", 5000, false, reason, 1250]));
    await waitForResult(sleep(1000), 500);
  }
  expect(listSentTags().filter((tags) => tags.includes("hello"))).toHaveLength(2);
  await waitForResult(result, 1000);
});
