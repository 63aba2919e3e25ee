/** What one member leaves for the next, on the built site over HTTPS with the back/forward cache. */

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import {
  abandonCast,
  checkScreen,
  clickButton,
  confirmOwner,
  dropConnections,
  joinLobby,
  openDevice,
  overrideSiteData,
  prependWorkerSource,
  readStoredStates,
  replaceStoredState,
  reviewChoice,
  trackConnections,
  waitForHeading,
  waitForPhase,
} from "../support/browser.ts";
import { QUESTION, startSuite } from "../support/election.ts";

const { browser, election } = await startSuite();

async function openSite() {
  const [page, { url }] = await Promise.all([openDevice(browser), election.publishSite()]);
  return {
    page,
    firstVoter: election.allocateVoter(url),
    secondVoter: election.allocateVoter(url),
  };
}

/** Follows a link in the same tab, even where the page would open a new one. */
async function followLink(page: Page, name: string): Promise<void> {
  const link = page.getByRole("link", { name, exact: true });
  await link.evaluate((element) => {
    element.removeAttribute("target");
  });
  await link.click();
  await page.locator("[aria-current=page]", { hasText: name }).waitFor();
}

async function completeCast(page: Page): Promise<void> {
  await election.castPythonBallots();
  await waitForHeading(page, "Your ballot is saved");
}

test("no history entry shows anything of a member who has finished", async () => {
  const { page, firstVoter } = await openSite();
  // A finalizer of comlink that happens to run in a cached page evicts that page.
  await page.addInitScript("delete window.FinalizationRegistry");
  await page.addInitScript(
    'addEventListener("pageshow", (event) => (window.isRestored = event.persisted))',
  );
  await reviewChoice(page, firstVoter.link, 1);
  await followLink(page, "Status");
  await followLink(page, "Vote");
  await confirmOwner(page, firstVoter.code);
  await page.getByRole("radio").last().check();
  await clickButton(page, "Review my choice");
  await clickButton(page, "Cast my ballot");
  await completeCast(page);
  await clickButton(page, "Finish and clear this page");
  await waitForHeading(page, "Enter your voting code");

  // Playwright loses a page that the back/forward cache restores, so DevTools drives the rest.
  const session = await page.context().newCDPSession(page);
  const evaluate = async (expression: string): Promise<unknown> =>
    (await session.send("Runtime.evaluate", { expression })).result.value;
  const { entries } = await session.send("Page.getNavigationHistory");
  const restorations: unknown[] = [];
  for (const [index, { url }] of [...entries.slice(1, -1).entries()].reverse()) {
    await evaluate("history.back()");
    await expect.poll(() => evaluate("navigation.currentEntry.index")).toBe(index);
    if (url.endsWith("status.html")) continue;
    await expect
      .poll(() => evaluate('document.querySelector("h1")?.innerText'))
      .toBe("Enter your voting code");
    expect(await evaluate('document.querySelector("input").value')).toBe("");
    restorations.push(await evaluate("window.isRestored"));
  }
  expect(restorations).toContain(true);
});

test("the next member who taps Vote sees no receipt, even if the first did not finish", async () => {
  const { page, firstVoter } = await openSite();
  await joinLobby(page, firstVoter.link);
  await completeCast(page);
  await expect.poll(() => readStoredStates(page)).toEqual([]);
  expect(await page.evaluate("JSON.stringify([sessionStorage, localStorage])")).not.toContain(
    firstVoter.code,
  );
  await followLink(page, "Vote");
  await waitForHeading(page, "Enter your voting code");
  await page.reload();
  await waitForHeading(page, "Enter your voting code");
});

const EARLIER_STATES = {
  "the review": (page: Page, link: string) => reviewChoice(page, link, 1),
  "vote again": abandonCast,
  "the receipt": async (page: Page, link: string) => {
    await joinLobby(page, link);
    await completeCast(page);
  },
};

async function expectOwnerQuestion(page: Page, code: string): Promise<void> {
  await waitForHeading(page, "Is this your voting code?");
  expect(await page.getByRole("button").allTextContents()).toEqual([
    "Yes, continue",
    "No, enter my own code",
  ]);
  expect(await page.locator("main").innerText()).not.toMatch(/saved|receipt|choice/i);
  expect(await page.getByText(`ending in ${code.slice(-4)}`).count()).toBe(0);
}

