/** Every screen of the voter page follows the election's period and times without a reload. */

import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { sleep } from "../../src/client/timers.ts";
import {
  checkScreen,
  joinLobby,
  openDevice,
  reviewChoice,
  waitForHeading,
} from "../support/browser.ts";
import { QUESTION, startElection, startSuite } from "../support/election.ts";

const DURATION_S = 20;
const EXTENSION_S = 7200;

const { browser, election } = await startSuite();

async function waitForClosingTime(page: Page, closesAtS: number): Promise<void> {
  const time = new Date(1000 * closesAtS).toISOString().slice(11, 16);
  await page.getByText(new RegExp(`Closing time: .*${time}`)).waitFor();
}

test("an extension in the grace reaches the code, review, casting and closed screens", async () => {
  const openTab = () => openDevice(browser, { timezoneId: "UTC" });
  const pages = await Promise.all([openTab(), openTab(), openTab(), openTab()]);
  const [codePage, reviewPage, castingPage, latePage] = pages;
  const shortElection = await startElection({ durationS: DURATION_S });
  onTestFinished(shortElection.stop);
  await Promise.all([
    codePage.goto(shortElection.siteUrl),
    reviewChoice(reviewPage, shortElection.allocateVoter().link, 1),
    joinLobby(castingPage, shortElection.allocateVoter().link),
  ]);
  await codePage.getByText("enter your code now to finish").waitFor();
  await latePage.goto(shortElection.allocateVoter().link);
  await waitForHeading(latePage, "Voting has closed");
  await Promise.all(pages.map((page) => page.getByText("Grace period: until about").waitFor()));

  const closesAtS = shortElection.closesAtS + EXTENSION_S;
  await shortElection.callController("commit_amendment", "extend", { closes_at_s: closesAtS });
  await Promise.all(pages.map((page) => waitForClosingTime(page, closesAtS)));
  await waitForHeading(latePage, QUESTION);
  await waitForHeading(reviewPage, "Review your choice");
  for (const page of pages) {
    expect(await page.locator("main").innerText()).not.toMatch(/closed|grace/i);
  }
  await shortElection.castPythonBallots();
  await waitForHeading(castingPage, "Your ballot is saved");
  expect(await castingPage.getByText("Closing time").count()).toBe(0);
});

test("the code screen follows the opening, the grace and its end", async () => {
  const page = await openDevice(browser);
  let changes: object = { period: "before_opening" };
  await page.route("**/v1/status", async (route) => {
    const status = (await (await route.fetch()).json()) as object;
    await route.fulfill({ json: { ...status, ...changes } });
  });
  await page.goto(election.siteUrl);
  await page.getByText("Voting has not opened yet").waitFor();
  // The page must not wait for this interval, which is longer than the rest of the period.
  changes = { refresh_after_s: 600, election_time_s: election.closesAtS - 1 };
  await page.getByText("Voting has not opened yet").waitFor({ state: "detached" });
  changes = { refresh_after_s: 600, period: "grace", remaining_grace_s: 1 };
  await page.getByText("Grace period: until about").waitFor();
  await checkScreen(page, "code-grace");
  changes = { period: "closed" };
  await page.getByText("You can still enter your code to see your receipt").waitFor();
  expect(await page.getByText("Grace period").count()).toBe(0);
});

test.for([
  [false, /cannot be confirmed.*until the election officer resumes/s],
  [true, /Closing time.*without the election officer/s],
] as const)(
  "after a recovery, with the officer waived: %s, the page claims no close and no grace",
  async ([is_officer_waived, expected]) => {
    const page = await openDevice(browser);
    const blocker_details = [{ code: "awaiting_officer", required_server_count: null }];
    const changes = { period: "grace", remaining_grace_s: 60, blocker_details, is_officer_waived };
    await page.route("**/v1/status", async (route) => {
      const status = (await (await route.fetch()).json()) as object;
      await route.fulfill({ json: { ...status, ...changes } });
    });
    await page.goto(election.siteUrl);
    await page.getByText("restored after a fault").waitFor();
    expect(await page.locator("main").innerText()).toMatch(expected);
    expect(await page.locator("main").innerText()).not.toMatch(/Voting (has )?closed|grace/i);
  },
);

test("after a rollback, the page says why no ballot is saved", async () => {
  const page = await openDevice(browser);
  const blocker_details = [{ code: "rollback", required_server_count: null }];
  await page.route("**/v1/status", async (route) => {
    const status = (await (await route.fetch()).json()) as object;
    await route.fulfill({ json: { ...status, period: "grace", blocker_details } });
  });
  await page.goto(election.siteUrl);
  await page.getByText("have lost some of their data").waitFor();
  expect(await page.locator("main").innerText()).not.toMatch(/Voting (has )?closed|grace/i);
});

