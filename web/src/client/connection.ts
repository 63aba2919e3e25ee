/** The WebSocket between a device and its gateway. */

import { base64 } from "@scure/base";
import type { Server } from "../election/manifest.ts";

const MAX_QUEUED_FRAMES = 64;
// TCP, TLS 1.3 and the WebSocket upgrade take one round trip each.
export const CONNECT_ROUND_TRIP_COUNT = 3;
// Firefox delays a WebSocket 1.5 times as long after each failure at its address, up to 60 s, and
// forgets them after a minute without one. It does not delay `fetch`.
const MAX_UNPROBED_FAILURE_COUNT = 4;
const FAILURE_LIFETIME_MS = 65_000;

/** The WebSockets of each server since its last open one. */
const unopenedSockets = new WeakMap<Server, { count: number; lastStartMs: number }>();

function countRecentFailures(server: Server): number {
  const sockets = unopenedSockets.get(server);
  return sockets && performance.now() - sockets.lastStartMs < FAILURE_LIFETIME_MS
    ? sockets.count
    : 0;
}

export class Connection {
  readonly frames: Uint8Array[] = [];
  /** Called when a frame is queued, and when the connection closes. */
  onActivity?: () => void;

  private constructor(
    private readonly socket: WebSocket,
    readonly server: Server,
    readonly roundTripMs: number,
  ) {
    socket.onmessage = ({ data }) => {
      if (data instanceof ArrayBuffer && this.frames.length < MAX_QUEUED_FRAMES) {
        this.frames.push(new Uint8Array(data));
      } else {
        socket.close();
      }
      this.onActivity?.();
    };
    socket.onclose = () => this.onActivity?.();
  }

  /** Opens a connection that closes when `signal` aborts. `firstFrame` travels in the URL. */
  static async open(
    server: Server,
    signal: AbortSignal,
    firstFrame: Uint8Array | null,
  ): Promise<Connection> {
    // Overloaded servers would defer another browser's `fetch`, but not its WebSocket.
    const isFirefox = navigator.userAgent.includes("Gecko/");
    if (isFirefox && countRecentFailures(server) >= MAX_UNPROBED_FAILURE_COUNT) {
      await fetch(`${server.url}/v1/status`, { signal, credentials: "omit", cache: "no-store" });
      signal.throwIfAborted();
    }
    return new Promise((resolve, reject) => {
      const startMs = performance.now();
      unopenedSockets.set(server, { count: countRecentFailures(server) + 1, lastStartMs: startMs });
      const query = firstFrame ? `?frame=${encodeURIComponent(base64.encode(firstFrame))}` : "";
      const socket = new WebSocket(`${server.url.replace(/^http/, "ws")}/v1/vote${query}`);
      socket.binaryType = "arraybuffer";
      socket.onopen = () => {
        unopenedSockets.delete(server);
        resolve(
          new Connection(socket, server, (performance.now() - startMs) / CONNECT_ROUND_TRIP_COUNT),
        );
      };
      signal.onabort = socket.onclose = () => {
        socket.close();
        reject(new Error(`cannot connect to server ${server.name}`));
      };
    });
  }

  get isOpen(): boolean {
    return this.socket.readyState === WebSocket.OPEN;
  }

  send(frame: Uint8Array): void {
    if (this.isOpen) this.socket.send(frame.slice());
  }

  close(): void {
    this.socket.close();
  }
}
