// The page shows no failure as a pass, no old or false figure as current, and no partial list as
// complete. The tests share a cluster and run in order, each in a new tab.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { after, afterEach, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Cluster, launchBrowser } from "./cluster.js";
import {
  TIMEOUT_MS,
  assertAccessible,
  getFigure,
  measurePlotHeight,
  submitLookup,
  waitForText,
} from "./page.js";

/** @import { BrowserContextOptions, Locator, Page } from "playwright-core" */

const [LISTED, LISTED_LATER, UNLISTED] = ["XBLKGB2L", "XNEWGB2L", "XEXPFRPP"];

const cluster = await Cluster.create();
const browser = await launchBrowser();
let link = "";

/** @param {BrowserContextOptions} options */
async function openPage(options = {}, url = link) {
  const page = await browser.newPage(options);
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(url);
  return page;
}

/** @param {number} width */
function openPhonePage(width) {
  return openPage({ viewport: { width, height: 700 }, isMobile: true, hasTouch: true });
}

/**
 * Submits `count` payments with the ids `${prefix}-0` and up, and returns their positions.
 * @param {string} prefix @param {number} count @param {string} creditor
 */
async function submitPayments(prefix, count, creditor, member = "m01") {
  const header = "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date";
  const rows = Array.from(
    { length: count },
    (_, index) => `${prefix}-${index},${member},m03,XIMPDEFF,${creditor},1.00,EUR,2027-01-08`,
  );
  const file = cluster.getPath("payments.csv");
  await writeFile(file, [header, ...rows].join("\n"));
  /** @type {{ position: number }[]} */
  const results = JSON.parse(
    await cluster.runCommand("submit", file, "--wait", "--output", "json"),
  );
  return results.map((result) => result.position);
}

/** Re-audits against a list of only `party`. @param {string} party @param {...string} options */
async function runReaudit(party, ...options) {
  const file = cluster.getPath("sanctions.txt");
  await writeFile(file, party);
  await cluster.runCommand("policy", "set", "--sanctions", file, "--allow-large-removal");
  await cluster.runCommand("reaudit", "--rule", "sanctions", "--wait", ...options);
}

/** Runs `action` while the process of the page's gateway is paused. @param {() => Promise<void>} action */
async function runWithPausedGateway(action) {
  /** @type {{ nodes: { name: string, pid: number }[] }} */
  const { nodes } = JSON.parse(await cluster.runCommand("cluster", "status", "--output", "json"));
  const pid = nodes.find((node) => node.name === "m01")?.pid;
  assert.ok(pid);
  process.kill(pid, "SIGSTOP");
  await action().finally(() => process.kill(pid, "SIGCONT"));
}

/** @param {Locator} locator */
async function assertNoHorizontalOverflow(locator) {
  assert.equal(await locator.evaluate((element) => element.scrollWidth - element.clientWidth), 0);
}

/** Waits until the gateway is measuring, and checks that it has plotted no verdict. @param {Page} page */
async function assertIdlePlot(page) {
  await waitForText(page.getByRole("status"), "Healthy");
  await waitForText(getFigure(page, "Verdicts per second"), /last ([2-9]|10) s/);
  assert.equal(await measurePlotHeight(page, "throughput"), 0);
}

before(async () => {
  const topology = ["--firms", "7", "--auditors-per-firm", "1", "--members", "3"];
  const policy = ["--limits", "examples/limits.csv", "--sanctions", "examples/sanctions.txt"];
  await cluster.runCommand("cluster", "up", ...topology, ...policy);
  link = await cluster.runCommand("web", "--member", "m01");
});

afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));

after(async () => {
  await browser.close();
  await cluster.destroy();
});

test("failed rule is in view on a narrow screen", async () => {
  await submitPayments("narrow", 1, LISTED);
  for (const width of [390, 320]) {
    const page = await openPhonePage(width);
    const [list, dialog] = [page.locator("#violations"), page.getByRole("dialog")];
    await list.getByRole("button").tap();
    await waitForText(dialog, /Sanctionsfail.*Download certificate/);
    for (const part of [list, dialog, page.locator("html")]) await assertNoHorizontalOverflow(part);
    assert.deepEqual(await list.locator(".verdict").allTextContents(), ["Sanctions"]);
  }
});

test("list of violations says how many it leaves out", async () => {
  await submitPayments("many", 24, LISTED);
  const page = await openPage();
  const extent = page.getByText("20 violations listed. Not listed: 5 from first audits");
  await extent.waitFor();
  await page.getByRole("radio", { name: "Limit" }).check();
  await waitForText(page.locator("#violations-extent"), "None so far");
  await page.getByRole("radio", { name: "Sanctions" }).check();
  await extent.waitFor();
});

