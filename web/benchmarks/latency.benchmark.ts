/**
 * What a member waits in Chromium on a slow link: from the link to the ballot, and from the click
 * to "saved". Python devices without a delay meanwhile cast 3,000 ballots a minute.
 *
 * With $RUVERA_BASELINE_DIRECTORY, runs alternate with that checkout. The number of round trips is
 * the slope of the medians between the two round-trip times.
 */

import { setTimeout as sleep } from "node:timers/promises";
import type { Browser } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { getItem } from "../src/arrays.ts";
import {
  clickButton,
  launchBrowser,
  reviewChoice,
  waitForHeading,
} from "../tests/support/browser.ts";
import { QUESTION, startElection } from "../tests/support/election.ts";
import { REPOSITORY_DIRECTORY } from "../tests/support/python.ts";
import { startDelayProxy } from "./delay-proxy.ts";
import { computeMedian } from "./statistics.ts";

const REPEAT_COUNT = Number(process.env.RUVERA_REPEAT_COUNT ?? 7);
const ROUND_TRIPS_MS = [480, 240] as const;
const READING_MS = 3000;
// They vote for 7 s, from the start of the reading.
const OTHER_VOTER_COUNT = 350;

type Timings = Record<"linkToBallotMs" | "clickToSavedMs", number>;
type Version = Awaited<ReturnType<typeof startVersion>>;

async function startVersion(name: string, checkoutDirectory: string) {
  const election = await startElection({
    checkoutDirectory,
    moduleName: "tests.page.busy_election",
  });
  onTestFinished(election.stop);
  const runs: (Timings & { roundTripMs: number })[] = [];
  return { name, election, siteUrl: (await election.publishSite()).url, runs };
}

/** Runs in the page, so that the times exclude the test driver's delays. */
function markEvents(): void {
  addEventListener("click", () => performance.mark("click"), true);
  new MutationObserver(() =>
    performance.mark(document.querySelector("h1")?.textContent ?? ""),
  ).observe(document, { subtree: true, childList: true, characterData: true });
}

async function measureBallot(
  browser: Browser,
  { election, siteUrl }: Version,
  proxyUrl: string,
): Promise<Timings> {
  const page = await browser.newPage({ proxy: { server: proxyUrl, bypass: "<-loopback>" } });
  await page.addInitScript(markEvents);
  const voter = election.allocateVoter(siteUrl);
  await reviewChoice(page, voter.link, 1);
  const indexes = Array.from({ length: OTHER_VOTER_COUNT }, () => election.allocateVoter().index);
  const clustermates = election.callController("stream_ballots", indexes);
  await sleep(READING_MS * (1 + Math.random() / 3));
  await clickButton(page, "Cast my ballot");
  await Promise.all([waitForHeading(page, "Your ballot is saved"), clustermates]);
  const getTimeMs = (name: string, index: number) =>
    page.evaluate<number>(
      `performance.getEntriesByName(${JSON.stringify(name)}).at(${index}).startTime`,
    );
  const timings = {
    linkToBallotMs: await getTimeMs(QUESTION, 0),
    clickToSavedMs: (await getTimeMs("Your ballot is saved", 0)) - (await getTimeMs("click", -1)),
  };
  await page.close();
  expect(await election.countBallots(voter.index)).toBe(1);
  return timings;
}

function describeRuns({ name, runs }: Version, metric: keyof Timings): string {
  const series = ROUND_TRIPS_MS.map((roundTripMs) =>
    runs.filter((run) => run.roundTripMs === roundTripMs).map((run) => Math.round(run[metric])),
  );
  const medians = series.map(computeMedian);
  const slope =
    (getItem(medians, 0) - getItem(medians, 1)) / (ROUND_TRIPS_MS[0] - ROUND_TRIPS_MS[1]);
  const columns = series.map(
    (values, index) =>
      `at ${getItem(ROUND_TRIPS_MS, index)} ms: ${getItem(medians, index)} (${values.join(" ")})`,
  );
  return `${name} ${metric} ${columns.join("; ")}; ${slope.toFixed(1)} round trips`;
}

test("latency on a slow link", async () => {
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const baselineDirectory = process.env.RUVERA_BASELINE_DIRECTORY;
  const versions = [await startVersion("current", REPOSITORY_DIRECTORY)];
  if (baselineDirectory) versions.unshift(await startVersion("baseline", baselineDirectory));
  for (const roundTripMs of ROUND_TRIPS_MS) {
    const proxyUrl = await startDelayProxy(roundTripMs);
    for (let repetition = 0; repetition < REPEAT_COUNT; repetition++) {
      for (const version of versions) {
        version.runs.push({ roundTripMs, ...(await measureBallot(browser, version, proxyUrl)) });
      }
    }
  }
  const metrics = ["linkToBallotMs", "clickToSavedMs"] as const;
  console.log(
    metrics
      .flatMap((metric) => versions.map((version) => describeRuns(version, metric)))
      .join("\n"),
  );
});
