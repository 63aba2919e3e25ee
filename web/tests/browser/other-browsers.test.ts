/** The built site over HTTPS in Firefox and WebKit. Outside CI, a missing browser is skipped. */

import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { QUESTION, startElection, type TestElection } from "../support/election.ts";
import { clickElement, OTHER_BROWSERS, waitForText } from "../support/other-browsers.ts";

const MOTION_COUNT = 13;
// With the browser's deposit, these fill one set after the close.
const LATER_DEPOSIT_COUNT = 9;
const DURATION_S = 45;
const COUNT_TIMEOUT_MS = 120_000;

let election: TestElection;

beforeAll(async () => {
  election = await startElection();
});
afterAll(() => election.stop());

test.for(OTHER_BROWSERS)(
  "a member votes in $name, with a reload during the cast",
  async ({ name, executablePath, openTab }, context) => {
    context.skip(!executablePath && !process.env.CI, `${name} is not installed`);
    if (!executablePath) throw new Error(`${name} is not installed`);
    const [tab, site] = await Promise.all([openTab(executablePath), election.publishSite()]);
    const voter = election.allocateVoter(site.url);

    await tab.goto(voter.link);
    await waitForText(tab, "h1", QUESTION);
    await clickElement(tab, ".option:last-of-type");
    await clickElement(tab, ".primary");
    await waitForText(tab, "h1", "Review your choice");
    await clickElement(tab, ".primary");
    await waitForText(tab, "[aria-current=step]", "Waiting for other voters");
    await tab.reload();
    await waitForText(tab, "[aria-current=step]", "Waiting for other voters");
    await election.castPythonBallots();
    await waitForText(tab, "h1", "Is this your voting code?");
    await tab.evaluate(`document.querySelector("#suffix").value = "${voter.code.slice(-4)}"`);
    await clickElement(tab, ".primary");
    await waitForText(tab, "h1", "Your ballot is saved");
    expect(await election.countBallots(voter.index)).toBe(1);

    await tab.goto(`${site.url}status.html`);
    await waitForText(tab, "[role=status]", "Voting is open");
    await tab.evaluate("history.back()");
    await waitForText(tab, "h1", "Enter your voting code");
    await tab.goto(`${site.url}?utm_source=mail#code=${voter.code})`);
    await waitForText(tab, "h1", "You have already voted");
  },
);

test.for(OTHER_BROWSERS)(
  "a reference ballot that is deposited in $name is counted while the browser is frozen",
  async ({ name, executablePath, openTab }, context) => {
    context.skip(!executablePath && !process.env.CI, `${name} is not installed`);
    if (!executablePath) throw new Error(`${name} is not installed`);
    // Browsers are slow to start, so they start before the election's clock does.
    const [tab, otherTab] = [await openTab(executablePath), await openTab(executablePath)];
    const meeting = await startElection({
      ballotType: "reference",
      mode: "deposits",
      durationS: DURATION_S,
    });
    onTestFinished(meeting.stop);
    const site = await meeting.publishSite();
    const voter = meeting.allocateVoter(site.url);

    await tab.goto(voter.link);
    await waitForText(tab, "h1", "Your ballot");
    for (let index = 0; index <= MOTION_COUNT; index++) {
      await clickElement(tab, `[name=answer-${index}]`);
    }
    await clickElement(tab, ".primary");
    await waitForText(tab, "h1", "Review your choices");
    await clickElement(tab, ".primary");
    await waitForText(tab, "h1", "Your ballot is deposited");
    await tab.freezeDuring(async () => {
      const indexes = Array.from(
        { length: LATER_DEPOSIT_COUNT },
        () => meeting.allocateVoter().index,
      );
      const answers = Array.from({ length: MOTION_COUNT + 1 }, () => [0]);
      await meeting.callController("deposit_ballots", indexes, answers);
      await expect
        .poll(() => meeting.countBallots(voter.index), { timeout: COUNT_TIMEOUT_MS })
        .toBe(1);
    });
    await waitForText(tab, "h1", "Your ballot is saved");

    await otherTab.goto(voter.link);
    await waitForText(otherTab, "h1", "You have already voted");
  },
);
