// Drives the page in Chromium against a real cluster. The tests share the cluster and run in order.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { after, before, test } from "node:test";

import { Cluster, launchBrowser, runCurlew } from "./cluster.js";
import {
  TIMEOUT_MS,
  assertAccessible,
  getFigure,
  measurePlotHeight,
  submitLookup,
  waitForText,
} from "./page.js";

/** @import { Overview } from "../assets/api.js" */

const MARKUP = "<img src=x onerror=alert(1)><b>&amp;</b>";

const cluster = await Cluster.create();
const browser = await launchBrowser();
// The gateway's certificate is self-signed.
const page = await browser.newPage({ ignoreHTTPSErrors: true });
page.setDefaultTimeout(TIMEOUT_MS);
const [banner, dialog] = [page.getByRole("status"), page.getByRole("dialog")];

/** @type {string[]} */
const scriptErrors = [];
/** @type {Set<string>} */
const requestedHosts = new Set();
page.on("pageerror", (error) => scriptErrors.push(error.message));
page.on("console", (message) => {
  // Chromium logs each error response, and the tests cause some.
  const isError = message.type() === "error" && !message.text().includes("Failed to load resource");
  if (isError) scriptErrors.push(message.text());
});
page.on("request", (request) => requestedHosts.add(new URL(request.url()).hostname));

let hasFailed = false;
/** The payments of examples/payments.csv and of the load. */
let paymentCount = 9;

/**
 * Registers a test that is skipped after a failure, where it would only wait for its timeout.
 * @param {string} name @param {() => void | Promise<void>} run
 */
function testStep(name, run) {
  test(name, async (context) => {
    if (hasFailed) return context.skip("an earlier test failed");
    hasFailed = true;
    await run();
    hasFailed = false;
  });
}

/** @param {string} label @param {number} count */
function waitForFigure(label, count) {
  return getFigure(page, label).getByText(count.toLocaleString("en"), { exact: true }).waitFor();
}

/** Waits until the page's totals equal those of the listing, which scans the gateway's index. */
async function waitForListedTotals() {
  /** @type {Record<string, string>[]} */
  const listing = JSON.parse(await cluster.runCommand("verdicts", "--output", "json"));
  await waitForFigure("Audited", listing.length);
  await waitForFigure(
    "Violations",
    listing.filter((row) => Object.values(row).includes("fail")).length,
  );
  const failureCount = listing.filter((row) => row.sanctions === "fail").length;
  const cells = await page
    .locator("#verdicts tr", { hasText: "Sanctions" })
    .locator("td")
    .allTextContents();
  assert.deepEqual(cells, [listing.length - failureCount, failureCount].map(String));
  return listing.length;
}

/** Counts the different median latencies of an overview that the page has rendered. */
async function countDistinctMedians() {
  /** @type {Overview} */
  const { activity } = await (await page.waitForResponse(/v1\/overview/)).json();
  // The page renders each overview before it requests the next one.
  await page.waitForRequest(/v1\/overview/);
  return new Set(activity.intervals.flatMap((interval) => interval.p50_ms ?? [])).size;
}

before(async () => {
  const topology = ["--firms", "7", "--auditors-per-firm", "2", "--members", "3"];
  const policy = ["--limits", "examples/limits.csv", "--sanctions", "examples/sanctions.txt"];
  await cluster.runCommand("cluster", "up", ...topology, ...policy);
});

after(async () => {
  await browser.close();
  await cluster.destroy();
});

testStep("page shows no data without a viewer token, over HTTPS", async () => {
  const link = await runCurlew("web", "--config", cluster.getPath("cluster/clients/m01.toml"));
  assert.match(link, /^https:/);
  await page.goto(new URL(link).origin);
  const apiToken = await readFile(cluster.getPath("cluster/clients/m01.token"), "utf8");
  for (const [text, expected] of /** @type {const} */ ([
    [apiToken, "Not a viewer link"],
    [link.replace(/_\d+_/, "_1_"), "expired"],
    [link, "Healthy"],
  ])) {
    assert.equal(await page.locator("#overview").isVisible(), false);
    await page.getByLabel("Viewer link or token").fill(text);
    await page.keyboard.press("Enter");
    await waitForText(banner, expected);
  }
});

