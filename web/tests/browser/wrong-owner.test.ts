/** The next member on a shared phone, who wrongly confirms the first member's code. */

import { expect, test } from "vitest";
import {
  clickButton,
  confirmOwner,
  openDevice,
  reviewChoice,
  waitForHeading,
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
