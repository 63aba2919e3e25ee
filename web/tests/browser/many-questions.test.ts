/** Ballots with many questions, and questions with several selections. */

import type { Locator, Page } from "playwright-core";
import { expect, onTestFinished, test, vi } from "vitest";
import {
  checkScreen,
  clickButton,
  openDevice,
  overrideSiteData,
  pressKeys,
  waitForHeading,
  waitForPhase,
} from "../support/browser.ts";
import { CLUSTER_SIZE, RESERVE_SIZE, startElection, startSuite } from "../support/election.ts";
import { runRuvera } from "../support/python.ts";
import { createQuestion } from "../support/questions.ts";

const MOTION_COUNT = 13;
const CANDIDATE_COUNT = 26;
const COUNTED_ELECTION_DURATION_S = 45;
const MOTION_OPTIONS = ["For", "Against", "Abstain"];

const { browser, election } = await startSuite({ ballotType: "reference" });

function getQuestion(page: Page, index: number): Locator {
  return page.getByRole("group").nth(index);
}

function getCandidate(page: Page, index: number): Locator {
  return page.getByLabel(`Candidate ${index}`, { exact: true });
}

async function openBallot(link: string, options?: Parameters<typeof openDevice>[1]): Promise<Page> {
  const page = await openDevice(browser, options);
  await page.goto(link);
  await page.getByRole("group").first().waitFor();
  return page;
}

test("reference ballots from browsers and from Python devices are counted exactly", async () => {
  const countedElection = await startElection({
    ballotType: "reference",
    durationS: COUNTED_ELECTION_DURATION_S,
  });
  onTestFinished(countedElection.stop);
  const createAnswers = (offset: number, candidates: number[]) => [
    ...Array.from({ length: MOTION_COUNT }, (_, index) => [(index + offset) % 3]),
    candidates,
  ];
  const browserBallots = [createAnswers(1, [0, 3, 4, 11, 17, 24, 25]), createAnswers(2, [])];
  const pythonBallot = createAnswers(0, [3, 9]);
  const pages = await Promise.all(
    browserBallots.map(async (answers) => {
      const page = await openBallot(countedElection.allocateVoter().link);
      for (const [index, [option = 0]] of answers.slice(0, MOTION_COUNT).entries()) {
        await getQuestion(page, index).getByRole("radio").nth(option).check();
      }
      for (const index of answers[MOTION_COUNT] ?? []) await getCandidate(page, index).check();
      await clickButton(page, "Review my choices");
      await clickButton(page, "Cast my ballot");
      await waitForPhase(page, "Waiting for other voters");
      return page;
    }),
  );
  const indexes = Array.from({ length: CLUSTER_SIZE }, () => countedElection.allocateVoter().index);
  await countedElection.callController("cast_ballots", indexes, pythonBallot);
  for (const page of pages) await waitForHeading(page, "Your ballot is saved");
  for (const page of pages.slice(0, 1)) await checkScreen(page, "many-saved");

  const output = await vi.waitFor(
    () => runRuvera(["result", "--election", countedElection.electionDirectory, "--json"]),
    { timeout: 300_000, interval: 3000 },
  );
  const reserve = Array.from({ length: RESERVE_SIZE }, () => pythonBallot.map(() => [0]));
  const ballots = [...browserBallots, ...indexes.map(() => pythonBallot), ...reserve];
  const expectedCounts = pythonBallot.map((_, questionIndex) =>
    Array.from(
      { length: questionIndex < MOTION_COUNT ? MOTION_OPTIONS.length : CANDIDATE_COUNT },
      (_, option) => ballots.filter((answers) => answers[questionIndex]?.includes(option)).length,
    ),
  );
  const { questions } = JSON.parse(output) as { questions: { counts: number[] }[] };
  expect(questions.map(({ counts }) => counts)).toEqual(expectedCounts);
}, 400_000);

test("a member completes, reviews and corrects the reference ballot by keyboard alone", async () => {
  const page = await openBallot(election.allocateVoter().link);
  const readFocus = () => page.evaluate(() => document.activeElement?.textContent);
  expect(await page.locator(".brand").innerText()).toBe("Riverside <Housing> Cooperative");
  // The link of the first explanation, and then one stop for each motion. The third stays empty.
  await pressKeys(page, "Tab");
  for (let index = 0; index < MOTION_COUNT; index++) {
    await pressKeys(page, "Tab", ...(index === 2 ? [] : ["ArrowDown"]));
  }
  for (let index = 0; index < 6; index++) await pressKeys(page, "Tab", "Space");
  await page.getByText("Selected: 6. Remaining: 1.").waitFor();
  await pressKeys(page, "Tab", "Space");
  await page.getByText("Selected: 7. To choose another, deselect one.").waitFor();
  expect(await page.getByRole("checkbox", { disabled: true }).count()).toBe(CANDIDATE_COUNT - 7);
  const candidates = await page.locator(".option:has([type=checkbox]:checked)").allInnerTexts();

  await pressKeys(page, "Tab", "Enter");
  await expect.poll(readFocus).toBe("Question 3 of 14 Should motion 3 be adopted?");
  expect(await page.locator(".error:not(:empty)").allInnerTexts()).toEqual([
    "Choose an answer to continue.",
    "Questions that still need an answer: 3",
  ]);
  await checkScreen(page, "many-ballot");
  await pressKeys(page, "Tab", "Space", "Enter");
  await waitForHeading(page, "Review your choices");
  await pressKeys(page, "Tab", "Tab", "Enter");
  await expect.poll(readFocus).toBe("Question 2 of 14 Should motion 2 be adopted?");
  await pressKeys(page, "Tab", "ArrowDown", "Enter");
  await waitForHeading(page, "Review your choices");
  expect(await page.locator(".choice").allInnerTexts()).toEqual([
    ...["Against", "Abstain", "For"],
    ...Array<string>(MOTION_COUNT - 3).fill("Against"),
    ...candidates,
  ]);
  await checkScreen(page, "many-review");
});