testStep("link of a local cluster signs in and leaves the address bar", async () => {
  await page.goto(await cluster.runCommand("web", "--member", "m01"));
  await waitForText(banner, "Healthy");
  assert.match(page.url(), /^http:\/\/127\.0\.0\.1:\d+\/$/);
});

testStep("violation shows under its rule and opens its transaction", async () => {
  const output = await cluster.runCommand(
    "submit",
    "examples/payments.csv",
    "--wait",
    "--output",
    "json",
  );
  /** @type {{ position: number, sanctions: string }[]} */
  const results = JSON.parse(output);
  const positions = results.filter((row) => row.sanctions === "fail").map((row) => row.position);
  const expected = positions.sort((left, right) => right - left).map(String);
  assert.equal(expected.length, 3);
  await waitForFigure("Audited", results.length);
  await waitForFigure("Violations", 5);
  await page.getByRole("radio", { name: "Sanctions" }).check();
  const buttons = page.locator("#violations").getByRole("button");
  assert.deepEqual(await buttons.allTextContents(), expected);
  await buttons.first().click();
  await waitForText(dialog, new RegExp(`Position${expected[0]}Sent by.*Sanctionsfail`));
  await page.keyboard.press("Escape");
});

testStep("plots fill under load, and totals equal the listing", async () => {
  // The latency plot is rightly flat while all measured medians are equal.
  const deadlineMs = Date.now() + TIMEOUT_MS;
  do {
    assert.ok(Date.now() < deadlineMs, "the gateway measures no two different median latencies");
    await cluster.runCommand("bench", "--rate", "100", "--duration", "3");
    paymentCount += 300;
    assert.equal(await waitForListedTotals(), paymentCount);
    await page.locator("#throughput svg").focus();
    await waitForText(page.locator("#throughput .legend"), "Verdicts 0");
  } while ((await countDistinctMedians()) < 2);
  for (const id of ["throughput", "latency"]) {
    assert.ok((await measurePlotHeight(page, id)) > 0, `the ${id} plot is flat`);
  }
  // Stepping back through the intervals reaches one with verdicts.
  const legend = page.locator("#throughput .legend");
  for (let age = 0; (await legend.innerText()).includes("Verdicts 0"); age++) {
    assert.ok(age < 300, "no interval has a verdict");
    await page.keyboard.press("ArrowLeft");
  }
});

testStep("lookup shows a certificate that verifies offline", async () => {
  await submitLookup(page, "Payment ID", "one-cent-above-limit");
  await waitForText(dialog, /Sent bym01.*Counterparty limitfail.*Final certificate/);
  assert.equal(await dialog.locator("tbody tr").count(), 7);
  assert.ok((await dialog.getByText("✓ signed").count()) >= 4);
  assert.doesNotMatch(await page.content(), /250000\.01|25000001|XIMPDEFF|XEXPFRPP/);
  await assertAccessible(page);
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    dialog.getByRole("link", { name: "Download certificate" }).click(),
  ]);
  const genesis = ["--genesis", cluster.getPath("cluster/genesis.json")];
  const output = await runCurlew("verify", await download.path(), ...genesis, "--output", "json");
  assert.match(output, /"counterparty_limit": ?"fail"/);
});

testStep("lookup explains what it cannot find", async () => {
  await submitLookup(page, "Position", "99,999,999");
  await waitForText(dialog, "no accepted transaction has position 99999999");
  await submitLookup(page, "Payment ID", "yen");
  await waitForText(dialog, "only those of its own member");
});

