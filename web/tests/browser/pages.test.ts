/** What members see and can do on both pages. Each screen is checked with axe-core. */

import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { decode } from "@msgpack/msgpack";
import { base32crockford } from "@scure/base";
import type { Browser, Page } from "playwright-core";
import { afterAll, beforeAll, describe, expect, onTestFinished, test } from "vitest";
import { getItem } from "../../src/arrays.ts";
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
import { startElection, type TestElection } from "../support/election.ts";
import { runRuvera } from "../support/python.ts";
import { vectors } from "../support/vectors.ts";

const QUESTION = "Should the federation install solar panels on its buildings?";

let browser: Browser;
let election: TestElection;

beforeAll(async () => {
  [browser, election] = await Promise.all([launchBrowser(), startElection(5, 2, 86_400)]);
});
afterAll(() => Promise.all([browser.close(), election.stop()]));

async function pressKeys(page: Page, ...keys: string[]): Promise<void> {
  for (const key of keys) await page.keyboard.press(key);
}

/** Returns each decoded device state in the IndexedDB of `page`. */
async function readStoredStates(page: Page): Promise<unknown[]> {
  const states = await page.evaluate(async () => {
    const awaitRequest = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => {
        request.onsuccess = () => {
          resolve(request.result);
        };
      });
    const database = await awaitRequest(indexedDB.open("ruvera"));
    const rows = await awaitRequest(
      database.transaction("devices").objectStore("devices").getAll(),
    );
    return rows.map((row: { state: { data: Uint8Array } }) => [...row.state.data]);
  });
  return states.map((state) => decode(state));
}

