"""Tests of retries, failover and resumption, with a mock of the connections."""

import io
import itertools
import json
import tempfile
import threading
import time
import unittest
from collections.abc import Iterator
from pathlib import Path
from typing import Any, cast
from unittest import mock

from curlew_client import ApiError, Client
from curlew_client._retries import Attempt
from curlew_client.schemas import PaymentRecord, StatementRecord
from gate_payments import gate_payment

CONFIG = """
url = "https://first.invalid"
replica_urls = ["https://second.invalid"]
token_file = "token"
ca_certificate_file = "ca.pem"
"""
PAYMENTS = [cast(PaymentRecord, {"payment_id": name}) for name in "ab"]
PENDING = {"payment_id": "b", "status": "pending"}
PASSED = {"payment_id": "a", "status": "accepted", "verdicts": {"sanctions": "pass"}}


class Response(io.BytesIO):
    def __init__(
        self, body: object, status: int = 200, headers: dict[str, str] | None = None
    ) -> None:
        super().__init__(body if isinstance(body, bytes) else json.dumps(body).encode())
        self.status = status
        self.headers = {"Content-Type": "application/problem+json", **(headers or {})}

    def getheader(self, name: str) -> str | None:
        return self.headers.get(name)


def create_void_response(finality: str) -> Response:
    return Response([{"result": {"finality": finality}}])


