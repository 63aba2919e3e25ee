import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { checkScreen, clickButton, openDevice, overrideSiteData } from "../support/browser.ts";
import { QUESTION, startSuite } from "../support/election.ts";
import { createQuestion } from "../support/questions.ts";

const RULES = {
  isMotion: true,
  seats: 1,
  requiredFraction: ["1", "2"],
  isStrict: false,
  base: "votes",
  uncountedOptions: [2],
  noneOption: null,
  quorumFraction: ["1", "20"],
};

const { browser, election } = await startSuite();
const statusUrl = `${election.siteUrl}status.html`;
const liveStatus = (await (await fetch(`${election.siteUrl}servers/0/v1/status`)).json()) as {
  manifest_digest: string;
};

async function openStatus(page: Page, changes: object): Promise<void> {
  await page.route("**/v1/status", (route) =>
    route.fulfill({ json: { ...liveStatus, ...changes } }),
  );
  await page.goto(statusUrl);
}

/** Returns a question whose option 1 is the motion or the winner, and option 2 is blank. */
function createDecidedQuestion(
  decision: string,
  counts: readonly [number, number, number],
  ruleChanges: object = {},
  figureChanges: object = {},
  text = QUESTION,
) {
  const [noCount, count] = counts;
  const figure = { count, vote_count: count + noCount, is_tie: count > 0 && count === noCount };
  const question = createQuestion({ text, options: ["No", "Yes", "Blank"] });
  return {
    question: { ...question, rules: { ...RULES, ...ruleChanges } },
    result: {
      counts,
      quorum_ballot_count: 20,
      outcome: { decision, winning_options: decision === "rejected" ? [] : [1], tied_options: [] },
      deciding_figure: { options: [1], required_count: 1, ...figure, ...figureChanges },
    },
  };
}

async function openResults(
  page: Page,
  items: { question: object; result: object }[],
  changes: object = {},
) {
  await overrideSiteData(page, { questions: items.map(({ question }) => question) });
  const json = {
    manifest_digest: liveStatus.manifest_digest,
    member_count: 400,
    questions: items.map(({ result }) => result),
  };
  await page.route("**/v1/result", async (route) =>
    route.fulfill({ response: await route.fetch(), status: 200, json: { ...json, ...changes } }),
  );
  await openStatus(page, { phase: "decrypted" });
}

function openResult(page: Page, ...parameters: Parameters<typeof createDecidedQuestion>) {
  return openResults(page, [createDecidedQuestion(...parameters)]);
}

test("shows the agreed reason of a cancellation as text, and believes no single server", async () => {
  const page = await openDevice(browser);
  await openStatus(page, { phase: "cancelled", period: "closed" });
  await page.locator(".state.warning").waitFor();
  expect(await page.getByText("Cancelled", { exact: true }).count()).toBe(0);
  const json = { cancellation_reason: "Wrong <b>question</b>" };
  await page.route("**/v1/decisions", async (route) =>
    route.fulfill({ response: await route.fetch(), json }),
  );
  await page.reload();
  await page.getByText("Cancelled", { exact: true }).waitFor();
  await page.getByText(json.cancellation_reason).waitFor();
});

test("says that the count waits for the paper ballots", async () => {
  const page = await openDevice(browser);
  const paper = { status: "awaited", voter_count: 7, ballot_count: 0 };
  await openStatus(page, { period: "closed", paper });
  await page.getByText("once the election officer has entered the paper ballots").waitFor();
  await page.getByText("Members who vote by post: 7.").waitFor();
});

test("the turnout and the quorum of a result include the paper ballots", async () => {
  const page = await openDevice(browser);
  const paper = { status: "public", voter_count: 30, ballot_count: 30 };
  const changes = { ballot_count: 30, paper };
  await openResults(page, [createDecidedQuestion("passed", [10, 20, 0])], changes);
  await page.getByText("30 of 400 members have voted.").waitFor();
  await page.getByText("The quorum of 20 ballots is reached.").waitFor();
});

const deposits = {
  waiting_count: 3,
  needs_more_ballots: true,
  awaited_trustees: [],
  uncounted_count: 3,
};
const awaitedPaper = { status: "awaited", voter_count: 7, ballot_count: 0 };

