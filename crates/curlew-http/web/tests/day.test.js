// One day's violations and daily verdicts, on a gateway's page and on a firm's.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, readdir, rm, writeFile } from "node:fs/promises";
import { after, before, test } from "node:test";

import { Cluster, EXECUTABLE, launchBrowser, runCurlew } from "./cluster.js";
import { TIMEOUT_MS, assertAccessible, getFigure, waitForText } from "./page.js";

const DATE = "2025-01-08";

const cluster = await Cluster.create();
const browser = await launchBrowser();
const operator = ["--config", cluster.getPath("cluster/operators/f02.toml")];

before(async () => {
  const topology = ["--firms", "7", "--auditors-per-firm", "1", "--members", "3"];
  const sanctions = cluster.getPath("sanctions.txt");
  await writeFile(sanctions, "C1\n");
  await cluster.runCommand(
    "cluster",
    "up",
    ...topology,
    "--sanctions",
    sanctions,
    "--statement-window",
    "1s",
  );
  // Of the date's payments, 60 fail at once, 10 fail in the re-audit and 10 pass.
  const rows = Array.from({ length: 90 }, (_, id) => {
    const creditor = id < 70 ? "C1" : id < 80 ? "C2" : "C3";
    return `${id},m0${1 + (id % 2)},m03,D1,${creditor},5.00,EUR,${id < 10 ? "2025-01-09" : DATE}`;
  });
  const header = "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date";
  await writeFile(cluster.getPath("payments.csv"), [header, ...rows].join("\n"));
  await cluster.runCommand("submit", cluster.getPath("payments.csv"), "--wait");
  await writeFile(sanctions, "C1\nC2\n");
  await cluster.runCommand("policy", "set", "--sanctions", sanctions);
  await cluster.runCommand("reaudit", "--rule", "sanctions", "--wait");
  await cluster.runCommand("day", "close", DATE);
});

after(async () => {
  await browser.close();
  await cluster.destroy();
});

/** Opens `link`, and checks the day's section against the command line. @param {string} link */
async function checkDay(link) {
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  /** @type {string[]} */
  const scriptErrors = [];
  page.on("pageerror", (error) => scriptErrors.push(error.message));
  /** @param {string} name @param {string} expectedNote */
  const clickButton = async (name, expectedNote) => {
    await page.getByRole("button", { name }).click();
    await waitForText(page.locator("#day-note"), expectedNote);
  };
  await page.goto(link);
  await waitForText(page.getByRole("status"), "Healthy");
  await waitForText(getFigure(page, "Violations"), "80 failures in re-audits");
  await waitForText(getFigure(page, "Violations"), "3 failures of daily rules");
  await waitForText(page.locator("#failed-days tr"), `${DATE}–3 failures`);
  await page.getByLabel("Settlement date").fill(DATE);
  await clickButton("Show day", "Page 1: 50 rows. More follow.");
  const listRows = () => page.locator("#day-violations tbody tr").allTextContents();
  const firstPage = await listRows();
  await clickButton("Next", "Page 2: 20 rows. No more");
  const rows = [...firstPage, ...(await listRows())];
  assert.equal(new Set(rows).size, 70);
  assert.equal(rows.filter((row) => row.includes("in a re-audit")).length, 10);
  await clickButton("Previous", "Page 1");
  assert.deepEqual(await listRows(), firstPage);
  assert.equal(await page.locator("#day-verdicts tr", { hasText: "missing statement" }).count(), 3);
  await assertAccessible(page);

  await page.getByLabel("Sender").fill("m09");
  await clickButton("Show day", "not a member");
  await page.getByLabel("Sender").fill("m02");
  await clickButton("Show day", "Page 1: 35 rows");
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    clickButton("Export all as CSV", "Exported 35 rows"),
  ]);
  const filter = ["--date", DATE, "--member", "m02", "--failed"];
  const expected = await runCurlew("verdicts", ...filter, "--output", "csv", ...operator);
  assert.equal(await readFile(await download.path(), "utf8"), `${expected}\n`);
  assert.deepEqual(scriptErrors, []);
  return page;
}

test("gateway's page lists and exports a day", async () => {
  await checkDay(await cluster.runCommand("web"));
});

