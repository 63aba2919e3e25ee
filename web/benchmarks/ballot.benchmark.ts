/**
 * Download size and computation of one ballot, with a roll of 2,000,000.
 *
 * Runs alternate between no throttling and 4x, each in a new profile with a cold compiler. The
 * ratio of the two shows, for each step, whether the throttle applies to it.
 */

import { join } from "node:path";
import { build } from "esbuild";
import type { Browser } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { getItem } from "../src/arrays.ts";
import { launchBrowser } from "../tests/support/browser.ts";
import { startPythonModule } from "../tests/support/python.ts";
import { computeMedian } from "./statistics.ts";

const REPEAT_COUNT = 5;
const THROTTLING_RATES = [1, 4];
const CLUSTER_STEPS = ["deal", "confirm", "release", "receipt"];

interface Setup {
  manifest: unknown;
  opening: unknown;
  codes: string[];
  gzipBytes: number;
}
type Gateway = ReturnType<typeof startPythonModule>;
type Timings = Record<string, number>;

const { outputFiles } = await build({
  entryPoints: [join(import.meta.dirname, "harness.ts")],
  bundle: true,
  minify: true,
  write: false,
  target: "es2020",
  globalName: "harness",
});

async function measureBallot(
  browser: Browser,
  gateway: Gateway,
  setup: Setup,
  code: string,
  rate: number,
): Promise<Timings> {
  const page = await browser.newPage();
  // WebCrypto needs a secure context. This request never leaves the browser.
  await page.route("**", (route) => route.fulfill({ body: "", contentType: "text/html" }));
  await page.goto("https://benchmark.invalid/");
  const session = await page.context().newCDPSession(page);
  await session.send("Emulation.setCPUThrottlingRate", { rate });
  const timings: Timings = {};
  const measureScript = async (step: string, source: string) => {
    const { value, elapsedMs } = await page.evaluate(async (script) => {
      const startMs = performance.now();
      const result: unknown = await globalThis.eval(script);
      return { value: result, elapsedMs: performance.now() - startMs };
    }, source);
    timings[step] = elapsedMs;
    return value;
  };
  const measureCall = (step: string, name: string, ...values: unknown[]) =>
    measureScript(step, `harness.${name}(...${JSON.stringify(values)})`);

  await measureScript(
    "load",
    `${getItem(outputFiles, 0).text}; globalThis.harness = harness; null`,
  );
  await measureCall("open", "openBallot", setup.manifest, setup.opening, code);
  await measureCall("precompute", "prepareBallot");
  let reply = await measureCall("join", "castBallot");
  for (const step of CLUSTER_STEPS) {
    gateway.sendValue(reply);
    reply = await measureCall(step, "handleFrame", await gateway.receiveValue());
  }
  expect(reply).toBe("saved");
  const sumSteps = (steps: string[]) =>
    steps.reduce((sum, step) => sum + (timings[step] ?? NaN), 0);
  timings.total = sumSteps(Object.keys(timings));
  timings["after the click"] = sumSteps(["join", ...CLUSTER_STEPS]);
  await page.close();
  return timings;
}

/** Returns "median (maximum)" of each step, in milliseconds. */
function summarizeRuns(runs: Timings[]): string {
  const steps = Object.keys(getItem(runs, 0)).map((step) => {
    const values = runs.map((run) => Math.round(run[step] ?? NaN));
    return `${step} ${computeMedian(values)} (${Math.max(...values)})`;
  });
  return steps.join(", ");
}

test.for([
  ["yes/no", 8, 20],
  ["reference", 8, 20],
  ["128 slots", 8, 20],
  ["yes/no", 200, 20],
  ["reference", 200, 20],
  ["reference", 200, 50],
])("%s, %i servers, cluster of %i", async (parameters, { task }) => {
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const runCount = REPEAT_COUNT * THROTTLING_RATES.length;
  const gateway = startPythonModule("tests.page.scripted_gateway", [...parameters, runCount]);
  onTestFinished(() => gateway.stop());
  const setup = await gateway.receiveValue<Setup>();
  const series = THROTTLING_RATES.map((rate) => ({ rate, runs: [] as Timings[] }));
  for (const [index, code] of setup.codes.entries()) {
    const { rate, runs } = getItem(series, index % series.length);
    runs.push(await measureBallot(browser, gateway, setup, code, rate));
  }
  const heading = `${task.name}: ${setup.gzipBytes} bytes with gzip; ms, median (maximum)`;
  console.log(
    [heading, ...series.map(({ rate, runs }) => `${rate}x: ${summarizeRuns(runs)}`)].join("\n"),
  );
});
