"""HTTPS_PROXY and NO_PROXY."""

import os
import unittest
from http.server import BaseHTTPRequestHandler
from unittest import mock

from mock_gateway import send_proxy_page, start_gateway

from cutlog import Client, CutlogError
from cutlog.proxies import find_proxy


class ForwardProxyTest(unittest.TestCase):
    def test_refusal_names_the_proxy(self) -> None:
        requests = set()

        def refuse(handler: BaseHTTPRequestHandler) -> None:
            requests.add((handler.requestline, handler.headers["Proxy-Authorization"]))
            send_proxy_page(handler, 403, "")

        proxy_url = start_gateway(self, refuse).replace("//", "//agent:p%40ss@")
        with (
            mock.patch.dict(os.environ, {"HTTPS_PROXY": proxy_url}, clear=True),
            self.assertRaisesRegex(CutlogError, "proxy 127.0.0.1:[0-9]+ of HTTPS_PROXY.*403"),
        ):
            Client("https://localhost.:1", timeout=2).get_head()
        self.assertEqual(requests, {("CONNECT localhost.:1 HTTP/1.1", "Basic YWdlbnQ6cEBzcw==")})

    def test_exemptions(self) -> None:
        environment = {"https_proxy": "proxy:3128", "NO_PROXY": "a.test, .b.test,c.test:444,10.0.0.0/8"}
        with mock.patch.dict(os.environ, environment, clear=True):
            for host in ("A.test", "x.a.test", "x.b.test", "10.1.2.3", "localhost", "127.0.0.9", "::1"):
                self.assertIsNone(find_proxy(host, 443), host)
            self.assertIsNone(find_proxy("c.test", 444))
            for host in ("xa.test", "b.test", "c.test", "11.1.2.3"):
                self.assertIsNotNone(find_proxy(host, 443), host)
