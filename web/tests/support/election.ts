/** A local election with real server processes. See tests/page/browser_election.py. */

import { mkdtemp } from "node:fs/promises";
import { join } from "node:path";
import { afterAll, expect } from "vitest";
import { getItem } from "../../src/arrays.ts";
import { launchBrowser } from "./browser.ts";
import { REPOSITORY_DIRECTORY, runRuvera, startPythonModule } from "./python.ts";
import { serveDirectory } from "./static-host.ts";

export const QUESTION = "Should the federation install solar panels on its buildings?";
/** The smallest lobby that forms a roster in the mode "peers". */
export const CLUSTER_SIZE = 20;
/** The deposits that precede the first cluster. In the mode "peers", each is for option 0. */
export const RESERVE_SIZE = 12;

interface Description {
  siteUrl: string;
  directory: string;
  electionDirectory: string;
  closesAtS: number;
  codes: string[];
}

export type TestElection = Awaited<ReturnType<typeof startElection>>;

export async function startElection({
  serverCount = 5,
  optionCount = 2,
  durationS = 86_400,
  // A key of BALLOT_TYPES in tests/page/ballot_types.py, which replaces `optionCount`.
  ballotType = "",
  // "peers" keeps a cast in the lobby until a cluster is full. "deposits" has unmodified servers.
  mode = "peers",
  moduleName = "tests.page.browser_election",
  checkoutDirectory = REPOSITORY_DIRECTORY,
} = {}) {
  const python = startPythonModule(
    moduleName,
    [
      serverCount,
      optionCount,
      durationS,
      ...(ballotType || mode !== "peers" ? [ballotType, mode] : []),
    ],
    checkoutDirectory,
  );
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

  /** Votes for option 0 with `count` Python devices. */
  async function castPythonBallots(count = CLUSTER_SIZE): Promise<void> {
    const indexes = Array.from({ length: count }, () => allocateVoter().index);
    expect(await callController("cast_ballots", indexes, 0)).toEqual(indexes.map(() => "saved"));
  }

  /** Returns in how many stored subtotals `voterIndex` is. */
  async function countBallots(voterIndex: number): Promise<number> {
    const subtotals = await callController<number[][]>("list_subtotals");
    return subtotals.flat().filter((index) => index === voterIndex).length;
  }

  /** Builds the production site, and serves it until the test ends. */
  async function publishSite(...options: string[]) {
    const directory = await mkdtemp(join(description.directory, "site-"));
    const paths = ["--election", description.electionDirectory, "--output", directory];
    await runRuvera(
      ["page", "build", ...paths, "--server-url", "https://{host}:{port}", ...options],
      checkoutDirectory,
    );
    return { directory, url: await serveDirectory(directory) };
  }

  return {
    ...description,
    callController,
    allocateVoter,
    castPythonBallots,
    countBallots,
    publishSite,
    stop: () => python.stop(),
  };
}

/** Starts the browser and the election that the tests of one file share. */
export async function startSuite(options?: Parameters<typeof startElection>[0]) {
  const [browser, election] = await Promise.all([launchBrowser(), startElection(options)]);
  afterAll(() => Promise.all([browser.close(), election.stop()]));
  return { browser, election };
}