/**
 * Opens a gateway's page with the date filled in.
 * @param {import("node:test").TestContext} context @param {number} width
 */
async function openDayForm(context, width = 1280) {
  const page = await browser.newPage({ viewport: { width, height: 700 } });
  context.after(async () => {
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.close();
  });
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(await cluster.runCommand("web", "--member", "m01"));
  await page.getByLabel("Settlement date").fill(DATE);
  /** Returns the note once the action has ended. */
  const showDay = async () => {
    await page.getByRole("button", { name: "Show day" }).click();
    await waitForText(page.locator("#day-note"), /Page|No result/);
    return page.locator("#day-note").innerText();
  };
  return { page, showDay };
}

test("export has the rows of the edited form", async (context) => {
  const { page, showDay } = await openDayForm(context);
  await showDay();
  await page.getByLabel("Settlement date").fill("2025-01-09");
  await page.getByRole("button", { name: "Export all as CSV" }).click();
  await waitForText(page.locator("#day-note"), "Exported");
  assert.match(await page.locator("#day-note").innerText(), /Exported 10 rows/);
});

test("daily verdict names the last position that it covers", async (context) => {
  const { page, showDay } = await openDayForm(context);
  await showDay();
  const [expected] = JSON.parse(
    await cluster.runCommand("day", "report", DATE, "--output", "json"),
  );
  const actual = await page.locator("#day-verdicts td:last-child").first().innerText();
  assert.equal(actual, String(expected.last_position));
});

test("stale exposure is in the banner", async (context) => {
  const { page } = await openDayForm(context);
  await page.route(/v1\/overview/, async (route) => {
    const json = await (await route.fetch()).json();
    json.stale_days = [{ settlement_date: "2025-01-09", group_count: 2 }];
    await route.fulfill({ json });
  });
  await waitForText(page.getByRole("status"), /Late checkpoints.*2 groups is stale.*2025-01-09/);
});

test("shown pass of an open day follows the report, and is stale without one", async (context) => {
  const { page, showDay } = await openDayForm(context);
  /** @type {string[] | undefined} */
  let exposures = ["pass", "pass"];
  await page.route(/v1\/days/, async (route) => {
    const json = await (await route.fetch()).json();
    const verdicts = exposures?.map((daily_exposure, index) => ({
      ...json.verdicts[index],
      daily_exposure,
    }));
    await route.fulfill(
      verdicts ? { json: { ...json, status: "open", verdicts } } : { status: 503 },
    );
  });
  /** @param {number} row @param {string} text */
  const waitForExposure = (row, text) =>
    waitForText(page.locator(`#day-verdicts tbody tr:nth-child(${row}) > :nth-child(3)`), text);
  await showDay();
  await waitForExposure(2, "pass");
  exposures = ["pass", "fail"];
  await waitForExposure(2, "fail");
  exposures = undefined;
  await waitForExposure(1, "stale");
  await waitForExposure(2, "fail");
  await assertAccessible(page);
});

test("failed rule of a day is in view on a narrow screen", async (context) => {
  for (const width of [390, 320]) {
    const { page, showDay } = await openDayForm(context, width);
    await page.getByLabel("Sender").fill("m02");
    await showDay();
    for (const id of ["#day-violations", "#day-verdicts"]) {
      assert.equal(await page.locator(id).evaluate((it) => it.scrollWidth - it.clientWidth), 0);
    }
  }
});

test("date with a failed daily rule opens its report", async (context) => {
  const { page } = await openDayForm(context);
  await page.getByLabel("Settlement date").fill("2025-01-09");
  await page.getByLabel("Sender").fill("m02");
  await page.getByRole("button", { name: DATE }).click();
  await waitForText(page.locator("#day-status"), `${DATE} (final)`);
  assert.equal(await page.locator("#day-verdicts .fail").count(), 3);
});

test("table headers keep their words whole on a narrow screen", async (context) => {
  for (const width of [390, 320]) {
    const { page, showDay } = await openDayForm(context, width);
    await showDay();
    await waitForText(page.locator("#failed-days th"), "Daily conservation");
    const brokenWords = await page.locator("thead th").evaluateAll((headers) =>
      headers.flatMap(({ firstChild: text }) =>
        [...(text?.textContent ?? "").matchAll(/\w+/g)].flatMap(({ 0: word, index }) => {
          const range = /** @type {Text} */ (text).ownerDocument.createRange();
          range.setStart(/** @type {Node} */ (text), index);
          range.setEnd(/** @type {Node} */ (text), index + word.length);
          return range.getClientRects().length > 1 ? word : [];
        }),
      ),
    );
    assert.deepEqual(brokenWords, []);
  }
});

