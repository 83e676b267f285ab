"""A proxy cuts or delays the traffic to the cluster that the CUTLOG_ variables name."""

import os
import select
import socket
import socketserver
import threading
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, suppress
from dataclasses import replace
from http.client import HTTPResponse
from unittest import mock
from urllib.parse import urlsplit

from cutlog import Client, CutlogError, Operation
from cutlog.client import REFUSED_TAG_SEQUENCE
from cutlog.transport import Request


class TruncationTest(unittest.TestCase):
    def setUp(self) -> None:
        url = urlsplit(os.environ["CUTLOG_SERVER"].split(",")[0])
        # The next "request" or "response" ends after this many bytes, or earlier if it has fewer.
        byte_limits: dict[str, int] = {}

        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with socket.create_connection((url.hostname, url.port or 0)) as upstream, suppress(OSError):
                    routes = {self.request: ("request", upstream), upstream: ("response", self.request)}
                    for source in routes:
                        source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    while upstream in routes:
                        source = select.select(list(routes), [], [])[0][0]
                        (direction, destination), data = routes[source], source.recv(1 << 16)
                        byte_limit = byte_limits.pop(direction, None) if data else None
                        destination.sendall(data[:byte_limit])
                        if byte_limit is not None and direction == "request" and byte_limit >= len(data):
                            byte_limits[direction] = byte_limit - len(data)
                        elif byte_limit is not None or not data:
                            destination.shutdown(socket.SHUT_WR)
                            del routes[source]

        proxy = socketserver.ThreadingTCPServer((url.hostname or "", 0), Handler)
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, args=(0.01,)).start()
        self.addCleanup(proxy.server_close)
        self.addCleanup(proxy.shutdown)
        self.client = Client(f"{url.scheme}://{url.hostname}:{proxy.server_address[1]}", timeout=120)
        self.addCleanup(self.client.close)
        self.byte_limits, self.name = byte_limits, uuid.uuid4().hex
        # TLS rejects a partial record wherever it ends.
        self.offsets = range(0, 480, 97 if url.scheme == "https" else 3)

    def test_save_applies_once_wherever_an_attempt_ends(self) -> None:
        agent = self.client.open_agent(self.name)
        for direction in ("response", "request"):
            for offset in self.offsets:
                self.byte_limits[direction] = offset
                receipt = agent.save([Operation("put", f"{self.name}/{direction}{offset}", "a", base_version=0)])
                self.assertEqual(receipt.status, "applied")
        self.assertEqual(agent.next_sequence, 2 * len(self.offsets) + 1)

    def test_tag_is_deleted_once_wherever_the_response_ends(self) -> None:
        for offset in self.offsets[::4]:
            self.client.set_tag(f"t{self.name}", 0)
            self.byte_limits["response"] = offset
            self.client.delete_tag(f"t{self.name}")
            self.assertNotIn(f"t{self.name}", self.client.list_tags())

    def test_late_attempt_does_not_move_a_tag_back(self) -> None:
        client, tag = Client(timeout=120), f"t{self.name}"
        self.addCleanup(client.close)
        client.open_agent(self.name).save([Operation("put", self.name, "a", base_version=0)])
        transport, delayed_requests = client._transport, list[Request]()
        start_attempt = transport._attempt

        def delay_first(request: Request, wait: float, failure_count: int) -> AbstractContextManager[HTTPResponse]:
            if not delayed_requests and (request.query or {})["sequence"] != REFUSED_TAG_SEQUENCE:
                delayed_requests.append(replace(request))
                raise CutlogError("unavailable", "the attempt timed out")
            return start_attempt(request, wait, failure_count)

        with mock.patch.object(transport, "_attempt", delay_first):
            client.set_tag(tag, 0)
        for later_write_count in (1, 4096):  # the cluster keeps 4,096 results
            writes = [Request("PUT", f"/v1/tags/{tag}", None, b'{"position":1}') for _ in range(later_write_count)]
            with ThreadPoolExecutor(32) as pool:
                list(pool.map(transport.fetch_json, writes))
            with suppress(CutlogError):
                transport.fetch_json(delayed_requests[0])
            self.assertEqual(client.list_tags()[tag], 1)
