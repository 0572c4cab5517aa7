"""Tests of the example, with a model of the gateway."""

import io
import itertools
import json
import tempfile
import unittest
from contextlib import redirect_stderr, redirect_stdout, suppress
from decimal import Decimal
from pathlib import Path
from typing import Any
from unittest import mock

from gate_payments import run_day

PASS = {"status": "accepted", "verdicts": {"sanctions": "pass"}, "finality": "voidable"}


def create_payment(payment_id: str, amount: int, counterparty: str = "m02") -> Any:
    return {
        "payment_id": payment_id,
        "member": "m01",
        "counterparty": counterparty,
        "amount": str(amount),
        "currency": "EUR",
        "settlement_date": "2027-01-08",
    }


class Crash(BaseException):
    pass


class Gateway:
    """Decides a payment by its id. Its client crashes at the point with `crash_index`."""

    def __init__(self, crash_index: int = -1) -> None:
        self.crash_index = crash_index
        self.payments: dict[str, Any] = {}
        self.voided_ids: set[str] = set()
        # The voids that a crash has left in the network.
        self.delayed_ids: set[str] = set()
        self.statements: list[Any] = []
        self.is_stalled = False

    def pass_crash_point(self) -> None:
        self.crash_index -= 1
        if self.crash_index == -1:
            raise Crash

    def submit_payments(self, payments: list[Any], timeout_s: float) -> list[Any]:
        self.pass_crash_point()
        payment_id = payments[0]["payment_id"]
        if payment_id == "refused":
            return [{"status": "refused", "reason": "day_closed"}]
        is_new = payment_id not in self.payments
        self.payments.setdefault(payment_id, payments[0])
        self.pass_crash_point()
        if self.is_stalled or (payment_id == "late" and is_new):
            return [{"status": "pending"}]
        if payment_id in self.voided_ids:
            return [{**PASS, "finality": "voided"}]
        return [
            {**PASS, "verdicts": {"sanctions": "fail"}}
            if payment_id == "listed"
            else PASS
        ]

    def void_payments(self, payments: list[Any]) -> list[Any]:
        self.delayed_ids.add(payments[0]["payment_id"])
        self.pass_crash_point()
        self.voided_ids |= self.delayed_ids
        self.pass_crash_point()
        return [{"result": {"finality": "voided"}}]

    def look_up_payments(self, payments: list[Any]) -> list[Any]:
        is_equal = payments[0] == self.payments[payments[0]["payment_id"]]
        return [{} if is_equal else {"problem": {"detail": "other content"}}]

    def get_day_report(self, _: object) -> Any:
        self.pass_crash_point()
        self.voided_ids |= self.delayed_ids
        return {
            "status": "closed" if self.statements else "totals_fixed",
            "verdicts": [],
        }

    def compute_closing_balance(self) -> int:
        return 1000 - sum(
            int(payment["amount"])
            for payment_id, payment in self.payments.items()
            if payment_id not in self.voided_ids and payment["counterparty"] != "m01"
        )

    def send_request(self, _: str, statement: Any) -> Any:
        expected = str(self.compute_closing_balance())
        return {
            "matches_totals": statement["closing_balance"] == expected,
            "expected_closing_balance": expected,
        }

    def submit_statements(self, statements: list[Any]) -> list[Any]:
        self.statements += statements
        self.pass_crash_point()
        return [{"status": "accepted"}]


class GatePaymentsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.output = self.enterContext(redirect_stdout(io.StringIO()))
        self.enterContext(redirect_stderr(io.StringIO()))

    def run_example(
        self, gateway: Gateway, payments: list[Any], received: int = 0
    ) -> None:
        payments_file = self.directory / "payments.json"
        payments_file.write_text(json.dumps(payments))
        with mock.patch("gate_payments.Client", return_value=gateway):
            config_file = self.directory / "m01.toml"
            run_day(config_file, payments_file, Decimal(1000), Decimal(received), 5)

    def list_released_ids(self) -> list[str]:
        rows = map(str.split, self.output.getvalue().splitlines())
        return [payment_id for payment_id, decision in rows if decision == "release"]

    def test_run_after_any_crash_releases_each_payment_once_and_files_true_balances(
        self,
    ) -> None:
        ids = ["a", "late", "listed", "a", "refused", "b"]
        payments = [create_payment(it, 2 ** ids.index(it)) for it in ids]
        payments.append(create_payment("internal", 64, "m01"))
        for crash_index in itertools.count():
            self.setUp()
            gateway = Gateway(crash_index)
            with suppress(Crash):
                self.run_example(gateway, payments)
                break
            self.run_example(gateway, payments)
            gateway.is_stalled = True
            self.run_example(gateway, payments)
            expected = sorted(gateway.payments.keys() - gateway.voided_ids)
            self.assertEqual(sorted(self.list_released_ids()), expected, crash_index)
            self.assertLessEqual({"listed"}, gateway.voided_ids)
            self.assertLessEqual(gateway.voided_ids, {"listed", "late"})
            balances = {it["closing_balance"] for it in gateway.statements}
            self.assertEqual(balances, {str(gateway.compute_closing_balance())})
        self.assertGreater(crash_index, len(payments))

    def test_nothing_is_filed_after_a_discrepancy_or_a_conflict(self) -> None:
        gateway, payment = Gateway(), create_payment("a", 1)
        with self.assertRaisesRegex(SystemExit, "is 1004, expected 999"):
            self.run_example(gateway, [payment], received=5)
        with self.assertRaisesRegex(SystemExit, "rejected payments: 1"):
            self.run_example(gateway, [create_payment("a", 2), create_payment("b", 1)])
        self.assertEqual(
            (gateway.statements, self.list_released_ids()), ([], ["a", "b"])
        )

    def test_nothing_is_filed_with_another_opening_balance(self) -> None:
        gateway = Gateway()
        check = {"matches_totals": True, "differs_from_previous_closing": True}
        with (
            mock.patch.object(gateway, "send_request", return_value=check),
            self.assertRaisesRegex(SystemExit, "not the previous closing balance"),
        ):
            self.run_example(gateway, [create_payment("a", 1)])
        self.assertEqual(gateway.statements, [])

    def test_failed_void_is_repeated_unless_its_payment_cannot_count(self) -> None:
        for kind, expected_ids in [
            ("malformed-request", {"late"}),
            ("payment-conflict", set()),
            ("invalid-payment", set()),
        ]:
            self.setUp()
            gateway, payments = Gateway(), [create_payment("late", 1)]
            outcomes = [{"problem": {"type": f"/problems/{kind}", "detail": kind}}]
            with (
                mock.patch.object(gateway, "void_payments", return_value=outcomes),
                self.assertRaisesRegex(SystemExit, "rejected payments: 1"),
            ):
                self.run_example(gateway, payments)
            self.run_example(gateway, payments)
            self.assertEqual(gateway.voided_ids, expected_ids, kind)

    def test_refused_statement_is_an_error(self) -> None:
        gateway = Gateway()
        refusal = [{"status": "refused", "reason": "day_closed"}]
        with (
            mock.patch.object(gateway, "submit_statements", return_value=refusal),
            self.assertRaisesRegex(SystemExit, "day_closed"),
        ):
            self.run_example(gateway, [create_payment("a", 1)])
