/** Seeded actions of two members in two tabs. What each screen said must match the decrypted tally. */

import { createHash } from "node:crypto";
import type { BrowserContext, Page } from "playwright-core";
import { expect, onTestFinished, test, vi } from "vitest";
import { getItem } from "../../src/arrays.ts";
import { sleep } from "../../src/client/timers.ts";
import {
  dropConnections,
  launchBrowser,
  openDevice,
  trackConnections,
} from "../support/browser.ts";
import { CLUSTER_SIZE, startElection, type TestElection } from "../support/election.ts";
import { runRuvera } from "../support/python.ts";

const SEED = process.env.RUVERA_SEED ?? "0";
const DEVICE_COUNT = 4;
const ROUND_COUNT = 2;
const ACTIONS_PER_ROUND = 14;
const OPTION_COUNT = 8;
const DURATION_S = 75;

interface Member extends ReturnType<TestElection["allocateVoter"]> {
  confirmedChoices: Set<number>;
  lastChoice?: number;
  /** For each tab that said "saved", its last choice, or else the member's. */
  savedChoices: Set<number | undefined>;
  hasSeenReceipt: boolean;
}

/** Runs in the page, so that no screen changes between reading and clicking. */
async function operateScreen({ suffix, choice }: { suffix: string; choice: number | null }) {
  const click = async (element?: HTMLElement) => {
    element?.click();
    await new Promise((resolve) => setTimeout(resolve));
  };
  const findButton = (text: string) =>
    [...document.querySelectorAll("button")].find((button) => button.textContent.includes(text));
  const readScreen = () => ({
    heading: document.querySelector("h1")?.textContent,
    shownSuffix: /Code ending in (\w{4})/.exec(document.body.textContent)?.[1],
  });
  const suffixInput = document.querySelector<HTMLInputElement>("#suffix");
  if (suffixInput) suffixInput.value = suffix;
  await click(findButton("Yes, continue"));
  if (suffixInput?.ariaInvalid === "true") await click(findButton("No, enter my own"));
  if (choice === null) return { ...readScreen(), hasCast: false };
  await click(findButton("Vote again"));
  await click(document.querySelectorAll<HTMLElement>("[type=radio]")[choice]);
  await click(findButton("Review my choice"));
  const [screen, castButton] = [readScreen(), findButton("Cast my ballot")];
  await click(castButton);
  return { ...screen, hasCast: castButton !== undefined };
}

/** A browser profile. Its holder opens the own link first, and reads a code only when asked to. */
class SharedDevice {
  readonly #tabs: { page: Page; lastChoice?: number }[] = [];
  #holderIndex = 0;
  #drawCount = 0;

  constructor(
    private readonly context: BrowserContext,
    readonly members: Member[],
  ) {}

  async startRound(): Promise<void> {
    this.#holderIndex = 1 - this.#holderIndex;
    for (const tabIndex of [0, 1]) await this.#replaceTab(tabIndex);
  }