class ClientTest(unittest.TestCase):
    def start_client(self, *responses: Response | Exception) -> Client:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (directory / "client.toml").write_text(CONFIG, "utf-8-sig")
        (directory / "token").write_text("token", "utf-8-sig")
        # The mock answers at once, but a loaded machine can delay its thread.
        for name in ["_MIN_ATTEMPT_S", "_PROBE_DELAY_S"]:
            self.enterContext(mock.patch(f"curlew_client._retries.{name}", 60))
        self.enterContext(mock.patch("curlew_client._WRITE_SILENCE_S", 60))
        self.enterContext(mock.patch("ssl.create_default_context"))
        self.connect = self.enterContext(mock.patch("http.client.HTTPSConnection"))
        self.connect.return_value.getresponse.side_effect = responses
        return Client(directory / "client.toml")

    def list_requests(self) -> list[Any]:
        return [call.args for call in self.connect.return_value.request.call_args_list]

    def test_submission_fails_over_and_repeats_only_undecided_payments(self) -> None:
        refused = {"payment_id": "b", "status": "refused", "problem": {"index": 0}}
        client = self.start_client(
            ConnectionResetError(),
            Response({"detail": "starting"}, 503),
            Response([PASSED, PENDING]),
            Response([refused], 207),
        )
        self.assertEqual(
            client.submit_payments(PAYMENTS),
            [PASSED, {**refused, "problem": {"index": 1}}],
        )
        hosts = [call.args[0] for call in self.connect.call_args_list]
        self.assertEqual(hosts, ["first.invalid", "second.invalid"] * 2)
        self.assertEqual(json.loads(self.list_requests()[-1][2]), PAYMENTS[1:])

    def test_overload_is_repeated_after_the_delay_of_its_headers(self) -> None:
        for status, headers, minimum_s in [
            (429, {"Curlew-Retry-After-Ms": "300", "Retry-After": "1"}, 0.3),
            (429, {"Retry-After": "1"}, 1),
            (429, {"Retry-After": "Fri, 08 Jan 2027 12:00:00 GMT"}, 0.02),
            (503, {"Retry-After": "1"}, 0.02),
        ]:
            client = self.start_client(
                Response({"detail": "busy"}, status, headers), Response([PASSED])
            )
            with mock.patch("time.sleep") as sleep:
                self.assertEqual(client.submit_payments(PAYMENTS[:1]), [PASSED])
            [delay_s] = sleep.call_args.args
            self.assertTrue(minimum_s <= delay_s <= 2 * minimum_s, (headers, delay_s))

    def test_retry_delay_beyond_the_timeout_ends_the_call_at_once(self) -> None:
        client = self.start_client(
            Response({"detail": "busy"}, 429, {"Retry-After": "3600"})
        )
        with self.assertRaisesRegex(TimeoutError, "429: busy"):
            client.get_next_position()

    def test_messages_are_sent_unchanged_until_each_payment_is_decided(self) -> None:
        messages = "<Document/>".encode("utf-16")
        client = self.start_client(
            Response([PASSED, PENDING]),
            Response([{**PENDING, "payment_id": "a"}, {**PASSED, "payment_id": "b"}]),
        )
        self.assertEqual(
            client.submit_messages(messages), [PASSED, {**PASSED, "payment_id": "b"}]
        )
        for _, _, body, headers in self.list_requests():
            self.assertEqual(
                (body, headers["Content-Type"]), (messages, "application/xml")
            )

    def test_timeout_of_messages_gives_their_ids_or_an_error(self) -> None:
        client = self.start_client(Response([PENDING]), TimeoutError())
        self.assertEqual(client.submit_messages(b"<a/>", timeout_s=0), [PENDING])
        with self.assertRaises(TimeoutError):
            client.submit_messages(b"<a/>", timeout_s=0)

    def test_permanent_error_is_not_repeated(self) -> None:
        client = self.start_client(Response({"detail": "unknown token"}, 401))
        with self.assertRaisesRegex(ApiError, "401: unknown token"):
            client.submit_payments(PAYMENTS)

    def test_statement_keeps_an_as_of_from_a_complete_status(self) -> None:
        client = self.start_client(
            Response({"next_position": 3, "incomplete": True}),
            Response({"next_position": 7}),
            TimeoutError(),
            Response([{"status": "accepted"}]),
        )
        client.submit_statements([cast(StatementRecord, {})])
        targets = [request[1] for request in self.list_requests()[2:]]
        self.assertEqual(targets, ["/v1/statements?as_of=7&timeout_ms=1000"] * 2)

    def test_stream_resumes_at_the_last_complete_line(self) -> None:
        client = self.start_client(
            Response(b'{"cursor": 7}\n{"cursor": 8'), Response(b'{"cursor": 9}\n')
        )
        events = list(itertools.islice(client.follow_verdicts(), 2))
        self.assertEqual(events, [{"cursor": 7}, {"cursor": 9}])
        self.assertEqual(self.list_requests()[1][1], "/v1/verdicts/stream?from=7")

    def test_gate_voids_at_its_timeout_until_the_void_has_a_result(self) -> None:
        for finality, expected in [("voided", "withhold"), ("final", "counts")]:
            client = self.start_client(
                TimeoutError(),
                create_void_response("voidable"),
                Response([{"problem": {"status": 503}}]),
                create_void_response(finality),
            )
            self.assertEqual(gate_payment(client, PAYMENTS[0], 0), expected)

    def test_process_that_takes_only_ids_gets_those_without_a_conflict(self) -> None:
        malformed = {"problem": {"type": "/problems/malformed-request", "status": 400}}
        conflict = {"type": "/problems/payment-conflict", "status": 409}
        accepted = {"result": {"status": "accepted", "position": 0}}
        voided = {"result": {"finality": "voided"}}
        payments: list[Any] = [
            {"payment_id": name, "other_address_lines": ["Quay 1"]} for name in "abcd"
        ]
        for method_name in ["void_payments", "look_up_payments"]:
            client = self.start_client(
                Response([voided, *[malformed] * 4]),
                Response(
                    [
                        accepted,
                        accepted,
                        {"problem": {"status": 404}},
                        {"problem": {"status": 503, "field": "verdicts"}},
                    ]
                ),
                Response([PASSED, {"problem": {**conflict, "index": 1}}, PASSED]),
                Response([voided] * 3),
            )
            self.assertEqual(
                getattr(client, method_name)(["id", *payments]),
                [voided, voided, {"problem": {**conflict, "index": 2}}, voided, voided],
            )
            bodies = [json.loads(request[2]) for request in self.list_requests()[1:]]
            compared = [{"payment_id": name} for name in "abd"]
            self.assertEqual(bodies, [list("abcd"), compared, list("acd")])

    def test_void_without_a_result_is_an_error(self) -> None:
        client = self.start_client(create_void_response("voidable"))
        client.timeout_s = 0
        with self.assertRaises(TimeoutError):
            client.void_payments(["a"])

    def test_open_stream_does_not_use_up_the_timeout(self) -> None:
        clock = self.enterContext(mock.patch("time.monotonic", return_value=0))

        class IdleResponse(Response):
            def read1(self, size: int | None = -1) -> bytes:
                is_reading.wait()
                clock.return_value += 4
                time.sleep(0.2)
                return super().read1(size)

        def read_chunks(attempt: Attempt) -> Iterator[bytes]:
            is_reading.set()
            return original(attempt)

        is_reading, original = threading.Event(), Attempt.read_chunks
        self.enterContext(mock.patch.object(Attempt, "read_chunks", read_chunks))
        client = self.start_client(IdleResponse(b""), IdleResponse(b'{"cursor": 7}\n'))
        client.timeout_s = 3
        self.assertEqual(next(client.follow_verdicts()), {"cursor": 7})

    def test_voidable_pass_in_a_marked_response_is_no_result(self) -> None:
        def create_response(finality: str, headers: dict[str, str]) -> Response:
            return Response([{**PASSED, "finality": finality}], headers=headers)

        mark = {"Curlew-Incomplete": "true"}
        client = self.start_client(
            create_response("voidable", mark), create_response("voided", {})
        )
        self.assertEqual(gate_payment(client, PAYMENTS[0], 60), "withhold")
        client = self.start_client(create_response("voidable", mark))
        [result] = client.submit_payments(PAYMENTS[:1], timeout_s=0)
        self.assertEqual(result["status"], "pending")

    def test_string_is_no_list_of_ids(self) -> None:
        client = self.start_client()
        for method in [client.void_payments, client.look_up_payments]:
            with self.assertRaisesRegex(TypeError, "expected a list"):
                method("1042")

    def test_void_leaves_an_overloaded_process_at_once(self) -> None:
        client = self.start_client(
            Response({"detail": "busy"}, 429, {"Retry-After": "3600"}),
            create_void_response("voided"),
        )
        self.assertEqual(
            client.void_payments(["a"]), [{"result": {"finality": "voided"}}]
        )

    def test_read_is_incomplete_only_if_every_process_is(self) -> None:
        mark = {"Curlew-Incomplete": "true"}
        for headers, expected in [({}, "second"), (mark, "first")]:
            for call in ["send_request", "look_up_payments"]:
                client = self.start_client(
                    Response([{"result": "first"}], headers=mark),
                    Response([{"result": "second"}], headers=headers),
                )
                actual = getattr(client, call)("/" if call == "send_request" else ["a"])
                self.assertEqual(actual, [{"result": expected}])

    def test_correction_gets_a_later_as_of_only_while_no_later_balances_are_known(
        self,
    ) -> None:
        outdated = {"type": "/problems/statement-outdated", "detail": "outdated"}
        ambiguous = {**outdated, "field": "as_of"}

        def start_filing(*responses: Response) -> Client:
            return self.start_client(
                Response({"next_position": 7}),
                Response(ambiguous, 409),
                Response({"next_position": 8}),
                *responses,
            )

        statements = [cast(StatementRecord, {})]
        client = start_filing(
            Response(ambiguous, 409), Response([{"status": "accepted"}])
        )
        self.assertEqual(client.submit_statements(statements), [{"status": "accepted"}])
        self.assertIn("as_of=8", self.list_requests()[-1][1])
        with self.assertRaisesRegex(ApiError, "409"):
            start_filing(Response(outdated, 409)).submit_statements(statements)
