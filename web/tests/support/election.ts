/** A local election with real server processes. See tests/page/browser_election.py. */

import { once } from "node:events";
import { mkdtemp, readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { basename, extname, join } from "node:path";
import { expect, onTestFinished } from "vitest";
import { getItem } from "../../src/arrays.ts";
import { runRuvera, startPythonModule } from "./python.ts";

/** The smallest lobby that is sealed without a long wait. */
export const CLUSTER_SIZE = 20;

const CONTENT_TYPES: Record<string, string> = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".css": "text/css",
  ".svg": "image/svg+xml",
};

interface Description {
  siteUrl: string;
  directory: string;
  electionDirectory: string;
  codes: string[];
}

export type TestElection = Awaited<ReturnType<typeof startElection>>;

export async function startElection(serverCount: number, optionCount: number, durationS: number) {
  const python = startPythonModule("tests.page.browser_election", [
    serverCount,
    optionCount,
    durationS,
  ]);
  const { codes, ...description } = await python.receiveValue<Description>();
  let nextVoterIndex = 0;

  function callController<T>(method: string, ...methodArguments: unknown[]): Promise<T> {
    python.sendValue([method, ...methodArguments]);
    return python.receiveValue();
  }

  /** Returns a voter whom no earlier call returned. */
  function allocateVoter(siteUrl = description.siteUrl) {
    const index = nextVoterIndex++;
    const code = getItem(codes, index);
    return { index, code, link: `${siteUrl}#code=${code}` };
  }

  /** Fills one cluster with Python devices that vote for option 0. */
  async function castPythonBallots(): Promise<void> {
    const indexes = Array.from({ length: CLUSTER_SIZE }, () => allocateVoter().index);
    expect(await callController("cast_ballots", indexes, 0)).toEqual(indexes.map(() => "saved"));
  }

  /** Builds the production site, serves it until the test ends, and returns its URL. */
  async function publishSite(...options: string[]): Promise<string> {
    const outputDirectory = await mkdtemp(join(description.directory, "site-"));
    const paths = ["--election", description.electionDirectory, "--output", outputDirectory];
    await runRuvera("page", "build", ...paths, "--server-url", "https://{host}:{port}", ...options);
    return serveDirectory(outputDirectory);
  }

  return {
    ...description,
    callController,
    allocateVoter,
    castPythonBallots,
    publishSite,
    stop: () => python.stop(),
  };
}

/** Serves the files of `directory` on loopback until the test ends, and returns the URL. */
export async function serveDirectory(directory: string): Promise<string> {
  const server = createServer((request, response) => {
    const name = basename(request.url?.replace(/\?.*/, "") ?? "") || "index.html";
    readFile(join(directory, name)).then(
      (content) =>
        response
          .setHeader("Content-Type", CONTENT_TYPES[extname(name)] ?? "text/plain")
          .end(content),
      () => response.writeHead(404).end(),
    );
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
}
