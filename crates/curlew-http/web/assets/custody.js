// The auditors' work on stored shares, as a ledger node reports it.

import { createElement, createFacts, createNote, getElement, updateChildren } from "./dom.js";
import { formatAge, formatCount, formatDates, formatDuration, formatQuantity } from "./format.js";

/** @import { CampaignSummary, CheckpointSummary, CustodySnapshot, ReauditSummary } from "./api.js" */

const MAX_FINISHED_TASK_COUNT = 3;
/** The age from which a report says how old it is. */
const STALE_AGE_MS = 10_000;

/** @type {Record<string, string>} */
const PURPOSE_LABELS = {
  drain: "Hand-over from",
  loss: "Repair after the loss of",
  damage: "Repair of corrupt shares of",
  missing_seats: "Repair of missing seventh shares",
  refresh: "Refresh of all shares",
  request: "Repair for a checkpoint or re-audit",
};

/** Lists what an operator has to look into. @param {CampaignSummary} campaign */
function listProblems(campaign) {
  /** @type {[number, string][]} */
  const problems = [
    [campaign.awaiting_retry, "Awaiting a retry"],
    [campaign.stranded_transactions, "Stranded with fewer than 4 holders"],
    [campaign.unverified_transactions, "Moved from 4 or 5 holders without a check"],
    [campaign.failed_repair_tags, "Do not match their authenticators"],
  ];
  return problems.flatMap(([count, label]) => (count > 0 ? `${label}: ${formatCount(count)}` : []));
}

/** @param {CampaignSummary} campaign */
function describeTime({ finished, elapsed_seconds, estimated_seconds_left }) {
  if (finished) return `done in ${formatDuration(1000 * elapsed_seconds)}`;
  if (estimated_seconds_left === null) return "no estimate yet";
  return `about ${formatDuration(1000 * estimated_seconds_left)} left`;
}

/** @param {{ title: string, percent: number, finished: boolean, facts: string[], problems: string[], hasViolations?: boolean }} task */
function createTask({ title, percent, finished, facts, problems, hasViolations }) {
  const progressClass = finished ? "good" : "primary";
  return createElement(
    "div",
    { class: `task ${hasViolations || problems.length > 0 ? "critical" : progressClass}` },
    createElement("span", {}, title),
    createElement("progress", { value: percent, max: 100, "aria-hidden": "true" }),
    createElement("small", {}, [`${percent}%`, ...facts].join(" · ")),
    ...problems.map((problem) => createElement("p", {}, problem)),
  );
}

/** @param {CampaignSummary} campaign */
function createCampaign(campaign) {
  const { purpose, auditors, percent, finished, moved_transactions } = campaign;
  const title = `${PURPOSE_LABELS[purpose] ?? purpose} ${auditors.join(", ")}`.trim();
  const facts = [`${formatCount(moved_transactions)} moved`, describeTime(campaign)];
  return createTask({ title, percent, finished, facts, problems: listProblems(campaign) });
}

/** @param {ReauditSummary} reaudit */
function createReaudit(reaudit) {
  const { position_count, pending_count, stranded_count } = reaudit;
  const finished = pending_count === 0;
  return createTask({
    title: `Re-audit of ${reaudit.rule} under policy version ${reaudit.policy_version}`,
    percent: finished ? 100 : Math.floor((100 * (position_count - pending_count)) / position_count),
    finished,
    hasViolations: reaudit.failure_count > 0,
    facts: [
      formatQuantity(reaudit.verdict_count, "verdict"),
      formatQuantity(reaudit.failure_count, "violation"),
      ...(reaudit.rule === "sanctions" ? ["on the stored screening keys"] : []),
    ],
    problems:
      stranded_count > 0 ? [`Stranded without a verdict: ${formatCount(stranded_count)}`] : [],
  });
}

/** Shows the running re-audits and the latest others. @param {ReauditSummary[]} reaudits */
function createReaudits(reaudits) {
  return reaudits
    .toSorted((left, right) => right.policy_version - left.policy_version)
    .filter((reaudit, index) => index < MAX_FINISHED_TASK_COUNT || reaudit.pending_count > 0)
    .map(createReaudit);
}

/** Shows the running campaigns, those with a problem, and the latest others. @param {CampaignSummary[]} campaigns */
function createCampaigns(campaigns) {
  const latestFirst = campaigns.toSorted((left, right) => right.id - left.id);
  const running = latestFirst.filter((campaign) => !campaign.finished);
  const finished = latestFirst
    .filter((campaign) => campaign.finished)
    .filter(
      (campaign, index) => index < MAX_FINISHED_TASK_COUNT || listProblems(campaign).length > 0,
    );
  return [...running, ...finished].map(createCampaign);
}

/** @param {CheckpointSummary} checkpoints */
function describeAttempt({ attempt_count, is_awaiting_repair }) {
  if (is_awaiting_repair) return "waits for a repair";
  return attempt_count > 0 ? `running, attempt ${attempt_count}` : "not started";
}

/** @param {CheckpointSummary} checkpoints */
function createCheckpoints(checkpoints) {
  const { checkpoint_count, end_position, latest_age_ms } = checkpoints;
  const latest =
    latest_age_ms === null
      ? "none"
      : `number ${formatCount(checkpoint_count)}, ${formatAge(latest_age_ms)}`;
  return createFacts([
    ["Latest", latest],
    ["Covers", formatQuantity(Math.max(end_position - 1, 0), "position")],
    ["Next", describeAttempt(checkpoints)],
    ["Open days", formatDates(checkpoints.open_dates)],
    ["Closing days", formatDates(checkpoints.closing_dates)],
  ]);
}

/** @param {CustodySnapshot | null} custody */
export function renderCustody(custody) {
  if (!custody) {
    getElement("custody-source").textContent = "";
    for (const id of ["campaigns", "checkpoints"]) {
      updateChildren(getElement(id), createNote("No ledger node has answered yet."));
    }
    return;
  }
  const age = custody.age_ms >= STALE_AGE_MS ? ` ${formatAge(custody.age_ms)}` : "";
  getElement("custody-source").textContent =
    `reported by ${custody.source} and other ledger nodes${age}`;
  const tasks = [...createCampaigns(custody.campaigns), ...createReaudits(custody.reaudits)];
  const omittedCount = custody.campaigns.length + custody.reaudits.length - tasks.length;
  const omission = omittedCount > 0 ? [createNote("Earlier finished ones are not listed.")] : [];
  updateChildren(
    getElement("campaigns"),
    ...(tasks.length > 0 ? [...tasks, ...omission] : [createNote("None so far.")]),
  );
  const ageNote = age ? [createNote(`As reported${age}.`)] : [];
  updateChildren(getElement("checkpoints"), createCheckpoints(custody.checkpoints), ...ageNote);
}
