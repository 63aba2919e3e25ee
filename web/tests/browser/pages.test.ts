/** What members see and can do on the voter page. Each screen is checked with axe-core. */

import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { decode } from "@msgpack/msgpack";
import { base32crockford } from "@scure/base";
import { describe, expect, onTestFinished, test } from "vitest";
import { getItem } from "../../src/arrays.ts";
import {
  abandonCast,
  checkScreen,
  clickButton,
  confirmOwner,
  downloadFile,
  joinLobby,
  openDevice,
  overrideSiteData,
  prependWorkerSource,
  pressKeys,
  readStoredStates,
  reviewChoice,
  waitForGateway,
  waitForHeading,
  waitForPhase,
} from "../support/browser.ts";
import { QUESTION, startSuite } from "../support/election.ts";
import { createQuestion } from "../support/questions.ts";
import { runRuvera } from "../support/python.ts";
import { vectors } from "../support/vectors.ts";

const { browser, election } = await startSuite();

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
    await pressKeys(page, "Tab", "Space");
    expect(await page.locator(".page").innerText()).toMatch(
      /Closing time: .*20\d\d[^]*Need help\? Call 555 0100, or write to <help@example.org>/,
    );
    await checkScreen(page, "ballot");
    await pressKeys(page, "Tab", "Enter");
    await waitForHeading(page, "Review your choice");
    await checkScreen(page, "review");
    await pressKeys(page, "Tab", "Enter");
    await waitForPhase(page, "Waiting for other voters");
    await waitForHeading(page, "Your ballot is not saved yet");
    expect(await page.locator(".success").count()).toBe(0);
    await checkScreen(page, "casting");
    await election.castPythonBallots();
    await waitForHeading(page, "Your ballot is saved");
    await checkScreen(page, "saved");

    const facts = await page.locator(".receipt").textContent();
    const receiptPath = await downloadFile(page, "Save receipt");
    expect(
      await runRuvera(["receipt", "--election", election.electionDirectory, receiptPath]),
    ).toMatch(/valid/);
    await page.emulateMedia({ media: "print" });
    expect(await page.getByRole("button").count()).toBe(0);
    await checkScreen(page, "print");
    expect(await page.locator(".receipt").isVisible()).toBe(true);
    const printout = await page.locator("main").innerText();
    expect(printout).toMatch(/Receipt verified on .*20\d\d/);
    expect(printout).toContain(`open ${election.siteUrl} and enter your voting code`);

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
    const receipt = await readFile(receiptPath, "utf8");
    for (const [content, message] of [
      [receipt.replace('"term": ', '"term": 9'), "damaged or was changed"],
      [getItem(vectors.receipts, 0).file, "belongs to another election"],
      [receipt.slice(0, 300), "damaged or was changed"],
      ['{"name": "invoice"}', "is not a receipt"],
    ] as const) {
      expect(await otherDevice.getByLabel("Receipt file").inputValue()).toBe("");
      await writeFile(receiptPath, content);
      await otherDevice.getByLabel("Receipt file").setInputFiles(receiptPath);
      await otherDevice.getByText(message).waitFor();
    }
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
      "cast_digests",
      "receipt",
      "exposure_count",
      "began_at_s",
      "cast_at_s",
      "attempt",
      "began_in_time",
      "cast_id",
      "receipt_at_s",
      "deposit",
      "deposit_count",
      "is_exclusive",
      "earlier_deposit",
      "preceding_deposit_digest",
      "spare_attempt",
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
    await expect.poll(() => readStoredStates(page)).toEqual([]);

    await clickButton(page, "Finish and clear this page");
    await waitForHeading(page, "Enter your voting code");
    expect(await page.getByLabel("Voting code").inputValue()).toBe("");
    expect(await readStoredStates(page)).toEqual([]);
    expect(
      await page.evaluate(() => [localStorage.length, sessionStorage.length, document.cookie]),
    ).toEqual([0, 0, ""]);
  });

  test("a pasted line opens the ballot, by one connection that also carries the cast", async () => {
    const page = await openDevice(browser);
    await Promise.all([page.waitForResponse("**/v1/status"), page.goto(election.siteUrl)]);
    const urls: string[] = [];
    page.context().on("request", (request) => urls.push(request.url()));
    page.on("websocket", (socket) => urls.push(socket.url()));
    await page
      .getByLabel("Voting code")
      .fill(`Your voting code: \u200e${election.allocateVoter().code}.`);
    await clickButton(page, "Continue");
    await page.getByRole("radio").first().check();
    await clickButton(page, "Review my choice");
    await page.goBack();
    await waitForHeading(page, QUESTION);
    expect(await page.getByRole("radio").first().isChecked()).toBe(true);
    await clickButton(page, "Review my choice");
    const requestCount = urls.length;
    await clickButton(page, "Cast my ballot");
    await waitForPhase(page, "Waiting for other voters");
    expect(urls).toHaveLength(requestCount);
    expect(urls.filter((url) => !/^blob:|icon\.svg$|\/v1\/vote\?/.test(url))).toEqual([]);
  });

  test("a cast sets returnValue, without which Chrome before 119 shows no unload prompt", async () => {
    const page = await openDevice(browser);
    await joinLobby(page, election.allocateVoter().link);
    const returnValue = await page.evaluate(`{
      const event = Object.defineProperty(new Event("beforeunload"), "returnValue", { value: "", writable: true });
      dispatchEvent(event);
      event.returnValue;
    }`);
    expect(returnValue).toBe(true);
  });

  test("a queued voter is told so", async () => {
    await election.callController("replace_frames", {
      waiting: ["waiting", 2000, false, "queued", 2000],
    });
    onTestFinished(() => election.callController("replace_frames", {}));
    const page = await openDevice(browser);
    await joinLobby(page, election.allocateVoter().link);
    await page.getByText("You are in the queue").waitFor();
    await checkScreen(page, "casting-queued");
  });

  test("a browser without the curves and AbortSignal.any votes, and holds a wake lock", async () => {
    const page = await openDevice(browser);
    const removeStatics = "delete AbortSignal.any; delete AbortSignal.timeout;";
    await page.addInitScript(`${removeStatics}
      window.lockCount = 0;
      navigator.wakeLock.request = async () => (lockCount++, { release: () => lockCount-- });`);
    await prependWorkerSource(
      page,
      `${removeStatics}
      SubtleCrypto.prototype.importKey = new Proxy(SubtleCrypto.prototype.importKey, {
        apply: (importKey, subtle, parameters) => /25519/.test(parameters[2])
          ? Promise.reject(new DOMException("", "NotSupportedError"))
          : importKey.apply(subtle, parameters),
      });`,
    );
    await joinLobby(page, election.allocateVoter().link);
    expect(await page.evaluate("lockCount")).toBe(1);
    await page.evaluate('document.dispatchEvent(new Event("visibilitychange"))');
    expect(await page.evaluate("lockCount")).toBe(2);
    await election.castPythonBallots();
    await waitForHeading(page, "Your ballot is saved");
    expect(await page.evaluate("lockCount")).toBe(0);
    await page.getByRole("link", { name: "Status" }).click();
    await page.getByText("Voting is open").waitFor();
  });

  test("a typing error and a code of another election each get their own message", async () => {
    const page = await openDevice(browser);
    await page.goto(election.siteUrl);
    await page.getByLabel("Voting code").fill(`2${election.allocateVoter().code.slice(1)}`);
    await clickButton(page, "Continue");
    await page.getByText("This code has a typing error.").waitFor();
    await checkScreen(page, "code-error");
    await page.goto(`${election.siteUrl}#code=${vectors.device.code}`);
    await page.getByText("This code cannot be used to vote.").waitFor();
  });

  test("a code that is revoked during the cast says that the ballot was not saved", async () => {
    const page = await openDevice(browser);
    const voter = election.allocateVoter();
    await joinLobby(page, voter.link);
    await election.callController("commit_amendment", "revoke", { voter_index: voter.index });
    await waitForHeading(page, "Not saved: this code is no longer valid");
    await checkScreen(page, "revoked");
    await page.goto(voter.link);
    await page.getByText("It was revoked or replaced").waitFor();
    await checkScreen(page, "code-refused");
  });

  test.for(["?url=https%3A%2F%2Fexample.org%2F%23code%3D", "#code%3D"])(
    "a link that a mail filter rewrote to %s opens the ballot, and leaves the address bar",
    async (prefix) => {
      const page = await openDevice(browser);
      await page.goto(election.siteUrl + prefix + election.allocateVoter().code);
      await waitForHeading(page, QUESTION);
      expect(page.url()).toBe(election.siteUrl);
    },
  );

  test.for([
    { reason: "not_open", heading: "Voting has not opened yet", button: "Try again" },
    { reason: "wrong_election", heading: "No receipt: something went wrong", button: "Try again" },
  ])("the refusal $reason leads back to an empty ballot", async ({ reason, heading, button }) => {
    const page = await openDevice(browser);
    await joinLobby(page, election.allocateVoter().link);
    // These servers are open, so their Welcome would replace that refusal with the ballot.
    const withheldFrames = reason === "not_open" ? { welcome: null } : {};
    const waiting = ["refused", reason, null];
    await election.callController("replace_frames", { waiting, ...withheldFrames });
    onTestFinished(() => election.callController("replace_frames", {}));
    await waitForHeading(page, heading);
    await checkScreen(page, reason);
    await clickButton(page, button);
    await waitForHeading(page, QUESTION);
    expect(await page.getByRole("radio", { checked: true }).count()).toBe(0);
  });

  test("a cast that was abandoned long ago is not resumed", async () => {
    const page = await openDevice(browser);
    await abandonCast(page, election.allocateVoter().link);
    await checkScreen(page, "no_receipt");
  });

  test("a full disk leads to a deposit", async () => {
    const page = await openDevice(browser);
    await reviewChoice(page, election.allocateVoter().link, 0);
    await getItem(page.workers(), 0).evaluate(() => {
      IDBObjectStore.prototype.add = () => {
        throw new DOMException("disk full", "QuotaExceededError");
      };
    });
    await clickButton(page, "Cast my ballot");
    await waitForHeading(page, "Your ballot is deposited");
  });

  test("an aborted transaction does not end the cast", async () => {
    const page = await openDevice(browser);
    const gatewayUrl = waitForGateway(page);
    await reviewChoice(page, election.allocateVoter().link, 0);
    await getItem(page.workers(), 0).evaluate(`{
      const { commit } = IDBTransaction.prototype;
      IDBTransaction.prototype.commit = function () {
        if (this.mode !== "readwrite") return commit.call(this);
        IDBTransaction.prototype.commit = commit;
        this.abort();
      };
    }`);
    await clickButton(page, "Cast my ballot");
    await gatewayUrl;
    await waitForHeading(page, "Your ballot is not saved yet");
  });

  test("a tab that freezes inside a write does not block another tab", async () => {
    const [page, voter] = [await openDevice(browser), election.allocateVoter()];
    await reviewChoice(page, voter.link, 0);
    const isFrozen = page.waitForEvent("console", (message) => message.text() === "frozen");
    await getItem(page.workers(), 0).evaluate(`{
      const { addEventListener } = IDBRequest.prototype;
      IDBRequest.prototype.addEventListener = function (type, listener) {
        if (type !== "success" || this.transaction?.mode !== "readwrite")
          return addEventListener.call(this, type, listener);
        addEventListener.call(this, type, () => {
          console.log("frozen");
          for (;;);
        });
      };
    }`);
    await clickButton(page, "Cast my ballot");
    await isFrozen;
    const secondTab = await page.context().newPage();
    await secondTab.goto(voter.link);
    await clickButton(secondTab, "Continue in this tab");
    await secondTab.getByRole("radio").first().waitFor();
  });

  test("stalled storage leads to a deposit, and no join for a cluster is sent", async () => {
    const [page, frames] = [await openDevice(browser), [] as unknown[][]];
    page.on("websocket", (socket) =>
      socket.on("framesent", ({ payload }) => frames.push(decode(payload as Buffer) as unknown[])),
    );
    await reviewChoice(page, election.allocateVoter().link, 0);
    await getItem(page.workers(), 0).evaluate(
      "void (IDBOpenDBRequest.prototype.addEventListener = () => {})",
    );
    await clickButton(page, "Cast my ballot");
    await waitForHeading(page, "Your ballot is deposited");
    const hellos = frames.filter((frame) => frame[0] === "hello");
    expect(hellos.filter((frame) => frame.at(-3) !== "exclusive")).toEqual([]);
  });

  test("blocked site data leaves open whether the member has a receipt", async () => {
    const [page, voter] = [await openDevice(browser), election.allocateVoter()];
    await prependWorkerSource(
      page,
      'navigator.locks.request = () => Promise.reject(new DOMException("", "SecurityError"));',
    );
    await page.goto(voter.link);
    await waitForHeading(page, "This browser cannot store data");
    expect(await page.innerText("main")).toContain("could not confirm whether");
    await checkScreen(page, "storage");
  });

  test.for([
    [
      "a blocked IndexedDB",
      'indexedDB.open = () => { throw new DOMException("", "SecurityError"); };',
    ],
    ["no IndexedDB", "delete WorkerGlobalScope.prototype.indexedDB;"],
  ] as const)("a browser with %s deposits", async ([, source]) => {
    const page = await openDevice(browser);
    await prependWorkerSource(page, source);
    await reviewChoice(page, election.allocateVoter().link, 0);
    await clickButton(page, "Cast my ballot");
    await waitForHeading(page, "Your ballot is deposited");
  });

  test("a member who began in time gets the ballot in an outage after the closing time", async () => {
    const [page, voter] = [await openDevice(browser), election.allocateVoter()];
    await reviewChoice(page, voter.link, 0);
    const clockSource = `Date.now = () => ${1000 * (election.closesAtS + 600)};`;
    await prependWorkerSource(page, `${clockSource} WebSocket = class { close() {} };`);
    await page.reload();
    await confirmOwner(page, voter.code);
    await waitForHeading(page, QUESTION);
  });

  test("a dropped ballot offers no new vote after the close", async () => {
    const [page, voter] = [await openDevice(browser), election.allocateVoter()];
    await joinLobby(page, voter.link);
    await election.castPythonBallots();
    await waitForHeading(page, "Your ballot is saved");
    await page.context().route("**/v1/receipts/*", async (route) => {
      const json = { error: "no_receipt", message: "" };
      await route.fulfill({ response: await route.fetch(), status: 404, json });
    });
    await page.reload();
    await confirmOwner(page, voter.code);
    const button = page.getByRole("button", { name: "Vote again" });
    await button.waitFor();
    await page.route("**/v1/status", async (route) => {
      const status = (await (await route.fetch()).json()) as object;
      await route.fulfill({ json: { ...status, period: "closed" } });
    });
    await button.waitFor({ state: "detached" });
    await waitForHeading(page, "This ballot is not in the count");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.context().unrouteAll({ behavior: "ignoreErrors" });
  });

  test("a reloaded receipt and a receipt file are compared with the ledger", async () => {
    const [page, voter] = [await openDevice(browser), election.allocateVoter()];
    await joinLobby(page, voter.link);
    await election.castPythonBallots();
    const receiptPath = await downloadFile(page, "Save receipt");
    const checkTab = await page.context().newPage();
    await checkTab.goto(`${election.siteUrl}status.html`);
    await checkTab.getByRole("link", { name: "Check a receipt file" }).click();
    await checkTab.getByText("A receipt does not prove whose ballot it is").waitFor();
    const reportStatuses: unknown[] = [];
    await page.context().route("**/v1/checkpoints", async (route) => {
      const response = await route.fetch();
      reportStatuses.push(await response.json());
      await route.fulfill({ response });
    });
    for (const [error, status, heading, verdict] of [
      ["no_receipt", 404, "This ballot is not in the count", "is not in the count"],
      ["no_quorum", 503, "Your receipt could not be checked again", "could not check"],
    ] as const) {
      await page
        .context()
        .route("**/v1/receipts/*", async (route) =>
          route.fulfill({ response: await route.fetch(), status, json: { error, message: "" } }),
        );
      await checkTab.getByLabel("Receipt file").setInputFiles(receiptPath);
      await page.reload();
      await confirmOwner(page, voter.code);
      expect(await page.locator("h1").textContent()).toBe(heading);
      await checkTab.getByText(verdict).waitFor();
      await checkScreen(page, `receipt-${error}`);
    }
    // Both tabs report the denied receipt, whose checkpoint these servers still include.
    await expect.poll(() => reportStatuses.length).toBeGreaterThanOrEqual(2);
    expect(reportStatuses[0]).toEqual({ status: "included" });
    await page.context().unrouteAll({ behavior: "ignoreErrors" });
  });

  test("an unsupported browser is reported", async () => {
    const page = await openDevice(browser);
    await page.addInitScript("delete window.Worker");
    await page.goto(election.siteUrl);
    await waitForHeading(page, "This browser cannot encrypt a ballot");
    await checkScreen(page, "unsupported");
  });

  test.for([
    { api: "subtle", heading: "This browser cannot encrypt a ballot" },
    { api: "locks", heading: "This browser cannot encrypt a ballot" },
  ])("a browser without $api is told so before the ballot", async ({ api, heading }) => {
    const page = await openDevice(browser);
    await prependWorkerSource(
      page,
      `for (const owner of [WorkerGlobalScope, Crypto, WorkerNavigator]) delete owner.prototype.${api};`,
    );
    await page.goto(election.allocateVoter().link);
    await waitForHeading(page, heading);
  });

  test("a long question keeps its paragraphs, and long options with markup fit as text", async () => {
    const heading = "¿Amend <b>article 7</b>?";
    const details = "The amendment:\n1. Fees rise by 5 € & stay fixed.\n\n2. هل توافق على التعديل؟";
    const options = ["<img src=x> Enthaltung", `No, see https://example.org/${"a".repeat(80)}`];
    const page = await openDevice(browser);
    await overrideSiteData(page, {
      questions: [createQuestion({ text: `${heading}\n\n${details}\n`, options })],
    });
    await page.goto(election.allocateVoter().link);
    await page.getByRole("radio").last().check();
    await checkScreen(page, "long-ballot");
    expect(await page.locator(".option").allInnerTexts()).toEqual(options);
    expect(await page.locator("h1, .details").allInnerTexts()).toEqual([heading, details]);
    await page.evaluate('document.documentElement.style.fontSize = "200%"');
    const wordLineCount = await page
      .locator(".option bdi")
      .first()
      .evaluate(({ firstChild }) => {
        const range = new Range();
        range.selectNodeContents(firstChild as Node);
        range.setStart(range.endContainer, "<img src=x> ".length);
        return range.getClientRects().length;
      });
    expect(wordLineCount).toBe(1);
    await clickButton(page, "Review my choice");
    await page.getByText("Read the whole question").click();
    expect(await page.locator("dd").first().innerText()).toContain(details);
    await checkScreen(page, "long-review");
    await page.goto(`${election.siteUrl}status.html`);
    await page.getByText("Voting is open").waitFor();
    await page.getByText("Read the whole question").click();
    expect(await page.locator("h1, .details").allInnerTexts()).toEqual([heading, details]);
    await checkScreen(page, "long-status");
  });

  test("the ballot opens while every server is silent, and its cast is counted once", async () => {
    await election.callController("replace_frames", { welcome: null });
    onTestFinished(() => election.callController("replace_frames", {}));
    const [page, voter] = [await openDevice(browser), election.allocateVoter()];
    await reviewChoice(page, voter.link, 1);
    await clickButton(page, "Cast my ballot");
    await election.callController("replace_frames", {});
    await waitForPhase(page, "Waiting for other voters");
    await election.castPythonBallots();
    await waitForHeading(page, "Your ballot is saved");

    await election.callController("replace_frames", { welcome: null });
    const secondPage = await openDevice(browser);
    await reviewChoice(secondPage, voter.link, 0);
    expect(await secondPage.locator("main").innerText()).not.toContain("not voted");
    await election.callController("replace_frames", {});
    await waitForHeading(secondPage, "You have already voted");
    expect(await election.countBallots(voter.index)).toBe(1);
  });

  test.each([{ closesAtS: 1 }, { opensAtS: 2 ** 32 }])(
    "with %o, silent servers are reported, and the ballot opens once one answers",
    async (times) => {
      await election.callController("replace_frames", { welcome: null });
      onTestFinished(() => election.callController("replace_frames", {}));
      const page = await openDevice(browser);
      await overrideSiteData(page, times);
      await page.route("**/v1/status", (route) => route.abort());
      await page.goto(election.allocateVoter().link);
      await page.getByText("The tally servers are busy or cannot be reached").waitFor();
      await checkScreen(page, "loading");
      await election.callController("replace_frames", {});
      await waitForHeading(page, QUESTION);
    },
  );

  test("the page follows the browser's language, and shows markup in a translation as text", async () => {
    const english = await runRuvera(["page", "translation"]);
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
    await page.goto((await election.publishSite(...options)).url);
    await waitForHeading(page, "<b>Su código</b>");
    expect(await page.locator("html").getAttribute("lang")).toBe("es");
    await page.getByRole("link", { name: "English" }).click();
    await waitForHeading(page, "Enter your voting code");
    await checkScreen(page, "languages");
  });

  test("the page prefers a translation in the script of the browser's language", async () => {
    const english = await runRuvera(["page", "translation"]);
    const options: string[] = [];
    for (const language of ["zh-Hans", "zh-Hant"]) {
      await writeFile(join(election.directory, language), english.replace('"en"', `"${language}"`));
      options.push("--translation", join(election.directory, language));
    }
    const page = await openDevice(browser, { locale: "zh-TW" });
    await page.goto(`${(await election.publishSite(...options)).url}?lang=@`);
    await waitForHeading(page, "Enter your voting code");
    expect(await page.locator("html").getAttribute("lang")).toBe("zh-Hant");
  });
});
