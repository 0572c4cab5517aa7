// The gateway's read-only endpoints. The types mirror the schemas in /openapi.json.

import { getToken } from "./token.js";

/**
 * @typedef {"well_formed" | "counterparty_limit" | "sanctions"} Rule
 * @typedef {"pass" | "fail" | "pending" | "unknown" | "written_off" | "stale"} Verdict
 *
 * @typedef {object} LatestReaudit
 * @property {number} policy_version
 * @property {Verdict} verdict
 * @property {boolean} unverified
 * @property {boolean} unauthenticated
 * @property {boolean} earlier_key_encoding
 * @property {boolean} stored_keys_only
 * @property {"unclassified"} [sanctions_match]
 *
 * @typedef {object} Transaction
 * @property {number} position
 * @property {string} member
 * @property {number} policy_version
 * @property {Record<Rule, Verdict>} verdicts
 * @property {"unclassified"} [sanctions_match]
 * @property {"voidable" | "voided" | "final"} finality
 * @property {string} [settlement_date]
 * @property {string} [currency]
 * @property {string} [time]
 * @property {Partial<Record<Rule, LatestReaudit>> & { incomplete?: boolean }} [reaudits]
 *
 * @typedef {Pick<Transaction, "verdicts" | "reaudits" | "finality">} Audits
 *
 * @typedef {object} ReauditFailures
 * @property {Rule} rule
 * @property {number} failure_count
 * @property {Transaction[]} transactions
 * @property {boolean} is_truncated
 *
 * @typedef {object} ActivityInterval
 * @property {number} measured_ms
 * @property {number} verdict_count
 * @property {number} violation_count
 * @property {number} refused_count
 * @property {number | null} p50_ms
 * @property {number | null} p99_ms
 *
 * @typedef {object} ActivitySeries
 * @property {number} interval_ms
 * @property {number} capacity
 * @property {number} age_ms
 * @property {ActivityInterval[]} intervals
 *
 * @typedef {object} NodeHealth
 * @property {string} name
 * @property {boolean} is_connected
 * @property {boolean} is_suspended
 * @property {boolean} is_leaving
 * @property {number} false_vote_count
 *
 * @typedef {{ name: string, ledger: NodeHealth, auditors: NodeHealth[] }} FirmHealth
 *
 * @typedef {object} HolderSnapshot
 * @property {Record<string, number>} transactions_by_live_holder_count
 * @property {string[]} unavailable_auditors
 * @property {number} age_ms
 *
 * @typedef {Record<`${"accepted" | "refused" | "verdict" | "written_off" | "violation" | `${Rule}_failure`}_count`, number>} TransactionCounts
 *
 * @typedef {object} CampaignSummary
 * @property {number} id
 * @property {string} purpose
 * @property {string[]} auditors
 * @property {boolean} finished
 * @property {number} percent
 * @property {number} moved_transactions
 * @property {number} awaiting_retry
 * @property {number} stranded_transactions
 * @property {number} unverified_transactions
 * @property {number} failed_repair_tags
 * @property {number} elapsed_seconds
 * @property {number | null} estimated_seconds_left
 *
 * @typedef {object} CheckpointSummary
 * @property {number} checkpoint_count
 * @property {number} end_position
 * @property {number | null} latest_age_ms
 * @property {number} attempt_count
 * @property {boolean} is_awaiting_repair
 * @property {string[]} open_dates
 * @property {string[]} closing_dates
 *
 * @typedef {object} ReauditSummary
 * @property {string} rule
 * @property {number} policy_version
 * @property {number} position_count
 * @property {number} pending_count
 * @property {number} verdict_count
 * @property {number} failure_count
 * @property {number} stranded_count
 *
 * @typedef {object} CustodySnapshot
 * @property {string} source
 * @property {number} age_ms
 * @property {CampaignSummary[]} campaigns
 * @property {CheckpointSummary} checkpoints
 * @property {ReauditSummary[]} reaudits
 *
 * @typedef {"daily_exposure" | "daily_conservation"} DailyRule
 * @typedef {Record<DailyRule, Verdict> & Record<`${DailyRule}_marks`, string[]> & { member: string, currency: string, last_position: number }} DailyVerdicts
 *
 * @typedef {object} FailedDay
 * @property {string} settlement_date
 * @property {number} exposure_failure_count
 * @property {number} conservation_failure_count
 *
 * @typedef {object} Overview
 * @property {number} next_position
 * @property {{ member: string, ledger_height: number, policy_version: number, suspended_auditors: string[], incomplete?: boolean }} status
 * @property {string | null} not_ready_reason
 * @property {number} ledger_quorum
 * @property {boolean} is_current
 * @property {TransactionCounts} totals
 * @property {ActivitySeries} activity
 * @property {ActivityInterval[]} recent_intervals
 * @property {Transaction[]} violations
 * @property {ReauditFailures[]} reaudit_failures
 * @property {{ settlement_date: string, group_count: number }[]} stale_days
 * @property {FailedDay[] | null} failed_days
 * @property {FirmHealth[]} firms
 * @property {HolderSnapshot | null} holders
 * @property {CustodySnapshot | null} custody
 */

/** Whether `overview` is a gateway's. A firm's page measures no activity. @param {Overview} overview */
export function isGatewayOverview(overview) {
  return overview.activity.interval_ms > 0;
}

/** An error response. The message is the `detail` of its problem document. */
export class ApiError extends Error {
  /** @param {number} status @param {string} detail */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** @param {string} path @param {Record<string, string>} query @param {number} timeoutMs */
async function fetchText(path, query, timeoutMs) {
  const response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, {
    headers: { authorization: `Bearer ${getToken()}` },
    cache: "no-store",
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (response.ok) return response.text();
  const isProblem = response.headers.get("content-type") === "application/problem+json";
  const detail = isProblem ? (await response.json()).detail : `HTTP status ${response.status}`;
  throw new ApiError(response.status, detail);
}

/** @param {string} path @param {Record<string, string>} query */
async function fetchJson(path, query) {
  return JSON.parse(await fetchText(path, query, 5000));
}

/** @param {string} range @returns {Promise<Overview>} */
export function fetchOverview(range) {
  return fetchJson("overview", { range });
}

/**
 * @param {string} paymentId
 * @returns {Promise<{ status: "pending" } | { status: "refused", reason: string } | { status: "accepted", position: number }>}
 */
export function fetchPayment(paymentId) {
  return fetchJson("payments", { payment_id: paymentId });
}

/**
 * Lists at most `limit` accepted transactions that `filter` selects, from `position` on.
 * @param {number} position @param {number} limit @param {Record<string, string>} filter
 * @returns {Promise<{ transactions: Transaction[], next: number }>}
 */
export async function fetchListing(position, limit = 1, filter = {}) {
  const query = { from: String(position), limit: String(limit), ...filter };
  return JSON.parse(
    await fetchText("verdicts", query, limit === 1 && !filter.date ? 5000 : 35_000),
  );
}

/** @param {string} date @returns {Promise<{ status: string, verdicts: DailyVerdicts[] }>} */
export function fetchDayReport(date) {
  return fetchJson(`days/${encodeURIComponent(date)}`, {});
}

/**
 * Returns the certificate as text, because `JSON.parse` rounds integers above 2^53.
 * @param {number} position
 */
export function fetchCertificate(position) {
  return fetchText(`certificates/${position}`, {}, 35_000);
}

/** Describes a failed call to the operator. @param {unknown} error */
export function describeError(error) {
  return error instanceof ApiError ? error.message : "the server of this page does not respond";
}
