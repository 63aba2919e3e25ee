/** The pages through amendments, the closing time, the grace and the end of the servers. */

import { join } from "node:path";
import { encode } from "@msgpack/msgpack";
import { expect, onTestFinished, test } from "vitest";
import { sleep } from "../../src/client/timers.ts";
import {
  abandonCast,
  checkScreen,
  clickButton,
  downloadFile,
  joinLobby,
  launchBrowser,
  openDevice,
  prependWorkerSource,
  reviewChoice,
  waitForHeading,
} from "../support/browser.ts";
import { startElection } from "../support/election.ts";
import { runRuvera } from "../support/python.ts";

const DURATION_S = 20;
const EXTENSION_S = 60;
const ADDED_VOTER_INDEX = 400;
const NEXT_ELECTION_SOURCE = `self.WebSocket = class {
  static OPEN = 1;
  readyState = 1;
  constructor() {
    setTimeout(() => {
      this.onopen();
      this.onmessage({ data: Uint8Array.of(${encode(["refused", "wrong_election", null]).join()}).buffer });
    });
  }
  close() {}
};`;

test("an added member votes in the grace, and finds the receipt after the servers stop", async () => {
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const openTab = () => openDevice(browser, { timezoneId: "UTC" });
  const [page, latePage, statusPage] = await Promise.all([openTab(), openTab(), openTab()]);
  const [idlePage, failedPage] = await Promise.all([openTab(), openTab()]);
  const election = await startElection({ durationS: DURATION_S });
  onTestFinished(election.stop);
  const closesAtS = election.closesAtS + EXTENSION_S;
  await election.callController("commit_amendment", "extend", { closes_at_s: closesAtS });
  const site = await election.publishSite();
  const grantLink = async (kind: string, voterIndex: number) =>
    `${site.url}#code=${await election.callController<string>("grant_code", kind, voterIndex)}`;
  const addedLink = await grantLink("add", ADDED_VOTER_INDEX);
  const replacedVoter = election.allocateVoter(site.url);
  const lateLink = await grantLink("reissue", replacedVoter.index);
  const clustermates = Array.from({ length: 20 }, () => election.allocateVoter().index);
  await election.callController("open_ballots", clustermates);

  await reviewChoice(idlePage, election.allocateVoter(site.url).link, 1);
  await abandonCast(failedPage, election.allocateVoter(site.url).link);
  const [closedPage, closedLink] = [await openTab(), election.allocateVoter(site.url).link];
  await joinLobby(closedPage, closedLink);
  await closedPage.goto("about:blank");
  await latePage.goto(replacedVoter.link);
  await latePage.getByText("It was revoked or replaced").waitFor();
  await reviewChoice(page, addedLink, 1);
  const closingTime = new Date(1000 * closesAtS).toISOString().slice(11, 16);
  expect(await page.getByText("Closing time").textContent()).toContain(closingTime);
  await statusPage.goto(`${site.url}status.html`);
  await statusPage.getByText("The ballots of 0 of 401 members are in the count.").waitFor();

  await page.getByText("You began in time").waitFor();
  await latePage.goto(lateLink);
  await waitForHeading(latePage, "Voting has closed");
  await clickButton(page, "Cast my ballot");
  expect(await election.callController("cast_open_ballots")).toEqual(
    clustermates.map(() => "saved"),
  );
  await waitForHeading(page, "Your ballot is saved");
  const facts = await page.locator(".receipt").textContent();

  for (const tab of [idlePage, failedPage]) await waitForHeading(tab, "Voting has closed");
  const recordPath = await downloadFile(statusPage, "Download the election record");
  const outputDirectory = join(election.directory, "certificate");
  await runRuvera([
    "certificate",
    recordPath,
    "--output",
    outputDirectory,
    "--site",
    site.directory,
  ]);
  for (const index of [0, 1, 2, 3, 4]) await election.callController("kill_server", index);

  const verifyDownload = async () =>
    runRuvera(["verify", await downloadFile(statusPage, "Download the election record")]);
  expect(await verifyDownload()).toContain('"Yes" has 1 of 33 votes');
  await statusPage.reload();
  await statusPage.getByText("“Yes” has 1 of 33 votes.").waitFor();
  expect(await statusPage.locator(".conduct > div").allTextContents()).toEqual([
    "Extensions of the closing time1",
    "Codes reissued1",
    "Members added1",
    expect.stringContaining("End of the grace period"),
    "Ballots in groups formed after the closing time33",
  ]);
  await statusPage.getByText("This is not a count of late ballots").waitFor();
  expect(await verifyDownload()).toContain('"Yes" has 1 of 33 votes');
  await checkScreen(statusPage, "status-static");
  await statusPage.getByRole("link", { name: "View the certificate" }).click();
  await statusPage.waitForURL("**/final/certificate.html");
  await statusPage.getByText("The motion did not pass").waitFor();

  await latePage.goto(addedLink);
  await waitForHeading(latePage, "You have already voted");
  expect(await latePage.locator(".receipt").textContent()).toBe(facts);
  await prependWorkerSource(closedPage, `Date.now = () => ${1000 * closesAtS};`);
  await closedPage.route("**/final/**", (route) => sleep(500).then(() => route.continue()));
  await closedPage.goto(closedLink);
  const finalText = closedPage.getByText("No ballot has been saved with this code.");
  await finalText.or(closedPage.getByText("No receipt")).first().waitFor();
  expect(await finalText.isVisible()).toBe(true);
  const nextElectionPage = await openTab();
  await prependWorkerSource(nextElectionPage, NEXT_ELECTION_SOURCE);
  await nextElectionPage.route("**/final/**", (route) => sleep(500).then(() => route.continue()));
  await nextElectionPage.goto(addedLink);
  await waitForHeading(nextElectionPage, "You have already voted");
  await latePage.goto(lateLink);
  await latePage.getByText("No ballot has been saved with this code.").waitFor();
  await latePage.goto(replacedVoter.link);
  await latePage.getByText("It was revoked or replaced").waitFor();
  await latePage.getByText(new RegExp(`Voting closed on .*${closingTime}`)).waitFor();
  await checkScreen(latePage, "code-closed");
}, 400_000);