  async runAction(): Promise<void> {
    const tabIndex = this.#drawIndex(2);
    const { page } = getItem(this.#tabs, tabIndex);
    const castBallot = () => this.operateTab(tabIndex, 1 + this.#drawIndex(OPTION_COUNT - 1));
    const actions = [
      ...Array<typeof castBallot>(6).fill(castBallot),
      () => page.reload(),
      () => dropConnections(page, 1000),
      () =>
        page
          .getByText("Continue in this tab")
          .evaluateAll((buttons: HTMLElement[]) => buttons[0]?.click()),
      () => this.#replaceTab(tabIndex),
      () => {
        this.#holderIndex = this.#drawIndex(2);
        return this.#openLink(page);
      },
    ];
    await getItem(actions, this.#drawIndex(actions.length))();
    await sleep(this.#drawIndex(800));
  }

  /** Answers the question about the code, casts `choice` if possible, and records the screen. */
  async operateTab(tabIndex: number, choice: number | null): Promise<void> {
    const [tab, holder] = [getItem(this.#tabs, tabIndex), getItem(this.members, this.#holderIndex)];
    const suffix = holder.code.slice(-4);
    const { heading, shownSuffix, hasCast } = await tab.page.evaluate(operateScreen, {
      suffix,
      choice,
    });
    const isSaved = heading === "Your ballot is saved";
    const hasReceipt = isSaved || heading === "You have already voted";
    if (hasCast || hasReceipt) expect(shownSuffix, heading).toBe(suffix);
    if (hasCast && choice !== null)
      holder.confirmedChoices.add((holder.lastChoice = tab.lastChoice = choice));
    if (isSaved) holder.savedChoices.add(tab.lastChoice ?? holder.lastChoice);
    holder.hasSeenReceipt ||= hasReceipt;
  }

  async #replaceTab(tabIndex: number): Promise<void> {
    const page = await this.context.newPage();
    await this.#tabs[tabIndex]?.page.close();
    this.#tabs[tabIndex] = { page };
    await trackConnections(page);
    await this.#openLink(page);
  }

  async #openLink(page: Page): Promise<void> {
    const { link, code } = getItem(this.members, this.#holderIndex);
    await Promise.all([page.waitForEvent("load"), page.goto(link)]);
    await page.getByText(`Code ending in ${code.slice(-4)}`).waitFor();
    // Two tabs can list the same keys in different orders.
    const expression = "JSON.stringify(Object.entries(localStorage).sort())";
    const readStorage = () => Promise.all(this.#tabs.map((tab) => tab.page.evaluate(expression)));
    await expect.poll(async () => new Set(await readStorage()).size).toBe(1);
  }

  #drawIndex(length: number): number {
    const input = [SEED, getItem(this.members, 0).index, this.#drawCount++].join();
    return createHash("sha256").update(input).digest().readUInt32BE() % length;
  }
}

/** Returns whether one choice from each of `choiceSets` yields exactly `counts`. */
function canYieldCounts([choices, ...choiceSets]: Set<unknown>[], counts: number[]): boolean {
  if (!choices) return counts.every((count) => count === 0);
  return counts.some(
    (count, option) =>
      count > 0 &&
      choices.has(option) &&
      canYieldCounts(
        choiceSets,
        counts.map((item, index) => item - Number(index === option)),
      ),
  );
}

test(`every screen agrees with the tally, with seed ${SEED}`, async () => {
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const pages = await Promise.all(Array.from({ length: DEVICE_COUNT }, () => openDevice(browser)));
  const election = await startElection({ optionCount: OPTION_COUNT, durationS: DURATION_S });
  onTestFinished(election.stop);
  const createMember = (): Member => ({
    ...election.allocateVoter(),
    confirmedChoices: new Set(),
    savedChoices: new Set(),
    hasSeenReceipt: false,
  });
  const devices = pages.map(
    (page) => new SharedDevice(page.context(), [createMember(), createMember()]),
  );

  for (let round = 0; round < ROUND_COUNT; round++) {
    await Promise.all(
      devices.map(async (device) => {
        await device.startRound();
        for (let index = 0; index < ACTIONS_PER_ROUND; index++) await device.runAction();
      }),
    );
    const clustermates = Array.from({ length: CLUSTER_SIZE }, () => election.allocateVoter().index);
    await election.callController("cast_ballots", clustermates, 0);
    await sleep(2000);
    for (const device of devices) for (const index of [0, 1]) await device.operateTab(index, null);
  }

  const result = await vi.waitFor(
    () => runRuvera(["result", "--election", election.electionDirectory, "--json"]),
    { timeout: 300_000, interval: 3000 },
  );
  for (const device of devices) for (const index of [0, 1]) await device.operateTab(index, null);
  const choiceSets = [];
  for (const member of devices.flatMap((device) => device.members)) {
    const ballotCount = await election.countBallots(member.index);
    expect(ballotCount).toBeOneOf(member.hasSeenReceipt ? [1] : [0, 1]);
    expect(member.savedChoices.size).toBeLessThan(2);
    if (ballotCount)
      choiceSets.push(member.savedChoices.size ? member.savedChoices : member.confirmedChoices);
  }
  // Only the clustermates and the reserve vote for option 0.
  const [, ...counts] = (JSON.parse(result) as { counts: number[] }).counts;
  expect(choiceSets).not.toEqual([]);
  expect(choiceSets).toSatisfy(
    (sets: Set<unknown>[]) => canYieldCounts(sets, [0, ...counts]),
    `counts ${counts.join()}`,
  );
}, 600_000);
