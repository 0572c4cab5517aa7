"""Tests of retries, failover and resumption, with a mock of the connections."""

import io
import itertools
import json
import tempfile
import unittest
from pathlib import Path
from typing import Any, cast
from unittest import mock

from curlew_client import ApiError, Client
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
        (directory / "client.toml").write_text(CONFIG)
        (directory / "token").write_text("token")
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

    def test_void_without_a_result_is_an_error(self) -> None:
        client = self.start_client(create_void_response("voidable"))
        client.timeout_s = 0
        with self.assertRaises(TimeoutError):
            client.void_payments(["a"])