test("focused list says that it is paused, and gets the focus back from the dialog", async () => {
  const page = await openPage();
  const buttons = page.locator("#violations").getByRole("button");
  const position = await buttons.first().innerText();
  await page.getByRole("radio", { name: "All" }).focus();
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  const [newPosition] = await submitPayments("keyboard", 1, LISTED);
  await waitForText(getFigure(page, "Violations"), "Violations26");
  await page.keyboard.press("Escape");
  assert.deepEqual(await page.locator("#violations :focus").allTextContents(), [position]);
  await page.getByText("Paused while selected · 1 new").waitFor();
  await page.keyboard.press("Shift+Tab");
  await waitForText(buttons.first(), String(newPosition));
  assert.equal(await page.getByText("Paused").count(), 0);
});

test("list continues after a tap, and keeps the focus on the tapped row", async () => {
  const page = await openPhonePage(390);
  const buttons = page.locator("#violations").getByRole("button");
  const position = await buttons.first().innerText();
  await buttons.first().tap();
  await page.getByRole("button", { name: "Close" }).tap();
  await waitForText(buttons.first(), String(await submitPayments("tapped-button", 1, LISTED)));
  assert.deepEqual(await page.locator("#violations :focus").allTextContents(), [position]);
  await page.locator("#violations td").first().tap();
  await waitForText(buttons.first(), String(await submitPayments("tapped-cell", 1, LISTED)));
});

test("lookup ignores what copying adds around a payment id or a position", async () => {
  const [position] = await submitPayments("pasted id", 1, UNLISTED);
  const page = await openPage();
  for (const [prefix, suffix] of ["  ", "\t\u00a0", "\ufeff\u200b", '""']) {
    await submitLookup(page, "Payment ID", `${prefix}pasted id-0${suffix}`);
    await waitForText(page.getByRole("dialog"), `Position${position}Sent by`);
    await submitLookup(page, "Position", `${prefix}${position}${suffix}`);
    await waitForText(page.getByRole("dialog"), `Position${position}Sent by`);
  }
});

test("cut or altered link gets the page with the cause", async () => {
  for (const [url, expected] of /** @type {const} */ ([
    [link.slice(0, -1), "cut or altered"],
    [link.slice(0, -70), "cut or altered"],
    [link.replace(/=.*/, ""), "cut or altered"],
    [link.replace("#", "%23"), "cut or altered"],
    [link.slice(0, -1) + (link.endsWith("0") ? "1" : "0"), "altered, revoked, or for another"],
    [link.replace(/_\d+_/, "_1000000_"), /expired.*1970/],
    [link.replace("/#", "/old/index.html#"), "Healthy"],
    [`${link.slice(0, -9)} ${link.slice(-9)}).`, "Healthy"],
  ])) {
    const page = await openPage({}, url);
    await waitForText(page.getByRole("status"), expected);
    assert.equal(page.url(), new URL("/", link).href);
    await page.close();
  }
});

test("lookup and violations show the latest re-audit verdict", async () => {
  const [first, ...others] = await submitPayments("reaudited", 22, LISTED_LATER);
  await runReaudit(LISTED_LATER);
  const page = await openPhonePage(320);
  const dialog = page.getByRole("dialog");
  const failure = "Sanctionsfail in the re-audit under policy version 2pass in the first audit";
  await submitLookup(page, "Position", String(first));
  await waitForText(dialog, failure);
  await waitForText(dialog, `curlew certificate ${first} --rule sanctions --policy-version 2`);
  await assertNoHorizontalOverflow(dialog);
  await assertAccessible(page);
  await page.keyboard.press("Escape");
  await waitForText(
    page.locator("#violations tr"),
    `${Math.max(...others)}m01Sanctions in a re-audit`,
  );
  await waitForText(page.locator("#violations tr"), "Sanctions in the first audit only");
  await waitForText(page.locator("#violations-extent"), "more from re-audits");
  await waitForText(getFigure(page, "Violations"), "22 failures in re-audits");
  await waitForText(page.locator("#verdicts"), "Sanctions: 22 failures in re-audits");
  await waitForText(page.locator("#campaigns .task.critical"), "22 violations");
  await assertAccessible(page);

  // A later re-audit of a part supersedes only that part.
  await runReaudit(LISTED, "--from", String(first), "--to", String(first));
  await submitLookup(page, "Payment ID", "reaudited-0");
  await waitForText(
    dialog,
    "Sanctionspass in the re-audit under policy version 3, on the stored screening keys",
  );
  await submitLookup(page, "Payment ID", "reaudited-1");
  await waitForText(dialog, failure);
});

