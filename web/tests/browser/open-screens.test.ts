/** A screen that stays open follows the election, another tab and the language. */

import { join } from "node:path";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { getItem } from "../../src/arrays.ts";
import {
  checkScreen,
  clickButton,
  joinLobby,
  openDevice,
  reviewChoice,
  waitForHeading,
} from "../support/browser.ts";
import { QUESTION, startElection, startSuite } from "../support/election.ts";
import { runRuvera } from "../support/python.ts";

const EXTENSION_S = 7200;
const RENDER_TIMEOUT_MS = 2000;
const SERVER_INDEXES = [0, 1, 2, 3, 4];
const SAVED = "Your ballot is saved";
const CANCELLED = "This vote is cancelled";

const { browser, election } = await startSuite();

/** Merges `changes` into each later /v1/status response of `page`. */
async function overrideStatus(page: Page, changes: object): Promise<void> {
  await page.route("**/v1/status", async (route) => {
    const status = (await (await route.fetch()).json()) as object;
    await route.fulfill({ json: { ...status, ...changes } });
  });
}

test("K755: a language link keeps the answers and the receipt, and stores no answer", async () => {
  const page = await openDevice(browser);
  const { url } = await election.publishSite("--translation", "en", "--translation", "sv");
  await reviewChoice(page, election.allocateVoter(url).link, 1);
  const readStorage = () => page.evaluate("JSON.stringify([sessionStorage, localStorage])");
  const storage = await readStorage();
  await page.getByRole("link", { name: "Svenska" }).click();
  await page.getByText("Du har inte lämnat den här röstsedeln än.").waitFor();
  expect(await page.locator("html").getAttribute("lang")).toBe("sv");
  expect([page.url(), await readStorage()]).toEqual([`${url}?lang=sv`, storage]);
  await page.getByRole("link", { name: "English" }).click();
  await clickButton(page, "Change my choice");
  expect(await page.getByRole("radio").nth(1).isChecked()).toBe(true);
  await clickButton(page, "Review my choice");
  await clickButton(page, "Cast my ballot");
  await page.locator("[aria-current=step]", { hasText: "Waiting for other voters" }).waitFor();
  await election.castPythonBallots();
  await waitForHeading(page, SAVED);
  await page.getByRole("link", { name: "Svenska" }).click();
  await waitForHeading(page, "Din röstsedel är sparad");
});

test("the header's links keep the answers", async () => {
  const page = await openDevice(browser);
  await reviewChoice(page, election.allocateVoter().link, 1);
  await page.getByRole("link", { name: "Vote", exact: true }).click();
  const [statusPage] = await Promise.all([
    page.context().waitForEvent("page"),
    page.getByRole("link", { name: "Status" }).click(),
  ]);
  await statusPage.getByText("Voting is open").waitFor();
  await statusPage.close();
  await clickButton(page, "Change my choice");
  expect(await page.getByRole("radio").nth(1).isChecked()).toBe(true);
});

test("K752: the link shows the receipt although a frozen tab holds the lock", async () => {
  const [page, voter] = [await openDevice(browser), election.allocateVoter()];
  await joinLobby(page, voter.link);
  const isFrozen = page.waitForEvent("console", (message) => message.text() === "frozen");
  // The worker blocks when it has the frame with its receipt, and so keeps the lock.
  await getItem(page.workers(), 0).evaluate(`{
    const { decode } = TextDecoder.prototype;
    const { get } = Object.getOwnPropertyDescriptor(MessageEvent.prototype, "data");
    Object.defineProperty(MessageEvent.prototype, "data", {
      get() {
        const data = get.call(this);
        if (data instanceof ArrayBuffer && decode.call(new TextDecoder(), data).includes("counted")) {
          console.log("frozen");
          for (;;);
        }
        return data;
      },
    });
  }`);
  await Promise.all([isFrozen, election.castPythonBallots()]);
  const secondTab = await page.context().newPage();
  await secondTab.goto(voter.link);
  await waitForHeading(secondTab, "Your code is in use in another tab");
  await waitForHeading(secondTab, SAVED);
});

test("K754: a ballot without a status says that the member's state is unknown", async () => {
  await election.callController("replace_frames", { welcome: null });
  onTestFinished(() => election.callController("replace_frames", {}));
  const page = await openDevice(browser);
  await page.goto(election.allocateVoter().link);
  await waitForHeading(page, QUESTION);
  const notice = page.getByText("this page does not know whether you have voted");
  expect(await notice.count()).toBe(1);
  await page.getByRole("radio").first().check();
  await checkScreen(page, "ballot-unknown");
  await election.callController("replace_frames", {});
  await notice.waitFor({ state: "detached" });
  expect(await page.getByRole("radio").first().isChecked()).toBe(true);
});

