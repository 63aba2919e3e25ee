/** A cast survives a reload, a second tab, a suspended page and an unresponsive server. */

import type { Page } from "playwright-core";
import { afterEach, expect, test } from "vitest";
import {
  checkScreen,
  clickButton,
  confirmOwner,
  dropConnections,
  joinLobby,
  openDevice,
  prependWorkerSource,
  readStoredStates,
  replaceStoredState,
  reviewChoice,
  trackConnections,
  waitForGateway,
  waitForHeading,
  waitForPhase,
} from "../support/browser.ts";
import { startSuite } from "../support/election.ts";

const { browser, election } = await startSuite({ optionCount: 3 });

afterEach(() => election.callController("replace_frames", {}));

async function startCast() {
  const page = await openDevice(browser);
  const voter = election.allocateVoter();
  return { page, voter, gatewayUrl: await joinLobby(page, voter.link) };
}

async function expectCountedOnce(page: Page, voterIndex: number): Promise<void> {
  await waitForHeading(page, "Your ballot is saved");
  expect(await election.countBallots(voterIndex)).toBe(1);
}

test("a reload in the lobby resumes the cast", async () => {
  const { page, voter } = await startCast();
  await Promise.all([waitForGateway(page), page.reload()]);
  await election.castPythonBallots();
  await confirmOwner(page, voter.code);
  await expectCountedOnce(page, voter.index);
  await page.reload();
  await confirmOwner(page, voter.code);
  await waitForHeading(page, "Your ballot is saved");
});

test.for([
  { phase: "Combining encrypted ballots", lostFrames: { proposal: null, counted: null } },
  { phase: "Waiting for your receipt", lostFrames: { counted: null } },
])("a reload at $phase ends with the receipt of the same ballot", async ({ phase, lostFrames }) => {
  await election.callController("replace_frames", lostFrames);
  const { page, voter } = await startCast();
  await Promise.all([election.castPythonBallots(), waitForPhase(page, phase)]);
  await waitForHeading(page, "Your ballot is not saved yet");
  await page.reload();
  await confirmOwner(page, voter.code);
  await expectCountedOnce(page, voter.index);
});

test("the member's link, opened again during the cast, still ends with the tab's own ballot", async () => {
  const { page, voter } = await startCast();
  await Promise.all([page.waitForEvent("load"), page.goto(voter.link)]);
  await waitForPhase(page, "Waiting for other voters");
  await election.castPythonBallots();
  await page.getByRole("link", { name: "Save receipt" }).waitFor();
  expect(await page.getByRole("heading").textContent()).toBe("Your ballot is saved");
});

test("a second tab opens no connection, and shows the first tab's receipt", async () => {
  const { page, voter } = await startCast();
  const secondTab = await page.context().newPage();
  const sockets: unknown[] = [];
  secondTab.on("websocket", (socket) => sockets.push(socket));
  await secondTab.goto(voter.link);
  await secondTab.getByText("Waiting for the other tab").waitFor();
  await checkScreen(secondTab, "other-tab");
  await election.castPythonBallots();
  await expectCountedOnce(page, voter.index);
  await waitForHeading(secondTab, "Your ballot is saved");
  expect(sockets).toEqual([]);
});

test("a second tab says to vote again once the first tab's cast has failed in an outage", async () => {
  const { page, voter } = await startCast();
  const secondTab = await page.context().newPage();
  await secondTab.goto(voter.link);
  await secondTab.getByText("Waiting for the other tab").waitFor();
  await election.callController("replace_frames", { welcome: null });
  await page.workers()[0]?.evaluate("void (performance.now = () => 1e9)");
  await waitForHeading(secondTab, "No receipt: please vote again");
});

test("a second tab takes over once the first tab has missed the cast's deadline", async () => {
  const { page, voter } = await startCast();
  await waitForPhase(page, "Waiting for other voters");
  const [state] = (await readStoredStates(page)) as [{ cast_at_s: number }];
  const secondTab = await page.context().newPage();
  await prependWorkerSource(secondTab, `Date.now = () => ${1000 * (state.cast_at_s + 287)};`);
  await secondTab.goto(voter.link);
  await waitForHeading(secondTab, "No receipt: please vote again");
});

