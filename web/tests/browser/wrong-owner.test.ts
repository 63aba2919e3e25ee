/** The next member on a shared phone, who wrongly confirms the first member's code. */

import { expect, test } from "vitest";
import {
  clickButton,
  confirmOwner,
  joinLobby,
  openDevice,
  reviewChoice,
  waitForHeading,
  waitForPhase,
} from "../support/browser.ts";
import { startSuite } from "../support/election.ts";

const { browser, election } = await startSuite();

test("only a member who knows the stored code's suffix opens its ballot", async () => {
  const [page, { url }] = await Promise.all([openDevice(browser), election.publishSite()]);
  const [owner, nextMember] = [election.allocateVoter(url), election.allocateVoter(url)];
  await reviewChoice(page, owner.link, 1);
  await page.reload();
  await waitForHeading(page, "Is this your voting code?");
  await clickButton(page, "Yes");
  expect(await page.locator("h1").textContent()).toBe("Is this your voting code?");
  await confirmOwner(page, nextMember.code);
  await page.getByText("The code on this page ends differently").waitFor();
  expect(await page.getByRole("radio").count()).toBe(0);
  await page.getByLabel("Last four characters").fill(` ${owner.code.toLowerCase()} `);
  await clickButton(page, "Yes");
  await page.getByRole("radio").first().waitFor();
});

test.each(["reload", "next link"])("a running cast hides the suffix after a %s", async (action) => {
  const [page, { url }] = await Promise.all([openDevice(browser), election.publishSite()]);
  const owner = election.allocateVoter(url);
  await joinLobby(page, owner.link);
  await waitForPhase(page, "Waiting for other voters");
  const suffix = page.getByText(`Code ending in ${owner.code.slice(-4)}`);
  expect(await suffix.count()).toBe(1);
  if (action === "reload") await page.reload();
  else await (await page.context().newPage()).goto(election.allocateVoter(url).link);
  await waitForPhase(page, "Waiting for other voters");
  await expect.poll(() => suffix.count(), { timeout: 20_000 }).toBe(0);
  expect(await page.locator("h1").textContent()).toBe("Your ballot is not saved yet");
});
