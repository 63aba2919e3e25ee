/** The check of a receipt file in a cancelled election. */

import { join } from "node:path";
import { test } from "vitest";
import { checkScreen, clickButton, openDevice } from "../support/browser.ts";
import { startSuite } from "../support/election.ts";
import { runRuvera } from "../support/python.ts";

const SERVER_INDEXES = [0, 1, 2, 3, 4];

const { browser, election } = await startSuite();

test("a valid receipt is reported as cancelled, also after the servers stop", async () => {
  const [page, site] = await Promise.all([openDevice(browser), election.publishSite()]);
  const electionOption = ["--election", election.electionDirectory];
  const receiptPath = join(election.directory, "receipt.json");
  const checkReceipt = async () => {
    await page.goto(site.url);
    await clickButton(page, "Check a receipt file");
    await page.getByLabel("Receipt file").setInputFiles(receiptPath);
    await page.getByText("This receipt is valid, but the vote was cancelled.").waitFor();
  };
  await election.castPythonBallots();
  const voter = String((await election.callController<number[][]>("list_subtotals")).flat()[0]);
  await runRuvera(["receipt", ...electionOption, "--voter", voter, "--output", receiptPath]);
  await election.callController("cancel_election", "Wrong question");
  await checkReceipt();
  await checkScreen(page, "check-cancelled");

  const record = join(election.directory, "record");
  await runRuvera(["export", ...electionOption, "--output", record]);
  const output = join(election.directory, "certificate");
  await runRuvera(["certificate", record, "--output", output, "--site", site.directory]);
  for (const index of SERVER_INDEXES) await election.callController("kill_server", index);
  await checkReceipt();
});
