/** A static web host as in production: HTTP/2 over TLS, with compression. */

import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createSecureServer } from "node:http2";
import type { AddressInfo, Server } from "node:net";
import { extname, join } from "node:path";
import { promisify } from "node:util";
import { gzipSync } from "node:zlib";
import { onTestFinished } from "vitest";

const CONTENT_TYPES: Record<string, string> = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".json": "application/json",
  ".css": "text/css",
  ".svg": "image/svg+xml",
};
const OPENSSL_ARGUMENTS =
  "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout - -subj /CN=127.0.0.1";

/** Lets `server` listen on loopback until the test ends, and returns its port. */
export async function listenOnLoopback(server: Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close());
  return (server.address() as AddressInfo).port;
}

/** Serves `directory` with a self-signed certificate until the test ends, and returns the URL. */
export async function serveDirectory(directory: string): Promise<string> {
  const { stdout: pem } = await promisify(execFile)("openssl", OPENSSL_ARGUMENTS.split(" "));
  const server = createSecureServer(
    { key: pem, cert: pem, allowHTTP1: true },
    (request, response) => {
      const path = new URL(request.url, "https://host").pathname.replace(/\/$/, "/index.html");
      const headers = {
        "Content-Type": CONTENT_TYPES[extname(path)] ?? "text/plain",
        "Content-Encoding": "gzip",
      };
      readFile(join(directory, path)).then(
        (content) => response.writeHead(200, headers).end(gzipSync(content)),
        () => response.writeHead(404).end(),
      );
    },
  );
  return `https://127.0.0.1:${await listenOnLoopback(server)}/`;
}