test("K748: a postal voter's page follows an extension and the close", async () => {
  const page = await openDevice(browser, { timezoneId: "UTC" });
  const voter = election.allocateVoter();
  await election.callController("mark_voter", voter.index);
  await page.goto(voter.link);
  await waitForHeading(page, "You are registered to vote by post");
  const closesAtS = election.closesAtS + EXTENSION_S;
  await election.callController("commit_amendment", "extend", { closes_at_s: closesAtS });
  const time = new Date(1000 * closesAtS).toISOString().slice(11, 16);
  await page.getByText(new RegExp(`Closing time: .*${time}`)).waitFor();
  await overrideStatus(page, { period: "closed" });
  await page.getByText("The election officer counts the paper ballots").waitFor();
  expect(await page.locator("main").innerText()).not.toContain("Return your paper ballot");
});

test("K840: no receipt is promised for a deposit that can no longer count", async () => {
  const depositElection = await startElection({ mode: "deposits" });
  onTestFinished(depositElection.stop);
  const voter = depositElection.allocateVoter();
  await depositElection.callController("deposit_ballots", [voter.index], 0);
  const page = await openDevice(browser);
  await page.goto(voter.link);
  const blockerText = page.getByText("waiting for those of other members");
  await blockerText.waitFor();
  await overrideStatus(page, {
    period: "closed",
    blocker_details: [{ code: "awaiting_paper", required_server_count: null }],
    deposits: {
      waiting_count: 1,
      uncounted_count: 1,
      needs_more_ballots: false,
      awaited_trustees: [],
    },
  });
  await blockerText.waitFor({ state: "detached" });
  await expect
    .poll(() => page.locator("main").innerText(), { timeout: RENDER_TIMEOUT_MS })
    .not.toContain("the receipt appears here");
  await page.getByText("no further deposit can be counted").waitFor();
});

test("K841: after a waiver, the page does not say that paper ballots are counted", async () => {
  const [page, voter] = [await openDevice(browser), election.allocateVoter()];
  await election.callController("mark_voter", voter.index);
  const paper = { status: "waived", voter_count: 1, ballot_count: 0 };
  await overrideStatus(page, { phase: "decrypted", period: "closed", paper });
  await page.goto(voter.link);
  await waitForHeading(page, "Voting has closed");
  expect(await page.locator("main").innerText()).not.toContain("officer counts the paper ballots");
  await page.getByText("No paper ballot is in the result").waitFor();
});

test("K842: a link opened in an outage shows no superseded closing time", async () => {
  const closesAtS = election.closesAtS + 2 * EXTENSION_S;
  await election.callController("commit_amendment", "extend", { closes_at_s: closesAtS });
  await election.callController("replace_frames", { welcome: null });
  onTestFinished(() => election.callController("replace_frames", {}));
  const page = await openDevice(browser, { timezoneId: "UTC" });
  await overrideStatus(page, { has_quorum: false });
  await page.goto(election.allocateVoter().link);
  await waitForHeading(page, QUESTION);
  await page.getByText("The tally servers cannot save ballots at the moment").waitFor();
  const time = new Date(1000 * closesAtS).toISOString().slice(11, 16);
  await expect
    .poll(() => page.locator(".context").innerText(), { timeout: RENDER_TIMEOUT_MS })
    .toMatch(new RegExp(`Closing time: .*${time}|cannot be confirmed`));
});

test("K842: no screen states a closing time while no server is reachable", async () => {
  await election.callController("replace_frames", { welcome: null });
  onTestFinished(() => election.callController("replace_frames", {}));
  const [page, codePage] = await Promise.all([openDevice(browser), openDevice(browser)]);
  for (const item of [page, codePage]) await item.route("**/v1/**", (route) => route.abort());
  const { link } = election.allocateVoter();
  await codePage.goto(link.replace(/#.*/, ""));
  await codePage.getByLabel("Voting code").waitFor();
  await reviewChoice(page, link, 1);
  await clickButton(page, "Cast my ballot");
  await page.locator("[aria-current=step]").waitFor();
  for (const item of [page, codePage]) {
    await item.locator(".context", { hasText: "cannot be confirmed" }).waitFor();
    expect(await item.locator("main").innerText()).not.toContain("Closing time");
  }
  await page.close();
});

test("K749: a cancellation reaches a receipt, the code screen and the final files", async () => {
  const [page, codePage] = await Promise.all([openDevice(browser), openDevice(browser)]);
  const site = await election.publishSite();
  await codePage.goto(site.url);
  await joinLobby(page, election.allocateVoter().link);
  await election.castPythonBallots();
  await waitForHeading(page, SAVED);
  await election.callController("cancel_election", "Wrong question");
  const expectCancelledCodeScreen = async () => {
    await codePage.getByText(`${CANCELLED}.`).waitFor();
    expect(await codePage.locator("main").innerText()).not.toMatch(/closed|Closing time/);
  };
  await expectCancelledCodeScreen();
  await waitForHeading(page, CANCELLED);

  const record = join(election.directory, "record");
  await runRuvera(["export", "--election", election.electionDirectory, "--output", record]);
  const output = join(election.directory, "certificate");
  await runRuvera(["certificate", record, "--output", output, "--site", site.directory]);
  for (const index of SERVER_INDEXES) await election.callController("kill_server", index);
  await codePage.reload();
  await expectCancelledCodeScreen();
  await codePage.getByLabel("Voting code").fill(election.allocateVoter().code);
  await clickButton(codePage, "Continue");
  await waitForHeading(codePage, CANCELLED);
});
