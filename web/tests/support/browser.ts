/** Drives Chromium: $RUVERA_CHROMIUM, or `chromium` on PATH. */

import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { decode, encode } from "@msgpack/msgpack";
import axe from "axe-core";
import {
  type Browser,
  type BrowserContext,
  type BrowserContextOptions,
  chromium,
  type Page,
} from "playwright-core";
import { afterEach, expect, onTestFinished } from "vitest";

const VIEWPORTS = { desktop: { width: 1280, height: 800 }, phone: { width: 360, height: 740 } };
const ACTION_TIMEOUT_MS = 120_000;

const openContexts = new Set<BrowserContext>();

// This precedes each onTestFinished. A route handler fails once its server or context is closed.
afterEach(async () => {
  const owners = [...openContexts].flatMap((context) => [context, ...context.pages()]);
  await Promise.allSettled(owners.map((owner) => owner.unrouteAll({ behavior: "ignoreErrors" })));
});

/** Returns the value of the environment variable `variableName`, or the path of `name` on PATH. */
export function findExecutable(variableName: string, name: string): string | undefined {
  const candidates = (process.env.PATH ?? "").split(delimiter).map((path) => join(path, name));
  return process.env[variableName] ?? candidates.find(existsSync);
}

export function launchBrowser(): Promise<Browser> {
  const executablePath = findExecutable("RUVERA_CHROMIUM", "chromium");
  if (!executablePath)
    throw new Error("chromium is not on PATH; install it or set RUVERA_CHROMIUM");
  return chromium.launch({
    executablePath,
    // The test servers have no certificate from a public authority.
    args: ["--disable-gpu", "--ignore-certificate-errors"],
    ignoreDefaultArgs: ["--disable-back-forward-cache"],
  });
}

/** Returns a tab of a new phone-sized profile. An uncaught error or CSP violation fails the test. */
export async function openDevice(
  browser: Browser,
  options: BrowserContextOptions = {},
): Promise<Page> {
  const context = await browser.newContext({
    viewport: VIEWPORTS.phone,
    locale: "en-GB",
    reducedMotion: "reduce",
    ...options,
  });
  openContexts.add(context);
  context.setDefaultTimeout(ACTION_TIMEOUT_MS);
  const errors: string[] = [];
  context.on("weberror", (error) => errors.push(error.error().message));
  const messages: string[] = [];
  context.on("console", (message) => {
    messages.push(message.text());
    if (message.text().includes("Content Security Policy")) errors.push(message.text());
  });
  context.on("dialog", (dialog) => void dialog.accept());
  onTestFinished(async ({ task }) => {
    if (task.result?.state === "fail") {
      for (const page of context.pages())
        console.log(await page.innerText("main", { timeout: 1000 }).catch(String));
      console.log(messages.slice(-10).join("\n"));
    }
    openContexts.delete(context);
    await context.close();
    expect(errors).toEqual([]);
  });
  return context.newPage();
}

export async function waitForHeading(page: Page, name: string): Promise<void> {
  await page.getByRole("heading", { name, exact: true }).waitFor();
}

export async function waitForPhase(page: Page, name: string): Promise<void> {
  await page.locator("[aria-current=step]", { hasText: name }).waitFor();
}

export async function clickButton(page: Page, name: string): Promise<void> {
  await page.getByRole("button", { name }).click();
}

export async function pressKeys(page: Page, ...keys: string[]): Promise<void> {
  for (const key of keys) await page.keyboard.press(key);
}

/** Answers the question that a page asks before it shows a code of an earlier page load. */
export async function confirmOwner(page: Page, code: string): Promise<void> {
  await page.getByLabel("Last four characters").fill(code.slice(-4));
  await clickButton(page, "Yes, continue");
}

/** Opens a personal link and stops at the review of option `choice`. */
export async function reviewChoice(page: Page, link: string, choice: number): Promise<void> {
  await page.goto(link);
  await page.getByRole("radio").nth(choice).check();
  await clickButton(page, "Review my choice");
}

/** Returns the URL of the next WebSocket of `page` that receives a heartbeat for a cast. */
export function waitForGateway(page: Page): Promise<string> {
  return new Promise<string>((resolve) => {
    page.on("websocket", (socket) =>
      socket.on("framereceived", ({ payload }) => {
        if (payload.includes("waiting") && !payload.includes("idle")) resolve(socket.url());
      }),
    );
  });
}

/** Casts option 1, waits in the lobby, and returns the URL of the gateway's WebSocket. */
export async function joinLobby(page: Page, link: string): Promise<string> {
  const gatewayUrl = waitForGateway(page);
  await reviewChoice(page, link, 1);
  await clickButton(page, "Cast my ballot");
  return gatewayUrl;
}

