"""The API's bodies. generate_schemas.py writes this file."""

# fmt: off
from typing import Any, Literal, NotRequired, TypedDict

Finality = Literal["final", "voidable", "voided"]

ProblemKind = Literal["/problems/malformed-request", "/problems/unauthorized", "/problems/not-found", "/problems/method-not-allowed", "/problems/request-timeout", "/problems/payment-conflict", "/problems/statement-outdated", "/problems/not-accepted", "/problems/verdict-pending", "/problems/written-off", "/problems/payment-voided", "/problems/advice-replayed", "/problems/advice-log-incomplete", "/problems/day-closed", "/problems/totals-not-fixed", "/problems/too-large", "/problems/unsupported-media-type", "/problems/invalid-payment", "/problems/invalid-statement", "/problems/advice-mismatch", "/problems/advice-unbound", "/problems/verdict-mismatch", "/problems/overloaded", "/problems/unavailable", "about:blank"]

class Problem(TypedDict):
    detail: str
    field: NotRequired[str | None]
    finality: NotRequired[Finality | None]
    index: NotRequired[int | None]
    status: int
    title: str
    type: ProblemKind

class PaymentRecord(TypedDict):
    address_lines: NotRequired[list[str]]
    address_words: NotRequired[list[str]]
    allow_larger_size_class: NotRequired[bool]
    amount: str
    counterparty: str
    creditor: NotRequired[str]
    creditor_agent: NotRequired[str | None]
    creditor_name: NotRequired[str | None]
    currency: str
    debtor: NotRequired[str]
    debtor_agent: NotRequired[str | None]
    debtor_name: NotRequired[str | None]
    former_fields: NotRequired[str]
    member: str
    message_references: NotRequired[str]
    original_payment_id: NotRequired[str | None]
    other_address_lines: NotRequired[list[str]]
    other_identifiers: NotRequired[list[str]]
    other_names: NotRequired[list[str]]
    payment_id: str
    settlement_date: str

class Advice(TypedDict):
    certificate: NotRequired[dict[str, Any] | None]
    inclusion: NotRequired[str]
    opening: str
    payment: PaymentRecord
    position: int
    version: int

class AdviceOutcome(TypedDict):
    problem: NotRequired[Problem]
    result: NotRequired[Advice]

Verdict = Literal["pass", "fail", "pending", "written_off", "unknown", "stale"]

class Verdicts(TypedDict):
    counterparty_limit: Verdict
    sanctions: Verdict
    well_formed: Verdict

SanctionsMatch = Literal["unambiguous", "unclassified", "ambiguous"]

class LatestReaudit(TypedDict):
    earlier_key_encoding: bool
    policy_version: int
    sanctions_match: NotRequired[SanctionsMatch | None]
    stored_keys_only: bool
    unauthenticated: bool
    unverified: bool
    verdict: Verdict

class LatestReaudits(TypedDict):
    counterparty_limit: NotRequired[LatestReaudit | None]
    incomplete: NotRequired[bool]
    sanctions: NotRequired[LatestReaudit | None]

class AdviceReceipt(Verdicts):
    finality: Finality
    member: str
    policy_version: int
    position: int
    reaudits: NotRequired[LatestReaudits]
    sanctions_match: NotRequired[SanctionsMatch | None]
    unbound_id: NotRequired[bool]

class AdviceReceiptOutcome(TypedDict):
    problem: NotRequired[Problem]
    result: NotRequired[AdviceReceipt]

class CounterpartyHeadroom(TypedDict):
    counterparty: str
    currency: str
    daily_limit: str
    headroom: str
    sent: str

class DayHeadroom(TypedDict):
    counterparties: list[CounterpartyHeadroom]
    last_position: NotRequired[int | None]
    policy_version: int
    settlement_date: str
    written_off: list[str]

DayStatus = Literal["outside_window", "open", "cut_off", "totals_fixed", "closing", "closed"]

DailyMark = Literal["unverified", "unauthenticated", "written_off", "missing_statement", "opening_not_compared"]

