/** Drives stock Firefox by WebDriver BiDi, and WebKitGTK by classic WebDriver. */

import { execFileSync, spawn } from "node:child_process";
import { createServer } from "node:net";
import { launch } from "puppeteer-core";
import { expect, onTestFinished, vi } from "vitest";
import { findExecutable } from "./browser.ts";
import { listenOnLoopback } from "./static-host.ts";

const START_TIMEOUT_MS = 60_000;

/** One tab, which closes when the test ends. */
export interface Tab {
  goto(url: string): Promise<unknown>;
  reload(): Promise<unknown>;
  evaluate(expression: string): Promise<unknown>;
  /** Stops every process of the browser, as a locked phone does, until `task` ends. */
  freezeDuring(task: () => Promise<unknown>): Promise<void>;
}

/** Returns `processId` and the IDs of its descendants. */
function listProcessTree(processId: number): number[] {
  const rows = execFileSync("ps", ["-eo", "pid=,ppid="], { encoding: "utf8" }).trim().split("\n");
  const pairs = rows.map((row) => row.trim().split(/\s+/).map(Number) as [number, number]);
  const listTree = (rootId: number): number[] => [
    rootId,
    ...pairs.flatMap(([childId, parentId]) => (parentId === rootId ? listTree(childId) : [])),
  ];
  return listTree(processId);
}

async function freezeProcessTree(processId: number, task: () => Promise<unknown>): Promise<void> {
  const processIds = listProcessTree(processId);
  const sendSignal = (signal: NodeJS.Signals) => {
    for (const id of processIds) {
      try {
        process.kill(id, signal);
      } catch {
        // The process has exited.
      }
    }
  };
  sendSignal("SIGSTOP");
  try {
    await task();
  } finally {
    sendSignal("SIGCONT");
  }
}

async function openFirefox(executablePath: string): Promise<Tab> {
  const browser = await launch({ browser: "firefox", executablePath, acceptInsecureCerts: true });
  onTestFinished(() => browser.close());
  const page = await browser.newPage();
  page.on("dialog", (dialog) => void dialog.accept());
  const processId = browser.process()?.pid;
  if (!processId) throw new Error("Firefox has no process ID");
  return Object.assign(page, {
    freezeDuring: (task: () => Promise<unknown>) => freezeProcessTree(processId, task),
  });
}

async function openWebKit(executablePath: string): Promise<Tab> {
  const reservation = createServer();
  const port = await listenOnLoopback(reservation);
  reservation.close();
  const { pid } = spawn("xvfb-run", ["-a", executablePath, `--port=${port}`], {
    detached: true,
    stdio: "ignore",
  });
  if (!pid) throw new Error("xvfb-run is not on PATH");
  onTestFinished(() => void process.kill(-pid));
  const sendCommand = async (path: string, parameters: object) => {
    const response = await fetch(`http://127.0.0.1:${port}/session${path}`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify(parameters),
    });
    if (!response.ok) throw new Error(`WebDriver command ${path} failed: ${await response.text()}`);
    return ((await response.json()) as { value: unknown }).value;
  };
  await vi.waitFor(() => fetch(`http://127.0.0.1:${port}/status`), START_TIMEOUT_MS);
  const capabilities = { alwaysMatch: { acceptInsecureCerts: true } };
  const { sessionId } = (await sendCommand("", { capabilities })) as { sessionId: string };
  return {
    goto: (url) => sendCommand(`/${sessionId}/url`, { url }),
    reload: () => sendCommand(`/${sessionId}/refresh`, {}),
    evaluate: (expression) =>
      sendCommand(`/${sessionId}/execute/sync`, { script: `return ${expression}`, args: [] }),
    freezeDuring: (task) => freezeProcessTree(pid, task),
  };
}

export async function waitForText(tab: Tab, selector: string, text: string): Promise<void> {
  await expect
    .poll(() => tab.evaluate(`document.querySelector("${selector}")?.textContent`))
    .toBe(text);
}

export async function clickElement(tab: Tab, selector: string): Promise<void> {
  await tab.evaluate(`document.querySelector("${selector}").click()`);
}

/** `executablePath` is undefined for a browser that is not installed. */
export const OTHER_BROWSERS = [
  {
    name: "Firefox",
    executablePath: findExecutable("RUVERA_FIREFOX", "firefox-esr"),
    openTab: openFirefox,
  },
  {
    name: "WebKit",
    executablePath: findExecutable("RUVERA_WEBKIT_DRIVER", "WebKitWebDriver"),
    openTab: openWebKit,
  },
];
