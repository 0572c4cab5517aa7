"""One HTTP request on its own connection, which a thread performs so that its caller can stop waiting."""

from __future__ import annotations

import http.client
import queue
import socket
import ssl
import threading
from contextlib import closing, suppress
from dataclasses import dataclass
from urllib.parse import SplitResult

# Only ends a handshake that no caller waits for any more.
_CONNECT_TIMEOUT_S = 60.0
_CHUNK_BYTES = 1 << 16
_QUEUE_CHUNK_COUNT = 16

# The head of the response, then its chunks and `b""`. An exception can replace any of these.
Event = http.client.HTTPResponse | bytes | Exception


@dataclass(frozen=True)
class Endpoint:
    """One gateway process."""

    url: SplitResult
    context: ssl.SSLContext
    token: str


class Exchange:
    """Posts `body`, a media type and its bytes, or sends a GET if there is none."""

    def __init__(
        self, endpoint: Endpoint, target: str, body: tuple[str, bytes] | None = None
    ) -> None:
        self._events: queue.Queue[Event] = queue.Queue(_QUEUE_CHUNK_COUNT)
        self._lock = threading.Lock()
        self._is_closed = False
        # A duplicate of the connection's socket, whose shutdown ends the thread's call.
        self._socket: socket.socket | None = None
        arguments = (endpoint, target, body)
        threading.Thread(target=self._run_thread, args=arguments, daemon=True).start()

    def poll_event(self, timeout_s: float) -> Event | None:
        try:
            return self._events.get(timeout=max(timeout_s, 0))
        except queue.Empty:
            return None

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            if self._socket:
                with suppress(OSError), self._socket:
                    self._socket.shutdown(socket.SHUT_RDWR)
        # The thread may be waiting for room in the queue.
        while self.poll_event(0) is not None:
            pass

    def _run_thread(
        self, endpoint: Endpoint, target: str, body: tuple[str, bytes] | None
    ) -> None:
        try:
            connection = http.client.HTTPSConnection(
                endpoint.url.netloc,
                timeout=_CONNECT_TIMEOUT_S,
                context=endpoint.context,
            )
            with closing(connection):
                connection.connect()
                with self._lock:
                    if self._is_closed:
                        return
                    if isinstance(sock := connection.sock, ssl.SSLSocket):
                        sock.settimeout(None)
                        self._socket = socket.fromfd(
                            sock.fileno(), sock.family, sock.type
                        )
                target = endpoint.url.path.rstrip("/") + target
                headers = {"Authorization": f"Bearer {endpoint.token}"}
                if body is None:
                    connection.request("GET", target, headers=headers)
                else:
                    headers["Content-Type"] = body[0]
                    connection.request("POST", target, body[1], headers)
                self._read_response(connection.getresponse())
        except Exception as error:  # noqa: BLE001 - the caller's thread raises it
            self._events.put(error)

    def _read_response(self, response: http.client.HTTPResponse) -> None:
        with response:
            self._events.put(response)
            while not self._is_closed:
                self._events.put(chunk := response.read1(_CHUNK_BYTES))
                if not chunk:
                    return
