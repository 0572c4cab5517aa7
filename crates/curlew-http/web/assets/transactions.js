// The headline figures, the plots and the verdict totals.

import { isGatewayOverview } from "./api.js";
import { Chart } from "./chart.js";
import { createElement, createNote, createTable, getElement, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatQuantity, formatRate } from "./format.js";
import { isAvailable } from "./health.js";
import { RULE_LABELS } from "./verdicts.js";

/** @import { ActivityInterval, Overview } from "./api.js" */

/** Verdicts arrive block by block, so a shorter measurement gives no rate. */
const MIN_MEASURED_MS = 1000;

/**
 * Returns the count per second of measured time, or null if there is too little of it.
 * @param {ActivityInterval[]} intervals
 * @param {"verdict_count" | "violation_count" | "refused_count"} counter
 */
function computeRate(intervals, counter) {
  const measuredMs = intervals.reduce((sum, interval) => sum + interval.measured_ms, 0);
  const count = intervals.reduce((sum, interval) => sum + interval[counter], 0);
  return measuredMs >= MIN_MEASURED_MS ? (1000 * count) / measuredMs : null;
}

const throughputChart = new Chart(
  getElement("throughput"),
  [
    {
      label: "Verdicts",
      className: "primary",
      getValue: (interval) => computeRate([interval], "verdict_count"),
    },
    {
      label: "Violations",
      className: "critical",
      getValue: (interval) => computeRate([interval], "violation_count"),
    },
    {
      label: "Refused",
      className: "secondary",
      getValue: (interval) => computeRate([interval], "refused_count"),
    },
  ],
  formatRate,
);

const latencyChart = new Chart(
  getElement("latency"),
  [
    { label: "Median", className: "primary", getValue: (interval) => interval.p50_ms },
    { label: "99th percentile", className: "secondary", getValue: (interval) => interval.p99_ms },
  ],
  formatDuration,
);

/** @param {Overview} overview */
function createFigures(overview) {
  const { recent_intervals, totals, reaudit_failures, firms, ledger_quorum } = overview;
  const gapIndex = recent_intervals.findLastIndex((it) => it.measured_ms < MIN_MEASURED_MS);
  const recent = recent_intervals.slice(gapIndex + 1);
  const period = recent.length > 0 ? `last ${recent.length} s` : "not measured now";
  const rate = computeRate(recent, "verdict_count");
  const reauditFailureCount = reaudit_failures.reduce((sum, it) => sum + it.failure_count, 0);
  const dailyFailureCount = (overview.failed_days ?? []).reduce(
    (sum, day) => sum + day.exposure_failure_count + day.conservation_failure_count,
    0,
  );
  const otherFailures = Object.entries({
    "in re-audits (new or repeated)": reauditFailureCount,
    "of daily rules": dailyFailureCount,
  })
    .filter(([, count]) => count > 0)
    .map(([source, count]) => `and ${formatQuantity(count, "failure")} ${source}`);
  const latenciesMs = recent.flatMap((interval) => interval.p99_ms ?? []);
  const auditors = firms.flatMap((firm) => firm.auditors);
  const ledgerCount = firms.filter((firm) => firm.ledger.is_connected).length;
  const violationPercent = (100 * totals.violation_count) / Math.max(totals.verdict_count, 1);
  /** @type {[string, string, string][]} */
  const figures = [
    ["Verdicts per second", rate === null ? "–" : formatRate(rate), period],
    [
      "Highest p99 latency",
      latenciesMs.length > 0 ? formatDuration(Math.max(...latenciesMs)) : "–",
      period,
    ],
    [
      "Audited",
      formatCount(totals.verdict_count),
      `${formatCount(totals.accepted_count - totals.verdict_count - totals.written_off_count)} awaiting a verdict` +
        (totals.written_off_count ? `, ${formatCount(totals.written_off_count)} written off` : ""),
    ],
    [
      "Violations",
      formatCount(totals.violation_count),
      otherFailures.join(", ") || `${formatRate(violationPercent)}% of audited`,
    ],
    [
      "Auditors",
      `${auditors.filter(isAvailable).length} of ${auditors.length}`,
      "available for committees",
    ],
    ["Ledger nodes", `${ledgerCount} of ${firms.length}`, `a quorum is ${ledger_quorum}`],
  ];
  // A firm's page shows only the totals.
  const shown = figures.filter(
    ([label]) => isGatewayOverview(overview) || ["Audited", "Violations"].includes(label),
  );
  return shown.map(([label, value, note]) =>
    createElement(
      "div",
      { class: "card" },
      createElement("dt", {}, label),
      createElement("dd", { class: "value" }, value),
      createElement("dd", { class: "muted" }, note),
    ),
  );
}

/** @param {Overview} overview */
function createTotals({ totals, reaudit_failures }) {
  const rows = RULE_LABELS.map(([rule, label]) => {
    const failureCount = totals[`${rule}_failure_count`];
    return [label, formatCount(totals.verdict_count - failureCount), formatCount(failureCount)];
  });
  const reauditNotes = RULE_LABELS.flatMap(([rule, label]) => {
    const count = reaudit_failures.find((failures) => failures.rule === rule)?.failure_count;
    if (!count) return [];
    const text = `${label}: ${formatQuantity(count, "failure")} in re-audits. Those that also failed the first audit are counted above.`;
    return createElement("p", { class: "notice critical" }, text);
  });
  const [accepted, refused] = [totals.accepted_count, totals.refused_count].map(formatCount);
  return [
    createTable(["Rule", "Pass", "Fail"], rows),
    ...reauditNotes,
    createNote(`${accepted} accepted; ${refused} refused, retried attempts included.`),
  ];
}

/** @param {Overview} overview */
export function renderTransactions(overview) {
  updateChildren(getElement("figures"), ...createFigures(overview));
  if (isGatewayOverview(overview)) {
    throughputChart.setSeries(overview.activity);
    latencyChart.setSeries(overview.activity);
  }
  updateChildren(getElement("verdicts"), ...createTotals(overview));
}
