"""A client in forked processes, and responses that belong to another request or history."""

import contextlib
import multiprocessing
import os
import signal
import tempfile
import threading
import unittest
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer

from mock_gateway import send_response, start_gateway

from cutlog import Client, CutlogError, Operation


def run_in_forks(work: Callable[[int], None], process_count: int) -> list[int | None]:
    """Return the exit codes."""
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=work, args=(index,)) for index in range(process_count)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return [process.exitcode for process in processes]


class ForkTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(timeout=120)
        self.addCleanup(self.client.close)
        self.name = uuid.uuid4().hex
        self.agent = self.client.open_agent(self.name)
        self.agent.save([Operation("put", f"{self.name}/{index}", str(index), base_version=0) for index in range(4)])

    def test_each_process_reads_and_updates_its_own_file(self) -> None:
        def update_file(index: int) -> None:
            for _ in range(20):
                self.assertEqual(self.client.read_file(f"{self.name}/{index}").content, b"%d" % index)
            agent = self.client.open_agent(f"{self.name}-{index}")
            agent.update(f"{self.name}/{index}", lambda content: (content or b"") * 2)

        self.assertEqual(run_in_forks(update_file, 4), [0] * 4)
        self.assertEqual([content for _, content in self.client.read_tree(self.name)], [b"00", b"11", b"22", b"33"])

    def test_fork_during_the_first_read_at_latest(self) -> None:
        has_started, has_forked = threading.Event(), threading.Event()

        def respond(handler: BaseHTTPRequestHandler) -> None:
            if not has_started.is_set():
                has_started.set()
                has_forked.wait()
            send_response(handler, 200, '{"position":1,"history_hash":"","tree_digest":""}')

        def read_head(_: int) -> None:
            signal.alarm(60)
            client.get_head("latest")

        with Client(start_gateway(self, respond), timeout=120) as client, ThreadPoolExecutor(1) as pool:
            pool.submit(client.get_head, "latest")
            has_started.wait()
            exit_codes = run_in_forks(read_head, 1)
            has_forked.set()
        self.assertEqual(exit_codes, [0])

    def test_agents_and_started_iterators_stay_with_the_parent(self) -> None:
        entries = self.client.list_files(self.name)
        next(entries)
        creation = Operation("put", f"{self.name}/lock", "", base_version=0)

        def use_inherited_objects(_: int) -> None:
            with self.assertRaisesRegex(RuntimeError, "fork"):
                self.agent.save([creation])
            with self.assertRaisesRegex(RuntimeError, "fork"):
                next(entries)

        self.assertEqual(run_in_forks(use_inherited_objects, 1), [0])
        self.assertEqual(len(list(entries)), 3)
        self.assertEqual(self.agent.save([creation]).status, "applied")

    def test_fork_waits_for_a_thread_inside_openssl(self) -> None:
        """OpenSSL blocks while it reads ca_file, which is a pipe."""
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        ca_file = os.path.join(directory.name, "ca.pem")
        os.mkfifo(ca_file)

        def load_certificates() -> None:
            with contextlib.suppress(OSError):
                Client("https://127.0.0.1", ca_file=ca_file)

        def close_pipe() -> None:
            has_closed.set()
            os.close(descriptor)

        threading.Thread(target=load_certificates).start()
        descriptor, has_closed = os.open(ca_file, os.O_WRONLY), threading.Event()
        threading.Timer(0.2, close_pipe).start()
        self.assertEqual(run_in_forks(lambda _: self.assertTrue(has_closed.is_set()), 1), [0])

    def test_children_connect_after_a_fork_while_threads_connect(self) -> None:
        has_finished = threading.Event()

        def reconnect_until_finished() -> None:
            while not has_finished.is_set():
                self.client.get_head()
                self.client.close()

        def read_head(_: int) -> None:
            signal.alarm(60)
            self.client.get_head()

        with ThreadPoolExecutor(4) as pool:
            futures = [pool.submit(reconnect_until_finished) for _ in range(4)]
            exit_codes = run_in_forks(read_head, 50)
            has_finished.set()
        self.assertEqual([future.exception() for future in futures], [None] * 4)
        self.assertEqual(exit_codes, [0] * 50)


class ResponseIdentityTest(unittest.TestCase):
    def start_server(self, headers: dict[str, str]) -> str:
        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response_only(200)
                for name, value in headers.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(b'{"received":"%b"}' % self.headers.get("Cutlog-History", "").encode())

        server = HTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def test_response_to_another_request_is_refused(self) -> None:
        client = Client(self.start_server({"Cutlog-Request-Id": "other"}), timeout=0)
        with self.assertRaisesRegex(CutlogError, "unavailable.*other"):
            client.get_status()

    def test_client_keeps_to_its_first_history(self) -> None:
        headers = {"Cutlog-History": "first"}
        client = Client(self.start_server(headers))
        client.get_status()
        self.assertEqual(client.get_status(), {"received": "first"})
        headers["Cutlog-History"] = "second"
        with self.assertRaisesRegex(CutlogError, "history_mismatch"):
            client.get_status()
