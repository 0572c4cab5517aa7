"""A typed client of a Curlew gateway, with Python 3.11's standard library."""

from __future__ import annotations

import json
import ssl
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from datetime import date
from pathlib import Path
from typing import Any, cast
from urllib.parse import urlencode, urlsplit

from . import schemas
from ._exchange import Endpoint
from ._retries import TRANSIENT_STATUSES, ApiError, Attempt, RetryLoop, Transport

__all__ = ["ApiError", "Client", "schemas"]

# How long a gateway process holds a request for a result that it lacks.
_WAIT_MS = 1000
# The silence after which a request fails. A read can wait 9 s in the gateway, an advice 30 s,
# and a stream has a line every 5 s.
_WRITE_SILENCE_S = 3.0
_READ_SILENCE_S = 15.0
_ADVICE_SILENCE_S = 35.0


class Client:
    """Sends each request to one gateway process, and repeats it at the next after a failure.

    Every request is idempotent. After `timeout_s` without progress, a method raises
    `TimeoutError`; the request may have taken effect. A result is `incomplete` only if no
    process is current. An array has at most 4,096 items, and gets their results in the same
    order. Threads can share a client.
    """

    def __init__(self, config_file: Path, timeout_s: float = 120.0) -> None:
        config = tomllib.loads(config_file.read_text("utf-8-sig"))
        directory = config_file.parent
        self.timeout_s = timeout_s
        urls = list(map(urlsplit, [config["url"], *config.get("replica_urls", [])]))
        if any(url.scheme != "https" or url.query for url in urls):
            raise ValueError(
                "url and replica_urls must start with https://, and have no query"
            )
        token = (directory / config["token_file"]).read_text("utf-8-sig").strip()
        context = ssl.create_default_context(
            cafile=directory / config["ca_certificate_file"]
        )
        self._transport = Transport([Endpoint(url, context, token) for url in urls])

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
        loop = self._create_loop(_WRITE_SILENCE_S, timeout_s)
        with suppress(TimeoutError):
            _update_results(loop, target, payments, results, _is_decided)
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
        loop = self._create_loop(_WRITE_SILENCE_S, timeout_s)
        timeout_s = self.timeout_s if timeout_s is None else timeout_s
        query = {
            "wait": "verdict",
            # A response within the timeout has the ids that a void needs.
            "timeout_ms": int(min(_WAIT_MS, timeout_s * 1000 / 2)),
            "as_of": as_of,
            "allow_larger_size_class": str(allow_larger_size_class).lower(),
        }
        target = _format_target("/v1/payments", query)
        results: list[schemas.PaymentResult] = []
        try:
            _update_results(loop, target, messages, results, _is_decided)
        except TimeoutError:
            if not results:
                raise
        return results

    def check_messages(
        self, messages: bytes, *, allow_larger_size_class: bool = False
    ) -> list[schemas.PaymentCheckOutcome]:
        """Like `check_payments`, for the bytes of a file of ISO 20022 messages."""
        query = {"allow_larger_size_class": str(allow_larger_size_class).lower()}
        return self._send_items(_format_target("/v1/payments/check", query), messages)

    def create_message_advices(
        self, messages: bytes, *, compact: bool = False
    ) -> list[schemas.AdviceOutcome]:
        """Like `create_advices`, for the bytes of a file of ISO 20022 messages.

        A request creates a few hundred certificates at most, so more need `compact`.
        """
        return self._send_items(
            f"/v1/advice?compact={str(compact).lower()}", messages, _ADVICE_SILENCE_S
        )

    def void_payments(
        self, payment_ids: Sequence[str | schemas.PaymentRecord]
    ) -> list[schemas.VoidOutcome]:
        """Void each id. Its `finality` is `voided`, or `final` if the void came too late.

        A whole payment instead of its id gets a conflict if the id has other content.
        """

        def has_ended(outcome: schemas.VoidOutcome) -> bool:
            result = outcome.get("result")
            return result["finality"] != "voidable" if result else _has_outcome(outcome)

        def send_voids(items: Sequence[object]) -> list[Any]:
            target = f"/v1/payments/void?timeout_ms={_WAIT_MS}"
            loop = RetryLoop(
                self._transport, _WRITE_SILENCE_S, self.timeout_s, is_urgent=True
            )
            return _update_results(loop, target, items, [], has_ended)

        return self._send_selectors(payment_ids, send_voids)

    def look_up_payments(
        self, payment_ids: Sequence[str | schemas.PaymentRecord]
    ) -> list[schemas.PaymentLookupOutcome]:
        """Return the current state of each id, or of each payment as in `void_payments`."""
        return self._send_selectors(
            payment_ids, lambda items: self._send_items("/v1/payments/lookup", items)
        )

    def create_advices(
        self, payments: Sequence[schemas.PaymentRecord]
    ) -> list[schemas.AdviceOutcome]:
        """Return the advices of `payments`, which the member has sent."""
        return self._send_items("/v1/advice", payments, _ADVICE_SILENCE_S)

    def verify_advices(
        self, advices: Sequence[schemas.Advice], idempotency_key: str
    ) -> list[schemas.AdviceReceiptOutcome]:
        """Verify received `advices`. Credit a payment only if its `finality` is `final`."""
        query = {"idempotency_key": idempotency_key}
        return self._send_items(
            _format_target("/v1/advice/verify", query), advices, _ADVICE_SILENCE_S
        )

    def submit_statements(
        self, statements: Sequence[schemas.StatementRecord], *, as_of: int | None = None
    ) -> list[schemas.StatementResult]:
        """Submit `statements`, and wait until each is accepted or refused.

        A caller that repeats this call passes the same `as_of` from `get_next_position`,
        so that no repetition replaces a later correction.
        """
        for attempt in self._create_loop(_READ_SILENCE_S):
            with attempt:
                as_of = _read_next_position(attempt) if as_of is None else as_of
                results = _send_statements(attempt, statements, as_of)
                if results is None:
                    # The same rejection after this read shows that no later revision precedes
                    # the new value.
                    next_position = _read_next_position(attempt)
                    results = _send_statements(attempt, statements, as_of)
                    as_of = next_position if results is None else as_of
                if results is not None and all(
                    result["status"] != "pending" for result in results
                ):
                    break
        return results or []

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
        loop = self._create_loop(_READ_SILENCE_S)
        for attempt in loop:
            query = {"from": cursor, "member": member}
            with attempt:
                attempt.send_request(_format_target("/v1/verdicts/stream", query))
                if attempt.is_incomplete and not loop.has_tried_all():
                    continue
                rest, start = b"", time.monotonic()
                try:
                    for chunk in attempt.read_chunks():
                        *lines, rest = (rest + chunk).split(b"\n")
                        for event in map(json.loads, lines):
                            cursor = event["cursor"]
                            yield event
                            loop.record_progress()
                            start = time.monotonic()
                finally:
                    # An open stream is no failure, even while it is idle.
                    loop.deadline += time.monotonic() - start
                raise ConnectionError("the gateway ended the stream")

    def send_request(
        self,
        target: str,
        body: object = None,
        is_usable: Callable[[Any], bool] = lambda _: True,
    ) -> Any:
        """Return the JSON response to a GET of `target`, or to a POST of `body`, which must be idempotent."""
        loop, documents = self._create_loop(_READ_SILENCE_S), []
        for attempt in loop:
            with attempt:
                if not is_usable(document := attempt.fetch_json(target, body)):
                    raise ConnectionError("the response is incomplete")
                if not attempt.is_incomplete:
                    return document
                documents.append(document)
            if documents and loop.has_tried_all():
                break
        return documents[0]

    def _create_loop(
        self, silence_s: float, timeout_s: float | None = None
    ) -> RetryLoop:
        """A `timeout_s` of one call is a deadline, because a void may have to follow it."""
        if timeout_s is None:
            return RetryLoop(self._transport, silence_s, self.timeout_s)
        return RetryLoop(self._transport, silence_s, timeout_s, is_strict=True)

    def _send_selectors(
        self,
        selectors: Sequence[str | schemas.PaymentRecord],
        send_items: Callable[[Sequence[object]], list[Any]],
    ) -> list[Any]:
        """Call `send_items`, and again with ids if a process of release 0.4.0 rejects whole payments."""
        outcomes = send_items(selectors)
        payments = {
            index: selector
            for index, selector in enumerate(selectors)
            if isinstance(selector, dict)
            and "payment_id" in selector
            and outcomes[index].get("problem", {}).get("type")
            == "/problems/malformed-request"
        }
        for index, problem in self._find_conflicts(payments).items():
            outcomes[index] = {"problem": {**problem, "index": index}}
            del payments[index]
        payment_ids = [payment["payment_id"] for payment in payments.values()]
        for index, outcome in zip(payments, send_items(payment_ids), strict=True):
            if "index" in outcome.get("problem", {}):
                outcome["problem"]["index"] = index
            outcomes[index] = outcome
        return outcomes

    def _find_conflicts(
        self, payments: dict[int, schemas.PaymentRecord]
    ) -> dict[int, schemas.Problem]:
        """Return the problem of each of `payments` whose id is accepted with other content.

        An acceptance is final, so the submission that compares the content queues nothing.
        """

        def is_accepted(outcome: Any) -> bool:
            if problem := outcome.get("problem"):
                return bool(
                    problem["status"] == 503 and problem.get("field") == "verdicts"
                )
            return outcome["result"].get("position") is not None

        lookups = _update_results(
            self._create_loop(_READ_SILENCE_S),
            "/v1/payments/lookup",
            [payment["payment_id"] for payment in payments.values()],
            [],
            lambda outcome: is_accepted(outcome) or _has_outcome(outcome),
            is_read=True,
        )
        # Release 0.4.0 refuses `other_address_lines`, which are no part of the content.
        records = {
            index: {
                name: it
                for name, it in payments[index].items()
                if name != "other_address_lines"
            }
            for index, lookup in zip(payments, lookups, strict=True)
            if is_accepted(lookup)
        }
        loop = self._create_loop(_WRITE_SILENCE_S)
        results = _update_results(
            loop, "/v1/payments?wait=none", list(records.values()), [], _has_outcome
        )
        return {
            index: result["problem"]
            for index, result in zip(records, results, strict=True)
            if result.get("problem")
        }

    def _send_items(
        self,
        target: str,
        items: Sequence[object],
        silence_s: float = _READ_SILENCE_S,
    ) -> list[Any]:
        loop = self._create_loop(silence_s)
        return _update_results(loop, target, items, [], _has_outcome, is_read=True)


