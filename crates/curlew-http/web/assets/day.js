// The violations and the daily verdicts of one settlement date.

import { ApiError, describeError, fetchDayReport, fetchListing, fetchOverview } from "./api.js";
import {
  createElement,
  createNote,
  createTable,
  getElement,
  getValue,
  updateChildren,
} from "./dom.js";
import { formatCount, formatDateTime, formatQuantity } from "./format.js";
import { showLookup } from "./lookup.js";
import { getToken } from "./token.js";
import { createFailures, createVerdict } from "./verdicts.js";

/** @import { DailyRule, DailyVerdicts, FailedDay, Transaction } from "./api.js" */
/** @typedef {{ date: string, member: string, status: string, verdicts: DailyVerdicts[] }} ShownReport */

const PAGE_LENGTH = 50;
const EXPORT_PAGE_LENGTH = 10_000;
/** The file is built in the browser's memory. */
const MAX_EXPORT_ROW_COUNT = 1_000_000;
/** The latest payments get their acceptance and their verdicts within a few blocks. */
const MAX_POLL_COUNT = 25;
const POLL_INTERVAL_MS = 200;
const REPORT_INTERVAL_MS = 1000;
/** A pass becomes stale 5 s before its payment is 60 s old. */
const MAX_REPORT_AGE_MS = 4000;

/** The columns of `curlew verdicts --output csv`. @type {Record<string, (row: Transaction) => unknown>} */
const CSV_COLUMNS = {
  position: (row) => row.position,
  member: (row) => row.member,
  well_formed: (row) => row.verdicts.well_formed,
  counterparty_limit: (row) => row.verdicts.counterparty_limit,
  sanctions: (row) => row.verdicts.sanctions,
  counterparty_limit_reaudit: (row) => row.reaudits?.counterparty_limit?.verdict,
  sanctions_reaudit: (row) => row.reaudits?.sanctions?.verdict,
  settlement_date: (row) => row.settlement_date,
  currency: (row) => row.currency,
  time: (row) => row.time,
  finality: (row) => row.finality,
  sanctions_reaudit_scope: (row) =>
    row.reaudits?.sanctions?.stored_keys_only
      ? "stored_keys_only"
      : row.reaudits?.sanctions?.sanctions_match,
  sanctions_match: (row) => row.sanctions_match,
};

/** The query of the rows that are shown. @type {Record<string, string>} */
let filter = {};
/** The first position of each page up to the one that is shown, and of the next one if it exists. */
let pageStarts = [0];
let pageIndex = 0;
/** Actions run one after another, so that a slow one cannot replace the result of a later one. */
let lastAction = Promise.resolve();
/** @type {ShownReport | undefined} */
let shownReport;
/** When `shownReport` arrived. */
let reportUnixMs = 0;
let isRefreshing = false;
/** Whether a row that is shown can still become voided or final. */
let hasVoidableRow = false;
/** Whether the latest "Show day" has failed because the overview was incomplete. */
let isStalled = false;

/** @param {string} text */
function showNote(text) {
  getElement("day-note").textContent = text;
}

/** @param {() => Promise<void>} action */
function queueAction(action) {
  lastAction = lastAction
    .then(() => showNote("Loading…"))
    .then(action)
    .catch((error) => showNote(`No result: ${describeError(error)}.`));
}

/** Returns the last position of the ledger. A report that was fetched before covers no later one. */
async function fetchLastPosition() {
  const overview = await fetchOverview("5m");
  if (overview.status.incomplete) {
    isStalled = getElement("day-result").hidden;
    throw new ApiError(503, "the ledger is stalled, or its latest blocks have not arrived");
  }
  return String(Math.max(overview.next_position - 1, 0));
}

/** @param {Transaction} transaction */
function isPending({ verdicts }) {
  return ["pending", "unknown"].includes(verdicts.well_formed);
}

/**
 * Returns `count` rows, or fewer at the end of the listing or before an undecided position.
 * @param {number} from @param {number} count
 */
async function fetchRows(from, count) {
  /** @type {Transaction[]} */
  const rows = [];
  let remainingPollCount = MAX_POLL_COUNT;
  while (rows.length < count && Math.max(from, 1) <= Number(filter.to)) {
    const page = await fetchListing(from, count - rows.length, filter);
    const pending = remainingPollCount > 0 ? page.transactions.find(isPending) : undefined;
    const next = pending?.position ?? page.next;
    rows.push(...page.transactions.filter((row) => row.position < next));
    if (next === from) {
      if (remainingPollCount-- === 0) break;
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    }
    from = next;
  }
  return { rows, next: from };
}

/** Describes a listing that ends before position `next`. @param {number} next */
function describeEnd(next) {
  const last = Math.max(next - 1, 0);
  return last < Number(filter.to)
    ? `up to position ${last}. Incomplete: the ledger has not decided position ${last + 1}.`
    : `up to position ${last}.`;
}

