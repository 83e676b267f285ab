"""HTTP requests to the gateways, with connection reuse, retries and failover."""

import contextlib
import http.client
import os
import random
import ssl
import sys
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeVar
from urllib.parse import urlencode, urlsplit

from .errors import CutlogError
from .model import JSON
from .positions import PositionTracker

# A gateway that does not respond within an attempt's timeout is skipped. The timeout doubles with each attempt.
FIRST_ATTEMPT_SECONDS = 0.3
SLOWEST_BYTES_PER_SECOND = 10e6
MAX_BACKOFF_SECONDS = 0.5
MAX_IDLE_CONNECTIONS = 64
# The longest wait that one request asks of a gateway; a longer one is made of several.
MAX_SERVER_WAIT_SECONDS = 10.0

Query = Mapping[str, str | int | None]
T = TypeVar("T")


@dataclass
class Request:
    method: str
    path: str
    query: Query | None = None
    body: bytes | None = None
    attempt_seconds: float = FIRST_ATTEMPT_SECONDS
    # Replaces query before each attempt of a conditional request. Such a request is also retried when it is fenced.
    fetch_condition: Callable[[], Query] | None = None
    # Set once an attempt may have taken effect without a response.
    is_ambiguous: bool = False


def parse_error(fields: JSON) -> CutlogError:
    return CutlogError(fields["error"]["code"], fields["error"]["message"])


def trim_token(text: str) -> str:
    return text.removeprefix("\ufeff").strip()


def sleep_backoff(failure_count: int) -> None:
    time.sleep(random.uniform(0, min(0.002 * 2 ** min(failure_count, 10), MAX_BACKOFF_SECONDS)))


def check_process(owner_id: int, description: str) -> None:
    if owner_id != os.getpid():
        raise RuntimeError(f"{description} belongs to process {owner_id}; after a fork, open another in the child")


_transports: "weakref.WeakSet[Transport]" = weakref.WeakSet()


def _drop_inherited_connections() -> None:
    """Close the child's descriptors, which sends nothing. A shared socket would mix two processes' responses."""
    for transport in _transports:
        transport.close()
        transport.positions.lock = threading.Lock()  # a thread of the parent may have held it


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_drop_inherited_connections)