test.for([
  [{ deposits }, /waiting for those of other members/, /not counted|have voted/],
  [{ deposits, period: "closed" }, /have no receipt yet: 3/, /other members/],
  [
    {
      deposits,
      period: "closed",
      paper: awaitedPaper,
      blocker_details: [{ code: "awaiting_paper", required_server_count: null }],
    },
    /has entered the paper ballots.*were not counted: 3/s,
    /other members|no receipt yet/,
  ],
  [
    {
      deposits: { ...deposits, awaited_trustees: ["Ada"] },
      period: "closed",
      blocker_details: [{ code: "closing", required_server_count: 4 }],
    },
    /once enough trustees.*Still awaited: Ada/s,
    /servers have finished/,
  ],
  [
    { phase: "closed", paper: { ...awaitedPaper, status: "waived" } },
    /without the paper ballots/,
    /will include/,
  ],
] as const)("names what the count waits for in %j", async ([changes, expected, unexpected]) => {
  const page = await openDevice(browser);
  await openStatus(page, changes);
  await page.getByText("Reported by").waitFor();
  expect(await page.locator("main").innerText()).toMatch(expected);
  expect(await page.locator("main").innerText()).not.toMatch(unexpected);
});

test("an open result shows a later rollback", async () => {
  const [page, item] = [await openDevice(browser), createDecidedQuestion("passed", [10, 20, 0])];
  const changes = { rollback_count: 0 };
  await openResults(page, [item], changes);
  await page.getByText("The motion passed").waitFor();
  changes.rollback_count = 1;
  const json = { ...liveStatus, phase: "decrypted", ...changes };
  await page.route("**/v1/status", (route) => route.fulfill({ json }));
  await page.getByText("were rolled back to older data").waitFor();
});

test("links to the published certificate of a cancellation", async () => {
  const page = await openDevice(browser);
  const json = { manifest_digest: liveStatus.manifest_digest, cancellation_reason: "Faulty" };
  await page.route("**/final/certificate.json", (route) => route.fulfill({ json }));
  await page.route("**/final/record.json", (route) => route.fulfill({ json: { url: "a.zip" } }));
  await page.goto(statusUrl);
  await page.getByRole("link", { name: "View the certificate" }).waitFor();
  await page.getByRole("link", { name: "Download the election record" }).waitFor();
});

test("shows the turnout and the servers, and claims no server when the connection is lost", async () => {
  await election.castPythonBallots();
  const page = await openDevice(browser);
  await page.goto(statusUrl);
  await page.getByText("The ballots of 20 of 400 members are in the count.").waitFor();
  await page.getByText("5 of 5 online").waitFor();
  expect(await page.getByRole("status").textContent()).toBe("Voting is open");
  expect(await page.getByRole("heading", { name: "Result" }).count()).toBe(0);
  await checkScreen(page, "status-open");
  await page.route("**/v1/**", (route) => route.abort());
  await page.getByText("No tally server answers.").waitFor();
  expect(await page.getByRole("img", { name: "Turnout over time" }).count()).toBe(1);
  expect(await page.getByText("online").count()).toBe(0);
  await checkScreen(page, "status-unreachable");
});

test("marks the status from before a sleep as stale, although timers stopped", async () => {
  const page = await openDevice(browser);
  await openStatus(page, { refresh_after_s: 600 });
  await page.getByText("Voting is open").waitFor();
  await page.route("**/v1/**", () => undefined);
  await page.evaluate("void (Date.now = () => new Date().getTime() + 3_600_000)");
  await page.getByText("No tally server answers.").waitFor();
});

test("shows a minority's status while it still searches for a server with a quorum", async () => {
  const page = await openDevice(browser);
  const minorityShown = page.getByText("Voting is interrupted").waitFor();
  await page.route("**/v1/status", (route) => minorityShown.then(() => route.continue()));
  const json = { ...liveStatus, has_quorum: false };
  await page.route("**/v1/status", (route) => route.fulfill({ json }), { times: 1 });
  await page.addInitScript("AbortSignal.timeout = () => new AbortController().signal");
  await page.goto(statusUrl);
  await minorityShown;
  await page.getByText("Voting is open").waitFor();
});

