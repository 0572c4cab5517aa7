"""Release each payment only after a pass, void the others, and file the day's statement.

Usage: python3 gate_payments.py CLIENT_CONFIG PAYMENTS_JSON OPENING_BALANCE

The gateway needs `voidable = true`. The payments have one currency and one settlement date;
`curlew validate FILE --output json` converts a payments file.
"""

import argparse
import json
import time
from datetime import date
from decimal import Decimal
from pathlib import Path

from curlew_client import Client
from curlew_client.schemas import DayReport, PaymentRecord


def gate_payment(client: Client, payment: PaymentRecord, timeout_s: float) -> str:
    """Return `release`, `withhold`, or `counts` for a payment that is final without a pass."""
    [result] = client.submit_payments([payment], timeout_s=timeout_s)
    if problem := result.get("problem"):
        # After a conflict, a void would end the earlier payment with this id.
        raise SystemExit(f"{payment['payment_id']} is rejected: {problem['detail']}")
    verdicts = result.get("verdicts")
    if (
        verdicts
        and set(verdicts.values()) == {"pass"}
        and result.get("finality") != "voided"
    ):
        return "release"
    [outcome] = client.void_payments([payment["payment_id"]])
    return "withhold" if outcome["result"]["finality"] == "voided" else "counts"


def wait_for_status(client: Client, day: date, statuses: set[str]) -> DayReport:
    while (report := client.get_day_report(day))["status"] not in statuses:
        time.sleep(1)
    return report


def close_day(
    client: Client, payment: PaymentRecord, opening: Decimal, closing: Decimal
) -> None:
    """Wait for the firms' cut-off of the date of `payment`, file the balances, and print the verdicts."""
    member, currency = payment["member"], payment["currency"]
    day = date.fromisoformat(payment["settlement_date"])
    wait_for_status(client, day, {"totals_fixed", "closing", "closed"})
    [result] = client.submit_statements(
        [
            {
                "member": member,
                "currency": currency,
                "settlement_date": str(day),
                "opening_balance": f"{opening:f}",
                "closing_balance": f"{closing:f}",
            }
        ]
    )
    print("statement", result["status"], flush=True)
    for row in wait_for_status(client, day, {"closed"})["verdicts"]:
        if (row["member"], row["currency"]) == (member, currency):
            print(f"daily_exposure {row['daily_exposure']}")
            print(f"daily_conservation {row['daily_conservation']}")


def run_day(
    config_file: Path,
    payments_file: Path,
    opening_balance: Decimal,
    received: Decimal,
    timeout: float,
) -> None:
    client = Client(config_file)
    payments: list[PaymentRecord] = json.loads(payments_file.read_text())
    balance = opening_balance + received
    for payment in payments:
        decision = gate_payment(client, payment, timeout)
        print(payment["payment_id"], decision, flush=True)
        if decision != "withhold":
            balance -= Decimal(payment["amount"])
    close_day(client, payments[0], opening_balance, balance)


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
    run_day(**vars(parser.parse_args()))