def _update_results(
    loop: RetryLoop,
    target: str,
    items: Sequence[object],
    results: list[Any],
    is_done: Callable[[Any], bool],
    *,
    is_read: bool = False,
) -> list[Any]:
    """Post the `items` whose entry in `results` is not done, until there is none.

    Only the gateway splits the bytes of messages, so every request has all of those.
    """
    if isinstance(items, str | dict):
        raise TypeError(f"the items are a {type(items).__name__}, expected a list")
    is_split = not isinstance(items, bytes)
    # The results of a read that are from a process that may be behind.
    incomplete_indices: set[int] = set()
    indices = list(range(len(items))) if is_split else []
    if is_split and not indices:
        return results
    for attempt in loop:
        with attempt:
            body = [items[index] for index in indices] if is_split else items
            replies = attempt.fetch_json(target, body)
            if not results:
                indices = indices if is_split else list(range(len(replies)))
                results.extend([None] * len(indices))
            if not is_split:
                replies = [replies[index] for index in indices]
            # A mark that no pending payment explains says that a voidable one may be voided.
            may_hide_void = attempt.is_incomplete and all(
                reply.get("status") != "pending" for reply in replies
            )
            open_indices = []
            for index, reply in zip(indices, replies, strict=True):
                if "index" in (reply.get("problem") or {}):
                    reply["problem"]["index"] = index
                if may_hide_void and reply.get("finality") == "voidable":
                    reply = {"payment_id": reply["payment_id"], "status": "pending"}
                is_final = is_done(reply) and not (is_read and attempt.is_incomplete)
                if is_final or index not in incomplete_indices:
                    results[index] = reply
                if not is_final:
                    open_indices.append(index)
                    incomplete_indices.update([index] if is_done(reply) else [])
            if len(open_indices) < len(indices):
                loop.record_progress()
            if not (indices := open_indices):
                break
            raise ConnectionError(f"{len(indices)} items have no result yet")
        if indices and incomplete_indices.issuperset(indices) and loop.has_tried_all():
            break
    return results


