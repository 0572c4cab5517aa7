// Looks up one transaction and shows it, with its certificate, in a dialog.

import { ApiError, describeError, fetchCertificate, fetchListing, fetchPayment } from "./api.js";
import { createElement, createFacts, createNote, createTable, getElement } from "./dom.js";
import { formatDateTime, formatTime } from "./format.js";
import { RULE_LABELS, createRuleVerdicts } from "./verdicts.js";

/** @import { Transaction } from "./api.js" */
/** @import { Child } from "./dom.js" */

/**
 * @typedef {object} Claims
 * @property {number} position
 * @property {string} network_id
 * @property {string[]} committee
 * @property {string[]} signers
 * @property {number} acknowledgement_count
 * @property {boolean} [provisional]
 * @property {Transaction["finality"]} [finality]
 */

/** @type {Record<string, string>} */
const REFUSAL_EXPLANATIONS = {
  too_few_auditors: "too few auditors were reached, so it can be submitted again",
  policy_changed: "the policy has changed and no longer covers it",
  day_closed: "its settlement date is closed",
  day_cut_off: "its settlement date is cut off",
  date_outside_window: "its settlement date is too far from today",
  group_limit: "its member has too many open currencies and dates",
  payment_limit: "its member has too many payments in that currency on that date",
  unknown_currency: "its currency has no minor units in ISO 4217",
  member_not_eligible: "its member or counterparty has been removed, or joins after its date",
  voided: "its member voided this ID before the ledger accepted a payment with it",
};

const FINALITY_TEXTS = {
  voidable: "voidable: its sender can still void it",
  voided: "voided: it counts in no total, and must not be booked",
  final: "final",
};

const POLL_INTERVAL_MS = 1000;

const PROVISIONAL_WARNING =
  "The ledger has not recorded the verdicts yet, so a third party cannot tell this certificate from a forgery. Look it up again later.";

const dialog = /** @type {HTMLDialogElement} */ (getElement("lookup-dialog"));

/** Identifies the latest lookup, so that a slower, earlier one cannot replace its result. */
let lookupCount = 0;
let ownMember = "";

/** @param {string} member The member that runs the gateway; empty on a firm's page. */
export function setOwnMember(member) {
  ownMember = member;
}

/** @param {string} text */
function createMessage(text) {
  return [createElement("p", {}, text)];
}

/** @param {string} text */
function createWarning(text) {
  return createElement("p", { class: "notice warning" }, text);
}

/** @param {Transaction} transaction */
function createTransaction(transaction) {
  const { position, member, policy_version, reaudits, settlement_date, currency, time } =
    transaction;
  /** @type {[string, Child][]} */
  const ruleFacts = RULE_LABELS.map(([rule, label]) => [
    label,
    createRuleVerdicts(transaction, rule),
  ]);
  const facts = createFacts([
    ["Position", String(position)],
    ["Sent by", member],
    ["Finality", FINALITY_TEXTS[transaction.finality]],
    ["Settlement", settlement_date ? `${settlement_date} in ${currency}` : "unknown"],
    ["Ordered at", time ? formatDateTime(Date.parse(time)) : "unknown"],
    ["Policy version", String(policy_version)],
    ...ruleFacts,
  ]);
  if (!reaudits?.incomplete) return [facts];
  const subject =
    transaction.finality === "voidable" ? "a void or a re-audit verdict" : "a re-audit verdict";
  return [
    createWarning(`The latest blocks are not confirmed, so ${subject} may be missing.`),
    facts,
  ];
}

/** Names the commands that export the certificates of re-audits. @param {Transaction} transaction */
function createReauditCommands({ position, reaudits }) {
  const commands = RULE_LABELS.flatMap(([rule]) => {
    const version = reaudits?.[rule]?.policy_version;
    const command = `curlew certificate ${position} --rule ${rule} --policy-version ${version}`;
    return version ? createElement("p", {}, createElement("code", {}, command)) : [];
  });
  if (commands.length === 0) return [];
  return [createNote("A re-audit has a certificate of its own. To export it, run:"), ...commands];
}

/** @param {string} text The certificate as the gateway sent it. */
function createCertificate(text) {
  /** @type {Claims} */
  const claims = JSON.parse(text).claims;
  const rows = claims.committee.map((auditor, index) => [
    String(index + 1),
    auditor,
    claims.signers.includes(auditor) ? "✓ signed" : "–",
  ]);
  const fileName = `certificate-${claims.position}.json`;
  const href = `data:application/json;charset=utf-8,${encodeURIComponent(text)}`;
  const summary = `It proves that ${claims.acknowledgement_count} holders stored their shares and ${claims.signers.length} signed the verdicts.`;
  const { provisional, finality = "final" } = claims;
  const title =
    finality === "final"
      ? `${provisional ? "Provisional" : "Final"} certificate of the first audit`
      : `${provisional ? "Provisional certificate" : "Certificate"} of the first audit of a ${finality} payment`;
  return [
    createElement("h3", {}, title),
    ...(provisional ? [createWarning(PROVISIONAL_WARNING)] : []),
    createElement("p", {}, summary),
    createTable(["Seat", "Auditor", "Signature"], rows),
    createFacts([["Network", createElement("code", {}, claims.network_id)]]),
    createElement(
      "a",
      { class: "button primary", href, download: fileName },
      "Download certificate",
    ),
    createNote("This page checks no signature. To verify the file offline, run:"),
    createElement("code", {}, `curlew verify ${fileName} --genesis genesis.json`),
  ];
}

