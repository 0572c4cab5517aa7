// The state of the network: the banner, the nodes of each firm, and the live holders.

import { isGatewayOverview } from "./api.js";
import { createElement, createNote, getElement, updateChildren } from "./dom.js";
import { formatAge, formatCount, formatDates, formatQuantity } from "./format.js";

/** @import { FirmHealth, HolderSnapshot, NodeHealth, Overview } from "./api.js" */
/** @typedef {"good" | "warning" | "critical"} Severity */

const COMMITTEE_SIZE = 7;
const THRESHOLD = 4;

const SYMBOLS = { connected: "✓", leaving: "→", suspended: "‖", unreachable: "✕", faulty: "!" };

/** @param {NodeHealth} node */
function getNodeState(node) {
  if (!node.is_connected) return "unreachable";
  if (node.false_vote_count > 0) return "faulty";
  if (node.is_leaving) return "leaving";
  return node.is_suspended ? "suspended" : "connected";
}

/** @param {NodeHealth} node */
function describeNode(node) {
  if (node.false_vote_count === 0) return getNodeState(node);
  const falseVotes = formatQuantity(node.false_vote_count, "false vote");
  return node.is_connected ? falseVotes : `unreachable, ${falseVotes}`;
}

/** Whether `node` takes part in new transactions. @param {NodeHealth} node */
export function isAvailable(node) {
  return node.is_connected && !node.is_suspended && !node.is_leaving;
}

/** @param {Severity} severity @param {string} title @param {string} detail */
export function renderBanner(severity, title, detail) {
  const content = [createElement("b", {}, title), ` ${detail}`];
  updateChildren(getElement("banner"), createElement("p", { class: severity }, ...content));
}

/** @param {HolderSnapshot | null} holders @param {number} holderCount */
function countTransactionsBelow(holders, holderCount) {
  const entries = Object.entries(holders?.transactions_by_live_holder_count ?? {});
  return entries.reduce((sum, [key, count]) => sum + (Number(key) < holderCount ? count : 0), 0);
}

/** Whether a holder count leaves `node` out. @param {NodeHealth} node */
function isExcludedHolder(node) {
  return !node.is_connected || node.is_suspended;
}

/**
 * Counts the firms with an auditor that `holders` leaves out and that has returned since.
 * @param {HolderSnapshot | null} holders @param {FirmHealth[]} firms
 */
function countReturnedFirms(holders, firms) {
  /** @param {NodeHealth} node */
  const hasReturned = (node) =>
    !isExcludedHolder(node) && holders?.unavailable_auditors.includes(node.name);
  return firms.filter((firm) => firm.auditors.some(hasReturned)).length;
}

/** Returns one sentence for each condition that stops acceptance or audits. @param {Overview} overview */
function listOutages({ firms, holders, ledger_quorum, not_ready_reason }) {
  const outages = [];
  if (not_ready_reason) outages.push(`No payment is admitted: ${not_ready_reason}.`);
  const ledgerCount = firms.filter((firm) => firm.ledger.is_connected).length;
  if (ledgerCount < ledger_quorum) {
    outages.push(`Reachable ledger nodes: ${ledgerCount}; the ledger needs ${ledger_quorum}.`);
  }
  const firmCount = firms.filter((firm) => firm.auditors.some(isAvailable)).length;
  if (firmCount < COMMITTEE_SIZE) {
    outages.push(
      `Firms with a reachable auditor that is not suspended: ${firmCount}; acceptance needs ${COMMITTEE_SIZE}.`,
    );
  }
  // A firm holds at most one share of a transaction.
  const returnedFirmCount = countReturnedFirms(holders, firms);
  const transactionCount = countTransactionsBelow(holders, THRESHOLD - returnedFirmCount);
  if (transactionCount > 0) {
    const transactions = formatQuantity(transactionCount, "transaction");
    outages.push(`Fewer than ${THRESHOLD} holders are live for ${transactions}.`);
  }
  return outages;
}

/** @param {FirmHealth} firm */
function listImpairedNodes(firm) {
  const nodes = [firm.ledger, ...firm.auditors];
  return nodes.filter((node) => !["connected", "leaving"].includes(getNodeState(node)));
}

/** @param {Overview} overview */
function describeStaleDays({ stale_days }) {
  if (stale_days.length === 0) return [];
  const groupCount = stale_days.reduce((sum, day) => sum + day.group_count, 0);
  const dates = formatDates(stale_days.map((day) => day.settlement_date));
  const groups = formatQuantity(groupCount, "group");
  return [`The daily exposure of ${groups} is stale, so a breach may not show. Dates: ${dates}.`];
}

