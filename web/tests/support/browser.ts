/** Drives Chromium: $RUVERA_CHROMIUM, or `chromium` on PATH. */

import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import axe from "axe-core";
import { type Browser, type BrowserContextOptions, chromium, type Page } from "playwright-core";
import { expect, onTestFinished } from "vitest";

const VIEWPORTS = { desktop: { width: 1280, height: 800 }, phone: { width: 360, height: 740 } };
const ACTION_TIMEOUT_MS = 120_000;

export function launchBrowser(): Promise<Browser> {
  const candidates = (process.env.PATH ?? "")
    .split(delimiter)
    .map((path) => join(path, "chromium"));
  const executablePath = process.env.RUVERA_CHROMIUM ?? candidates.find(existsSync);
  if (!executablePath)
    throw new Error("chromium is not on PATH; install it or set RUVERA_CHROMIUM");
  return chromium.launch({ executablePath, args: ["--disable-gpu"] });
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
  context.setDefaultTimeout(ACTION_TIMEOUT_MS);
  const errors: string[] = [];
  context.on("weberror", (error) => errors.push(error.error().message));
  context.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) errors.push(message.text());
  });
  context.on("dialog", (dialog) => void dialog.accept());
  onTestFinished(async () => {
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

/** Opens a personal link and stops at the review of option `choice`. */
export async function reviewChoice(page: Page, link: string, choice: number): Promise<void> {
  await page.goto(link);
  await page.getByRole("radio").nth(choice).check();
  await clickButton(page, "Review my choice");
}

/** Returns the URL of the next WebSocket of `page` that receives a heartbeat. */
export function waitForGateway(page: Page): Promise<string> {
  return new Promise<string>((resolve) => {
    page.on("websocket", (socket) =>
      socket.on("framereceived", ({ payload }) => {
        if (payload.includes("waiting")) resolve(socket.url());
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

/** Clicks the link `name`, and returns the path of the downloaded file. */
export async function downloadFile(page: Page, name: string): Promise<string> {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("link", { name }).click(),
  ]);
  return download.path();
}

/**
 * Requires that the current screen passes axe-core in both colour schemes and fits both widths.
 * Saves screenshots to $RUVERA_SCREENSHOT_DIRECTORY if it is set.
 */
export async function checkScreen(page: Page, name: string): Promise<void> {
  await page.evaluate(axe.source);
  const variants = [
    ["desktop", "light"],
    ["phone", "dark"],
    ["phone", "light"],
  ] as const;
  for (const [viewport, colorScheme] of variants) {
    const label = `${viewport}-${colorScheme}-${name}`;
    await page.setViewportSize(VIEWPORTS[viewport]);
    await page.emulateMedia({ colorScheme });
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
