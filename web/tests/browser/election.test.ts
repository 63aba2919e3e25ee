/** A whole election on 12 servers, through the production site and direct TLS connections. */

import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import {
  checkScreen,
  clickButton,
  downloadFile,
  joinLobby,
  launchBrowser,
  openDevice,
  reviewChoice,
  waitForGateway,
  waitForHeading,
} from "../support/browser.ts";
import { CLUSTER_SIZE, startElection } from "../support/election.ts";
import { runRuvera } from "../support/python.ts";

const DURATION_S = 100;

test("browsers vote alone and with Python devices, survive a killed server, and the record verifies", async () => {
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const openTab = () => openDevice(browser);
  // Profiles are slow to start, so they start before the election's clock does.
  const pages = await Promise.all(Array.from({ length: CLUSTER_SIZE }, openTab));
  const [mixedPage, latePage, statusPage] = await Promise.all([openTab(), openTab(), openTab()]);
  const election = await startElection({ serverCount: 12, durationS: DURATION_S });
  onTestFinished(election.stop);
  const { url: siteUrl } = await election.publishSite("--with-key");

  for (const [index, page] of pages.entries()) {
    await reviewChoice(page, election.allocateVoter(siteUrl).link, index < 3 ? 0 : 1);
  }
  await Promise.all(pages.map((page) => clickButton(page, "Cast my ballot")));
  await Promise.all(pages.map((page) => waitForHeading(page, "Your ballot is saved")));

  const mixedVoter = election.allocateVoter(siteUrl);
  const gatewayPort = Number(new URL(await joinLobby(mixedPage, mixedVoter.link)).port);
  const manifestText = await readFile(join(election.electionDirectory, "manifest.json"), "utf8");
  const { servers } = JSON.parse(manifestText) as { servers: { port: number }[] };
  const gatewayIndex = servers.findIndex(({ port }) => port === gatewayPort);
  const reconnection = waitForGateway(mixedPage);
  await election.callController("kill_server", gatewayIndex);
  await reconnection;
  await statusPage.goto(`${siteUrl}status.html`);
  await statusPage.getByText("11 of 12 online").waitFor();
  await election.castPythonBallots();
  await waitForHeading(mixedPage, "Your ballot is saved");

  const [browserCluster, mixedCluster] =
    await election.callController<number[][]>("list_subtotals");
  expect(new Set(browserCluster)).toEqual(new Set(pages.keys()));
  expect(mixedCluster).toContain(mixedVoter.index);
  expect(mixedCluster).toHaveLength(CLUSTER_SIZE + 1);

  await statusPage.waitForTimeout(Math.max(1000 * election.closesAtS - Date.now(), 0));
  await statusPage.getByText("The motion did not pass").waitFor();
  expect(await statusPage.locator(".counts li").allTextContents()).toEqual([
    "No35 (66.0%)",
    "Yes18 (34.0%)",
  ]);
  await checkScreen(statusPage, "status-result");
  const recordPath = await downloadFile(statusPage, "Download the election record");
  expect(await runRuvera(["verify", recordPath])).toContain('"Yes" has 18 of 53 votes');

  await latePage.goto(election.allocateVoter(siteUrl).link);
  await waitForHeading(latePage, "Voting has closed");
  await checkScreen(latePage, "closed");
}, 360_000);
