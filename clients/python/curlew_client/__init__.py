"""A typed client of a Curlew gateway, with Python 3.11's standard library."""

from __future__ import annotations

import http.client
import json
import random
import ssl
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from datetime import date
from pathlib import Path
from typing import Any, cast
from urllib.parse import urlencode, urlsplit

from . import schemas

# How long a gateway process holds a request for a result that it lacks.
_WAIT_MS = 1000
# The silence after which a process counts as failed. A read can wait 9 s in the gateway,
# and a stream has a line every 5 s.
_WRITE_SILENCE_S = 3.0
_READ_SILENCE_S = 12.0
_MIN_RETRY_DELAY_S = 0.02
_MAX_RETRY_DELAY_S = 0.5
_TRANSIENT_STATUSES = (429, 502, 503, 504)


class ApiError(Exception):
    """A response that a repetition would not change. `problem` is None for a body of a proxy."""

    def __init__(self, status: int, problem: schemas.Problem | None) -> None:
        super().__init__(
            f"{status}: {problem['detail'] if problem else 'no problem document'}"
        )
        self.status = status
        self.problem = problem


class _TransientError(ConnectionError):
    """A status after which the request is repeated, no sooner than after `retry_after_s`."""

    def __init__(self, error: ApiError, retry_after_s: float) -> None:
        super().__init__(str(error))
        self.retry_after_s = retry_after_s


