"""Print the result of each call of the client. `client_faults.rs` prepares the files and the faults."""

import json
import sys
from collections.abc import Iterator
from datetime import date
from pathlib import Path
from typing import Any

from curlew_client import Client

FIXED_DATE = date(2027, 1, 7)


def read_json(name: str) -> Any:
    return json.loads(Path(f"{name}.json").read_text())


def run_calls(name: str) -> Iterator[tuple[str, object]]:
    client, fixed = Client(Path(f"{name}.toml")), read_json("fixed")
    yield "look_up_payments", client.look_up_payments(fixed)
    [result] = client.submit_payments(read_json(f"{name}-sent"))
    yield "submit_payments", result["verdicts"]
    [result] = client.submit_messages(Path(f"{name}.xml").read_bytes())
    yield "submit_messages", result["verdicts"]
    [void] = client.void_payments(read_json(f"{name}-voided"))
    yield "void_payments", void["result"]["finality"]
    yield "check_payments", client.check_payments(read_json("large"))
    advices = client.create_advices(fixed)
    yield "create_advices", [advice["result"]["opening"] for advice in advices]
    [receipt] = client.verify_advices(read_json(f"{name}-advices"), "key")
    yield "verify_advices", receipt["result"]["sanctions"]
    statements = client.submit_statements(
        [
            {
                "member": "m01",
                "currency": "EUR",
                "settlement_date": str(FIXED_DATE),
                "opening_balance": "10",
                "closing_balance": "7",
            }
        ]
    )
    yield "submit_statements", statements
    yield "get_day_totals", client.get_day_totals(FIXED_DATE)
    yield "get_day_report", client.get_day_report(FIXED_DATE)["status"]
    transactions = (event.get("transaction") for event in client.follow_verdicts())
    yield "follow_verdicts", next(filter(None, transactions))


if __name__ == "__main__":
    print(json.dumps(list(run_calls(sys.argv[1]))))