test("asks every server before it reports an outage, and retries on request", async () => {
  const page = await openDevice(browser);
  // Without this, the next poll would hide a retry that does nothing.
  await page.addInitScript(`setTimeout = new Proxy(setTimeout, {
    apply: (start, _, [finish, delayMs]) => delayMs > 5000 ? 0 : start(finish, delayMs),
  })`);
  const failedUrls: string[] = [];
  let maxFailureCount = Infinity;
  await page.route("**/v1/status", (route) =>
    failedUrls.push(route.request().url()) <= maxFailureCount ? route.abort() : route.continue(),
  );
  await page.goto(statusUrl);
  await page.getByText("No tally server answers.").waitFor();
  expect(new Set(failedUrls).size).toBe(5);
  maxFailureCount = failedUrls.length + 4;
  await clickButton(page, "Try again");
  await page.getByText("Voting is open").waitFor();
});

test("does not report busy servers as silent", async () => {
  const page = await openDevice(browser);
  const json = { error: "busy", message: "too many requests" };
  await page.route("**/v1/status", (route) => route.fulfill({ status: 503, json }));
  await page.goto(statusUrl);
  await page.getByText("The tally servers are busy").waitFor();
  await checkScreen(page, "status-busy");
});

const closingBlocker = { code: "closing", message: "", required_server_count: 5 };

test.for([
  [4, {}, "Enough servers are online: saving a ballot takes 4."],
  [3, {}, "New ballots can be saved once 4 of the 5"],
  [3, { phase: "closed", has_quorum: false }, "Counting continues once 4 of the 5"],
  [4, { phase: "closed", blocker_details: [closingBlocker] }, "Counting continues once 5 of the 5"],
  [3, { phase: "key_generation" }, "key can be prepared once 4 of the 5"],
] as const)("%i live servers and the status %j give: %s", async ([liveCount, changes, text]) => {
  const page = await openDevice(browser);
  const servers = [0, 1, 2, 3, 4].map((index) => ({
    name: `${index}`,
    is_live: index < liveCount,
    is_certificate_expired: false,
  }));
  await openStatus(page, { regions: [{ name: "north", servers }], ...changes });
  expect(await page.locator(".card:has(.regions) .figure + p").textContent()).toContain(text);
  expect(await page.locator(".card:has(.regions)").innerText()).not.toContain("Receipts");
});

const blocker_details = [
  { code: "no_majority", message: "start server-2", required_server_count: 4 },
];

test.for([
  [
    "preparing",
    "Preparing the election key",
    "Your code remains valid",
    { phase: "key_generation" },
  ],
  ["scheduled", "Voting has not opened yet", "5 of 5 online", { period: "before_opening" }],
  ["paused", "Voting is interrupted", "cannot save ballots", { has_quorum: false }],
  ["starting", "Servers are starting", "once 4 of the 5", { phase: null, has_quorum: false }],
  ["counting", "Voting has closed; counting", "Saved ballots are safe", { phase: "closed" }],
  [
    "key-trustees",
    "Preparing the election key",
    "their part of the election key: anna, ben.",
    { phase: "key_generation", awaited_key_trustees: ["anna", "ben"] },
  ],
  [
    "result-trustees",
    "Voting has closed; counting",
    "Still awaited: chloe.",
    { phase: "closed", awaited_key_trustees: ["chloe"] },
  ],
  [
    "grace",
    "Voting has closed; last ballots are being saved",
    "during a grace period",
    { period: "grace" },
  ],
  ["queue", "Voting is open", "wait in a queue", { blocker_details: [], queued_device_count: 9 }],
] as const)(
  "shows the state %s with advice for members",
  async ([name, label, advice, changes]) => {
    const page = await openDevice(browser);
    await openStatus(page, { blocker_details, ...changes });
    await page.getByText(advice).waitFor();
    expect(await page.getByRole("status").textContent()).toBe(label);
    expect(await page.locator("main").innerText()).not.toMatch(/start server|No quorum/i);
    await checkScreen(page, `status-${name}`);
  },
);

test("a server with an expired or not yet valid certificate is not online", async () => {
  const page = await openDevice(browser);
  const servers = [0, 1, 2, 3, 4].map((index) => ({
    name: `${index}`,
    is_live: true,
    is_certificate_expired: index < 2,
    is_certificate_not_yet_valid: index === 2,
  }));
  await openStatus(page, { regions: [{ name: "north", servers }] });
  expect(await page.getByText("of 5 online").first().textContent()).toBe("2 of 5 online");
});

