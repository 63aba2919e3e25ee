/** The exposure count that the page states after a replaced code and after a receipt. */

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import {
  clickButton,
  joinLobby,
  openDevice,
  prependWorkerSource,
  readStoredStates,
  replaceStoredState,
  reviewChoice,
  waitForHeading,
} from "../support/browser.ts";
import { QUESTION, startSuite } from "../support/election.ts";

const { browser, election } = await startSuite();

/** Leaves the state of `link` in `page`'s browser, with `exposureCount`. */
async function storeExposureCount(page: Page, link: string, exposureCount: number): Promise<void> {
  await reviewChoice(page, link, 1);
  const [state] = await readStoredStates(page);
  await page.goto("about:blank");
  await page.goto(election.siteUrl);
  await replaceStoredState(page, { ...(state as object), exposure_count: exposureCount });
}

test("a replaced code's exposure count applies to the new code, and to no other member", async () => {
  const [page, voter] = [await openDevice(browser), election.allocateVoter()];
  await storeExposureCount(page, voter.link, 2);
  const code = await election.callController<string>("grant_code", "reissue", voter.index);
  for (const link of [`${election.siteUrl}#code=${code}`, election.allocateVoter().link]) {
    await reviewChoice(await page.context().newPage(), link, 1);
  }
  const states = (await readStoredStates(page)) as { exposure_count: number }[];
  expect(states.map((item) => item.exposure_count).sort()).toEqual([0, 2, 2]);
});

test("a receipt's sum counts once if the member votes again, as after a recovery", async () => {
  const [page, voter] = [await openDevice(browser), election.allocateVoter()];
  await joinLobby(page, voter.link);
  await election.castPythonBallots();
  for (const heading of ["Your ballot is saved", "You have already voted"]) {
    await waitForHeading(page, heading);
    await expect.poll(() => readStoredStates(page)).toEqual([]);
    await clickButton(page, "Finish and clear this page");
    await waitForHeading(page, "Enter your voting code");
    if (heading === "Your ballot is saved") await page.goto(voter.link);
  }
  // No server reports the receipt to these tabs, or refuses the new code.
  const newCode = await election.callController<string>("generate_code", voter.index);
  for (const code of [newCode, voter.code]) {
    const tab = await page.context().newPage();
    await prependWorkerSource(tab, "WebSocket = class { close() {} };");
    await tab.goto(`${election.siteUrl}#code=${code}`);
    await waitForHeading(tab, QUESTION);
    const states = (await readStoredStates(tab)) as { exposure_count: number }[];
    expect(new Set(states.map((item) => item.exposure_count))).toEqual(new Set([1]));
  }
});