class Client:
    """Sends each request to one gateway process, and repeats it at the next after a failure.

    Every request is idempotent. After `timeout_s` without a result, a method raises
    `TimeoutError`; the request may have taken effect. An array has at most 4,096 items, and
    gets their results in the same order. Threads can share a client.
    """

    def __init__(self, config_file: Path, timeout_s: float = 120.0) -> None:
        config = tomllib.loads(config_file.read_text())
        directory = config_file.parent
        self.timeout_s = timeout_s
        self._urls = list(
            map(urlsplit, [config["url"], *config.get("replica_urls", [])])
        )
        if any(url.scheme != "https" for url in self._urls):
            raise ValueError("url and replica_urls must start with https://")
        self._url_index = 0
        self._token = (directory / config["token_file"]).read_text().strip()
        self._context = ssl.create_default_context(
            cafile=directory / config["ca_certificate_file"]
        )

    def check_payments(
        self, payments: Sequence[schemas.PaymentRecord]
    ) -> list[schemas.PaymentCheckOutcome]:
        """Evaluate `payments` in the gateway, and submit nothing."""
        return self._send_items("/v1/payments/check", payments)

    def submit_payments(
        self,
        payments: Sequence[schemas.PaymentRecord],
        *,
        timeout_s: float | None = None,
        as_of: int | None = None,
    ) -> list[schemas.PaymentResult]:
        """Submit `payments`, and wait until each has its verdicts or is refused.

        A timeout raises nothing here: the status or the verdicts of a payment are then
        `pending`, and it may still be accepted. Submit it again, or void it. A refused
        payment gets a new attempt only with an `as_of` from `get_next_position`.
        """
        results: list[schemas.PaymentResult] = [
            {"payment_id": payment["payment_id"], "status": "pending"}
            for payment in payments
        ]
        query = {"wait": "verdict", "timeout_ms": _WAIT_MS, "as_of": as_of}
        target = _format_target("/v1/payments", query)
        try:
            self._update_results(
                target, payments, results, _is_decided, timeout_s, _WRITE_SILENCE_S
            )
        except TimeoutError:
            pass
        return results

    def submit_messages(
        self,
        messages: bytes,
        *,
        timeout_s: float | None = None,
        as_of: int | None = None,
        allow_larger_size_class: bool = False,
    ) -> list[schemas.PaymentResult]:
        """Like `submit_payments`, for the bytes of a file of ISO 20022 messages.

        Only the gateway derives their ids, so a timeout before its first response raises
        `TimeoutError`. Submit them again then.
        """
        timeout_s = self.timeout_s if timeout_s is None else timeout_s
        query = {
            "wait": "verdict",
            # A response within the timeout has the ids that a void needs.
            "timeout_ms": min(_WAIT_MS, int(timeout_s * 1000 / 2)),
            "as_of": as_of,
            "allow_larger_size_class": str(allow_larger_size_class).lower(),
        }
        target = _format_target("/v1/payments", query)
        results: list[schemas.PaymentResult] = []

        def merge_replies(replies: list[schemas.PaymentResult]) -> bool:
            # A process that is behind can have an earlier state.
            results[:] = [
                known if _is_decided(known) else reply
                for known, reply in zip(results or replies, replies, strict=True)
            ]
            return all(map(_is_decided, results))

        try:
            retries = _Retries(timeout_s)
            self._repeat_request(
                target, messages, merge_replies, retries, _WRITE_SILENCE_S
            )
        except TimeoutError:
            if not results:
                raise
        return results

    def check_messages(
        self, messages: bytes, *, allow_larger_size_class: bool = False
    ) -> list[schemas.PaymentCheckOutcome]:
        """Like `check_payments`, for the bytes of a file of ISO 20022 messages."""
        query = {"allow_larger_size_class": str(allow_larger_size_class).lower()}
        return self._send_messages(
            _format_target("/v1/payments/check", query), messages
        )

    def create_message_advices(
        self, messages: bytes, *, compact: bool = False
    ) -> list[schemas.AdviceOutcome]:
        """Like `create_advices`, for the bytes of a file of ISO 20022 messages.

        A request creates a few hundred certificates at most, so more need `compact`.
        """
        return self._send_messages(
            f"/v1/advice?compact={str(compact).lower()}", messages
        )

    def void_payments(self, payment_ids: Sequence[str]) -> list[schemas.VoidOutcome]:
        """Void each id. Its `finality` is `voided`, or `final` if the void came too late."""

        def has_ended(outcome: schemas.VoidOutcome) -> bool:
            result = outcome.get("result")
            return result["finality"] != "voidable" if result else _has_outcome(outcome)

        target = f"/v1/payments/void?timeout_ms={_WAIT_MS}"
        return self._send_items(target, payment_ids, has_ended, _WRITE_SILENCE_S)

    def look_up_payments(
        self, payment_ids: Sequence[str]
    ) -> list[schemas.PaymentLookupOutcome]:
        """Return the current state of each id."""
        return self._send_items("/v1/payments/lookup", payment_ids)

    def create_advices(
        self, payments: Sequence[schemas.PaymentRecord]
    ) -> list[schemas.AdviceOutcome]:
        """Return the advices of `payments`, which the member has sent."""
        return self._send_items("/v1/advice", payments)

    def verify_advices(
        self, advices: Sequence[schemas.Advice], idempotency_key: str
    ) -> list[schemas.AdviceReceiptOutcome]:
        """Verify received `advices`. Credit a payment only if its `finality` is `final`."""
        query = {"idempotency_key": idempotency_key}
        return self._send_items(_format_target("/v1/advice/verify", query), advices)

    def submit_statements(
        self, statements: Sequence[schemas.StatementRecord], *, as_of: int | None = None
    ) -> list[schemas.StatementResult]:
        """Submit `statements`, and wait until each is accepted or refused.

        A caller that repeats this call passes the same `as_of` from `get_next_position`,
        so that no repetition replaces a later correction.
        """
        as_of = self.get_next_position() if as_of is None else as_of
        target = f"/v1/statements?as_of={as_of}&timeout_ms={_WAIT_MS}"
        return self._send_items(
            target, statements, lambda it: it["status"] != "pending"
        )

    def get_next_position(self) -> int:
        """Return the ledger's next position, from a process that has proved its recency."""
        status = self.send_request(
            "/v1/status", is_usable=lambda it: not it.get("incomplete")
        )
        return int(status["next_position"])

    def get_day_report(self, day: date) -> schemas.DayReport:
        """Return the status and the latest verdicts of `day`."""
        return cast("schemas.DayReport", self.send_request(f"/v1/days/{day}"))

    def get_day_totals(self, day: date) -> schemas.DayTotals:
        """Return what the member has sent and received on `day`, once its totals are fixed."""
        return cast("schemas.DayTotals", self.send_request(f"/v1/days/{day}/totals"))

    def get_day_headroom(self, day: date) -> schemas.DayHeadroom:
        """Return the member's headroom under the daily limits of the open `day`."""
        return cast(
            "schemas.DayHeadroom", self.send_request(f"/v1/days/{day}/headroom")
        )

    def follow_verdicts(
        self, cursor: int = 0, member: str | None = None
    ) -> Iterator[schemas.VerdictEvent]:
        """Yield the verdict stream from `cursor`, and resume it after each failure.

        Store each event's `cursor` after handling it. A resumption misses nothing, and can
        repeat transactions at or above the cursor.
        """
        retries = _Retries(self.timeout_s)
        while True:
            target = _format_target(
                "/v1/verdicts/stream", {"from": cursor, "member": member}
            )
            with (
                self._fail_over(retries),
                closing(self._connect(retries, _READ_SILENCE_S)) as connection,
            ):
                response = self._open_response(connection, target, None)
                while (line := response.readline()).endswith(b"\n"):
                    event = json.loads(line)
                    cursor = event["cursor"]
                    yield event
                    retries.restart()
                raise ConnectionError("the gateway ended the stream")

    def send_request(
        self,
        target: str,
        body: object = None,
        is_usable: Callable[[Any], bool] = lambda _: True,
    ) -> Any:
        """Return the JSON response to a GET of `target`, or to a POST of `body`, which must be idempotent."""
        retries = _Retries(self.timeout_s)
        return self._repeat_request(target, body, is_usable, retries, _READ_SILENCE_S)

    def _send_messages(self, target: str, messages: bytes) -> list[Any]:
        return list(
            self.send_request(target, messages, lambda it: all(map(_has_outcome, it)))
        )

    def _repeat_request(
        self,
        target: str,
        body: object,
        is_usable: Callable[[Any], bool],
        retries: _Retries,
        silence_s: float,
    ) -> Any:
        while True:
            with self._fail_over(retries):
                document = self._exchange(target, body, retries, silence_s)
                if is_usable(document):
                    return document
                raise ConnectionError("the response is incomplete")

    def _send_items(
        self,
        target: str,
        items: Sequence[object],
        is_done: Callable[[Any], bool] | None = None,
        silence_s: float = _READ_SILENCE_S,
    ) -> list[Any]:
        results: list[Any] = [None] * len(items)
        self._update_results(
            target, items, results, is_done or _has_outcome, None, silence_s
        )
        return results

    def _update_results(
        self,
        target: str,
        items: Sequence[object],
        results: list[Any],
        is_done: Callable[[Any], bool],
        timeout_s: float | None,
        silence_s: float,
    ) -> None:
        """Post the `items` whose result is not done, until there is none."""
        retries = _Retries(self.timeout_s if timeout_s is None else timeout_s)
        indices = list(range(len(items)))
        while indices:
            with self._fail_over(retries):
                body = [items[index] for index in indices]
                replies = self._exchange(target, body, retries, silence_s)
                for index, reply in zip(indices, replies, strict=True):
                    if "index" in (reply.get("problem") or {}):
                        reply["problem"]["index"] = index
                    results[index] = reply
                indices = [index for index in indices if not is_done(results[index])]
                if indices:
                    raise ConnectionError(f"{len(indices)} items have no result yet")

    @contextmanager
    def _fail_over(self, retries: _Retries) -> Iterator[None]:
        """Suppress a transient error, select the next process, and wait for the next attempt."""
        url_index = self._url_index
        try:
            yield
        except ssl.SSLCertVerificationError:
            raise
        except (OSError, http.client.HTTPException) as error:
            self._url_index = (url_index + 1) % len(self._urls)
            retries.wait_after(error)

    def _connect(
        self, retries: _Retries, silence_s: float
    ) -> http.client.HTTPSConnection:
        timeout_s = max(min(silence_s, retries.deadline - time.monotonic()), 0.001)
        address = self._urls[self._url_index].netloc
        return http.client.HTTPSConnection(
            address, timeout=timeout_s, context=self._context
        )

    def _exchange(
        self, target: str, body: object, retries: _Retries, silence_s: float
    ) -> Any:
        with closing(self._connect(retries, silence_s)) as connection:
            return json.load(self._open_response(connection, target, body))

    def _open_response(
        self, connection: http.client.HTTPSConnection, target: str, body: object
    ) -> http.client.HTTPResponse:
        headers = {
            "Authorization": f"Bearer {self._token}",
            "Content-Type": "application/json",
        }
        if body is None:
            connection.request("GET", target, headers=headers)
        elif isinstance(body, bytes):
            headers["Content-Type"] = "application/xml"
            connection.request("POST", target, body, headers)
        else:
            connection.request("POST", target, json.dumps(body), headers)
        response = connection.getresponse()
        if response.status in (200, 207):
            return response
        is_problem = response.getheader("Content-Type") == "application/problem+json"
        error = ApiError(response.status, json.load(response) if is_problem else None)
        if response.status not in _TRANSIENT_STATUSES:
            raise error
        # After any other status, the next process may have a result at once.
        must_wait = response.status == 429 or len(self._urls) == 1
        raise _TransientError(error, _parse_retry_after(response) if must_wait else 0)