/** @param {Overview} overview */
function renderSummary(overview) {
  const [outages, staleness] = [listOutages(overview), describeStaleDays(overview)];
  const height = formatCount(overview.status.ledger_height);
  const lag = overview.is_current
    ? []
    : [[`Totals and violations are only those up to block ${height}.`, ...staleness].join(" ")];
  // A firm's page has no list of nodes, so its banner names the impaired ones.
  const impairedNodes = isGatewayOverview(overview)
    ? []
    : overview.firms.flatMap(listImpairedNodes);
  const problems = impairedNodes.map((node) => `${node.name}: ${describeNode(node)}`).join("; ");
  if (outages.length > 0) {
    const details = [...outages, lag[0] ?? staleness[0], problems && `${problems}.`];
    return renderBanner("critical", "Outage.", details.filter(Boolean).join(" "));
  }
  if (staleness[0] && !lag[0]) return renderBanner("critical", "Late checkpoints.", staleness[0]);
  if (!lag[0] && countTransactionsBelow(overview.holders, THRESHOLD) > 0) {
    return renderBanner(
      "warning",
      "Recovering.",
      "Auditors have returned, and the holders are being counted again.",
    );
  }
  if (!isGatewayOverview(overview)) {
    if (lag[0]) return renderBanner("critical", "No new blocks.", lag[0]);
    if (problems) return renderBanner("warning", "Degraded.", `${problems}.`);
    return renderBanner(
      "good",
      "Healthy.",
      "The ledger makes blocks, and no auditor is suspended or silent.",
    );
  }
  if (lag[0]) return renderBanner("warning", "The gateway is behind the ledger.", lag[0]);
  const impairedFirms = overview.firms.filter((firm) => listImpairedNodes(firm).length > 0);
  if (impairedFirms.length === 0) {
    return renderBanner("good", "Healthy.", "Every auditor and ledger node is connected.");
  }
  const nodes = formatQuantity(impairedFirms.flatMap(listImpairedNodes).length, "node");
  const names = impairedFirms.map((firm) => firm.name).join(", ");
  renderBanner("warning", "Degraded.", `Payments are still audited. Check ${nodes} of ${names}.`);
}

/** @param {NodeHealth} node @param {boolean} isLedger */
function createNodeMarker(node, isLedger) {
  const state = getNodeState(node);
  const label = `${node.name}: ${describeNode(node)}`;
  const className = `node ${state}${isLedger ? " ledger" : ""}`;
  const symbol = isLedger && state === "connected" ? "L" : SYMBOLS[state];
  const attributes = { class: className, role: "img", "aria-label": label, title: label };
  return createElement("span", attributes, symbol);
}

/** @param {FirmHealth} firm */
function createFirm(firm) {
  const impairedNodes = listImpairedNodes(firm);
  const isDown = [firm.ledger, ...firm.auditors].every((node) => !node.is_connected);
  const problems = isDown
    ? ["Every node is unreachable"]
    : impairedNodes.map((node) => `${node.name}: ${describeNode(node)}`);
  const availableCount = firm.auditors.filter(isAvailable).length;
  const tally = createElement("small", {}, `${availableCount} of ${firm.auditors.length} auditors`);
  const markers = firm.auditors.map((node) => createNodeMarker(node, false));
  return createElement(
    "li",
    { class: impairedNodes.length > 0 ? "impaired" : "", "aria-label": `Firm ${firm.name}` },
    createElement("h3", {}, `${firm.name} `, tally),
    createElement("div", { class: "nodes" }, createNodeMarker(firm.ledger, true), ...markers),
    ...problems.map((problem) => createElement("p", {}, problem)),
  );
}

/** @param {Overview} overview */
function createHolderRows({ holders, firms }) {
  if (!holders) return [createNote("Counting…")];
  const totalCount = countTransactionsBelow(holders, Infinity);
  /** @param {string} label @param {number} count @param {Severity} severity */
  const createRow = (label, count, severity) => {
    // The minimum length keeps a few transactions visible among millions.
    const value = count === 0 ? 0 : Math.max(count / totalCount, 0.015);
    return createElement(
      "div",
      { class: `bar ${severity}` },
      createElement("span", {}, label),
      createElement("progress", { value, "aria-hidden": "true" }),
      createElement("b", {}, formatCount(count)),
    );
  };
  const rows = [7, 6, 5, 4].map((holderCount) => {
    const count = holders.transactions_by_live_holder_count[holderCount] ?? 0;
    const severity = holderCount === COMMITTEE_SIZE ? "good" : "warning";
    return createRow(`${holderCount} holders`, count, severity);
  });
  const auditors = firms.flatMap((firm) => firm.auditors);
  const suspendedCount = auditors.filter(
    (node) =>
      node.is_connected && node.is_suspended && holders.unavailable_auditors.includes(node.name),
  ).length;
  const excluded = Object.entries({
    "unreachable auditor": holders.unavailable_auditors.length - suspendedCount,
    "suspended auditor": suspendedCount,
  }).flatMap(([noun, count]) => (count > 0 ? formatQuantity(count, noun) : []));
  const exclusion = excluded.length > 0 ? `, without ${excluded.join(" and ")}` : "";
  const isOutdated = auditors.some(
    (node) => isExcludedHolder(node) !== holders.unavailable_auditors.includes(node.name),
  );
  const recount = isOutdated ? " Auditors have left or returned since. Counting again…" : "";
  return [
    ...rows,
    createRow("3 or fewer", countTransactionsBelow(holders, THRESHOLD), "critical"),
    createNote(`Counted ${formatAge(holders.age_ms)}${exclusion}.${recount}`),
  ];
}

/** @param {Overview} overview */
export function renderHealth(overview) {
  renderSummary(overview);
  updateChildren(getElement("firms"), ...overview.firms.map(createFirm));
  updateChildren(getElement("holders"), ...createHolderRows(overview));
}
