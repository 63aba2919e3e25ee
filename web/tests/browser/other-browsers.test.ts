/** The built site over HTTPS in Firefox and WebKit. Outside CI, a missing browser is skipped. */

import { afterAll, beforeAll, expect, test } from "vitest";
import { QUESTION, startElection, type TestElection } from "../support/election.ts";
import { OTHER_BROWSERS } from "../support/other-browsers.ts";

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
    const waitForText = (selector: string, text: string) =>
      expect
        .poll(() => tab.evaluate(`document.querySelector("${selector}")?.textContent`))
        .toBe(text);
    const clickElement = (selector: string) =>
      tab.evaluate(`document.querySelector("${selector}").click()`);
    const voter = election.allocateVoter(site.url);

    await tab.goto(voter.link);
    await waitForText("h1", QUESTION);
    await clickElement(".option:last-of-type");
    await clickElement(".primary");
    await waitForText("h1", "Review your choice");
    await clickElement(".primary");
    await waitForText("[aria-current=step]", "Waiting for other voters");
    await tab.reload();
    await waitForText("[aria-current=step]", "Waiting for other voters");
    await election.castPythonBallots();
    await waitForText("h1", "Is this your voting code?");
    await tab.evaluate(`document.querySelector("#suffix").value = "${voter.code.slice(-4)}"`);
    await clickElement(".primary");
    await waitForText("h1", "Your ballot is saved");
    expect(await election.countBallots(voter.index)).toBe(1);

    await tab.goto(`${site.url}status.html`);
    await waitForText("[role=status]", "Voting is open");
    await tab.evaluate("history.back()");
    await waitForText("h1", "Enter your voting code");
    await tab.goto(`${site.url}?utm_source=mail#code=${voter.code})`);
    await waitForText("h1", "You have already voted");
  },
);
