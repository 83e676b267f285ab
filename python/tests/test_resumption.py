"""Reads through a proxy that ends every response at a fixed size, from the cluster that the CUTLOG_ variables name."""

import http.client
import os
import random
import ssl
import time
import unittest
import uuid
from http.server import BaseHTTPRequestHandler
from urllib.parse import urlsplit

from mock_gateway import start_gateway

from cutlog import Client, Operation

MAX_RESPONSE_BYTES = 4096


class ResumptionTest(unittest.TestCase):
    def setUp(self) -> None:
        self.direct, self.prefix = Client(), uuid.uuid4().hex
        self.addCleanup(self.direct.close)
        self.agent = self.direct.open_agent(self.prefix)
        self.byte_limit, self.truncation_count = MAX_RESPONSE_BYTES, 0
        # The proxy pauses for this long after each 512 bytes of an archive.
        self.block_seconds = 0.0
        # Without Content-Length, HTTP gives no sign of a truncation.
        self.omits_content_length = False
        # The proxy replaces the first byte of this many responses.
        self.corruption_count = 0
        # The proxy saves these operations when it first truncates a response.
        self.concurrent_operations: list[Operation] = []
        self.proxied = Client(start_gateway(self, self.forward_request))
        self.addCleanup(self.proxied.close)

    def forward_request(self, handler: BaseHTTPRequestHandler) -> None:
        address = urlsplit(os.environ["CUTLOG_SERVER"].split(",")[0]).netloc
        context = ssl.create_default_context(cafile=os.environ["CUTLOG_CA_FILE"])
        upstream = http.client.HTTPSConnection(address, context=context)
        authorization = {"Authorization": f"Bearer {os.environ['CUTLOG_TOKEN']}"}
        upstream.request("GET", handler.path, headers=dict(handler.headers.items()) | authorization)
        response = upstream.getresponse()
        body = response.read()
        upstream.close()
        if len(body) > self.byte_limit:
            self.truncation_count += 1
            operations, self.concurrent_operations = self.concurrent_operations, []
            if operations:
                self.agent.save(operations)
        handler.send_response_only(response.status)
        for name, value in response.getheaders():
            if name not in ("Content-Length", "Transfer-Encoding"):
                handler.send_header(name, value)
        if self.corruption_count:
            self.corruption_count, body = self.corruption_count - 1, bytes([body[0] ^ 1]) + body[1:]
        if not self.omits_content_length:
            handler.send_header("Content-Length", str(len(body)))
        handler.send_header("Connection", "close")
        handler.end_headers()
        body = body[: self.byte_limit]
        for offset in range(0, len(body), 512):
            handler.wfile.write(body[offset : offset + 512])
            time.sleep(self.block_seconds if handler.path.startswith("/v1/archive") else 0)

    def save_tree(self) -> int:
        """Each kind of entry fills several responses. "d0.x" sorts between the directory "d0" and its files."""
        operations = []
        for index in range(40):
            directory = f"{self.prefix}/d{index}"
            operations += [
                Operation("put", f"{directory}/a b+%\udcff", str(index), base_version=0),
                Operation("put", f"{directory}.x", "", base_version=0),
                Operation("put", f"{self.prefix}/link{index}{'n' * 120}", "t" * 120, base_version=0, mode="symlink"),
                Operation("put", f"{self.prefix}/module{index}", "ab" * 20, base_version=0, mode="submodule"),
                Operation("put", f"{self.prefix}/module{index}.x", "x", base_version=0),
            ]
        receipt = self.agent.save(operations)
        assert receipt.position is not None
        self.concurrent_operations = [Operation("put", f"{self.prefix}/z", "later", base_version=0)]
        return receipt.position

    def test_listings_resume_at_their_position(self) -> None:
        position = self.save_tree()
        self.assertEqual(
            list(self.proxied.list_files(self.prefix)), list(self.direct.list_files(self.prefix, position))
        )
        self.assertGreater(self.truncation_count, 1)
        self.byte_limit = 400
        self.assertEqual(list(self.proxied.list_directory(self.prefix)), list(self.direct.list_directory(self.prefix)))
        self.byte_limit = MAX_RESPONSE_BYTES
        self.assertEqual(
            list(self.proxied.list_differences(0, position, self.prefix)),
            list(self.direct.list_differences(0, position, self.prefix)),
        )

    def test_search_resumes_inside_a_file_at_its_position(self) -> None:
        paths, lines = [f"{self.prefix}/a+%\udcff", f"{self.prefix}/b"], [f"Later {n}\udcff" for n in range(100)]
        position = self.agent.save(
            [Operation("put", path, "\n".join(lines), base_version=0) for path in paths]
        ).position
        self.concurrent_operations = [Operation("put", f"{self.prefix}/z", "later", base_version=0)]
        matches = self.proxied.search_files("later", self.prefix, ignore_case=True)
        self.assertEqual(
            [(match.path, match.version, match.line, match.text) for match in matches],
            [(path, position, index + 1, line) for path in paths for index, line in enumerate(lines)],
        )
        self.assertGreater(self.truncation_count, 1)
        files = self.direct.search_files("r 1", self.prefix, glob="b", fixed=True, files_only=True)
        self.assertEqual([(match.path, match.line) for match in files], [(paths[1], 0)])

    def test_read_tree_resumes_at_its_position(self) -> None:
        expected = list(self.direct.read_tree(self.prefix, self.save_tree()))
        self.assertEqual(len(expected), 120)
        self.assertEqual(list(self.proxied.read_tree(self.prefix)), expected)
        self.assertGreater(self.truncation_count, 1)

    def test_read_tree_ends_if_only_its_end_marker_was_truncated(self) -> None:
        self.agent.save([Operation("put", f"{self.prefix}/a", "a", base_version=0)])
        self.byte_limit = 1024
        self.assertEqual(list(self.proxied.read_tree(self.prefix)), [(f"{self.prefix}/a", b"a")])
        self.assertEqual(self.truncation_count, 1)

    def test_file_that_exceeds_a_response_resumes_at_its_version(self) -> None:
        files = [(f"{self.prefix}/{name}", random.Random(name).randbytes(5 * MAX_RESPONSE_BYTES)) for name in "ab"]
        position = self.agent.save([Operation("put", path, data, base_version=0) for path, data in files]).position
        assert position is not None
        self.concurrent_operations = [Operation("put", files[0][0], "short", base_version=position)]
        file = self.proxied.read_file(files[0][0])
        self.assertEqual((file.version, file.content), (position, files[0][1]))
        self.assertEqual(self.proxied.read_change_file(position, files[0][0]), file)
        self.assertEqual(list(self.proxied.read_tree(self.prefix, position)), files)

    def test_read_tree_resumes_a_later_file_that_arrived_for_longer_than_the_timeout(self) -> None:
        files = [(f"{self.prefix}/a", b"a"), (f"{self.prefix}/b", random.Random(0).randbytes(20_000))]
        position = self.agent.save([Operation("put", path, data, base_version=0) for path, data in files]).position
        self.byte_limit, self.block_seconds = 32 * 512, 0.2
        with Client(start_gateway(self, self.forward_request), timeout=5) as client:
            self.assertEqual(list(client.read_tree(self.prefix, position)), files)

    def test_file_resumes_after_a_truncation_without_content_length(self) -> None:
        path, content = f"{self.prefix}/a", random.Random(0).randbytes(5 * MAX_RESPONSE_BYTES)
        position = self.agent.save([Operation("put", path, content, base_version=0)]).position
        assert position is not None
        self.omits_content_length = True
        self.assertEqual(self.proxied.read_file(path).content, content)
        self.assertEqual(self.proxied.read_change_file(position, path).content, content)
        self.assertEqual(list(self.proxied.read_tree(self.prefix)), [(path, content)])
        self.corruption_count = 1
        self.assertEqual(self.proxied.read_file(path).content, content)