test("the stated end of the grace ignores the answering server's own clock", async () => {
  const page = await openDevice(browser, { timezoneId: "UTC" });
  const { closesAtS } = election;
  await page.route("**/v1/status", async (route) => {
    const status = (await (await route.fetch()).json()) as object;
    const times = { time_s: closesAtS + 600, election_time_s: closesAtS, remaining_grace_s: 30 };
    await route.fulfill({ json: { ...status, ...times, period: "grace" } });
  });
  await page.goto(election.siteUrl);
  expect(await page.getByText("Grace period: until about").innerText()).toContain(
    new Date(1000 * (closesAtS + 30)).toISOString().slice(11, 16),
  );
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test.for(["grace", "closed"])(
  "servers without a quorum do not end voting with %s",
  async (period) => {
    const page = await openDevice(browser);
    await page.route("**/v1/status", async (route) => {
      const status = (await (await route.fetch()).json()) as object;
      await route.fulfill({ json: { ...status, period, has_quorum: false } });
    });
    await page.goto(election.siteUrl);
    await page.getByText(/cannot be confirmed now|Voting closed/).waitFor();
    expect(await page.locator("main").innerText()).not.toMatch(/closed|grace|Closing time:/);
    await page.unrouteAll({ behavior: "ignoreErrors" });
  },
);

test("a verified extension replaces the unconfirmed close of servers without a quorum", async () => {
  const extendedElection = await startElection();
  onTestFinished(extendedElection.stop);
  const closesAtS = extendedElection.closesAtS + EXTENSION_S;
  const page = await openDevice(browser, { timezoneId: "UTC" });
  const status = (await (
    await fetch(`${extendedElection.siteUrl}servers/0/v1/status`)
  ).json()) as object;
  await page.route("**/v1/status", (route) =>
    route.fulfill({ json: { ...status, period: "grace", has_quorum: false } }),
  );
  await extendedElection.callController("commit_amendment", "extend", { closes_at_s: closesAtS });
  await page.goto(extendedElection.siteUrl);
  await page.getByText("cannot be confirmed now").waitFor();
  await page.getByRole("textbox").fill(extendedElection.allocateVoter().code);
  await page.getByRole("button", { name: "Continue" }).click();
  await waitForHeading(page, QUESTION);
  expect(await page.locator("main").innerText()).not.toContain("cannot be confirmed");
  await waitForClosingTime(page, closesAtS);
});

test("the grace after an extension does not show the end of the first one", async () => {
  const page = await openDevice(browser);
  const shortElection = await startElection({ durationS: DURATION_S });
  onTestFinished(shortElection.stop);
  const { closesAtS } = shortElection;
  await shortElection.callController("commit_amendment", "extend", { closes_at_s: closesAtS + 1 });
  await page.route("**/v1/status", async (route) => {
    const status = (await (await route.fetch()).json()) as object;
    const firstGrace = { period: "grace", closes_at_s: closesAtS, remaining_grace_s: 30 };
    await route.fulfill({ json: { ...status, ...firstGrace } });
  });
  await reviewChoice(page, shortElection.allocateVoter().link, 1);
  await page.getByText("You began in time").waitFor();
  await page.waitForResponse("**/v1/status");
  await sleep(3000); // One poll asks several servers.
  await page.waitForResponse("**/v1/status");
  expect(await page.getByText("Grace period: until").count()).toBe(0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("one server's false status changes nothing for a member with a verified one", async () => {
  await election.callController("replace_frames", { waiting: ["refused", "wrong_election", null] });
  onTestFinished(() => election.callController("replace_frames", {}));
  const page = await openDevice(browser, { timezoneId: "UTC" });
  await page.route("**/v1/status", async (route) => {
    const status = (await (await route.fetch()).json()) as object;
    const closesAtS = election.closesAtS + EXTENSION_S;
    await route.fulfill({ json: { ...status, period: "grace", closes_at_s: closesAtS } });
  });
  await reviewChoice(page, election.allocateVoter().link, 0);
  await page.getByRole("button", { name: "Cast my ballot" }).click();
  await waitForHeading(page, "No receipt: something went wrong");
  await page.waitForResponse("**/v1/status");
  await page.waitForResponse("**/v1/status");
  expect(await page.locator("main").innerText()).not.toMatch(/has passed|grace/i);
  await waitForClosingTime(page, election.closesAtS);
});
