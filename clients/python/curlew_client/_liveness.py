"""Tells a gateway process that is paused or unreachable from one that is busy or behind a slow link.

A slow link delays the probes of all processes, so only their difference counts.
"""

from __future__ import annotations

import math
import time
from collections.abc import Sequence

from ._exchange import Endpoint, Exchange

# The time between the probe of a process and those of the others, and after their first answer.
_FAILOVER_STEP_S = 0.5
# How many times slower than another process one may answer.
_LATENCY_FACTOR = 3
# The longest wait for a probe while no other process answers either.
_PROBE_TIMEOUT_S = 30.0


class LivenessCheck:
    """Probes `endpoint`, and `others` if that is slow. Its timeouts grow with `timeout_factor`."""

    def __init__(
        self, endpoint: Endpoint, others: Sequence[Endpoint], timeout_factor: int
    ) -> None:
        self._endpoint, self._others = endpoint, others
        self._timeout_factor = timeout_factor
        self._start = time.monotonic()
        self._timeout_s = _PROBE_TIMEOUT_S
        self._probes: dict[Endpoint, Exchange] = {}
        self._others_start = self._start + _FAILOVER_STEP_S

    def poll_result(self) -> bool | None:
        """Return whether the process answers about as fast as the others, or None until that is known."""
        now = time.monotonic()
        if self._poll_probe(self._endpoint):
            return True
        if now >= self._others_start and any(map(self._poll_probe, self._others)):
            margin_s = _FAILOVER_STEP_S + _LATENCY_FACTOR * (now - self._others_start)
            self._timeout_s = min(self._timeout_s, now - self._start + margin_s)
            self._others_start = math.inf
        has_expired = now - self._start >= self._timeout_s * self._timeout_factor
        return False if has_expired else None

    def close(self) -> None:
        for probe in self._probes.values():
            probe.close()

    def _poll_probe(self, endpoint: Endpoint) -> bool:
        if endpoint not in self._probes:
            self._probes[endpoint] = Exchange(endpoint, "/health")
        if (event := self._probes[endpoint].poll_event(0)) is None:
            return False
        self._probes.pop(endpoint).close()
        # A proxy gives these for a process that does not answer.
        return not isinstance(event, bytes | Exception) and event.status not in (
            502,
            504,
        )