class Transport:
    """Safe for use from several threads, and after a fork."""

    def __init__(
        self, servers: Sequence[str], token: str | None, ca_file: str | None, timeout: float, history_id: str | None
    ) -> None:
        self.history_id = history_id
        self.positions = PositionTracker()
        self.timeout = timeout
        self._urls = [urlsplit(server.strip().rstrip("/")) for server in servers]
        if not self._urls or any(url.scheme not in ("http", "https") or not url.hostname for url in self._urls):
            raise ValueError(f"servers is {servers!r}, expected URLs such as http://127.0.0.1:7420")
        uses_tls = any(url.scheme == "https" for url in self._urls)
        if uses_tls and ca_file == "":
            raise ValueError("CUTLOG_CA_FILE is empty; unset it to trust the system's certificates")
        self._tls = ssl.create_default_context(cafile=ca_file) if uses_tls else None
        self._tls_headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._idle: list[deque[http.client.HTTPConnection]] = [deque() for _ in self._urls]
        self._server_index = random.randrange(len(self._urls))
        _transports.add(self)

    def close(self) -> None:
        for connections in self._idle:
            with contextlib.suppress(IndexError):
                while True:
                    connections.pop().close()

    def _take_connection(self, index: int) -> http.client.HTTPConnection:
        with contextlib.suppress(IndexError):
            return self._idle[index].pop()
        url = self._urls[index]
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, context=self._tls)
        return http.client.HTTPConnection(url.netloc)

    def _check_identity(self, response: http.client.HTTPResponse, request_id: str) -> None:
        """An error page of a proxy has neither header."""
        if (echoed_id := response.getheader("Cutlog-Request-Id", request_id)) != request_id:
            raise http.client.HTTPException(f"the response is for request {echoed_id}, expected {request_id}")
        if history_id := response.getheader("Cutlog-History"):
            self.history_id = self.history_id or history_id
            if history_id != self.history_id:
                cause = f"the cluster holds history {history_id}, expected {self.history_id}; it was re-created"
                raise CutlogError("history_mismatch", cause)

    @contextlib.contextmanager
    def _attempt(self, request: Request, seconds: float, wait_seconds: float) -> Iterator[http.client.HTTPResponse]:
        index = self._server_index
        url, connection = self._urls[index], self._take_connection(index)
        query = {name: value for name, value in (request.query or {}).items() if value is not None}
        query["timeout"] = f"{wait_seconds:.3f}s"
        target = f"{url.path}{request.path}?{urlencode(query, errors='surrogateescape')}"
        request_id = os.urandom(8).hex()
        headers = {"Cutlog-Request-Id": request_id, "Cutlog-History": self.history_id or ""}
        if url.scheme == "https":  # a token never travels without TLS
            headers |= self._tls_headers
        is_reusable = False
        try:
            connection.timeout = seconds
            if connection.sock:
                connection.sock.settimeout(seconds)
            connection.request(request.method, target, request.body, headers)
            socket, response = connection.sock, connection.getresponse()
            self._check_identity(response, request_id)
            for name in ("Cutlog-Position", "Cutlog-Version"):
                self.positions.observe_position(int(response.getheader(name, 0)))
            if response.status >= 400:
                body = response.read()
                is_reusable = True
                if response.getheader("Content-Type", "").startswith("application/json"):
                    raise parse_error(self.positions.parse_json(body))
                raise CutlogError("unavailable", f"{url.netloc} responded {response.status} {response.reason}")
            if not response.isclosed():
                socket.settimeout(self.timeout)
            yield response
            is_reusable = response.isclosed()
        except ssl.SSLCertVerificationError as error:
            raise CutlogError("unauthenticated", f"{url.netloc}: {error}; check ca_file") from error
        except (OSError, http.client.HTTPException) as error:
            self._server_index = (index + 1) % len(self._urls)
            raise CutlogError("unavailable", f"{url.netloc}: {error!r}") from error
        finally:
            if is_reusable and len(self._idle[index]) < MAX_IDLE_CONNECTIONS:
                self._idle[index].append(connection)
            else:
                connection.close()

    def stream(self, request: Request, read: Callable[[http.client.HTTPResponse], Iterator[T]]) -> Iterator[T]:
        """Yield from read(response). After a retryable failure, repeat the request as it then is.

        The timeout runs from the last progress.
        """
        deadline, failure_count = time.monotonic() + self.timeout, 0
        process_id = os.getpid()
        while True:
            if request.fetch_condition:
                request.query = request.fetch_condition()
            remaining = max(deadline - time.monotonic(), 0.001)
            wait_seconds = min(remaining, MAX_SERVER_WAIT_SECONDS)
            seconds = wait_seconds + 3
            if len(self._urls) > 1:
                seconds = min(seconds, request.attempt_seconds * 2 ** min(failure_count, 10))
            seconds += len(request.body or b"") / SLOWEST_BYTES_PER_SECOND
            try:
                with self._attempt(request, seconds, wait_seconds) as response:
                    for item in read(response):
                        yield item
                        check_process(process_id, "this iterator")
                        deadline, failure_count = time.monotonic() + self.timeout, 0
                return
            except CutlogError as error:
                request.is_ambiguous |= error.code == "unavailable"
                is_retryable = error.code in ("unavailable", "overloaded", "position_not_published")
                if error.code == "fenced" and request.fetch_condition:
                    if time.monotonic() >= deadline:
                        raise CutlogError("unavailable", "concurrent opens contend for the log") from error
                elif not is_retryable or time.monotonic() >= deadline:
                    raise
            sleep_backoff(failure_count)
            failure_count += 1

    def fetch(self, request: Request) -> tuple[http.client.HTTPMessage, bytes]:
        (result,) = self.stream(request, lambda response: iter([(response.headers, response.read())]))
        return result

    def fetch_json(self, request: Request) -> JSON:
        return self.positions.parse_json(self.fetch(request)[1])

    def read_json_lines(self, response: http.client.HTTPResponse) -> Iterator[JSON]:
        """Yield the lines of a stream, and raise if it fails or is truncated."""
        for line in response:
            if not line.endswith(b"\n"):
                break
            fields = self.positions.parse_json(line)
            if "error" in fields:
                raise parse_error(fields)
            if "end" in fields:
                response.read()
                return
            yield fields
        raise http.client.IncompleteRead(b"")
