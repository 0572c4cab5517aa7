// The list of the latest violations.

import { createElement, createTable, getElement, getValue, updateChildren } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { showLookup } from "./lookup.js";
import { RULE_LABELS, createFailures, hasFailure } from "./verdicts.js";

/** @import { Overview, Rule } from "./api.js" */

const list = getElement("violations");
const dialog = /** @type {HTMLDialogElement} */ (getElement("lookup-dialog"));

/** @type {Overview | undefined} */
let latestOverview;
/** The result of `countFailures` for the rows that are shown. */
let shownFailureCount = 0;
/** `:hover` cannot serve here: it stays set after a tap. */
let isHovered = false;

function getSelectedRule() {
  return /** @type {Rule | ""} */ (getValue("rule-filter"));
}

/** Returns the part of `overview` that the rule filter selects. @param {Overview} overview */
function selectViolations({ totals, violations, reaudit_failures }) {
  const rule = getSelectedRule();
  const reaudits = reaudit_failures.filter((failures) => !rule || failures.rule === rule);
  const candidates = [
    ...violations.filter(({ verdicts }) => !rule || verdicts[rule] === "fail"),
    ...reaudits.flatMap((failures) => failures.transactions),
  ];
  const rules = rule ? [rule] : RULE_LABELS.map(([name]) => name);
  const transactions = [...new Map(candidates.map((row) => [row.position, row])).values()]
    .filter((row) => rules.some((name) => hasFailure(row, name)))
    .sort((left, right) => right.position - left.position);
  const firstAudits = transactions.filter((row) => rules.some((it) => row.verdicts[it] === "fail"));
  const totalCount = rule ? totals[`${rule}_failure_count`] : totals.violation_count;
  return { transactions, reaudits, firstAuditCount: firstAudits.length, totalCount };
}

/** @typedef {ReturnType<typeof selectViolations>} Selection */

/** @param {Selection} selection */
function countFailures({ reaudits, totalCount }) {
  return reaudits.reduce((sum, failures) => sum + failures.failure_count, totalCount);
}

/** Says whether the list is complete. @param {Selection} selection */
function describeExtent({ transactions, reaudits, firstAuditCount, totalCount }) {
  const omitted = [];
  if (firstAuditCount < totalCount) {
    omitted.push(`${formatCount(totalCount - firstAuditCount)} from first audits`);
  }
  if (reaudits.some((failures) => failures.is_truncated)) omitted.push("more from re-audits");
  const shown = formatQuantity(transactions.length, "violation");
  if (omitted.length === 0) return transactions.length > 0 ? `${shown} in all.` : "None so far.";
  return `${shown} listed. Not listed: ${omitted.join(", and ")}. Run “curlew verdicts” for all.`;
}

/** @param {Selection} selection */
function renderRows(selection) {
  const rows = selection.transactions.map((transaction) => {
    const { position, member } = transaction;
    const button = createElement("button", { class: "link", value: position }, String(position));
    return [button, member, createFailures(transaction)];
  });
  const table = createTable(["Position", "Member", "Fails"], rows);
  updateChildren(list, ...(rows.length > 0 ? [table] : []));
  getElement("violations-extent").textContent = describeExtent(selection);
  shownFailureCount = countFailures(selection);
}

/** @param {boolean} isForced Whether to replace the rows even if the list is paused. */
function updateList(isForced = false) {
  if (!latestOverview) return;
  const selection = selectViolations(latestOverview);
  // Rows must not move while the operator points at one or tabs through them, and a dialog returns
  // the focus only to a button that still exists.
  const isPaused = isHovered || dialog.open || list.querySelector(":focus-visible") !== null;
  if (isForced || !isPaused) renderRows(selection);
  const newCount = countFailures(selection) - shownFailureCount;
  const suffix = newCount > 0 ? ` · ${formatCount(newCount)} new` : "";
  getElement("violations-pause").textContent = isPaused ? `Paused while selected${suffix}` : "";
}

/** @param {Overview} overview */
export function renderViolations(overview) {
  latestOverview = overview;
  updateList();
}

list.addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement) showLookup("position", target.value);
});
for (const type of /** @type {const} */ (["pointerenter", "pointerleave"])) {
  list.addEventListener(type, ({ pointerType }) => {
    // A touch leaves before its click, which needs the tapped row.
    if (pointerType === "touch") return;
    isHovered = type === "pointerenter";
    updateList();
  });
}
list.addEventListener("keyup", () => updateList());
dialog.addEventListener("close", () => updateList());
getElement("rule-filter").addEventListener("change", () => updateList(true));