test("report of a ledger node is marked when it is shortened or old", async () => {
  const page = await openPage();
  await page.route("**/v1/overview*", async (route) => {
    const json = await (await route.fetch()).json();
    if (json.custody) {
      Object.assign(json.custody, {
        age_ms: 60_000,
        reaudits: Array(4).fill(json.custody.reaudits[0]),
      });
    }
    await route.fulfill({ json });
  });
  await waitForText(page.locator("#campaigns"), "Earlier finished ones are not listed");
  await waitForText(page.locator("#checkpoints"), "As reported 60 s ago");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("lookup tells a provisional certificate from a final one", async () => {
  const page = await openPage();
  await submitLookup(page, "Payment ID", "narrow-0");
  await waitForText(page.getByRole("dialog"), "Final certificate");
  // A real one needs a ledger that stalls between two given blocks.
  await page.route("**/v1/certificates/*", async (route) => {
    const json = await (await route.fetch()).json();
    assert.equal(json.claims.provisional, false);
    json.claims.provisional = true;
    await route.fulfill({ json });
  });
  await submitLookup(page, "Payment ID", "narrow-0");
  await waitForText(page.getByRole("dialog"), /Provisional certificate.*has not recorded/);
});

test("certificate of another member's payment is fetched only on request", async () => {
  const [position] = await submitPayments("other-member", 1, UNLISTED, "m02");
  const page = await openPage();
  await waitForText(getFigure(page, "Audited").locator(".value"), /^52$/);
  let requestCount = 0;
  page.on("request", (request) => (requestCount += Number(request.url().includes("certificates"))));
  await submitLookup(page, "Position", String(position));
  const button = page.getByRole("button", { name: "Fetch certificate" });
  await button.waitFor();
  assert.equal(requestCount, 0);
  await button.press("Enter");
  await waitForText(page.getByRole("dialog"), "Final certificate");
  await page.keyboard.press("Tab");
  assert.equal(await page.locator(":focus").innerText(), "Download certificate");
  assert.equal(requestCount, 1);
});

test("restarted gateway does not plot the verdicts that it missed", async () => {
  await cluster.runCommand("cluster", "stop", "m01");
  await submitPayments("during-stop", 100, UNLISTED, "m02");
  // The sender has its verdicts before the ledger, and so before any other gateway.
  const otherPage = await openPage({}, await cluster.runCommand("web", "--member", "m03"));
  await waitForText(getFigure(otherPage, "Audited").locator(".value"), /^152$/);
  await cluster.runCommand("cluster", "start", "m01");
  await assertIdlePlot(await openPage());
});

test("paused gateway's figures are marked as old, and its backlog is not plotted", async () => {
  const page = await openPhonePage(390);
  const audited = getFigure(page, "Audited").locator(".value");
  const auditedCount = Number(await audited.innerText());
  await page.locator("#verdicts").scrollIntoViewIfNeeded();
  await runWithPausedGateway(async () => {
    await submitPayments("during-pause", 100, UNLISTED, "m02");
    await waitForText(page.getByRole("status"), /No current data.*figures below are from/);
    assert.equal((await page.getByRole("status").boundingBox())?.y, 0);
  });
  await waitForText(audited, String(auditedCount + 100));
  // The interval in which the backlog arrived has to end and reach the page.
  await setTimeout(2000);
  await assertIdlePlot(page);
});

test("headline rate is the current one in every time range", async () => {
  const page = await openPage();
  await page.getByRole("radio", { name: "24 hours" }).check();
  await page.waitForResponse(/range=24h/);
  const figure = getFigure(page, "Verdicts per second");
  await waitForText(figure, /last \d+ s/);
  await Promise.all([
    waitForText(figure.locator(".value"), /[1-9]/),
    cluster.runCommand("bench", "--rate", "20", "--duration", "3"),
  ]);
  await waitForText(figure.locator(".value"), /^0$/);
});

test("lookup gives the reason of a refusal", async () => {
  await cluster.runCommand("cluster", "stop", "f01-a1", "f02-a1");
  await submitPayments("refused", 1, UNLISTED);
  const page = await openPage();
  await submitLookup(page, "Payment ID", "refused-0");
  await waitForText(page.getByRole("dialog"), /refused: too few auditors.*too_few_auditors/);
});

test("gateway that cannot catch up marks its totals and verdicts as incomplete", async () => {
  await cluster.runCommand("cluster", "stop", "m01", "f01-ledger", "f02-ledger", "f03-ledger");
  await cluster.runCommand("cluster", "start", "m01");
  const page = await openPage();
  await waitForText(page.getByRole("status"), /Totals and violations are only those up to block/);
  await submitLookup(page, "Payment ID", "narrow-0");
  await waitForText(page.getByRole("dialog"), "a re-audit verdict may be missing");
});
