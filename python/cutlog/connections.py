"""Connections that are safe to use while another thread forks.

OpenSSL and the name resolver have process-wide locks, and run without the GIL. A lock that another thread holds
at a fork stays locked in the child. So a fork waits until no thread is inside either library on this
package's behalf, and TLS sockets wait for the network outside OpenSSL.
"""

import contextlib
import http.client
import io
import os
import selectors
import socket
import ssl
import sys
import threading
import weakref
from collections.abc import Callable
from typing import Any, TypeVar

from .proxies import Proxy, find_proxy

T = TypeVar("T")

# The socket's timeout applies to each chunk of a request's body.
UPLOAD_CHUNK_BYTES = 1 << 16
# The socket module has this constant only if the headers of the interpreter's build had it.
_TCP_NOTSENT_LOWAT = {"linux": 25, "darwin": 0x201}.get(sys.platform)

_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)

# Each thread has its own lock, so only a fork contends for it.
_thread_locks: "weakref.WeakSet[threading.RLock]" = weakref.WeakSet()
_registry_lock = threading.RLock()
_locks_held_for_fork: "list[threading.RLock]" = []


class _ForkGuard(threading.local):
    is_fork_waiting = False

    def __init__(self) -> None:
        self.lock = threading.RLock()
        with _registry_lock:
            _thread_locks.add(self.lock)

    def get_lock(self) -> "threading.RLock":
        # Locks are not fair, so a busy thread would otherwise overtake the fork again and again.
        if _ForkGuard.is_fork_waiting:
            with _registry_lock:
                pass
        return self.lock


_fork_guard = _ForkGuard()


def _acquire_all_locks() -> None:
    _registry_lock.acquire()
    _ForkGuard.is_fork_waiting = True
    for lock in _thread_locks:
        lock.acquire()
        _locks_held_for_fork.append(lock)


def _release_all_locks() -> None:
    while _locks_held_for_fork:
        _locks_held_for_fork.pop().release()
    _ForkGuard.is_fork_waiting = False
    _registry_lock.release()


if sys.platform != "win32":
    os.register_at_fork(
        before=_acquire_all_locks, after_in_parent=_release_all_locks, after_in_child=_release_all_locks
    )


class _TLSSocket(ssl.SSLSocket):
    """The descriptor is non-blocking; this class implements the timeout."""

    _timeout_seconds: float | None = None

    def gettimeout(self) -> float | None:
        return self._timeout_seconds

    def settimeout(self, value: float | None) -> None:
        self._timeout_seconds = value
        super().settimeout(0)

    def _call_openssl(self, operation: Callable[..., T], *arguments: object) -> T:
        while True:
            try:
                with _fork_guard.get_lock():
                    return operation(*arguments)
            except ssl.SSLWantReadError:
                event = selectors.EVENT_READ
            except ssl.SSLWantWriteError:
                event = selectors.EVENT_WRITE
            with _Selector() as selector:
                selector.register(self, event)
                if not selector.select(self._timeout_seconds):
                    raise TimeoutError("timed out")

    def do_handshake(self, block: bool = False) -> None:
        self._call_openssl(super().do_handshake)

    def read(self, len: int = 1024, buffer: Any = None) -> bytes:
        return self._call_openssl(super().read, len, buffer)

    def send(self, data: Any, flags: int = 0) -> int:
        return self._call_openssl(super().send, data, flags)


def create_tls_context(ca_file: str | None) -> ssl.SSLContext:
    with _fork_guard.get_lock():
        context = ssl.create_default_context(cafile=ca_file)
    context.sslsocket_class = _TLSSocket
    return context


class _LineReader(io.BufferedReader):
    def readline(self, size: int | None = -1, /) -> bytes:
        """Raise at the end of the connection, which http.client would take for the end of the header."""
        line = super().readline(size)
        if not line.endswith(b"\n") and len(line) != size:
            raise http.client.IncompleteRead(line)
        return line


class _Response(http.client.HTTPResponse):
    def begin(self) -> None:
        self.fp = _LineReader(self.fp.detach())
        super().begin()


class Connection(http.client.HTTPConnection):
    """Uses TLS unless context is None."""

    response_class = _Response

    def __init__(self, address: str, context: ssl.SSLContext | None) -> None:
        self.default_port = http.client.HTTPS_PORT if context else http.client.HTTP_PORT
        super().__init__(address)
        self._tls_context = context
        self._proxy = find_proxy(self.host, self.port) if context else None

    def is_readable(self) -> bool:
        """An idle connection becomes readable only at its end."""
        if self.sock is None:
            return False
        with _Selector() as selector:
            selector.register(self.sock, selectors.EVENT_READ)
            return bool(selector.select(0))

    def _open_socket(self, host: str, port: int) -> None:
        with _fork_guard.get_lock():
            addresses = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        for index, (family, *_, address) in enumerate(addresses):
            try:
                self.sock = socket.socket(family)
                self.sock.settimeout(self.timeout)
                self.sock.connect(address)
                break
            except OSError:
                if self.sock:
                    self.sock.close()
                if index == len(addresses) - 1:
                    raise

    def _open_tunnel(self, proxy: Proxy) -> None:
        try:
            self._open_socket(proxy.host, proxy.port)
            self.sock.sendall(proxy.format_connect_request(self.host, self.port))
            with _Response(self.sock, method="CONNECT") as response:
                response.begin()
            if response.status // 100 != 2:
                raise OSError(f"it responded to CONNECT with {response.status} {response.reason:.100}")
        except (OSError, http.client.HTTPException) as error:
            raise OSError(f"proxy {proxy.host}:{proxy.port} of HTTPS_PROXY: {error!r}") from error

    def connect(self) -> None:
        if self._proxy:
            self._open_tunnel(self._proxy)
        else:
            self._open_socket(self.host, self.port)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if _TCP_NOTSENT_LOWAT:  # otherwise the kernel accepts megabytes, which hides their progress
            with contextlib.suppress(OSError):  # some sandboxes lack the option
                self.sock.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, 2 * UPLOAD_CHUNK_BYTES)
        if context := self._tls_context:
            with _fork_guard.get_lock():
                self.sock = context.wrap_socket(self.sock, server_hostname=self.host, do_handshake_on_connect=False)
            self.sock.settimeout(self.timeout)
            self.sock.do_handshake()


class UnixConnection(Connection):
    """A connection to the socket of `cutlog proxy`."""

    def __init__(self, socket_path: str) -> None:
        super().__init__("localhost", None)
        self._socket_path = socket_path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self._socket_path)