test("a long question leaves the state and the decision on the first screen", async () => {
  const page = await openDevice(browser);
  const text = "Whereas the roofs are flat, and the sun shines, ".repeat(100);
  await openResult(page, "passed", [1, 20, 0], {}, {}, text);
  const box = await page.getByText("The motion passed").boundingBox();
  expect(box?.y).toBeLessThan(600);
  await checkScreen(page, "status-long-question");
});

test.for([
  [
    "passed",
    [15, 15, 0],
    {},
    {},
    /has 15 of 30 votes. The vote is tied.*On a tie, it passes.*50.0%/,
  ],
  [
    "passed",
    [7, 14, 9],
    { requiredFraction: ["2", "3"] },
    { required_count: 14 },
    /has 14 of 21 votes.*needed: 14.*at least 2\/3.*Yes14 \(66.7%\)Blank9A/,
  ],
  [
    "rejected",
    [6, 10, 4],
    { base: "ballots", isStrict: true, uncountedOptions: [] },
    { vote_count: 20, required_count: 11 },
    /^(?!.* tie).*10 of 20 ballots. That is exactly half. Votes needed: 11/,
  ],
  [
    "passed",
    [0, 22, 0],
    { base: "members", requiredFraction: ["2", "3"] },
    { vote_count: 33, required_count: 22 },
    /has the votes of 22 of 33 members/,
  ],
  ["rejected", [0, 0, 0], {}, {}, /^(?!.* tie).*did not passNo vote was counted/],
] as const)(
  "explains the decision %s for %j",
  async ([decision, counts, rules, figure, pattern]) => {
    const page = await openDevice(browser);
    await openResult(page, decision, counts, rules, figure);
    expect(await page.locator(".card:has(.counts)").textContent()).toMatch(pattern);
    await checkScreen(page, `status-result-${counts.join("-")}`);
  },
);

test("shows each question's result and quorum, and a tie for the last seat", async () => {
  const page = await openDevice(browser);
  const rules = { isMotion: false, seats: 2, requiredFraction: null, uncountedOptions: [] };
  const board = createDecidedQuestion("tied", [5, 9, 5], rules);
  const question = createQuestion({ text: "Board", options: ["Eva", "Kim", "Olof"] });
  const outcome = { decision: "tied", winning_options: [1], tied_options: [0, 2] };
  await openResults(page, [
    createDecidedQuestion("passed", [1, 20, 0], { quorumFraction: ["1", "2"] }),
    {
      question: { ...question, rules: board.question.rules },
      result: { ...board.result, outcome },
    },
  ]);
  expect(await page.locator(".card:has(.counts)").textContent()).toMatch(
    /motion passed.*2. BoardElected: KimSeats.*undecided: 1. Tied: Eva; Olof.*Kim \(elected\)9/,
  );
  await page.getByText("quorum of 200 ballots. Questions to which this applies: 1.").waitFor();
  await checkScreen(page, "status-several-results");
});

test("the winning option keeps its direction in a right-to-left page", async () => {
  const page = await openDevice(browser);
  await overrideSiteData(page, {}, { direction: "rtl" });
  await openResult(page, "decided", [1, 20, 0], { isMotion: false, requiredFraction: null });
  expect(await page.locator(".figure:dir(rtl) > bdi:dir(ltr)").textContent()).toBe("Yes");
  await checkScreen(page, "status-rtl");
});

test("the record download skips a dead and a busy server", async () => {
  const page = await openDevice(browser);
  const urls: string[] = [];
  await page.route("**/v1/record", (route) => {
    const requestCount = urls.push(route.request().url());
    return requestCount === 1
      ? route.abort()
      : route.fulfill({ status: requestCount === 2 ? 503 : 200 });
  });
  await openResult(page, "passed", [1, 20, 0]);
  const download = page.waitForEvent("download");
  await page.getByText("Download the election record").click();
  expect((await download).url()).toBe(urls[2]);
  expect(new Set(urls).size).toBe(3);
});