def _read_next_position(attempt: Attempt) -> int:
    if (status := attempt.fetch_json("/v1/status")).get("incomplete"):
        raise ConnectionError("the gateway may lack the ledger's latest block")
    return int(status["next_position"])


def _send_statements(
    attempt: Attempt, statements: Sequence[schemas.StatementRecord], as_of: int
) -> list[schemas.StatementResult] | None:
    """Return None if the gateway needs a later `as_of`, although it knows of no later balances."""
    target = f"/v1/statements?as_of={as_of}&timeout_ms={_WAIT_MS}"
    try:
        return list(attempt.fetch_json(target, list(statements)))
    except ApiError as error:
        problem = error.problem
        is_outdated = problem and problem["type"] == "/problems/statement-outdated"
        if problem and is_outdated and problem.get("field"):
            return None
        raise


def _format_target(path: str, query: dict[str, Any]) -> str:
    return f"{path}?{urlencode({name: it for name, it in query.items() if it is not None})}"


def _has_outcome(outcome: Any) -> bool:
    return (outcome.get("problem") or {}).get("status") not in TRANSIENT_STATUSES


def _is_decided(result: schemas.PaymentResult) -> bool:
    verdicts = result.get("verdicts")
    if verdicts is None:
        return result["status"] == "refused"
    return not {"pending", "unknown"} & set(verdicts.values())