test("holder count without auditors that have returned shows only a certain outage", async (context) => {
  const { page } = await openDayForm(context);
  let counts = /** @type {Record<number, number>} */ ({ 3: 90 });
  await page.route(/v1\/overview/, async (route) => {
    const json = await (await route.fetch()).json();
    json.holders = {
      transactions_by_live_holder_count: counts,
      unavailable_auditors: ["f01-a1", "f02-a1"],
      age_ms: 5000,
    };
    await route.fulfill({ json });
  });
  await waitForText(page.getByRole("status"), "Recovering. Auditors have returned");
  await waitForText(page.locator("#holders"), "Counting again");
  counts = { 1: 5, 2: 85 };
  await waitForText(page.getByRole("status"), /Outage.*holders are live for 5 transactions/);
});

test("payment whose verdict is about to arrive is no violation", async (context) => {
  const { page, showDay } = await openDayForm(context);
  await page.route(
    /v1\/verdicts/,
    async (route) => {
      const json = await (await route.fetch()).json();
      const verdicts = {
        well_formed: "pending",
        counterparty_limit: "pending",
        sanctions: "pending",
      };
      const last = json.transactions.at(-1);
      json.transactions.push({ ...last, position: last.position + 1, verdicts, reaudits: {} });
      await route.fulfill({ json });
    },
    { times: 1 },
  );
  await page.getByLabel("Sender").fill("m02");
  assert.match(await showDay(), /Page 1: 35 rows/);
});

test("paused auditors are no holders, and too many are an outage", async (context) => {
  const { page } = await openDayForm(context);
  /** @type {{ nodes: { name: string, pid: number }[] }} */
  const { nodes } = JSON.parse(await cluster.runCommand("cluster", "status", "--output", "json"));
  for (const { pid } of nodes.filter((node) => ["f05-a1", "f06-a1"].includes(node.name))) {
    process.kill(pid, "SIGSTOP");
    context.after(() => process.kill(pid, "SIGCONT"));
  }
  await waitForText(page.getByRole("status"), /Outage.*not suspended: 5; acceptance needs 7/);
  await waitForText(page.locator("#holders .bar"), /^7 holders0$/);
});

for (const length of [7, 8])
  test(`6 working firms of ${length} are an outage`, async (context) => {
    const { page } = await openDayForm(context);
    await page.route(/v1\/overview/, async (route) => {
      const json = await (await route.fetch()).json();
      const [firm] = json.firms;
      json.firms = Array.from({ length }, (_, index) => ({
        ...firm,
        name: `f0${index + 1}`,
        auditors: [{ ...firm.auditors[0], is_connected: index < 6, is_suspended: false }],
      }));
      await route.fulfill({ json });
    });
    await waitForText(page.getByRole("status"), /Outage.*not suspended: 6; acceptance needs 7/);
  });

test("day does not end where the overview of an incomplete index does", async (context) => {
  const { page, showDay } = await openDayForm(context);
  // The gateway catches up between the overview and the listing.
  await page.route(/v1\/overview/, async (route) => {
    const json = await (await route.fetch()).json();
    [json.next_position, json.status.incomplete, json.is_current] = [1, true, false];
    await route.fulfill({ json });
  });
  await waitForText(page.getByRole("status"), "only those up to block");
  assert.match(await showDay(), /No result/);
});

/** Serves the page of f02, and returns its link. @param {import("node:test").TestContext} context */
async function startFirmPage(context) {
  const server = spawn(EXECUTABLE, ["web", ...operator]);
  context.after(() => server.kill());
  const [output] = await once(server.stdout, "data", { signal: AbortSignal.timeout(TIMEOUT_MS) });
  return String(output).trim();
}

