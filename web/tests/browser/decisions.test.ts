/** What the pages tell a postal voter, and every member of a cancelled election. */

import { join } from "node:path";
import { test } from "vitest";
import { checkScreen, openDevice, reviewChoice, waitForHeading } from "../support/browser.ts";
import { startSuite } from "../support/election.ts";
import { runRuvera } from "../support/python.ts";

const REASON = "Wrong <b>question</b>";
const SERVER_INDEXES = [0, 1, 2, 3, 4];

const { browser, election } = await startSuite({ mode: "deposits" });

test("a postal voter is told why the code is disabled", async () => {
  const [page, voter] = [await openDevice(browser), election.allocateVoter()];
  await election.callController("mark_voter", voter.index);
  await page.goto(voter.link);
  await waitForHeading(page, "You are registered to vote by post");
  await checkScreen(page, "postal");
});

test("an open ballot and both pages show a cancellation, also after the servers stop", async () => {
  const [page, site] = await Promise.all([openDevice(browser), election.publishSite()]);
  await reviewChoice(page, election.allocateVoter().link, 0);
  await election.callController("cancel_election", REASON);
  await waitForHeading(page, "This vote is cancelled");
  await checkScreen(page, "cancelled");
  await page.locator("a.button").click();
  await page.getByText(REASON).waitFor();

  const record = join(election.directory, "record");
  await runRuvera(["export", "--election", election.electionDirectory, "--output", record]);
  const output = join(election.directory, "certificate");
  await runRuvera(["certificate", record, "--output", output, "--site", site.directory]);
  for (const index of SERVER_INDEXES) await election.callController("kill_server", index);
  await page.goto(`${site.url}status.html`);
  await page.getByText(REASON).waitFor();
  await page.goto(election.allocateVoter(site.url).link);
  await waitForHeading(page, "This vote is cancelled");
});