function readForm() {
  const [date, member] = [getValue("day-date"), getValue("day-member").trim()];
  return { date, member };
}

/** @param {Transaction} transaction */
function createViolationRow(transaction) {
  const { position, member, currency, time, verdicts } = transaction;
  const isAudited = ["pass", "fail"].includes(verdicts.well_formed);
  return [
    createElement("button", { class: "link", value: position }, String(position)),
    member,
    currency ?? "–",
    time ? formatDateTime(Date.parse(time)) : "–",
    isAudited
      ? createFailures(transaction)
      : createVerdict(verdicts.well_formed, isPending(transaction) ? "no verdict yet" : undefined),
  ];
}

/** @param {number} index */
async function showPage(index) {
  const start = pageStarts[index];
  if (start === undefined) return showPage(pageIndex);
  const { rows, next } = await fetchRows(start, PAGE_LENGTH + 1);
  const nextStart = rows.splice(PAGE_LENGTH).map((row) => row.position);
  if (index !== pageIndex) getElement("day-violations").scrollTop = 0;
  [pageStarts, pageIndex] = [[...pageStarts.slice(0, index + 1), ...nextStart], index];
  const headings = ["Position", "Member", "Currency", "Ordered at", "Fails"];
  hasVoidableRow = rows.some((row) => row.finality === "voidable");
  updateChildren(
    getElement("day-violations"),
    rows.length > 0 ? createTable(headings, rows.map(createViolationRow)) : createNote("None."),
  );
  const [previousButton, nextButton] = [getElement("day-previous"), getElement("day-next")];
  const focused = document.activeElement;
  previousButton.toggleAttribute("disabled", index === 0);
  nextButton.toggleAttribute("disabled", nextStart.length === 0);
  if (focused === nextButton && nextStart.length === 0) previousButton.focus();
  if (focused === previousButton && index === 0) nextButton.focus();
  const extent = nextStart.length > 0 ? "More follow." : `No more ${describeEnd(next)}`;
  showNote(`Page ${formatCount(index + 1)}: ${formatQuantity(rows.length, "row")}. ${extent}`);
}

/** @param {DailyVerdicts} row @param {DailyRule} rule */
function createDailyVerdict(row, rule) {
  const marks = row[`${rule}_marks`].join(", ").replaceAll("_", " ");
  return createElement(
    "span",
    {},
    createVerdict(row[rule]),
    createElement("small", {}, ` ${marks}`),
  );
}

/** @param {ShownReport} report */
function renderReport(report) {
  [shownReport, reportUnixMs] = [report, Date.now()];
  const { date, member, status, verdicts } = report;
  const rows = verdicts
    .filter((row) => !member || row.member.toLowerCase() === member.toLowerCase())
    .map((row) => [
      row.member,
      row.currency,
      createDailyVerdict(row, "daily_exposure"),
      createDailyVerdict(row, "daily_conservation"),
      String(row.last_position),
    ]);
  const finality = status === "closed" ? "final" : `${status.replace("_", " ")}, not final`;
  getElement("day-status").textContent = `Daily verdicts of ${date} (${finality})`;
  updateChildren(
    getElement("day-verdicts"),
    rows.length > 0
      ? createTable(["Member", "Currency", "Exposure", "Conservation", "Up to position"], rows)
      : createNote("None."),
  );
}

/** Keeps the verdicts of a day current until it is closed. Without a recent report, no pass stays. */
async function refreshReport() {
  if (!shownReport || shownReport.status === "closed") return;
  const hasFixedTotals = ["totals_fixed", "closing"].includes(shownReport.status);
  if (!hasFixedTotals && Date.now() - reportUnixMs > MAX_REPORT_AGE_MS) {
    const verdicts = shownReport.verdicts.map((row) =>
      row.daily_exposure === "pass"
        ? { ...row, daily_exposure: /** @type {const} */ ("stale") }
        : row,
    );
    renderReport({ ...shownReport, verdicts });
  }
  if (isRefreshing || document.hidden || !getToken()) return;
  const { date } = shownReport;
  isRefreshing = true;
  const [result] = await Promise.allSettled([fetchDayReport(date)]);
  if (result.status === "fulfilled") {
    const report = result.value;
    const showReport = () => {
      if (shownReport?.date === date && shownReport.status !== "closed") {
        renderReport({ ...shownReport, ...report });
      }
    };
    // The heading says "final" only above the final list.
    if (report.status === "closed") await refreshPage(showReport);
    else showReport();
  }
  isRefreshing = false;
}

/**
 * Reloads the shown page up to the ledger's last position. A failure changes nothing.
 * @param {() => void} [handleSuccess]
 */
function refreshPage(handleSuccess) {
  lastAction = lastAction
    .then(async () => {
      if (getElement("day-result").hidden) return;
      filter.to = await fetchLastPosition();
      await showPage(pageIndex);
      handleSuccess?.();
    })
    .catch(() => {});
  return lastAction;
}

