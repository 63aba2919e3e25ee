/** An HTTP CONNECT proxy that adds a round-trip time to connections to loopback. */

import { createServer } from "node:http";
import { connect } from "node:net";
import type { Duplex } from "node:stream";
import { listenOnLoopback } from "../tests/support/static-host.ts";

function forwardDelayed(source: Duplex, destination: Duplex, delayMs: number): void {
  source.on("data", (chunk) => setTimeout(() => destination.write(chunk), delayMs));
  source.on("end", () => setTimeout(() => destination.end(), delayMs));
  source.on("error", () => destination.destroy());
}

/** Returns the proxy's URL. It models the TCP handshake, but no DNS, bandwidth or slow start. */
export async function startDelayProxy(roundTripMs: number): Promise<string> {
  const server = createServer((_, response) => response.writeHead(403).end());
  server.on("connect", (request, client) => {
    const [host, port] = (request.url ?? "").split(":");
    if (host !== "127.0.0.1") {
      client.destroy();
      return;
    }
    const upstream = connect({ host, port: Number(port), noDelay: true });
    forwardDelayed(client, upstream, roundTripMs / 2);
    forwardDelayed(upstream, client, roundTripMs / 2);
    setTimeout(() => client.write("HTTP/1.1 200 OK\r\n\r\n"), roundTripMs);
  });
  return `http://127.0.0.1:${await listenOnLoopback(server)}`;
}
