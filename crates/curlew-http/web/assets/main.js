// Signs in, polls the overview and connects the controls.

import { ApiError, describeError, fetchOverview, isGatewayOverview } from "./api.js";
import { renderCustody } from "./custody.js";
import { renderFailedDays, retryStalledDay } from "./day.js";
import { getElement, getValue } from "./dom.js";
import { formatCount, formatDateTime } from "./format.js";
import { renderBanner, renderHealth } from "./health.js";
import { setOwnMember, showLookup } from "./lookup.js";
import {
  INVALID_LINK,
  explainInvalidInput,
  explainRejection,
  getToken,
  removeToken,
  storeToken,
} from "./token.js";
import { renderTransactions } from "./transactions.js";
import { renderViolations } from "./violations.js";

/** @import { Overview } from "./api.js" */
/** @import { Explanation } from "./token.js" */

const REFRESH_INTERVAL_MS = 1000;
/** The age from which the figures are marked as old, even if no request has failed yet. */
const MAX_OVERVIEW_AGE_MS = 3000;

/** When the overview on the page arrived. @type {number | undefined} */
let overviewUnixMs;
let isRefreshing = false;

function updateVisibility() {
  getElement("sign-in").hidden = getToken() !== null;
  getElement("overview").hidden = getElement("lookup-form").hidden = !overviewUnixMs;
  getElement("identity").hidden = !overviewUnixMs;
}

/** @param {Explanation} explanation */
function signOut(explanation) {
  removeToken();
  overviewUnixMs = undefined;
  /** @type {HTMLDialogElement} */ (getElement("lookup-dialog")).close();
  updateVisibility();
  renderBanner("warning", ...explanation);
}

/** @param {Overview} overview */
function renderOverview(overview) {
  overviewUnixMs = Date.now();
  updateVisibility();
  const { member, ledger_height, policy_version } = overview.status;
  const isGateway = isGatewayOverview(overview);
  for (const part of document.querySelectorAll("[data-gateway-only]"))
    part.toggleAttribute("hidden", !isGateway);
  const facts = [
    `${isGateway ? "Gateway of" : "Audit firm"} ${member}`,
    `block ${formatCount(ledger_height)}`,
  ];
  if (policy_version > 0) facts.push(`policy version ${policy_version}`);
  setOwnMember(isGateway ? member : "");
  document.title = `Curlew · ${member}`;
  getElement("identity").textContent = facts.join(" · ");
  getElement("overview").classList.toggle("stale", !overview.is_current);
  renderHealth(overview);
  renderCustody(overview.custody);
  renderTransactions(overview);
  renderViolations(overview);
  renderFailedDays(overview.failed_days);
  if (!overview.status.incomplete) retryStalledDay();
}

/** @param {string} cause */
function renderMissingData(cause) {
  const age = overviewUnixMs
    ? ` The figures below are from ${formatDateTime(overviewUnixMs)}.`
    : "";
  renderBanner("critical", "No current data:", `${cause}.${age} Retrying.`);
  getElement("overview").classList.add("stale");
}

async function refreshOverview() {
  const token = getToken();
  if (!token) return;
  const isOld = overviewUnixMs && Date.now() - overviewUnixMs > MAX_OVERVIEW_AGE_MS;
  if (isOld && !getElement("overview").classList.contains("stale")) {
    renderMissingData("waiting for the server of this page");
  }
  if (isRefreshing || document.hidden) return;
  isRefreshing = true;
  const [result] = await Promise.allSettled([fetchOverview(getValue("range"))]);
  isRefreshing = false;
  if (token !== getToken()) return;
  if (result.status === "fulfilled") return renderOverview(result.value);
  const isRejected = result.reason instanceof ApiError && result.reason.status === 401;
  if (isRejected) signOut(explainRejection(token));
  else renderMissingData(describeError(result.reason));
}

/** A browser sends no fragment to a server. Removing it keeps the token out of shared screens. */
function readLink() {
  const suffix = /[?#].*/.exec(location.href)?.[0];
  if (suffix && !storeToken(suffix)) signOut(INVALID_LINK);
  history.replaceState(null, "", location.pathname);
  updateVisibility();
  refreshOverview();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const text = getValue("sign-in-input");
  if (!storeToken(text)) signOut(explainInvalidInput(text));
  /** @type {HTMLFormElement} */ (event.currentTarget).reset();
  refreshOverview();
});
getElement("lookup-form").addEventListener("submit", (event) => {
  event.preventDefault();
  showLookup(getValue("lookup-kind"), getValue("lookup-input"));
});
getElement("range").addEventListener("change", refreshOverview);
document.addEventListener("visibilitychange", refreshOverview);
window.addEventListener("hashchange", readLink);
setInterval(refreshOverview, REFRESH_INTERVAL_MS);
readLink();