class DailyVerdicts(TypedDict):
    checkpoint: int
    currency: str
    daily_conservation: Verdict
    daily_conservation_marks: list[DailyMark]
    daily_exposure: Verdict
    daily_exposure_marks: list[DailyMark]
    last_position: int
    member: str
    policy_version: int
    unauthenticated: bool
    unverified: bool

class DayReport(TypedDict):
    settlement_date: str
    statement_currencies: NotRequired[list[str] | None]
    status: DayStatus
    verdicts: list[DailyVerdicts]

class AuditedTotal(TypedDict):
    counterparty: str
    currency: str
    received: str
    sent: str

class MarkedSender(TypedDict):
    currency: str
    member: str

class DayTotals(TypedDict):
    settlement_date: str
    totals: list[AuditedTotal]
    unauthenticated: list[MarkedSender]
    written_off: list[MarkedSender]

class PaymentCheck(TypedDict):
    ambiguous_fields: list[str]
    counterparty_limit: Verdict
    matched_fields: list[str]
    payment_id: str
    policy_version: int
    sanctions: Verdict
    sanctions_match: NotRequired[SanctionsMatch | None]
    unstored_key_count: int
    upgraded_key_count: NotRequired[int | None]

class PaymentCheckOutcome(TypedDict):
    problem: NotRequired[Problem]
    result: NotRequired[PaymentCheck]

RefusalReason = Literal["too_few_auditors", "policy_changed", "day_closed", "day_cut_off", "date_outside_window", "totals_not_fixed", "group_limit", "payment_limit", "unknown_currency", "member_not_eligible", "payment_conflict", "invalid_payment", "voided"]

PaymentStatus = Literal["pending", "refused", "accepted"]

class PaymentState(TypedDict):
    finality: NotRequired[Finality | None]
    policy_version: NotRequired[int | None]
    position: NotRequired[int | None]
    reason: NotRequired[RefusalReason | None]
    status: PaymentStatus
    verdicts: NotRequired[Verdicts | None]

class PaymentResult(PaymentState):
    earlier_release: NotRequired[bool]
    payment_id: str
    problem: NotRequired[Problem | None]
    sanctions_match: NotRequired[SanctionsMatch | None]

class PaymentLookup(PaymentResult):
    reaudits: NotRequired[LatestReaudits]

class PaymentLookupOutcome(TypedDict):
    problem: NotRequired[Problem]
    result: NotRequired[PaymentLookup]

class StatementRecord(TypedDict):
    closing_balance: str
    currency: str
    member: str
    opening_balance: str
    settlement_date: str

class StatementCheck(TypedDict):
    currency: str
    differs_from_previous_closing: NotRequired[bool]
    discrepancy: str
    expected_closing_balance: str
    matches_previous_closing: NotRequired[bool]
    matches_totals: bool
    replaces_statement: NotRequired[bool]
    settlement_date: str
    written_off: NotRequired[bool]

class StatementResult(TypedDict):
    check: NotRequired[StatementCheck | None]
    currency: str
    reason: NotRequired[RefusalReason | None]
    replaced_by: NotRequired[int | None]
    revision: int
    settlement_date: str
    status: PaymentStatus

class Transaction(TypedDict):
    currency: NotRequired[str | None]
    finality: Finality
    member: str
    policy_version: int
    position: int
    reaudits: NotRequired[LatestReaudits]
    sanctions_match: NotRequired[SanctionsMatch | None]
    settlement_date: NotRequired[str | None]
    time: NotRequired[str | None]
    verdicts: Verdicts

class VerdictEvent(TypedDict):
    cursor: int
    reaudit_verdict_count: NotRequired[int | None]
    transaction: NotRequired[Transaction | None]

class VoidResult(TypedDict):
    finality: Finality
    payment_id: str
    position: NotRequired[int | None]
    status: PaymentStatus

class VoidOutcome(TypedDict):
    problem: NotRequired[Problem]
    result: NotRequired[VoidResult]
