/** The WebSocket between a device and its gateway. */

import type { Server } from "../election/manifest.ts";
import { sleep } from "./timers.ts";

const MAX_QUEUED_FRAMES = 64;
// TCP, TLS 1.3 and the WebSocket upgrade take one round trip each.
const CONNECT_ROUND_TRIP_COUNT = 3;
const READ_GRACE_MS = 50;

export class ConnectionError extends Error {}
export class FrameTimeoutError extends ConnectionError {}

export class Connection {
  readonly #frames: Uint8Array[] = [];
  #activity = new AbortController();

  private constructor(
    private readonly socket: WebSocket,
    readonly roundTripMs: number,
  ) {
    socket.onmessage = ({ data }) => {
      if (data instanceof ArrayBuffer && this.#frames.length < MAX_QUEUED_FRAMES) {
        this.#frames.push(new Uint8Array(data));
      } else {
        socket.close();
      }
      this.#activity.abort();
    };
    socket.onclose = () => {
      this.#activity.abort();
    };
  }

  /** Opens a connection that closes when `signal` aborts. */
  static open(this: void, server: Server, signal: AbortSignal): Promise<Connection> {
    return new Promise((resolve, reject) => {
      const startMs = performance.now();
      const socket = new WebSocket(`${server.url.replace(/^http/, "ws")}/v1/vote`);
      socket.binaryType = "arraybuffer";
      socket.onopen = () => {
        resolve(new Connection(socket, (performance.now() - startMs) / CONNECT_ROUND_TRIP_COUNT));
      };
      signal.onabort = socket.onclose = () => {
        socket.close();
        reject(new ConnectionError(`cannot connect to server ${server.name}`));
      };
    });
  }

  send(frame: Uint8Array): void {
    if (this.#isOpen()) this.socket.send(frame.slice());
  }

  /** Returns the next frame. Throws ConnectionError after `timeoutMs` or once `signal` aborts. */
  async receive(timeoutMs: number, signal: AbortSignal): Promise<Uint8Array> {
    // When a suspended page resumes, the timer is due while the frame waits in the socket.
    // Expiring in two phases lets the event loop read it first.
    for (const delayMs of [timeoutMs, READ_GRACE_MS]) {
      if (this.#frames.length > 0 || !this.#isOpen()) break;
      this.#activity = new AbortController();
      await sleep(delayMs, AbortSignal.any([signal, this.#activity.signal]));
    }
    const frame = this.#frames.shift();
    if (frame) return frame;
    if (this.#isOpen()) throw new FrameTimeoutError(`no frame arrived within ${timeoutMs} ms`);
    throw new ConnectionError("the connection was closed");
  }

  close(): void {
    this.socket.close();
  }

  #isOpen(): boolean {
    return this.socket.readyState === WebSocket.OPEN;
  }
}
