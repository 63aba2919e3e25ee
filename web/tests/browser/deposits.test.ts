/** Members who vote alone. */

import { decode } from "@msgpack/msgpack";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test, vi } from "vitest";
import {
  checkScreen,
  clickButton,
  confirmOwner,
  joinLobby,
  openDevice,
  prependWorkerSource,
  readStoredStates,
  reviewChoice,
  waitForGateway,
  waitForHeading,
} from "../support/browser.ts";
import { CLUSTER_SIZE, RESERVE_SIZE, startElection, startSuite } from "../support/election.ts";
import { runRuvera } from "../support/python.ts";

const PYTHON_VOTER_COUNT = 8;
const COUNTED_ELECTION_DURATION_S = 60;
// A lobby seats this many once its oldest ticket is 1 s old. Further voters could be left over.
const MIN_ROSTER_SIZE = 12;
const MOTION_COUNT = 13;
const DEPOSITED = "Your ballot is deposited";
const PENDING = "No receipt yet";

const { browser, election } = await startSuite({ mode: "deposits" });

async function depositChoice(page: Page, link: string): Promise<void> {
  await reviewChoice(page, link, 1);
  await clickButton(page, "Cast my ballot");
  await waitForHeading(page, DEPOSITED);
}

async function depositReferenceBallot(page: Page, link: string, option: number): Promise<void> {
  await page.goto(link);
  for (let index = 0; index < MOTION_COUNT; index++) {
    await page.getByRole("group").nth(index).getByRole("radio").nth(option).check();
  }
  await page.getByLabel(`Candidate ${option}`, { exact: true }).check();
  await clickButton(page, "Review my choices");
  await clickButton(page, "Cast my ballot");
  await waitForHeading(page, DEPOSITED);
}

test("a member deposits the reference ballot, leaves, and gets the receipt in a new profile", async () => {
  const openTab = () => openDevice(browser);
  // Profiles are slow to start, so they start before the election's clock does.
  const [leavingPage, stayingPage, waitingPage, laterPage] = await Promise.all([
    openTab(),
    openTab(),
    openTab(),
    openTab(),
  ]);
  const counted = await startElection({
    ballotType: "reference",
    mode: "deposits",
    durationS: COUNTED_ELECTION_DURATION_S,
  });
  onTestFinished(counted.stop);
  const { url: siteUrl } = await counted.publishSite();
  const voter = counted.allocateVoter(siteUrl);
  await depositReferenceBallot(leavingPage, voter.link, 1);
  const onDialog = vi.fn();
  leavingPage.on("dialog", onDialog);
  await Promise.all([
    leavingPage.waitForEvent("close"),
    leavingPage.close({ runBeforeUnload: true }),
  ]);
  expect(onDialog).not.toHaveBeenCalled();

  await depositReferenceBallot(stayingPage, counted.allocateVoter(siteUrl).link, 2);
  await waitingPage.goto(voter.link);
  await waitForHeading(waitingPage, PENDING);
  const indexes = Array.from({ length: PYTHON_VOTER_COUNT }, () => counted.allocateVoter().index);
  const pythonAnswers = [...Array.from({ length: MOTION_COUNT }, () => [0]), [0]];
  await counted.callController("deposit_ballots", indexes, pythonAnswers);

  await waitForHeading(stayingPage, "Your ballot is saved");
  await waitForHeading(waitingPage, "You have already voted");
  await laterPage.goto(voter.link);
  await waitForHeading(laterPage, "You have already voted");
  expect(await laterPage.locator(".receipt").innerText()).toMatch(/Group size\s+10\n/i);
  const output = await vi.waitFor(
    () => runRuvera(["result", "--election", counted.electionDirectory, "--json"]),
    { timeout: 120_000, interval: 3000 },
  );
  const { questions } = JSON.parse(output) as { questions: { counts: number[] }[] };
  expect(questions.map(({ counts }) => counts.slice(0, 3))).toEqual(
    pythonAnswers.map(() => [PYTHON_VOTER_COUNT, 1, 1]),
  );
  const closedPage = await openTab();
  await closedPage.goto(counted.allocateVoter(siteUrl).link);
  await closedPage.getByText("If you deposited a ballot, it was not counted.").waitFor();
}, 400_000);

