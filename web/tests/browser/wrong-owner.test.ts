/** The next member on a shared phone, who wrongly confirms the first member's code. */

import { expect, test } from "vitest";
import { confirmOwner, openDevice, reviewChoice, waitForHeading } from "../support/browser.ts";
import { startSuite } from "../support/election.ts";

const { browser, election } = await startSuite();

let heading: string | null = null;

// `test.fails` would also accept an error in these steps.
test("the next member can answer the question about the stored code", async () => {
  const [page, { url }] = await Promise.all([openDevice(browser), election.publishSite()]);
  await reviewChoice(page, election.allocateVoter(url).link, 1);
  await page.reload();
  await waitForHeading(page, "Is this your voting code?");
  await confirmOwner(page);
  await page.getByRole("radio").or(page.getByLabel("Voting code")).first().waitFor();
  heading = await page.locator("h1").textContent();
});

test.fails("K20: a member who does not know the stored code cannot open its ballot", () => {
  expect(heading).toBe("Enter your voting code");
});