testStep("markup in the input stays text", async () => {
  const header = "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date";
  const file = cluster.getPath("markup.csv");
  await writeFile(file, `${header}\n${MARKUP},m01,m02,XIMPDEFF,XEXPFRPP,1.00,EUR,2027-01-08\n`);
  await cluster.runCommand("submit", file, "--wait");
  for (const [kind, expected] of /** @type {const} */ ([
    ["Payment ID", "Download certificate"],
    ["Position", "A position is a whole number"],
  ])) {
    await submitLookup(page, kind, MARKUP);
    await waitForText(dialog, expected);
    assert.ok((await page.locator("#lookup-title").innerText()).endsWith(MARKUP));
    assert.equal(await dialog.locator("img, b").count(), 0);
  }
  await page.keyboard.press("Escape");
});

testStep("stopped auditor shows under its firm and in the holder count", async () => {
  await cluster.runCommand("cluster", "stop", "f03-a2");
  await waitForText(page.getByRole("listitem", { name: "Firm f03" }), "f03-a2: unreachable");
  await waitForText(banner, /Degraded.*f03/);
  await waitForText(page.locator("#holders"), "without 1 unreachable auditor");
  await waitForText(page.locator("#holders .bar"), /^6 holders[1-9]/);
  await assertAccessible(page);
});

testStep("page outlives a restart of its gateway, whose totals persist", async () => {
  await cluster.runCommand("cluster", "stop", "m01");
  await waitForText(banner, /does not respond.*figures below are from/);
  await cluster.runCommand("cluster", "start", "m01");
  await waitForText(banner, "Degraded");
  assert.equal(await waitForListedTotals(), paymentCount + 1);
});

testStep("replacement shows its campaign and the new auditor", async () => {
  const output = await cluster.runCommand(
    "auditor",
    "replace",
    "f03-a2",
    "--lost",
    "--wait",
    "--output",
    "json",
  );
  const movedCount = JSON.parse(output).campaigns[0].moved_transactions;
  assert.ok(movedCount > 0);
  const expected = new RegExp(`loss of f03-a2.*100% · ${movedCount} moved · done`);
  await waitForText(page.locator("#campaigns .task"), expected);
  await page.getByRole("listitem", { name: "Firm f03" }).getByLabel("f03-a3: connected").waitFor();
  await waitForText(banner, "Healthy");
});

testStep("checkpoint shows with its open day", async () => {
  await cluster.runCommand("schedule", "set", "--checkpoint-interval", "1s");
  await waitForText(page.locator("#checkpoints"), /Latestnumber \d+.*Open days\d/);
  await assertAccessible(page);
});

testStep("re-audit shows its verdicts and violations", async () => {
  const list = cluster.getPath("sanctions.txt");
  await writeFile(list, "XIMPDEFF\n");
  await cluster.runCommand("policy", "set", "--sanctions", list, "--allow-large-removal");
  const options = ["--rule", "sanctions", "--to", "50", "--wait", "--output", "json"];
  /** @type {{ verdict: string }[]} */
  const rows = JSON.parse(await cluster.runCommand("reaudit", ...options));
  const failureCount = rows.filter((row) => row.verdict === "fail").length;
  assert.ok(failureCount > 0);
  const counts = `${rows.length} verdicts · ${failureCount} violation`;
  const expected = new RegExp(`sanctions under policy version 2.*100% · ${counts}`);
  await waitForText(page.locator("#campaigns .task"), expected);
});

testStep("verdicts are still shown without a ledger", async () => {
  const ledgerNodes = [1, 2, 3, 4, 5, 6, 7].map((number) => `f0${number}-ledger`);
  await cluster.runCommand("cluster", "stop", ...ledgerNodes);
  await waitForText(banner, /Outage.*Reachable ledger nodes: 0; the ledger needs 5/);
  await submitLookup(page, "Payment ID", "one-cent-above-limit");
  await waitForText(dialog, /Counterparty limitfail.*No certificate yet/);
});

testStep("page contacted only the gateway and broke no security policy", () => {
  assert.deepEqual([...requestedHosts], ["127.0.0.1"]);
  assert.deepEqual(scriptErrors, []);
});