class _Retries:
    """The deadline and the exponential backoff of one call."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self.restart()

    def restart(self) -> None:
        self.deadline = time.monotonic() + self._timeout_s
        self._delay_s = _MIN_RETRY_DELAY_S

    def wait_after(self, error: Exception) -> None:
        retry_after_s = error.retry_after_s if isinstance(error, _TransientError) else 0
        # The jitter separates the requests that failed together.
        delay_s = retry_after_s * random.uniform(1, 2) or self._delay_s
        if time.monotonic() + delay_s >= self.deadline:
            raise TimeoutError(
                f"no result within {self._timeout_s} s: {error}"
            ) from error
        time.sleep(delay_s)
        self._delay_s = min(2 * self._delay_s, _MAX_RETRY_DELAY_S)


def _parse_retry_after(response: http.client.HTTPResponse) -> float:
    """Return the seconds that `response` asks the client to wait, or 0."""
    for name, unit_s in [("Curlew-Retry-After-Ms", 0.001), ("Retry-After", 1.0)]:
        if (value := (response.getheader(name) or "").strip()).isdecimal():
            return float(value) * unit_s
    return 0


def _format_target(path: str, query: dict[str, Any]) -> str:
    return f"{path}?{urlencode({name: it for name, it in query.items() if it is not None})}"


def _has_outcome(outcome: Any) -> bool:
    return (outcome.get("problem") or {}).get("status") not in _TRANSIENT_STATUSES


def _is_decided(result: schemas.PaymentResult) -> bool:
    verdicts = result.get("verdicts")
    if verdicts is None:
        return result["status"] == "refused"
    return not {"pending", "unknown"} & set(verdicts.values())