test("polls as rarely as the server asks, backs off in an outage, and pauses while hidden", async () => {
  const page = await openDevice(browser);
  // Holds each wait between polls until the test ends it.
  await page.addInitScript(`window.waits = [];
    setTimeout = new Proxy(setTimeout, {
      apply: (start, _, [finish, delayMs]) => delayMs > 5000 ? -waits.push({ finish, delayMs }) : start(finish, delayMs),
    })`);
  let requestCount = 0;
  const finishWait = async (minimumS: number) => {
    await expect.poll(() => page.evaluate("waits.length")).toBe(1);
    expect(await page.evaluate("waits[0].delayMs")).toBeGreaterThanOrEqual(1000 * minimumS);
    expect(await page.evaluate("waits[0].delayMs")).toBeLessThanOrEqual(1250 * minimumS);
    await page.evaluate("waits.pop().finish()");
  };
  await openStatus(page, { refresh_after_s: 300 });
  await page.getByText("Voting is open").waitFor();
  await page.route("**/v1/**", (route) => {
    requestCount += 1;
    return route.abort();
  });
  for (const minimumS of [300, 5, 10]) await finishWait(minimumS);
  await page.evaluate('void Object.defineProperty(document, "hidden", { value: true })');
  await finishWait(10);
  await page.waitForTimeout(500);
  expect(requestCount).toBe(15);
});

const officerBlocker = { code: "awaiting_officer", message: "", required_server_count: null };
const withoutQuorum = { has_quorum: false, blocker_details };

test.for([
  [
    { blocker_details: [{ ...officerBlocker, code: "rollback" }], rollback_count: 1 },
    "Voting is interrupted",
    /cannot be confirmed.*have lost some of their data.*rolled back/s,
    /safe/,
  ],
  [
    { blocker_details: [officerBlocker] },
    "Voting is interrupted",
    /check that your ballot/,
    /safe/,
  ],
  [
    { blocker_details: [officerBlocker], period: "grace" },
    "Voting is interrupted",
    /check that your ballot/,
    /can still cast/,
  ],
  [
    { blocker_details: [officerBlocker] },
    "Voting is interrupted",
    /closing time cannot be confirmed/,
    /Voting has closed/,
  ],
  [
    { blocker_details: [officerBlocker], is_officer_waived: true },
    "Voting is interrupted",
    /without the election officer/,
    /resumes|cannot be confirmed/,
  ],
  [
    { phase: "closed", recovery_count: 1, is_officer_waived: true, grace_ended_at_s: 1 },
    "Voting has closed; counting",
    /may be missing.*Voting never resumed/s,
    /resumes/,
  ],
  [
    { period: "grace", remaining_grace_s: 0 },
    "Voting has closed; last ballots are being saved",
    /last ballots/,
    /can still cast/,
  ],
  [
    { ...withoutQuorum, phase: null },
    "Servers are starting",
    /closing time cannot be confirmed/,
    /New ballots can be saved/,
  ],
  [withoutQuorum, "Voting is interrupted", /cannot be confirmed.*may be out of date/s, /is open/],
  [
    { ...withoutQuorum, phase: "decrypted" },
    "Voting has closed; the result cannot be confirmed now",
    /enough tally servers confirm/,
    /counting/i,
  ],
] as const)("claims nothing unknown for %j", async ([changes, label, expected, unexpected]) => {
  const page = await openDevice(browser);
  await page.route("**/v1/result", (route) => route.abort());
  await openStatus(page, changes);
  await page.getByText("Reported by").waitFor();
  expect(await page.getByRole("status").textContent()).toBe(label);
  expect(await page.locator("main").innerText()).toMatch(expected);
  expect(await page.locator("main").innerText()).not.toMatch(unexpected);
});

test("an open page looks for the final files although a server still answers", async () => {
  const page = await openDevice(browser);
  await openStatus(page, { phase: "closed", period: "closed", has_quorum: false });
  await page.getByText("Reported by").waitFor();
  await page.waitForRequest("**/final/certificate.json");
});

test("after the closing time, does not keep asking a server that reports no result", async () => {
  const [page, urls] = [await openDevice(browser), new Set<string>()];
  await overrideSiteData(page, { closesAtS: 1 });
  page.on("request", (request) => request.url().endsWith("/v1/turnout") && urls.add(request.url()));
  await page.goto(statusUrl);
  await expect.poll(() => urls.size).toBeGreaterThan(1);
});