test("firm's page does the same without any gateway, and needs its token", async (context) => {
  await cluster.runCommand("cluster", "stop", "m01", "m02", "m03");
  const link = await startFirmPage(context);
  for (const path of ["overview", "verdicts", "certificates/1", `days/${DATE}`]) {
    assert.equal((await fetch(new URL(`v1/${path}`, link))).status, 401);
  }
  const page = await checkDay(link);
  await waitForText(page.locator("#identity"), "Audit firm f02");
  await page.locator("#day-violations button").first().click();
  await waitForText(page.getByRole("dialog"), "Final certificate");
});

/**
 * Opens the page of f02, stops the nodes `names` until the end of the test, and returns the page.
 * @param {import("node:test").TestContext} context @param {string[]} names
 */
async function openFirmPageAndStopNodes(context, names) {
  const page = await browser.newPage();
  context.after(() => page.close());
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(await startFirmPage(context));
  await waitForText(page.getByRole("status"), "Healthy.");
  await cluster.runCommand("cluster", "stop", ...names);
  context.after(() => cluster.runCommand("cluster", "start", ...names));
  return page;
}

test("firm's page shows an outage and no holder after all auditors have stopped", async (context) => {
  const names = Array.from({ length: 7 }, (_, index) => `f0${index + 1}-a1`);
  const page = await openFirmPageAndStopNodes(context, names);
  await waitForText(page.getByRole("status"), /Outage.*not suspended: 0; acceptance needs 7/);
  await waitForText(page.locator("#holders .bar"), /^3 or fewer90$/);
  await waitForText(page.locator("#holders"), "without 7 unreachable auditors");
});

test("firm's page shows 5 working firms of 7 as an outage", async (context) => {
  const page = await openFirmPageAndStopNodes(context, ["f05-a1", "f06-a1"]);
  await waitForText(page.getByRole("status"), /Outage.*not suspended: 5; acceptance needs 7/);
});

test("firm's page names the nodes of a stopped firm", async (context) => {
  const page = await openFirmPageAndStopNodes(context, ["f05-ledger", "f05-a1"]);
  await waitForText(
    page.getByRole("status"),
    /Outage.*not suspended: 6; acceptance needs 7.*f05-ledger: unreachable; f05-a1: unreachable\./,
  );
});

test("firm's page names a ledger outage, in which the checkpoint keeps ageing", async (context) => {
  const page = await openFirmPageAndStopNodes(context, ["f05-ledger"]);
  await waitForText(page.getByRole("status"), "Degraded. f05-ledger: unreachable.");
  await waitForText(page.locator("#checkpoints"), "Latestnumber");
  /** @type {{ nodes: { name: string, pid: number }[] }} */
  const { nodes } = JSON.parse(await cluster.runCommand("cluster", "status", "--output", "json"));
  const paused = nodes.filter((node) => /f0[1-4]-ledger/.test(node.name));
  for (const { pid } of paused) process.kill(pid, "SIGSTOP");
  try {
    await waitForText(page.getByRole("status"), /(Outage|No new blocks).*only those up to block/);
    const readAgeMs = async () =>
      (await (await page.waitForResponse(/v1\/overview/)).json()).custody.checkpoints.latest_age_ms;
    assert.ok((await readAgeMs()) < (await readAgeMs()));
    await page.route(/v1\/overview/, (route) => route.abort());
    await waitForText(page.getByRole("status"), "the server of this page does not respond");
  } finally {
    for (const { pid } of paused) process.kill(pid, "SIGCONT");
  }
});

test("firm's page shows an outage in a network without a policy", async (context) => {
  await cluster.runCommand("cluster", "down");
  const ledgerNodes = Array.from({ length: 7 }, (_, index) => `f0${index + 1}-ledger`);
  for (const name of ledgerNodes) {
    // Returns the node to its state before its first start.
    const directory = cluster.getPath(`cluster/nodes/${name}`);
    const entries = (await readdir(directory)).filter((it) =>
      /^(data$|node\.disk$|started-)/.test(it),
    );
    for (const entry of entries) await rm(`${directory}/${entry}`, { recursive: true });
    await writeFile(`${directory}/first-start`, "");
  }
  await cluster.runCommand("cluster", "start", ...ledgerNodes);
  const page = await browser.newPage();
  context.after(() => page.close());
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(await startFirmPage(context));
  await waitForText(page.getByRole("status"), /Outage.*have not approved a policy/);
});
