"""The retry loop of every call, from the connection to the last byte of the response.

Buffers in the kernel and in proxies hide the progress of an upload. So the time in which the
unanswered bodies can still be in transit does not count as silence, as long as the process
answers probes.
"""

from __future__ import annotations

import http.client
import json
import math
import random
import ssl
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing
from typing import Any, cast

from . import schemas
from ._exchange import Endpoint, Event, Exchange
from ._liveness import LivenessCheck

TRANSIENT_STATUSES = (408, 429, 500, 502, 503, 504)
_MIN_RETRY_DELAY_S = 0.02
_MAX_RETRY_DELAY_S = 0.5
# 64 kbit/s. A slower link takes several attempts, each with twice the time.
_MIN_UPLOAD_BYTES_PER_S = 8000
# 500 kbit/s, for the first attempt of an urgent call at each of several processes.
_URGENT_UPLOAD_BYTES_PER_S = 62_500
# The silence before a probe. It exceeds the time for which a process holds a submission or a void.
_PROBE_DELAY_S = 1.25
_SOLE_PROBE_DELAY_S = 5.0
_POLL_INTERVAL_S = 0.05
# The first attempt gets this long even if the call's timeout is shorter.
_MIN_ATTEMPT_S = 0.25


class ApiError(Exception):
    """A response that a repetition would not change. `problem` is None for a body of a proxy."""

    def __init__(self, status: int, problem: schemas.Problem | None) -> None:
        super().__init__(
            f"{status}: {problem['detail'] if problem else 'no problem document'}"
        )
        self.status = status
        self.problem = problem


class _TransientStatusError(ConnectionError):
    """A status after which the request is repeated. The response asks for `retry_after_s`."""

    def __init__(self, error: ApiError, retry_after_s: float) -> None:
        super().__init__(str(error))
        self.status = error.status
        self.retry_after_s = retry_after_s


class _SilenceError(ConnectionError):
    """The process, or the connection to it, shows no sign of life."""


class Transport:
    """What the calls of one client share."""

    def __init__(self, endpoints: Sequence[Endpoint]) -> None:
        self.endpoints = endpoints
        # That of the process which gets a call first.
        self.endpoint_index = 0
        # The bytes in the bodies of the requests that have no response yet.
        self.upload_byte_count = 0
        self._lock = threading.Lock()

    def add_upload(self, byte_count: int) -> None:
        with self._lock:
            self.upload_byte_count += byte_count