/** Casts a ballot, and reloads the page with a clock that is ten minutes later. */
export async function abandonCast(page: Page, link: string): Promise<void> {
  await joinLobby(page, link);
  await prependWorkerSource(page, "Date.now = () => new Date().getTime() + 600_000;");
  await page.reload();
  await confirmOwner(page, link);
  await waitForHeading(page, "No receipt: please vote again");
}

/** Returns each decoded device state in the IndexedDB of `page`. */
export async function readStoredStates(page: Page): Promise<unknown[]> {
  const states = await page.evaluate(async () => {
    const awaitRequest = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => {
        request.onsuccess = () => {
          resolve(request.result);
        };
      });
    const database = await awaitRequest(indexedDB.open("ruvera-2"));
    const index = database.transaction("revisions").objectStore("revisions").index("key");
    const revisions = await awaitRequest(index.getAll(IDBKeyRange.upperBound("sum-count/")));
    return revisions.map(({ row }: { row?: { state: { data: Uint8Array } | null } }) =>
      row?.state ? [...row.state.data] : null,
    );
  });
  return states.map((state) => state && decode(state));
}

/** Replaces the only device state in the IndexedDB of `page`. */
export async function replaceStoredState(page: Page, state: object): Promise<void> {
  await page.evaluate(`new Promise((resolve) => {
    indexedDB.open("ruvera-2").onsuccess = ({ target }) => {
      const transaction = target.result.transaction("revisions", "readwrite");
      const row = { state: { data: Uint8Array.of(${encode(state).join()}) } };
      transaction.objectStore("revisions").index("key").openCursor().onsuccess = ({ target }) =>
        target.result.update({ ...target.result.value, row });
      transaction.oncomplete = () => resolve();
    };
  })`);
}

/** Runs `source` at the start of every worker of `page`. */
export async function prependWorkerSource(page: Page, source: string): Promise<void> {
  await page.addInitScript(`Blob = class extends Blob {
    constructor(parts, options) { super([${JSON.stringify(source)}, ...parts], options); }
  }`);
}

/** Prepares `page` for `dropConnections`. */
export async function trackConnections(page: Page): Promise<void> {
  await prependWorkerSource(
    page,
    `self.sockets = [];
    self.WebSocket = class extends WebSocket {
      constructor(url) { super(url); sockets.push(this); if (Date.now() < self.onlineAtMs) this.close(); }
    };`,
  );
}

/** Closes the WebSockets of `page`, and those that it opens within `durationMs`. */
export async function dropConnections(page: Page, durationMs: number): Promise<void> {
  const source = `self.onlineAtMs = Date.now() + ${durationMs}; sockets.forEach((item) => item.close())`;
  // A page that is cleared meanwhile terminates its worker.
  await Promise.allSettled(page.workers().map((worker) => worker.evaluate(source)));
}

/** Merges `changes` into the manifest, and `translationChanges` into the translation of each page. */
export async function overrideSiteData(
  page: Page,
  changes: object,
  translationChanges: object = {},
): Promise<void> {
  await page.addInitScript(`JSON.parse = new Proxy(JSON.parse, {
    apply(parse, json, parameters) {
      const value = parse.apply(json, parameters);
      if (value?.translations) {
        Object.assign(value.manifest, ${JSON.stringify(changes)});
        Object.assign(value.translations[0], ${JSON.stringify(translationChanges)});
      }
      return value;
    },
  })`);
}

/** Clicks the link `name`, and returns the path of the downloaded file. */
export async function downloadFile(page: Page, name: string): Promise<string> {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("link", { name }).click(),
  ]);
  return download.path();
}

/**
 * Requires that the current screen passes axe-core in both colour schemes and fits both widths,
 * also at 200% text size. Saves screenshots to $RUVERA_SCREENSHOT_DIRECTORY if it is set.
 */
export async function checkScreen(page: Page, name: string): Promise<void> {
  await page.evaluate(axe.source);
  const variants = [
    ["desktop", "light", 100],
    ["phone", "dark", 200],
    ["phone", "light", 100],
  ] as const;
  for (const [viewport, colorScheme, textPercent] of variants) {
    const label = `${viewport}-${colorScheme}-${name}`;
    await page.setViewportSize(VIEWPORTS[viewport]);
    await page.emulateMedia({ colorScheme });
    await page.evaluate(`document.documentElement.style.fontSize = "${textPercent}%"`);
    const directory = process.env.RUVERA_SCREENSHOT_DIRECTORY;
    if (directory)
      await page.screenshot({
        path: join(directory, `${label}.png`),
        fullPage: true,
        caret: "initial",
      });
    const { violations } = await page.evaluate<axe.AxeResults>("axe.run({ preload: false })");
    expect.soft(violations, label).toEqual([]);
    const contentWidth = await page.evaluate(() => document.documentElement.scrollWidth);
    expect.soft(contentWidth, label).toBeLessThanOrEqual(VIEWPORTS[viewport].width);
  }
}