// Chrome reports a reload if the address of the current page is entered again.
test.for([
  ["the review", "navigation"],
  ["the review", "reload"],
  ["vote again", "navigation"],
  ["the receipt", "reload"],
] as const)(
  "after a member left at %s, a %s asks the next member whose code this is",
  async ([stateName, action]) => {
    const { page, firstVoter, secondVoter } = await openSite();
    await EARLIER_STATES[stateName](page, firstVoter.link);
    await (action === "reload" ? page.reload() : page.goto(`${page.url()}index.html`));
    await expectOwnerQuestion(page, firstVoter.code);
    await checkScreen(page, "owner");
    await clickButton(page, "No, enter my own code");
    await waitForHeading(page, "Enter your voting code");
    expect(await page.getByLabel("Voting code").inputValue()).toBe("");
    expect(await page.evaluate("sessionStorage.length + localStorage.length")).toBe(0);
    await page.getByLabel("Voting code").fill(secondVoter.code);
    await clickButton(page, "Continue");
    await waitForHeading(page, QUESTION);
    await page.getByText(`Code ending in ${secondVoter.code.slice(-4)}`).waitFor();
  },
);

test("a restored cast finishes without an answer, and its outcome waits for one", async () => {
  const { page, firstVoter } = await openSite();
  await joinLobby(page, firstVoter.link);
  await page.goto(`${page.url()}index.html`);
  await waitForPhase(page, "Waiting for other voters");
  await election.castPythonBallots();
  await expectOwnerQuestion(page, firstVoter.code);
  expect(await election.countBallots(firstVoter.index)).toBe(1);
  await confirmOwner(page, firstVoter.code);
  await waitForHeading(page, "Your ballot is saved");
});

test("an unattended review asks whose code this is, and forgets the choice", async () => {
  const { page, firstVoter } = await openSite();
  const advanceClock = (minutes: number) =>
    page.evaluate(`Date.now = () => new Date().getTime() + ${minutes * 60_000}; null`);
  await reviewChoice(page, firstVoter.link, 1);
  for (const minutes of [9, 18]) {
    await advanceClock(minutes);
    await page.keyboard.press("Shift");
    expect(await page.locator("h1").textContent()).toBe("Review your choice");
  }
  await advanceClock(29);
  await expectOwnerQuestion(page, firstVoter.code);
  await confirmOwner(page, firstVoter.code);
  await waitForHeading(page, QUESTION);
  expect(await page.getByRole("radio", { checked: true }).count()).toBe(0);
});

test.for([9, 11])(
  "a ballot that opens after %i idle minutes does not restart them",
  async (minutes) => {
    const { page, firstVoter } = await openSite();
    const advanceClock = (offset: number) =>
      page.evaluate(`Date.now = () => new Date().getTime() + ${offset * 60_000}; null`);
    await trackConnections(page);
    // Offline and before the opening, the page keeps loading.
    await prependWorkerSource(page, "Date.now = () => 0; self.onlineAtMs = 1;");
    await page.goto(firstVoter.link);
    await page.getByText(firstVoter.code.slice(-4)).first().waitFor();
    await advanceClock(minutes);
    await dropConnections(page, 0);
    await page.getByRole("heading", { name: "Opening your ballot" }).waitFor({ state: "detached" });
    await advanceClock(11);
    await expectOwnerQuestion(page, firstVoter.code);
  },
);

test("a reloaded receipt is not shown under the next election at the same URL", async () => {
  const { page, firstVoter } = await openSite();
  await joinLobby(page, firstVoter.link);
  await completeCast(page);
  await overrideSiteData(page, { digest: Buffer.alloc(32).toString("base64") });
  await page.reload();
  expect(await page.locator("h1").textContent()).toBe("Enter your voting code");
});

