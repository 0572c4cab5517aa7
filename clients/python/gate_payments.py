"""Release each payment only after a pass, void the others, and file the day's statement.

Usage: python3 gate_payments.py CLIENT_CONFIG PAYMENTS_JSON OPENING_BALANCE

The gateway needs `voidable = true`. The payments have one currency and one settlement date;
`curlew validate FILE --output json` converts a payments file.

After a crash, run it again at once: a payment without a decision is final when its void window
ends. The journal keeps it from releasing a payment twice, or voiding one that it has released.
"""

import argparse
import json
import math
import sqlite3
import sys
import time
from datetime import date
from decimal import Decimal
from pathlib import Path

from curlew_client import Client
from curlew_client.schemas import (
    DayReport,
    PaymentRecord,
    PaymentResult,
    Problem,
    StatementRecord,
)


class Journal:
    """The decision on each payment id, which is on disk before it takes effect.

    A bank keeps this table in the database of its books, and adds a `release` in the transaction
    that pays.
    """

    def __init__(self, path: Path | str) -> None:
        self._database = sqlite3.connect(path, isolation_level=None, timeout=60)
        self._database.execute(
            "CREATE TABLE IF NOT EXISTS decisions (payment_id PRIMARY KEY, payment, decision)"
        )

    def get_entry(self, payment_id: str) -> tuple[PaymentRecord, str] | None:
        query = "SELECT payment, decision FROM decisions WHERE payment_id = ?"
        row = self._database.execute(query, [payment_id]).fetchone()
        return (json.loads(row[0]), row[1]) if row else None

    def add_decision(self, payment: PaymentRecord, decision: str) -> bool:
        """Return False if the id has a decision already, which then stays."""
        row = [payment["payment_id"], json.dumps(payment), decision]
        query = "INSERT OR IGNORE INTO decisions VALUES (?, ?, ?)"
        return self._database.execute(query, row).rowcount == 1

    def record_void(self, payment_id: str, decision: str) -> None:
        query = "UPDATE decisions SET decision = ? WHERE payment_id = ?"
        self._database.execute(query, [decision, payment_id])

    def remove_entry(self, payment_id: str) -> None:
        self._database.execute(
            "DELETE FROM decisions WHERE payment_id = ?", [payment_id]
        )

    def list_counting_payments(self) -> list[PaymentRecord]:
        query = "SELECT payment FROM decisions WHERE decision IN ('release', 'counts')"
        return [json.loads(row[0]) for row in self._database.execute(query)]


def has_passed(result: PaymentResult) -> bool:
    verdicts = result.get("verdicts")
    return verdicts is not None and set(verdicts.values()) == {"pass"}


def reject_payment(payment: PaymentRecord, problem: Problem) -> str:
    print(f"{payment['payment_id']} is rejected: {problem['detail']}", file=sys.stderr)
    return "reject"


def gate_payment(
    client: Client,
    payment: PaymentRecord,
    timeout_s: float,
    journal: Journal | None = None,
) -> str:
    """Return one of the decisions that docs/guides/python-client.md lists."""
    journal, payment_id = journal or Journal(":memory:"), payment["payment_id"]
    while (entry := journal.get_entry(payment_id)) is None:
        [result] = client.submit_payments([payment], timeout_s=timeout_s)
        if problem := result.get("problem"):
            return reject_payment(payment, problem)
        # A refusal is final, and a void would end the id for every later date too.
        if result["status"] == "refused" or result.get("finality") == "voided":
            return "withhold"
        # A void may arrive late, so no later run may release a payment after one was sent.
        decision = "release" if has_passed(result) else "void"
        if journal.add_decision(payment, decision) and decision == "release":
            return decision
    decided_payment, decision = entry
    if decision == "void":
        # The content keeps the void from ending another payment with this id.
        [outcome] = client.void_payments([decided_payment])
        if problem := outcome.get("problem"):
            # After any other problem the payment may count, so the next run repeats the void.
            if problem["type"] in (
                "/problems/payment-conflict",
                "/problems/invalid-payment",
            ):
                journal.remove_entry(payment_id)
            return reject_payment(payment, problem)
        decision = "withhold" if outcome["result"]["finality"] == "voided" else "counts"
        journal.record_void(payment_id, decision)
    # Only the gateway can tell another spelling from another payment.
    if payment != decided_payment and (
        problem := client.look_up_payments([payment])[0].get("problem")
    ):
        return reject_payment(payment, problem)
    return "skip" if decision == "release" else decision


