/** The result page, `ruvera result` and the certificate state the facts of generated elections. */

import type { Page } from "playwright-core";
import { afterAll, expect, test } from "vitest";
import { launchBrowser, openDevice } from "../support/browser.ts";
import { startPythonModule } from "../support/python.ts";
import { serveDirectory } from "../support/static-host.ts";

interface Election {
  facts: ReturnType<typeof extractFacts>;
  siteDirectory: string;
  commandOutput: string;
  result: { manifest_digest: string };
  turnout: object;
}

const [browser, generator] = [
  await launchBrowser(),
  startPythonModule("tests.page.result_elections", []),
];
afterAll(() => Promise.all([browser.close(), generator.stop()]));

const SCENARIOS = ["none", "many", "few", "waived"]
  .flatMap((paper) => [true, false].map((hasOnlineBallots) => ({ paper, hasOnlineBallots })))
  .flatMap((item) => [true, false].map((hasDeposits) => ({ ...item, hasDeposits })))
  .map((item, seed) => ({ ...item, seed }));

/** Reads the same facts from each of the three wordings. */
function extractFacts(rawText: string) {
  const text = rawText.replace(/[\u2068\u2069]/g, "");
  const findNumbers = (pattern: RegExp) => (pattern.exec(text) ?? []).slice(1).map(Number);
  // The certificate's rows have the online and the paper count before the total.
  const findCount = (option: string) =>
    findNumbers(new RegExp(`^\\s*${option}\\s+(?:\\d+\\t\\d+\\t)?(\\d+)`, "m"))[0];
  return {
    turnout: findNumbers(/(?:Turnout: |ballots of |^)(\d+) of (\d+)(?: members|$)/m),
    counts: [findCount("Yes"), findCount("No")],
    quorum: findNumbers(/quorum(?::| of) (\d+) ballot/i)[0] ?? 0,
    isQuorumMissed: /below the quorum|needs a quorum/.test(text),
    uncountedDepositCount: findNumbers(/Deposited ballots that were not counted: (\d+)/)[0] ?? 0,
    countedPaperCount: findNumbers(/Paper ballots: (\d+)/)[0] ?? 0,
  };
}

async function routeServers(page: Page, { result, turnout }: Election): Promise<void> {
  const status = {
    ...result,
    closes_at_s: 0,
    is_officer_waived: false,
    amendment_counts: {},
    election_time_s: 1,
    phase: "decrypted",
    period: "closed",
    remaining_grace_s: 0,
    electorate_size: null,
    recovery_count: 0,
    ledger_size: 1,
    queued_device_count: 0,
    has_quorum: true,
    regions: [],
    blocker_details: [],
    refresh_after_s: 600,
  };
  const headers = { "Ruvera-Manifest": result.manifest_digest };
  for (const [name, json] of Object.entries({ status, result, turnout })) {
    await page.route(`**/v1/${name}`, (route) => route.fulfill({ json, headers }));
  }
  await page.route("**/final/*", (route) => route.fulfill({ status: 404 }));
}

async function readPage(page: Page, url: string, awaitedText: string): Promise<string> {
  await page.goto(url);
  await page.getByText(awaitedText).first().waitFor();
  return page.locator("main").innerText();
}

test.for(SCENARIOS)("every report has the facts of %j", async (scenario) => {
  generator.sendValue(scenario);
  const election = await generator.receiveValue<Election>();
  const [page, url] = [await openDevice(browser), await serveDirectory(election.siteDirectory)];
  const finalPage = await readPage(page, `${url}status.html`, "View the certificate");
  const certificate = await readPage(page, `${url}final/certificate.html`, "Conduct");
  await page.goto(`${url}status.html?lang=sv`);
  await page.locator('a[href="final/certificate-sv.html"]').waitFor();
  await routeServers(page, election);
  const livePage = await readPage(page, `${url}status.html`, "Final result");
  expect(livePage).toContain("Reported by");
  const texts = { command: election.commandOutput, finalPage, certificate, livePage };
  const isPaperOmitted = scenario.paper !== "none" && election.facts.countedPaperCount === 0;
  for (const [name, text] of Object.entries(texts)) {
    expect(extractFacts(text), `${name}: ${text}`).toEqual(election.facts);
    expect(text, name).not.toMatch(/no vote was cast/i);
    if (scenario.hasDeposits || isPaperOmitted) expect(text, name).not.toContain("have voted");
  }
});