test("K267: a tab that opens after the cast's deadline takes over, and is not taken over again", async () => {
  const page = await openDevice(browser);
  const secondTab = await page.context().newPage();
  const source = `self.takeoverCount = 0;
    navigator.locks.request = new Proxy(navigator.locks.request, {
      apply: (request, locks, args) => {
        if (args[1].steal) takeoverCount += 1;
        return request.apply(locks, args);
      },
    });`;
  await Promise.all([page, secondTab].map((tab) => prependWorkerSource(tab, source)));
  const { link } = election.allocateVoter();
  await joinLobby(page, link);
  // Both tabs then read an expired cast, which the first one's own clock does not end.
  const [state] = (await readStoredStates(page)) as [{ cast_at_s: number }];
  await replaceStoredState(page, { ...state, cast_at_s: state.cast_at_s - 292 });
  await secondTab.goto(link);
  await waitForHeading(secondTab, "No receipt: please vote again");
  await waitForHeading(page, "No receipt: please vote again");
  const counts = [page, secondTab].map(async (tab) => tab.workers()[0]?.evaluate("takeoverCount"));
  expect(await Promise.all(counts)).toEqual([0, 1]);
});

test("the ballot replaces the refusal of a cast from before the opening", async () => {
  const { page } = await startCast();
  const waiting = ["refused", "not_open", null];
  await election.callController("replace_frames", { waiting, welcome: null });
  await waitForHeading(page, "Voting has not opened yet");
  await election.callController("replace_frames", {});
  await page.getByRole("radio").first().waitFor();
});

test("a second tab takes over on request, and the first continues when the second closes", async () => {
  const { page, voter } = await startCast();
  const secondTab = await page.context().newPage();
  await secondTab.goto(voter.link);
  await Promise.all([waitForGateway(secondTab), clickButton(secondTab, "Continue in this tab")]);
  await page.getByText("Waiting for the other tab").waitFor();
  await Promise.all([waitForGateway(page), secondTab.close()]);
  await election.castPythonBallots();
  await expectCountedOnce(page, voter.index);
});

test("a tab whose choice another tab replaced does not call the ballot its own", async () => {
  const page = await openDevice(browser);
  const secondTab = await page.context().newPage();
  const voter = election.allocateVoter();
  const secondGateway = waitForGateway(secondTab);
  await reviewChoice(secondTab, voter.link, 2);
  await joinLobby(page, voter.link);
  await clickButton(secondTab, "Cast my ballot");
  await Promise.all([secondGateway, clickButton(secondTab, "Continue in this tab")]);
  await election.castPythonBallots();
  await expectCountedOnce(secondTab, voter.index);
  await page.getByRole("link", { name: "Save receipt" }).waitFor();
  expect(await page.getByRole("heading").textContent()).toBe("You have already voted");
  await page.getByText("The ballot that you cast last here does not count").waitFor();
});

async function startWaitingCast() {
  const page = await openDevice(browser);
  const [secondTab, voter] = [await page.context().newPage(), election.allocateVoter()];
  await trackConnections(secondTab);
  await reviewChoice(secondTab, voter.link, 2);
  await joinLobby(page, voter.link);
  await clickButton(secondTab, "Cast my ballot");
  await secondTab.getByText("Waiting for the other tab").waitFor();
  return { secondTab, voter };
}

test("a tab that is reloaded while its choice waits does not call the other tab's its own", async () => {
  const { secondTab, voter } = await startWaitingCast();
  await secondTab.reload();
  await secondTab.getByText("Waiting for the other tab").waitFor();
  await election.castPythonBallots();
  await confirmOwner(secondTab, voter.code);
  expect(await secondTab.getByRole("heading").textContent()).toBe("You have already voted");
});

test("a reconnection does not show the ballot while a choice waits", async () => {
  const { secondTab } = await startWaitingCast();
  await dropConnections(secondTab, 0);
  await secondTab.waitForTimeout(5000);
  expect(await secondTab.getByRole("heading").textContent()).toBe("Your ballot is not saved yet");
});

test("a page that is suspended while its cluster runs votes in the next one", async () => {
  const { page, voter } = await startCast();
  const session = await browser.newBrowserCDPSession();
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  const renderers = processInfo.filter(({ type }) => type === "renderer");
  for (const { id } of renderers) process.kill(id, "SIGSTOP");
  try {
    await election.castPythonBallots();
  } finally {
    for (const { id } of renderers) process.kill(id, "SIGCONT");
  }
  await waitForHeading(page, "Your ballot is not saved yet");
  await page.getByText("waiting for a group of at least ten").waitFor();
  await checkScreen(page, "casting-slow");
  await election.castPythonBallots();
  await expectCountedOnce(page, voter.index);
});

test("the page leaves a gateway that stops responding", async () => {
  const { page, voter, gatewayUrl } = await startCast();
  const gatewayIndex = Number(/servers\/(\d+)/.exec(gatewayUrl)?.[1]);
  const reconnection = waitForGateway(page);
  await election.callController("set_paused", gatewayIndex, true);
  expect(await reconnection).not.toBe(gatewayUrl);
  await election.castPythonBallots();
  await expectCountedOnce(page, voter.index);
  await election.callController("set_paused", gatewayIndex, false);
});