def wait_for_status(client: Client, day: date, statuses: set[str]) -> DayReport:
    while (report := client.get_day_report(day))["status"] not in statuses:
        if report["status"] == "outside_window":
            raise SystemExit(
                f"{day} is outside the date window, and takes no statement"
            )
        time.sleep(1)
    return report


def close_day(client: Client, statement: StatementRecord) -> None:
    """Wait for the firms' cut-off, file `statement` if it agrees with the totals, and print the verdicts."""
    day = date.fromisoformat(statement["settlement_date"])
    report = wait_for_status(client, day, {"totals_fixed", "closing", "closed"})
    if report["status"] == "totals_fixed":
        check = client.send_request("/v1/statements/check", statement)
        if not check["matches_totals"]:
            raise SystemExit(
                f"the closing balance is {statement['closing_balance']}, expected "
                f"{check['expected_closing_balance']}; nothing is filed. Compare "
                f"`curlew day totals {day}` with the books and --received, and run this again"
            )
        if check.get("differs_from_previous_closing"):
            raise SystemExit(
                "the opening balance is not the previous closing balance; nothing is filed"
            )
    [result] = client.submit_statements([statement])
    print("statement", result["status"], flush=True)
    if result["status"] != "accepted":
        raise SystemExit(f"the statement is refused: {result.get('reason')}")
    account = (statement["member"].lower(), statement["currency"])
    for row in wait_for_status(client, day, {"closed"})["verdicts"]:
        if (row["member"].lower(), row["currency"]) == account:
            print(f"daily_exposure {row['daily_exposure']}")
            print(f"daily_conservation {row['daily_conservation']}")


def get_account(payment: PaymentRecord) -> tuple[str, str, str]:
    """Return the member, currency and date of the statement that `payment` belongs to."""
    member, currency = payment["member"].lower(), payment["currency"].upper()
    return member, currency, payment["settlement_date"]


def run_day(
    config_file: Path,
    payments_file: Path,
    opening_balance: Decimal,
    received: Decimal,
    timeout: float,
    journal_file: Path | None = None,
) -> None:
    payments: list[PaymentRecord] = json.loads(payments_file.read_bytes())
    if len(accounts := set(map(get_account, payments))) != 1:
        raise SystemExit(
            f"{payments_file} has {len(accounts)} combinations of member, currency and "
            "settlement_date, expected 1"
        )
    [account] = accounts
    member, currency, day = account
    # Only the wait for a verdict has a timeout. A void that is given up lets its payment count.
    client = Client(config_file, timeout_s=math.inf)
    journal = Journal(journal_file or config_file.with_name(f"{member}.journal"))
    rejection_count = 0
    for payment in payments:
        decision = gate_payment(client, payment, timeout, journal)
        print(payment["payment_id"], decision, flush=True)
        rejection_count += decision == "reject"
    sent = sum(
        Decimal(payment["amount"])
        for payment in journal.list_counting_payments()
        # A payment to oneself changes no balance.
        if get_account(payment) == account and payment["counterparty"].lower() != member
    )
    if rejection_count:
        raise SystemExit(
            f"rejected payments: {rejection_count}; correct or remove them, and run this again"
        )
    statement: StatementRecord = {
        "member": member,
        "currency": currency,
        "settlement_date": day,
        "opening_balance": f"{opening_balance:f}",
        "closing_balance": f"{opening_balance + received - sent:f}",
    }
    close_day(client, statement)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description="Gate a day's payments on their verdicts."
    )
    parser.add_argument("config_file", type=Path)
    parser.add_argument("payments_file", type=Path)
    parser.add_argument("opening_balance", type=Decimal)
    parser.add_argument(
        "--received", type=Decimal, default=Decimal(0), help="the day's credits"
    )
    parser.add_argument(
        "--timeout", type=float, default=5.0, help="seconds for a verdict"
    )
    parser.add_argument(
        "--journal",
        dest="journal_file",
        type=Path,
        help="the file of the decisions (default: MEMBER.journal beside the configuration)",
    )
    run_day(**vars(parser.parse_args()))