describe("voter page", () => {
  test("a member votes by keyboard alone, then saves, prints, checks and refetches the receipt", async () => {
    const page = await openDevice(browser);
    const voter = election.allocateVoter();
    await page.goto(election.siteUrl);
    await waitForHeading(page, "Enter your voting code");
    await checkScreen(page, "code");
    await pressKeys(page, "Tab");
    await page.keyboard.type(`${voter.code.toLowerCase().replaceAll("-", " ")}\n`);
    await waitForHeading(page, QUESTION);
    await pressKeys(page, "Tab", "Tab", "Enter");
    await page.getByText("Choose an answer to continue.").waitFor();
    await checkScreen(page, "ballot-error");
    await pressKeys(page, "Shift+Tab", "Space");
    await checkScreen(page, "ballot");
    await pressKeys(page, "Tab", "Enter");
    await waitForHeading(page, "Review your choice");
    await checkScreen(page, "review");
    await Promise.all([waitForGateway(page), pressKeys(page, "Tab", "Enter")]);
    await waitForHeading(page, "Your ballot is not saved yet");
    expect(await page.locator(".success").count()).toBe(0);
    await checkScreen(page, "casting");
    await election.castPythonBallots();
    await waitForHeading(page, "Your ballot is saved");
    await checkScreen(page, "saved");

    const facts = await page.locator(".receipt").textContent();
    const receiptPath = await downloadFile(page, "Save receipt");
    expect(
      await runRuvera("receipt", "--election", election.electionDirectory, receiptPath),
    ).toMatch(/valid/);
    await page.emulateMedia({ media: "print" });
    expect(await page.getByRole("button").count()).toBe(0);
    await checkScreen(page, "print");
    expect(await page.locator(".receipt").isVisible()).toBe(true);

    const otherDevice = await openDevice(browser);
    await otherDevice.goto(voter.link);
    await waitForHeading(otherDevice, "You have already voted");
    expect(await otherDevice.locator(".receipt").textContent()).toBe(facts);
    await checkScreen(otherDevice, "already-voted");
    await clickButton(otherDevice, "Finish and clear this page");
    await clickButton(otherDevice, "Check a receipt file");
    await otherDevice.getByLabel("Receipt file").setInputFiles(receiptPath);
    await otherDevice.getByText("This receipt is valid.").waitFor();
    await checkScreen(otherDevice, "check-valid");
    const forgery = (await readFile(receiptPath, "utf8")).replace('"term": ', '"term": 9');
    await otherDevice.getByLabel("Receipt file").setInputFiles({
      name: "receipt.json",
      mimeType: "application/json",
      buffer: Buffer.from(forgery),
    });
    await otherDevice.getByText("not a valid receipt").waitFor();
    await checkScreen(otherDevice, "check-invalid");
  });

  test("the code reaches no server, and the choice is never stored", async () => {
    const page = await openDevice(browser);
    const voter = election.allocateVoter();
    const traffic: (string | Buffer)[] = [];
    page
      .context()
      .on("request", (request) =>
        traffic.push(request.url(), JSON.stringify(request.headers()), request.postData() ?? ""),
      );
    page.on("websocket", (socket) =>
      socket.on("framesent", ({ payload }) => traffic.push(payload)),
    );
    await joinLobby(page, voter.link);
    const fieldNames = [
      "version",
      "manifest_digest",
      "voter_index",
      "attempt_count",
      "is_exposed",
      "cast_digests",
      "attempt",
      "receipt",
    ];
    expect(Object.keys(getItem(await readStoredStates(page), 0) as object)).toEqual(fieldNames);
    await election.castPythonBallots();
    await waitForHeading(page, "Your ballot is saved");

    const sentBytes = Buffer.concat(traffic.map((item) => Buffer.from(item)));
    const characters = voter.code.replaceAll("-", "");
    const secret = Buffer.from(base32crockford.decode(characters.slice(0, 24)).subarray(3));
    expect(sentBytes.includes("deal")).toBe(true);
    expect([voter.code, characters, secret].filter((form) => sentBytes.includes(form))).toEqual([]);
    expect(page.url()).toBe(election.siteUrl);
    expect(await page.locator("body").innerHTML()).not.toMatch(/\bYes\b/);
    expect(await readStoredStates(page)).toMatchObject([{ attempt: null }]);

    await clickButton(page, "Finish and clear this page");
    await waitForHeading(page, "Enter your voting code");
    expect(await page.getByLabel("Voting code").inputValue()).toBe("");
    expect(await readStoredStates(page)).toEqual([]);
    expect(
      await page.evaluate(() => [localStorage.length, sessionStorage.length, document.cookie]),
    ).toEqual([0, 0, ""]);
  });

  test("a typing error and a code of another election each get their own message", async () => {
    const page = await openDevice(browser);
    await page.goto(election.siteUrl);
    await page.getByLabel("Voting code").fill(`2${election.allocateVoter().code.slice(1)}`);
    await clickButton(page, "Continue");
    await page.getByText("This code has a typing error.").waitFor();
    await checkScreen(page, "code-error");
    await page.goto(`${election.siteUrl}#code=${vectors.device.code}`);
    await page.getByText("This code does not belong to this election.").waitFor();
  });

  test.for([
    { reason: "too_few_voters", heading: "Not saved: please vote again", button: "Vote again" },
    { reason: "not_open", heading: "Voting has not opened yet", button: "Try again" },
    { reason: "wrong_election", heading: "No receipt: something went wrong", button: "Try again" },
  ])("the refusal $reason leads back to an empty ballot", async ({ reason, heading, button }) => {
    await election.callController("replace_frames", { waiting: ["refused", reason] });
    onTestFinished(() => election.callController("replace_frames", {}));
    const page = await openDevice(browser);
    await reviewChoice(page, election.allocateVoter().link, 0);
    await clickButton(page, "Cast my ballot");
    await waitForHeading(page, heading);
    await checkScreen(page, reason);
    await clickButton(page, button);
    await waitForHeading(page, QUESTION);
    expect(await page.getByRole("radio", { checked: true }).count()).toBe(0);
  });

  test("a cast that was abandoned long ago is not resumed", async () => {
    const page = await openDevice(browser);
    await reviewChoice(page, election.allocateVoter().link, 0);
    await getItem(page.workers(), 0).evaluate(() => {
      Date.now = () => 0;
    });
    await Promise.all([waitForGateway(page), clickButton(page, "Cast my ballot")]);
    await page.reload();
    await waitForHeading(page, "No receipt: please vote again");
    await checkScreen(page, "no_receipt");
  });

  test("a full disk is reported", async () => {
    const page = await openDevice(browser);
    await reviewChoice(page, election.allocateVoter().link, 0);
    await getItem(page.workers(), 0).evaluate(() => {
      IDBObjectStore.prototype.put = () => {
        throw new DOMException("disk full", "QuotaExceededError");
      };
    });
    await clickButton(page, "Cast my ballot");
    await waitForHeading(page, "This browser cannot store data");
    await checkScreen(page, "storage");
  });

  test("an unsupported browser is reported", async () => {
    const page = await openDevice(browser);
    await page.addInitScript("delete window.Worker");
    await page.goto(election.siteUrl);
    await waitForHeading(page, "This browser cannot encrypt a ballot");
    await checkScreen(page, "unsupported");
  });

  test.for([
    { api: "Ed25519", heading: "This browser cannot encrypt a ballot" },
    { api: "X25519", heading: "This browser cannot encrypt a ballot" },
    { api: "subtle", heading: "This browser cannot encrypt a ballot" },
    { api: "locks", heading: "This browser cannot encrypt a ballot" },
    { api: "indexedDB", heading: "This browser cannot store data" },
  ])("a browser without $api is told so before the ballot", async ({ api, heading }) => {
    const workerPrefix = `
      for (const owner of [WorkerGlobalScope, Crypto, WorkerNavigator]) delete owner.prototype.${api};
      SubtleCrypto.prototype.importKey = new Proxy(SubtleCrypto.prototype.importKey, {
        apply: (importKey, subtle, parameters) => parameters[2] === "${api}"
          ? Promise.reject(new DOMException("", "NotSupportedError"))
          : importKey.apply(subtle, parameters),
      });`;
    const page = await openDevice(browser);
    await page.addInitScript(`Blob = class extends Blob {
      constructor(parts, options) { super([${JSON.stringify(workerPrefix)}, ...parts], options); }
    }`);
    await page.goto(election.allocateVoter().link);
    await waitForHeading(page, heading);
  });

  test("a long question keeps its paragraphs, and long options with markup fit as text", async () => {
    const heading = "¿Amend <b>article 7</b>?";
    const details = "The amendment:\n1. Fees rise by 5 € & stay fixed.\n\n2. هل توافق على التعديل؟";
    const options = ["<img src=x> Yes", `No, see https://example.org/${"a".repeat(80)}`];
    const page = await openDevice(browser);
    await page.route(/\/(status\.html)?$/, async (route) => {
      const response = await route.fetch();
      const body = (await response.text())
        .replace(JSON.stringify(QUESTION), JSON.stringify(`${heading}\n\n${details}\n`))
        .replace('["No", "Yes"]', JSON.stringify(options));
      await route.fulfill({ response, body });
    });
    await page.route("**/v1/**", async (route) => route.fulfill({ response: await route.fetch() }));
    await page.goto(election.allocateVoter().link);
    await page.getByRole("radio").last().check();
    await checkScreen(page, "long-ballot");
    expect(await page.locator(".option").allInnerTexts()).toEqual(options);
    expect(await page.locator("h1, .details").allInnerTexts()).toEqual([heading, details]);
    await clickButton(page, "Review my choice");
    expect(await page.locator("dd").first().innerText()).toContain(details);
    await checkScreen(page, "long-review");
    await page.goto(`${election.siteUrl}status.html`);
    await page.getByText("Voting is open").waitFor();
    expect(await page.locator("h1, .details").allInnerTexts()).toEqual([heading, details]);
    await checkScreen(page, "long-status");
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });

  test("unreachable servers are reported, and a retry keeps the code", async () => {
    const page = await openDevice(browser);
    const loadingChecked = waitForHeading(page, "Opening your ballot").then(() =>
      checkScreen(page, "loading"),
    );
    await page.context().route("**/v1/**", (route) => loadingChecked.then(() => route.abort()));
    await page.goto(election.allocateVoter().link);
    await waitForHeading(page, "The tally servers cannot be reached");
    await checkScreen(page, "unreachable");
    await page.context().unrouteAll();
    await clickButton(page, "Try again");
    await waitForHeading(page, QUESTION);
  });

  test("the page follows the browser's language, and shows markup in a translation as text", async () => {
    const english = await runRuvera("page", "translation");
    const spanish = english
      .replace('"en"', '"es"')
      .replace("English", "Español")
      .replace('"Enter your voting code"', '"<b>Su código</b>"');
    const options: string[] = [];
    for (const [name, content] of Object.entries({ english, spanish })) {
      await writeFile(join(election.directory, name), content);
      options.push("--translation", join(election.directory, name));
    }
    const page = await openDevice(browser, { locale: "es-MX" });
    await page.goto(await election.publishSite(...options));
    await waitForHeading(page, "<b>Su código</b>");
    expect(await page.locator("html").getAttribute("lang")).toBe("es");
    await page.getByRole("link", { name: "English" }).click();
    await waitForHeading(page, "Enter your voting code");
    await checkScreen(page, "languages");
  });
});

