/** Sends one frame to several servers at once, as `ruvera.client.fan_out` does. */

import type { Server } from "../election/manifest.ts";
import { Connection } from "./connection.ts";
import { sleep } from "./timers.ts";

type Reply = readonly [Server, Uint8Array | undefined];

/** Yields the first reply to `frame` of each server that answers within `timeoutMs`. */
export async function* iterateReplies(
  servers: readonly Server[],
  frame: Uint8Array,
  timeoutMs: number,
): AsyncGenerator<readonly [Server, Uint8Array]> {
  const finished = new AbortController();
  const requests = new Map(servers.map((item) => [item, fetchReply(item, frame, finished.signal)]));
  const timeout = sleep(timeoutMs, finished.signal).then(() => null);
  try {
    while (requests.size > 0) {
      const reply = await Promise.race([...requests.values(), timeout]);
      if (!reply) return;
      const [server, data] = reply;
      requests.delete(server);
      if (data) yield [server, data];
    }
  } finally {
    finished.abort();
  }
}

async function fetchReply(server: Server, frame: Uint8Array, signal: AbortSignal): Promise<Reply> {
  // A connection replaces the `onabort` of its signal.
  const connection = await Connection.open(server, AbortSignal.any([signal]), frame).catch(
    () => null,
  );
  if (connection?.isOpen && connection.frames.length === 0) {
    await new Promise<void>((resolve) => (connection.onActivity = resolve));
  }
  connection?.close();
  return [server, connection?.frames[0]];
}
