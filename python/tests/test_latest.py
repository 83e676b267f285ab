"""Every position that a response shows raises the minimum of reads at latest."""

import contextlib
import unittest
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler

from mock_gateway import send_response, start_gateway

from cutlog import Client, CutlogError


class LatestTest(unittest.TestCase):
    def check_minimum_is_7(self, call: Callable[[Client], object], body: str, status: int = 200) -> None:
        def respond(handler: BaseHTTPRequestHandler) -> None:
            if "at=latest" in handler.path:
                send_response(handler, 404, f'{{"error":{{"code":"not_found","message":"{handler.path}"}}}}')
            else:
                send_response(handler, status, body)

        with Client(start_gateway(self, respond)) as client:
            with contextlib.suppress(CutlogError):
                call(client)
            self.assertRaisesRegex(CutlogError, "min_position=7&", client.read_latest_file, "file")

    def test_tags(self) -> None:
        self.check_minimum_is_7(Client.list_tags, '{"tags":[{"name":"a","position":7},{"name":"b","position":2}]}')

    def test_node_in_status(self) -> None:
        self.check_minimum_is_7(Client.get_status, '{"position":0,"version":9,"nodes":[{"position":7}]}')

    def test_error(self) -> None:
        self.check_minimum_is_7(Client.get_head, '{"error":{"code":"not_found","message":"","position":7}}', 404)

    def test_version_in_a_reverse_difference(self) -> None:
        lines = '{"path":"a","old":{"version":7,"mode":"file","size":0,"sha256":""},"new":null}\n{"end":true}\n'
        self.check_minimum_is_7(lambda client: list(client.list_differences(7, 0)), lines)