test("the order of candidates is stable for a member, and differs between members", async () => {
  const [voter, otherVoter] = [election.allocateVoter(), election.allocateVoter()];
  const [order, repeatedOrder, otherOrder] = await Promise.all(
    [voter, voter, otherVoter].map(async ({ link }) =>
      getQuestion(await openBallot(link), MOTION_COUNT)
        .locator(".option")
        .allInnerTexts(),
    ),
  );
  expect(new Set(order).size).toBe(CANDIDATE_COUNT);
  expect(repeatedOrder).toEqual(order);
  expect(otherOrder).not.toEqual(order);
});

test("an explanation has paragraphs and https links, and each question has its own language", async () => {
  const page = await openBallot(election.allocateVoter().link);
  expect(await page.locator(".details p").allInnerTexts()).toEqual([
    "The board proposes <b>no</b> change of the fees.",
    "Read the annual report, not http://example.org.",
  ]);
  expect(await page.locator(".details *:not(p)").evaluate((link) => link.outerHTML)).toBe(
    '<a href="https://example.org/report?year=2026&amp;lang=en" target="_blank" rel="noreferrer">annual report</a>',
  );
  const swedishPage = await openBallot(election.allocateVoter().link, { locale: "sv-SE" });
  await swedishPage.locator("[lang=sv]").getByText("Ska motion 13 antas?").waitFor();
  await swedishPage.locator("[lang=en]").getByText("Who should serve on the board?").waitFor();
  await waitForHeading(swedishPage, "Din röstsedel");
  await swedishPage.getByText("maskinöversatta").waitFor();
  expect(await page.getByText("machine-translated").count()).toBe(0);
  expect(await swedishPage.locator(".languages a").allInnerTexts()).toEqual(["English", "Svenska"]);
  await checkScreen(swedishPage, "many-swedish");
});

test("an exclusive option replaces the others, and too few selections are refused", async () => {
  const page = await openDevice(browser);
  const question = createQuestion(
    { options: ["None of the above", "Ana", "Bo", "Chen", "Dara", "Blank"] },
    { minChoices: 2, maxChoices: 3, exclusiveOptions: [0, 5] },
  );
  await overrideSiteData(page, { questions: [question] });
  await page.goto(election.allocateVoter().link);
  const readSelection = () => page.locator(".option:has(:checked)").allInnerTexts();
  await page.getByText("Choose at least 2 and at most 3.").waitFor();
  expect((await page.locator(".option").allInnerTexts()).slice(-2)).toEqual([
    "None of the above",
    "Blank",
  ]);
  for (const name of ["Ana", "Bo", "Chen", "None of the above"])
    await page.getByLabel(name, { exact: true }).check();
  expect(await readSelection()).toEqual(["None of the above"]);
  await page.getByLabel("Dara").check();
  expect(await readSelection()).toEqual(["Dara"]);
  await clickButton(page, "Review my choices");
  await page.getByText("Choose at least 2 to continue.").waitFor();
  await checkScreen(page, "exclusive-ballot");
  await page.getByLabel("Blank").check();
  await clickButton(page, "Review my choices");
  expect(await page.locator(".choice").allInnerTexts()).toEqual(["Blank"]);
});

test("the second tap of a double tap cannot cast, even if the browser counts it as a first", async () => {
  const page = await openDevice(browser);
  await overrideSiteData(page, { questions: [createQuestion({})] });
  await page.goto(election.allocateVoter().link);
  await page.getByRole("radio").first().check();
  // Runs in the page, so that the interval does not depend on the machine's load.
  const heading = await page.evaluate(async () => {
    for (let index = 0; index < 2; index++) {
      const tap = new MouseEvent("click", { detail: 1, bubbles: true, cancelable: true });
      document.querySelector(".primary")?.dispatchEvent(tap);
      await new Promise((resolve) => setTimeout(resolve));
    }
    return document.querySelector("h1")?.textContent;
  });
  expect(heading).toBe("Review your choice");
});

test("the second tap of a double tap reaches no control of the next screen", async () => {
  const page = await openDevice(browser);
  await overrideSiteData(page, { questions: [createQuestion({})] });
  await page.goto(election.allocateVoter().link);
  await page.getByRole("radio").first().check();
  // Runs in the page, so that the interval does not depend on the machine's load.
  const listTappableControls = () =>
    page.evaluate(async () => {
      document.querySelector<HTMLElement>(".primary")?.click();
      await new Promise((resolve) => setTimeout(resolve));
      const isTappable = (control: Element) => {
        control.scrollIntoView({ block: "center" });
        const { x, y, width, height } = control.getBoundingClientRect();
        return control.contains(document.elementFromPoint(x + width / 2, y + height / 2));
      };
      return [...document.querySelectorAll("a, button")]
        .filter(isTappable)
        .map((control) => control.textContent);
    });
  expect(await listTappableControls()).toEqual([]);
  await page.getByRole("button", { name: "Cast my ballot" }).click({ trial: true });
  expect(await listTappableControls()).toEqual([]);
  await waitForHeading(page, "Your ballot is not saved yet");
  await page.getByRole("link", { name: "Status" }).click({ trial: true });
});