test("a deposit survives a reload, a second tab and the clearing of the page", async () => {
  const page = await openDevice(browser);
  const { link, code } = election.allocateVoter();
  await depositChoice(page, link);
  await page.getByText("Your ballot is deposited, and you may leave. It is saved once").waitFor();
  expect(await page.locator(".success").count()).toBe(0);
  await checkScreen(page, "deposited");
  const [state] = (await readStoredStates(page)) as [{ deposit: unknown }];
  expect(state).toMatchObject({ is_exclusive: true, deposit: expect.any(Array) as unknown });

  await page.reload();
  await confirmOwner(page, code);
  await waitForHeading(page, DEPOSITED);
  const secondTab = await page.context().newPage();
  await secondTab.goto(link);
  await secondTab.getByText("Another tab of this browser").waitFor();
  await page.close();
  await waitForHeading(secondTab, DEPOSITED);
  expect(await readStoredStates(secondTab)).toMatchObject([{ deposit: state.deposit }]);

  await clickButton(secondTab, "Finish and clear this page");
  await waitForHeading(secondTab, "Enter your voting code");
  expect(await readStoredStates(secondTab)).toMatchObject([
    { is_exclusive: true, deposit_count: 1, deposit: null, attempt: null, cast_at_s: null },
  ]);
});

test("a returning member learns what the deposit waits for, and that it counts instead", async () => {
  const { link } = election.allocateVoter();
  const [firstPage, page] = await Promise.all([openDevice(browser), openDevice(browser)]);
  await depositChoice(firstPage, link);
  await firstPage.close();
  await page.goto(link);
  await waitForHeading(page, PENDING);
  await page.getByText("waiting for those of other members").waitFor();
  await page.getByText("This ballot cannot be changed or replaced.").waitFor();
  await checkScreen(page, "pending-deposit");

  await clickButton(page, "Vote again");
  const warning = page.getByText("A ballot that you cast now counts only if that one is lost.");
  await warning.waitFor();
  await page.getByRole("radio").first().check();
  await clickButton(page, "Review my choice");
  await waitForHeading(page, "Review your choice");
  expect(await warning.count()).toBe(1);
  await clickButton(page, "Cast my ballot");
  await page.getByText("it counts instead of the one that you have just cast.").waitFor();
  await checkScreen(page, "earlier-deposit");
});

test("a member with a fallback deposit who stays is counted in a peer cluster", async () => {
  const indexes = Array.from({ length: RESERVE_SIZE }, () => election.allocateVoter().index);
  await election.callController("deposit_ballots", indexes, 0);
  await election.callController("hide_slowness");
  const page = await openDevice(browser);
  const voter = election.allocateVoter();
  await depositChoice(page, voter.link);
  expect(await readStoredStates(page)).toMatchObject([{ is_exclusive: false, deposit_count: 1 }]);
  await election.castPythonBallots(MIN_ROSTER_SIZE - 1);
  await waitForHeading(page, "Your ballot is saved");
  expect(await election.countBallots(voter.index)).toBe(1);
});

