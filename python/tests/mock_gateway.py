"""An HTTP server with scripted responses."""

import threading
import unittest
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def send_response(handler: BaseHTTPRequestHandler, status: int, body: str, **headers: str) -> None:
    send_proxy_page(handler, status, body, **{"Cutlog-Request-Id": handler.headers["Cutlog-Request-Id"]}, **headers)


def send_proxy_page(handler: BaseHTTPRequestHandler, status: int, body: str, **headers: str) -> None:
    handler.send_response_only(status)
    content_type = "application/json" if body.startswith("{") else "text/html"
    for name, value in ({"Content-Type": content_type, "Content-Length": str(len(body))} | headers).items():
        handler.send_header(name, value)
    handler.end_headers()
    handler.wfile.write(body.encode())


def start_gateway(test: unittest.TestCase, respond: Callable[[BaseHTTPRequestHandler], None]) -> str:
    """Return the URL. Each connection has its own handler."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self) -> None:
            respond(self)

        do_CONNECT = do_POST = do_PUT = do_DELETE = do_GET

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.socket.listen(64)
    threading.Thread(target=server.serve_forever, args=(0.01,)).start()
    test.addCleanup(server.server_close)
    test.addCleanup(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}"