/** Reloads the shown page until none of its rows is voidable. */
async function pollVoidableRows() {
  // A dialog returns the focus only to a button that still exists.
  const isVisible = !document.hidden && !document.querySelector("dialog[open]");
  if (hasVoidableRow && isVisible && getToken()) await refreshPage();
  setTimeout(pollVoidableRows, REPORT_INTERVAL_MS);
}

async function showDay() {
  const { date, member } = readForm();
  getElement("day-result").hidden = true;
  isStalled = false;
  const [report] = await Promise.allSettled([fetchDayReport(date)]);
  const to = await fetchLastPosition();
  if (report.status === "rejected") throw report.reason;
  filter = { date, failed: "true", to, ...(member ? { member } : {}) };
  pageStarts = [0];
  renderReport({ date, member, ...report.value });
  await showPage(0);
  getElement("day-result").hidden = false;
  getElement("day-violations").scrollTop = 0;
}

/** Repeats a "Show day" that has failed in a stall. */
export function retryStalledDay() {
  if (isStalled) queueAction(showDay);
  isStalled = false;
}

/** @param {FailedDay} day */
function createFailedDayRow({
  settlement_date,
  exposure_failure_count,
  conservation_failure_count,
}) {
  return [
    createElement("button", { class: "link", value: settlement_date }, settlement_date),
    ...[exposure_failure_count, conservation_failure_count].map((count) =>
      count > 0 ? createVerdict("fail", formatQuantity(count, "failure")) : "–",
    ),
  ];
}

/** @param {FailedDay[] | null} days */
export function renderFailedDays(days) {
  const scope = "the dates that are not closed and the latest 31 closed ones";
  const headings = ["Date", "Daily exposure", "Daily conservation"];
  const content = days?.length
    ? [createTable(headings, days.map(createFailedDayRow)), createNote(`Failures of ${scope}.`)]
    : [createNote(days ? `No daily rule has failed in ${scope}.` : "Reading the daily verdicts…")];
  updateChildren(getElement("failed-days"), ...content);
}

/** Quotes `value` where RFC 4180 requires it, and keeps a spreadsheet from evaluating it. @param {unknown} value */
function formatCsvField(value) {
  const text = String(value ?? "").replace(/^[=+\-@\t\r]/, "'$&");
  return /[",\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

async function exportRows() {
  const { date, member } = readForm();
  if (date !== filter.date || member !== (filter.member ?? "")) await showDay();
  else if (shownReport?.status !== "closed") filter.to = await fetchLastPosition();
  const lines = [Object.keys(CSV_COLUMNS).join(",")];
  let page = { rows: /** @type {Transaction[]} */ ([]), next: 0 };
  do {
    page = await fetchRows(page.next, EXPORT_PAGE_LENGTH);
    for (const row of page.rows) {
      lines.push(
        Object.values(CSV_COLUMNS)
          .map((getField) => formatCsvField(getField(row)))
          .join(","),
      );
    }
    if (lines.length - 1 > MAX_EXPORT_ROW_COUNT) {
      return showNote(
        `More than ${formatCount(MAX_EXPORT_ROW_COUNT)} rows. Run “curlew verdicts --failed --date ${filter.date}”.`,
      );
    }
  } while (page.rows.length === EXPORT_PAGE_LENGTH);
  const href = URL.createObjectURL(new Blob([lines.join("\n"), "\n"], { type: "text/csv" }));
  const download = `${["violations", filter.date, filter.member].filter(Boolean).join("-")}.csv`;
  createElement("a", { href, download }).click();
  URL.revokeObjectURL(href);
  showNote(`Exported ${formatQuantity(lines.length - 1, "row")}, ${describeEnd(page.next)}`);
}

getElement("day-date").setAttribute("value", new Date().toISOString().slice(0, 10));
getElement("day-form").addEventListener("submit", (event) => {
  event.preventDefault();
  queueAction(showDay);
});
getElement("day-previous").addEventListener("click", () =>
  queueAction(() => showPage(pageIndex - 1)),
);
getElement("day-next").addEventListener("click", () => queueAction(() => showPage(pageIndex + 1)));
getElement("day-export").addEventListener("click", () => {
  if (/** @type {HTMLFormElement} */ (getElement("day-form")).reportValidity())
    queueAction(exportRows);
});
getElement("day-violations").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement) showLookup("position", target.value);
});
getElement("failed-days").addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLButtonElement)) return;
  /** @type {HTMLInputElement} */ (getElement("day-date")).value = target.value;
  /** @type {HTMLInputElement} */ (getElement("day-member")).value = "";
  queueAction(showDay);
});
setInterval(refreshReport, REPORT_INTERVAL_MS);
pollVoidableRows();
