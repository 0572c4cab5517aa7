// The page follows voids and the close of a day without a reload.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { after, before, test } from "node:test";

import { Cluster, launchBrowser } from "./cluster.js";
import { TIMEOUT_MS, assertAccessible, submitLookup, waitForText } from "./page.js";

/** @import { Page } from "playwright-core" */

const cluster = await Cluster.create();
const browser = await launchBrowser();

before(async () => {
  const sanctions = cluster.getPath("sanctions.txt");
  await writeFile(sanctions, "C1\n");
  const options = "--firms 7 --auditors-per-firm 1 --members 2 --statement-window 1s";
  const voidOptions = "--voidable --void-window 30s";
  const parameters = `cluster up ${options} ${voidOptions}`.split(" ");
  await cluster.runCommand(...parameters, "--sanctions", sanctions);
});

after(async () => {
  await browser.close();
  await cluster.destroy();
});

/**
 * Submits `count` payments that fail `sanctions`, with the ids `prefix`0 and so on. Returns their file.
 * @param {string} prefix @param {number} count @param {string} date
 */
async function submitViolations(prefix, count, date) {
  const header = "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date";
  const rows = Array.from(
    { length: count },
    (_, id) => `${prefix}${id},m01,m02,D1,C1,1.00,EUR,${date}`,
  );
  const file = cluster.getPath(`${prefix}.csv`);
  await writeFile(file, [header, ...rows].join("\n"));
  await cluster.runCommand("submit", file, "--wait");
  return file;
}

/** @param {import("node:test").TestContext} context */
async function openPage(context) {
  const page = await browser.newPage();
  context.after(async () => {
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.close();
  });
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(await cluster.runCommand("web", "--member", "m01"));
  await page.getByLabel("Settlement date").waitFor();
  return page;
}

/** @param {Page} page @param {string} date @param {string} expectedNote */
async function showDay(page, date, expectedNote) {
  await page.getByLabel("Settlement date").fill(date);
  await page.getByRole("button", { name: "Show day" }).click();
  await waitForText(page.locator("#day-note"), expectedNote);
}

/** @param {Page} page */
async function countExportedRows(page) {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "Export all as CSV" }).click(),
  ]);
  return (await readFile(await download.path(), "utf8")).trim().split("\n").length - 1;
}

test("lookup and lists follow a void and the end of a void window", async (context) => {
  const [page, dayPage] = [await openPage(context), await openPage(context)];
  const file = await submitViolations("voided", 1, "2025-01-08");
  await submitLookup(page, "Payment ID", "voided0");
  await Promise.all([
    waitForText(page.getByRole("dialog"), "Finalityvoidable"),
    showDay(dayPage, "2025-01-08", "1 row"),
  ]);
  await waitForText(dayPage.locator("#day-violations"), "voidable");
  await cluster.runCommand("void", file);
  await waitForText(page.getByRole("dialog"), "Finalityvoided");
  assert.doesNotMatch(await page.getByRole("dialog").innerText(), /Final certificate/);
  await waitForText(dayPage.locator("#day-violations"), "voided");
  await waitForText(dayPage.locator("#violations"), "voided");
  await assertAccessible(page);

  await submitViolations("kept", 1, "2025-01-08");
  await submitLookup(page, "Payment ID", "kept0");
  await waitForText(page.getByRole("dialog"), "Finalityvoidable");
  await waitForText(page.getByRole("dialog"), "Finalityfinal");
  await waitForText(page.getByRole("dialog"), "Final certificate");
});

test("day that closes on the page lists and exports all of its violations", async (context) => {
  const [page, date] = [await openPage(context), "2025-01-07"];
  await submitViolations("first", 6, date);
  await showDay(page, date, "6 rows");
  await submitViolations("second", 1, date);
  assert.equal(await countExportedRows(page), 7);
  await submitViolations("third", 1, date);
  await cluster.runCommand("day", "close", date);
  await waitForText(page.locator("#day-status"), "(final)");
  assert.equal(await page.locator("#day-violations tbody tr").count(), 8);
  assert.equal(await countExportedRows(page), 8);
});

test("focus stays on a control at the last page and in a changed table", async (context) => {
  const [page, date] = [await openPage(context), "2025-01-09"];
  await submitViolations("paged", 51, date);
  await showDay(page, date, "More follow");
  await page.getByRole("button", { name: "Next" }).press("Enter");
  await waitForText(page.locator("#day-note"), "Page 2");
  assert.equal(await page.locator("#day-previous:focus").count(), 1);

  let failureCount = 41;
  await page.route(/v1\/overview/, async (route) => {
    const json = await (await route.fetch()).json();
    json.failed_days = [
      {
        settlement_date: date,
        exposure_failure_count: failureCount,
        conservation_failure_count: 0,
      },
    ];
    await route.fulfill({ json });
  });
  await waitForText(page.locator("#failed-days"), "41 failures");
  await page.getByRole("button", { name: date }).focus();
  failureCount = 42;
  await waitForText(page.locator("#failed-days"), "42 failures");
  assert.equal(await page.locator("#failed-days button:focus").count(), 1);
});

test("day that a stall has refused is shown after the stall", async (context) => {
  const page = await openPage(context);
  await page.route(/v1\/overview/, async (route) => {
    const json = await (await route.fetch()).json();
    json.status.incomplete = true;
    await route.fulfill({ json });
  });
  await showDay(page, "2025-01-10", "the ledger is stalled");
  await page.unrouteAll({ behavior: "wait" });
  await waitForText(page.locator("#day-note"), "Page 1");
});

test("messages name the cause or the next step", async (context) => {
  const page = await openPage(context);
  await page.getByLabel("Settlement date").fill("1960-01-01");
  assert.equal(await page.locator("#day-date:out-of-range").count(), 1);
  await submitLookup(page, "Payment ID", "unsent");
  await waitForText(page.getByRole("dialog"), "open the page of its sender");
  await writeFile(cluster.getPath("ids.csv"), "member,payment_id\nm01,unsent\n");
  await cluster.runCommand("void", cluster.getPath("ids.csv"));
  await submitLookup(page, "Payment ID", "unsent");
  await waitForText(page.getByRole("dialog"), "voided this ID before");

  await page.route(/v1\/overview/, async (route) => {
    const json = await (await route.fetch()).json();
    const [auditor] = json.firms[0].auditors;
    auditor.is_suspended = true;
    json.holders = { age_ms: 0, transactions_by_live_holder_count: {} };
    json.holders.unavailable_auditors = [auditor.name];
    await route.fulfill({ json });
  });
  await waitForText(page.locator("#holders"), "without 1 suspended auditor");
});