test("finishing clears the choice and the code in other tabs", async () => {
  const { page, firstVoter } = await openSite();
  const [reviewTab, statusTab] = [await page.context().newPage(), await page.context().newPage()];
  await reviewChoice(reviewTab, firstVoter.link, 1);
  await reviewChoice(statusTab, firstVoter.link, 1);
  await followLink(statusTab, "Status");
  await joinLobby(page, firstVoter.link);
  await completeCast(page);
  await clickButton(page, "Finish and clear this page");
  await waitForHeading(page, "Enter your voting code");
  await followLink(statusTab, "Vote");
  for (const tab of [reviewTab, statusTab]) {
    await waitForHeading(tab, "Enter your voting code");
    expect(await tab.evaluate("sessionStorage.length + localStorage.length")).toBe(0);
  }
  await checkScreen(reviewTab, "code-superseded");
});

test("the next member's code clears the tab of one who did not cast, but not that they began", async () => {
  const { page, firstVoter, secondVoter } = await openSite();
  await reviewChoice(page, firstVoter.link, 1);
  await reviewChoice(await page.context().newPage(), secondVoter.link, 0);
  await waitForHeading(page, "Enter your voting code");
  await expect
    .poll(() => readStoredStates(page))
    .toContainEqual(
      expect.objectContaining({
        voter_index: firstVoter.index,
        began_in_time: true,
        attempt: null,
      }),
    );
});

test("a cast that ends after the next member's link was opened asks whose code this is", async () => {
  const { page, firstVoter, secondVoter } = await openSite();
  await joinLobby(page, firstVoter.link);
  const secondTab = await page.context().newPage();
  await reviewChoice(secondTab, secondVoter.link, 0);
  await election.castPythonBallots();
  await expectOwnerQuestion(page, firstVoter.code);
  await confirmOwner(page, firstVoter.code);
  await waitForHeading(page, "Your ballot is saved");
  await waitForHeading(secondTab, "Enter your voting code");
});

test("a link that is declined during a cast leaves no code behind", async () => {
  const { page, firstVoter, secondVoter } = await openSite();
  await joinLobby(page, firstVoter.link);
  page
    .context()
    .removeAllListeners("dialog")
    .on("dialog", (dialog) => void dialog.dismiss());
  await page.evaluate(`location.href = "${secondVoter.link}"`);
  await election.castPythonBallots();
  expect(page.url()).not.toContain("code");
  await expectOwnerQuestion(page, firstVoter.code);
});

test("with a full localStorage, a tab that was hidden asks whose code this is", async () => {
  const { page, firstVoter } = await openSite();
  await page.addInitScript(`for (let size = 2 ** 23; size >= 1; size /= 2) {
    try { localStorage.filler = (localStorage.filler ?? "") + "x".repeat(size); } catch {}
  }`);
  await reviewChoice(page, firstVoter.link, 1);
  await page.evaluate('document.dispatchEvent(new Event("visibilitychange"))');
  expect(await page.locator("h1").textContent()).toBe("Is this your voting code?");
});

test("the next member's code leaves a running cast alone", async () => {
  const { page, firstVoter, secondVoter } = await openSite();
  await joinLobby(page, firstVoter.link);
  const secondTab = await page.context().newPage();
  await secondTab.goto(secondVoter.link);
  await waitForHeading(secondTab, QUESTION);
  await clickButton(secondTab, "Use a different code");
  await waitForHeading(secondTab, "Enter your voting code");
  await page.reload();
  await waitForPhase(page, "Waiting for other voters");
  await election.castPythonBallots();
  await confirmOwner(page, firstVoter.code);
  await waitForHeading(page, "Your ballot is saved");
});

test("an uncounted member's exposure count survives the next member", async () => {
  const { page, firstVoter, secondVoter } = await openSite();
  await reviewChoice(page, firstVoter.link, 1);
  const [state] = await readStoredStates(page);
  await replaceStoredState(page, { ...(state as object), exposure_count: 2 });
  await page.goto(secondVoter.link);
  await page.getByText(`Code ending in ${secondVoter.code.slice(-4)}`).waitFor();
  await clickButton(page, "Use a different code");
  await waitForHeading(page, "Enter your voting code");
  expect(await readStoredStates(page)).toContainEqual(
    expect.objectContaining({ voter_index: firstVoter.index, exposure_count: 2 }),
  );
});