class RetryLoop:
    """Yields the attempts of one call, each at the next process, and raises `TimeoutError` at its end.

    The call ends `timeout_s` after its start or its last progress, but not within an upload or a
    download. If it `is_strict`, it ends `timeout_s` after its start in any case. If it `is_urgent`,
    a process that is overloaded does not delay the attempt at another.
    """

    def __init__(
        self,
        transport: Transport,
        silence_s: float,
        timeout_s: float,
        *,
        is_strict: bool = False,
        is_urgent: bool = False,
    ) -> None:
        self.transport, self.silence_s, self.is_strict = transport, silence_s, is_strict
        self._timeout_s, self.is_urgent = timeout_s, is_urgent
        self.deadline = time.monotonic() + timeout_s
        self._delay_s = _MIN_RETRY_DELAY_S
        # Those since the last progress.
        self._failure_count = self._silence_count = 0

    def __iter__(self) -> Iterator[Attempt]:
        endpoint_count = len(self.transport.endpoints)
        index = self.transport.endpoint_index
        min_end = time.monotonic() + _MIN_ATTEMPT_S
        while True:
            # A slow link looks like silence, so the timeouts grow with that.
            factor = 2 ** (self._silence_count // endpoint_count)
            attempt = Attempt(self, index, factor, min_end)
            yield attempt
            index = self.transport.endpoint_index = (index + 1) % endpoint_count
            self._wait_after(attempt.error)

    def has_tried_all(self) -> bool:
        """Whether every process has had an attempt since the last progress, the present one included."""
        return self._failure_count + 1 >= len(self.transport.endpoints)

    def record_progress(self) -> None:
        if not self.is_strict:
            self.deadline = time.monotonic() + self._timeout_s
        self._delay_s = _MIN_RETRY_DELAY_S
        self._failure_count = self._silence_count = 0

    def _wait_after(self, error: BaseException | None) -> None:
        retry_after_s = 0.0
        # The next process may have a result at once, but the processes share their load.
        if isinstance(error, _TransientStatusError) and (
            len(self.transport.endpoints) == 1
            or (error.status == 429 and not self.is_urgent)
        ):
            retry_after_s = error.retry_after_s
        self._failure_count += 1
        self._silence_count += isinstance(error, _SilenceError)
        # The jitter separates the requests that failed together.
        delay_s = retry_after_s * random.uniform(1, 2) or self._delay_s
        if time.monotonic() + delay_s >= self.deadline:
            cause = error or "the gateway has none yet"
            raise TimeoutError(
                f"no result within {self._timeout_s} s: {cause}"
            ) from error
        time.sleep(delay_s)
        self._delay_s = min(2 * self._delay_s, _MAX_RETRY_DELAY_S)


class Attempt:
    """The requests to one process. As a context manager, it suppresses a transient error."""

    def __init__(
        self, loop: RetryLoop, index: int, timeout_factor: int, min_end: float
    ) -> None:
        self._loop, self._timeout_factor, self._min_end = loop, timeout_factor, min_end
        self._others = list(loop.transport.endpoints)
        self._endpoint = self._others.pop(index)
        self._exchanges: list[Exchange] = []
        self.error: BaseException | None = None
        # Whether the latest response is from a process that may be behind.
        self.is_incomplete = False

    def __enter__(self) -> None:
        pass

    def __exit__(self, _: object, error: BaseException | None, __: object) -> bool:
        for exchange in self._exchanges:
            exchange.close()
        self.error = error
        is_transient = isinstance(error, OSError | http.client.HTTPException)
        return is_transient and not isinstance(error, ssl.SSLCertVerificationError)

    def fetch_json(self, target: str, body: object = None) -> Any:
        """Return the response to a GET of `target`, or to a POST of JSON or of the bytes of XML."""
        self.send_request(target, body)
        return self._read_json()

    def send_request(self, target: str, body: object = None) -> None:
        """Wait for the head of a successful response."""
        content = None
        if isinstance(body, bytes):
            content = ("application/xml", body)
        elif body is not None:
            content = ("application/json", json.dumps(body).encode())
        length = len(content[1]) if content else 0
        self._exchanges.append(Exchange(self._endpoint, target, content))
        self._loop.transport.add_upload(length)
        try:
            response = cast("http.client.HTTPResponse", self._wait_for_event(True))
        finally:
            self._loop.transport.add_upload(-length)
        self.is_incomplete = response.getheader("Curlew-Incomplete") is not None
        if response.status in (200, 207):
            return
        is_problem = response.getheader("Content-Type") == "application/problem+json"
        error = ApiError(response.status, self._read_json() if is_problem else None)
        if response.status not in TRANSIENT_STATUSES:
            raise error
        raise _TransientStatusError(error, _parse_retry_after(response))

    def read_chunks(self) -> Iterator[bytes]:
        """Yield the body of the latest response."""
        while chunk := cast("bytes", self._wait_for_event(False)):
            yield chunk

    def _read_json(self) -> Any:
        body = b"".join(self.read_chunks())
        try:
            return json.loads(body)
        except ValueError as error:
            raise ConnectionError("the response is truncated, or not JSON") from error

    def _wait_for_event(self, is_head: bool) -> Event:
        loop, start = self._loop, time.monotonic()
        probe_delay_s = _PROBE_DELAY_S if self._others else _SOLE_PROBE_DELAY_S
        probe_time, upload_s = start + probe_delay_s, 0.0
        is_urgent = loop.is_urgent and self._others and self._timeout_factor == 1
        rate = _URGENT_UPLOAD_BYTES_PER_S if is_urgent else _MIN_UPLOAD_BYTES_PER_S
        check: LivenessCheck | None = None
        with ExitStack() as checks:
            while (event := self._exchanges[-1].poll_event(_POLL_INTERVAL_S)) is None:
                now, factor = time.monotonic(), self._timeout_factor
                if is_head:
                    # Later requests share the link, so they can extend the wait.
                    byte_count = loop.transport.upload_byte_count
                    upload_s = max(upload_s, byte_count / rate)
                transfer_end = start + upload_s * factor if is_head else math.inf
                end = max(loop.deadline, self._min_end)
                if now >= end and (loop.is_strict or now >= transfer_end):
                    raise TimeoutError("the gateway has not responded")
                if check is None and now >= probe_time:
                    check = LivenessCheck(self._endpoint, self._others, factor)
                    checks.enter_context(closing(check))
                is_alive = check.poll_result() if check else None
                if is_alive:
                    checks.close()
                    check, probe_time = None, now + probe_delay_s
                has_expired = now - start >= (loop.silence_s + upload_s) * factor
                if is_alive is False or has_expired:
                    raise _SilenceError(f"no response for {now - start:.1f} s")
        if isinstance(event, Exception):
            raise event
        return event


def _parse_retry_after(response: http.client.HTTPResponse) -> float:
    """Return the seconds that `response` asks the client to wait, or 0."""
    for name, unit_s in [("Curlew-Retry-After-Ms", 0.001), ("Retry-After", 1.0)]:
        if (value := (response.getheader(name) or "").strip()).isdecimal():
            return float(value) * unit_s
    return 0
