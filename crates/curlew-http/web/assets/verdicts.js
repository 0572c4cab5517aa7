// The verdicts of one transaction, from its first audit and its latest re-audits.

import { createElement } from "./dom.js";

/** @import { Audits, Rule, Verdict } from "./api.js" */

/** @type {[Rule, string][]} */
export const RULE_LABELS = [
  ["well_formed", "Well formed"],
  ["counterparty_limit", "Counterparty limit"],
  ["sanctions", "Sanctions"],
];

/** @param {Verdict} verdict @param {string} text */
export function createVerdict(verdict, text = verdict.replace("_", " ")) {
  return createElement("span", { class: `verdict ${verdict}` }, text);
}

/** Whether the first audit or the latest re-audit fails `rule`. @param {Audits} audits @param {Rule} rule */
export function hasFailure({ verdicts, reaudits }, rule) {
  return verdicts[rule] === "fail" || reaudits?.[rule]?.verdict === "fail";
}

/** Shows the verdicts of `rule`, the latest first. @param {Audits} audits @param {Rule} rule */
export function createRuleVerdicts({ verdicts, reaudits }, rule) {
  const reaudit = reaudits?.[rule];
  if (!reaudit) return createVerdict(verdicts[rule]);
  const facts = [` in the re-audit under policy version ${reaudit.policy_version}`];
  if (reaudit.unverified) facts.push("on shares that were repaired without a check");
  if (reaudit.unauthenticated) facts.push("because the shares do not match their authenticator");
  if (reaudit.earlier_key_encoding) facts.push("on the screening keys of an earlier release");
  else if (reaudit.stored_keys_only) facts.push("on the stored screening keys");
  return createElement(
    "ul",
    { class: "verdict-list" },
    createElement("li", {}, createVerdict(reaudit.verdict), facts.join(", ")),
    createElement("li", {}, createVerdict(verdicts[rule]), " in the first audit"),
  );
}

/**
 * Names only the failed rules, so that no part of the list reads as a pass, and a finality other than `final`.
 * @param {Audits} audits
 */
export function createFailures(audits) {
  const failures = RULE_LABELS.filter(([rule]) => hasFailure(audits, rule)).map(([rule, label]) => {
    const item = createElement("li", {}, createVerdict("fail", label));
    const latest = audits.reaudits?.[rule]?.verdict ?? "fail";
    if (latest !== audits.verdicts[rule]) {
      const source = latest === "fail" ? " in a re-audit" : " in the first audit only";
      item.append(createElement("small", {}, source));
    }
    return item;
  });
  if (audits.finality !== "final") failures.push(createElement("li", {}, audits.finality));
  return createElement("ul", { class: "verdict-list" }, ...failures);
}