test("a member with a fallback deposit is in the first cluster of 19 later members", async () => {
  // Those whom the lobby leaves over would join the clusters of other tests.
  const ownElection = await startElection({ mode: "deposits" });
  onTestFinished(ownElection.stop);
  const allocateIndexes = (length: number) =>
    Array.from({ length }, () => ownElection.allocateVoter().index);
  await ownElection.callController("deposit_ballots", allocateIndexes(RESERVE_SIZE), 0);
  await ownElection.callController("hide_slowness");
  const page = await openDevice(browser);
  const voter = ownElection.allocateVoter();
  await depositChoice(page, voter.link);
  expect(await readStoredStates(page)).toMatchObject([{ is_exclusive: false, deposit_count: 1 }]);
  const laterIndexes = allocateIndexes(CLUSTER_SIZE - 1);
  await ownElection.callController("cast_until_counted", laterIndexes, voter.index);
  await waitForHeading(page, "Your ballot is saved");
  const [firstSubtotal] = await ownElection.callController<number[][]>("list_subtotals");
  expect(firstSubtotal).toContain(voter.index);
  expect(await ownElection.countBallots(voter.index)).toBe(1);
});

test("L18: a reloaded page whose cluster excludes it is deposited", async () => {
  const ownElection = await startElection({ mode: "deposits" });
  onTestFinished(ownElection.stop);
  const indexes = Array.from({ length: RESERVE_SIZE }, () => ownElection.allocateVoter().index);
  await ownElection.callController("deposit_ballots", indexes, 0);
  await ownElection.callController("hide_slowness");
  const page = await openDevice(browser);
  // No deal arrives, and no deposit before the exclusion.
  await prependWorkerSource(
    page,
    `const hasTag = (data, tag) => new TextDecoder().decode(data.slice(2)).startsWith(tag);
    self.WebSocket = class extends WebSocket {
      constructor(url) {
        super(url);
        this.addEventListener("message", ({ data }) => {
          self.isExcluded ||= hasTag(data, "excluded");
        });
      }
      send(data) {
        if (self.isExcluded || !(hasTag(data, "deal") || hasTag(data, "deposit"))) super.send(data);
      }
    };`,
  );
  const voter = ownElection.allocateVoter();
  await joinLobby(page, voter.link);
  await Promise.all([waitForGateway(page), page.reload()]);
  await ownElection.castPythonBallots(MIN_ROSTER_SIZE + 2);
  await confirmOwner(page, voter.code);
  await waitForHeading(page, DEPOSITED);
  expect(await readStoredStates(page)).toMatchObject([
    { is_exclusive: false, exposure_count: 1, deposit_count: 1, spare_attempt: null },
  ]);
});

test.for([
  ["every access fails", 'indexedDB.open = () => { throw new Error("unavailable"); };'],
  [
    "the write of the deposit fails",
    `const open = indexedDB.open.bind(indexedDB);
    self.WebSocket = class extends WebSocket {
      send(data) {
        self.isFull ||= new TextDecoder().decode(data).includes("hello");
        super.send(data);
      }
    };
    indexedDB.open = (...parameters) => {
      if (self.isFull) throw new Error("full");
      return open(...parameters);
    };`,
  ],
] as const)("a page deposits without storage if %s", async ([, source]) => {
  const page = await openDevice(browser);
  await prependWorkerSource(page, source);
  const hellos: unknown[][] = [];
  page.on("websocket", (socket) =>
    socket.on("framesent", ({ payload }) => {
      const frame = decode(payload as Buffer) as unknown[];
      if (frame[0] === "hello") hellos.push(frame);
    }),
  );
  await depositChoice(page, election.allocateVoter().link);
  expect(hellos.at(-1)?.at(-3)).toBe("exclusive");
});

test("both pages name the trustees that a deposit waits for", async () => {
  const { link } = election.allocateVoter();
  const [page, statusPage] = await Promise.all([openDevice(browser), openDevice(browser)]);
  const names = await election.callController<string[]>("kill_trustees", [1, 3]);
  await depositChoice(page, link);
  const text = `Deposited ballots are waiting for these trustees: ${names.join(", ")}.`;
  await page.getByText(text).waitFor();
  await statusPage.goto(`${election.siteUrl}status.html`);
  await statusPage.getByText(text).waitFor();
  await statusPage.getByText(/Deposited ballots that have no receipt yet: [1-9]\d*\./).waitFor();
  await checkScreen(statusPage, "status-deposits");
});