/** Returns the certificate's part of the dialog. @param {number} position */
async function describeCertificate(position) {
  try {
    return createCertificate(await fetchCertificate(position));
  } catch (error) {
    return [createNote(`No certificate yet: ${describeError(error)}.`)];
  }
}

/**
 * Fetches only on request, because ledger nodes see the request for the payment's anonymity set.
 * @param {number} position
 */
function createCertificateRequest(position) {
  const note = createNote(
    "Audit firms see that you fetch a group of certificates that includes this one. The advice of a payment that you received already has it.",
  );
  const button = createElement("button", {}, "Fetch certificate");
  const container = createElement("div", { tabindex: -1 }, note, button);
  button.addEventListener("click", async () => {
    container.focus();
    container.replaceChildren(createNote("Fetching the certificate…"));
    container.replaceChildren(...(await describeCertificate(position)));
  });
  return container;
}

/**
 * Yields the successive contents of the dialog. The verdicts come from the listing, which has the
 * re-audits and needs no ledger node. While the payment is voidable, it yields null for each poll
 * without a change.
 * @param {number} position
 */
async function* describePosition(position) {
  const { transactions, next } = await fetchListing(position);
  let transaction = transactions.find((listed) => listed.position === position);
  if (!transaction) {
    yield createMessage(
      next > position
        ? "No payment has this position. Refused attempts and balance statements leave such gaps."
        : `As far as this server knows, no accepted transaction has position ${position}.`,
    );
    return;
  }
  yield describeTransaction(transaction);
  while (transaction.finality === "voidable") {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    // After a failed poll, the dialog still has the time of its content.
    const page = await fetchListing(position).catch(() => null);
    const latest = page?.transactions.find((listed) => listed.position === position);
    if (latest && JSON.stringify(latest) !== JSON.stringify(transaction)) {
      transaction = latest;
      yield describeTransaction(latest);
    } else {
      yield null;
    }
  }
}

/** @param {Transaction} transaction */
function describeTransaction(transaction) {
  const { position } = transaction;
  const verdicts = [
    ...createTransaction(transaction),
    createNote(`As of ${formatTime(Date.now())}.`),
  ];
  if (transaction.verdicts.well_formed === "written_off") {
    const note = createNote(
      "The payment lost its holders, and the audit firms wrote it off. It has passed no rule and gets no certificate.",
    );
    return [...verdicts, note];
  }
  const commands = createReauditCommands(transaction);
  if (ownMember && transaction.member !== ownMember) {
    return [...verdicts, createCertificateRequest(position), ...commands];
  }
  const certificate = createElement("div", {}, createNote("Fetching the certificate…"));
  describeCertificate(position).then((content) => certificate.replaceChildren(...content));
  return [...verdicts, certificate, ...commands];
}

/** Removes the spaces, invisible characters and quotes that copying adds. @param {string} text */
function trimPastedText(text) {
  return text.replace(/^[\s\p{Cf}"'`“”‘’]+|[\s\p{Cf}"'`“”‘’]+$/gu, "");
}

/** @param {string} text */
async function* describePositionText(text) {
  const digits = trimPastedText(text).replace(/(?<=\d)[\s,](?=\d{3}(?!\d))/g, "");
  // Positions of up to 15 digits are exact as numbers.
  if (/^\d{1,15}$/.test(digits)) return yield* describePosition(Number(digits));
  yield createMessage(
    `A position is a whole number.${ownMember ? " For other text, select Payment ID." : ""}`,
  );
}

/** A `payment_id` can itself have spaces or quotes, so the exact text is first. @param {string} text */
async function findPayment(text) {
  for (const paymentId of new Set([text, text.trim(), trimPastedText(text)])) {
    try {
      return await fetchPayment(paymentId);
    } catch (error) {
      if (!(error instanceof ApiError && error.status === 404)) throw error;
    }
  }
  return null;
}

/** @param {string} text */
async function* describePayment(text) {
  const payment = await findPayment(text);
  if (!payment) {
    yield createMessage(
      "This gateway knows no such payment. It knows only those of its own member, and none that it refused at submission. For another member's payment, open the page of its sender, or look it up by position.",
    );
  } else if (payment.status === "accepted") {
    yield* describePosition(payment.position);
  } else if (payment.status === "refused") {
    const explanation = REFUSAL_EXPLANATIONS[payment.reason] ?? "see its reason";
    yield createMessage(`The payment is refused: ${explanation} (${payment.reason}).`);
  } else {
    yield createMessage(`The payment is pending as of ${formatTime(Date.now())}.`);
  }
}

/** @param {string} kind "position" or "payment_id". @param {string} text */
export async function showLookup(kind, text) {
  const lookupNumber = ++lookupCount;
  /** @param {Element[]} content */
  const showContent = (content) => {
    if (lookupNumber === lookupCount) getElement("lookup-result").replaceChildren(...content);
  };
  const isPosition = kind === "position";
  getElement("lookup-title").textContent = `${isPosition ? "Position" : "Payment"} ${text}`;
  showContent([createNote("Looking up…")]);
  dialog.showModal();
  try {
    const contents = isPosition ? describePositionText(text) : describePayment(text);
    for await (const content of contents) {
      if (lookupNumber !== lookupCount || !dialog.open) break;
      if (content) showContent(content);
    }
  } catch (error) {
    showContent(createMessage(`No result: ${describeError(error)}.`));
  }
}