describe("status page", () => {
  test("shows the turnout and the servers, and keeps them when the connection is lost", async () => {
    await election.castPythonBallots();
    const ballotCount = (await election.callController<number[][]>("list_subtotals")).flat().length;
    const page = await openDevice(browser);
    await page.goto(`${election.siteUrl}status.html`);
    await page.getByText(`${ballotCount} of 400 members have voted.`).waitFor();
    await page.getByText("5 of 5 online").waitFor();
    expect(await page.getByRole("status").textContent()).toBe("Voting is open");
    expect(await page.getByRole("heading", { name: "Result" }).count()).toBe(0);
    await checkScreen(page, "status-open");
    await page.route("**/v1/**", (route) => route.abort());
    await page.getByText("No tally server answers.").waitFor();
    expect(await page.getByRole("img", { name: "Turnout over time" }).count()).toBe(1);
    await checkScreen(page, "status-unreachable");
  });

  test("shows a minority's status while it still searches for a server with a quorum", async () => {
    const response = await fetch(`${election.siteUrl}servers/0/v1/status`);
    const json = { ...((await response.json()) as object), has_quorum: false };
    const page = await openDevice(browser);
    const minorityShown = page.getByText("Voting is interrupted").waitFor();
    await page.route("**/v1/status", (route) => minorityShown.then(() => route.continue()));
    await page.route("**/v1/status", (route) => route.fulfill({ json }), { times: 1 });
    await page.addInitScript("AbortSignal.timeout = () => new AbortController().signal");
    await page.goto(`${election.siteUrl}status.html`);
    await minorityShown;
    await page.getByText("Voting is open").waitFor();
  });

  test.for([
    {
      name: "preparing",
      label: "Preparing the election key",
      changes: { phase: "key_generation" },
    },
    { name: "scheduled", label: "Voting has not opened yet", changes: { time_s: 0 } },
    { name: "paused", label: "Voting is interrupted", changes: { has_quorum: false } },
    {
      name: "starting",
      label: "Servers are starting",
      changes: { phase: null, has_quorum: false },
    },
    { name: "counting", label: "Voting has closed; counting", changes: { phase: "closed" } },
  ])("shows the state $name with its blocker", async ({ name, label, changes }) => {
    const blocker = "2 of the 3 required servers have answered; start server-2 or server-3";
    const response = await fetch(`${election.siteUrl}servers/0/v1/status`);
    const json = { ...((await response.json()) as object), ...changes, blockers: [blocker] };
    const page = await openDevice(browser);
    await page.route("**/v1/status", (route) => route.fulfill({ json }));
    await page.goto(`${election.siteUrl}status.html`);
    await page.getByText(blocker).waitFor();
    expect(await page.getByRole("status").textContent()).toBe(label);
    await checkScreen(page, `status-${name}`);
  });
});
