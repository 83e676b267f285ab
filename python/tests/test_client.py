"""Runs against the cluster that the CUTLOG_ variables name; test/python starts one."""

import json
import os
import signal
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, suppress
from http.client import HTTPResponse
from itertools import islice
from pathlib import Path
from unittest import mock

from cutlog import Client, CutlogError, Operation, UnknownOutcomeError
from cutlog.transport import Request


def list_process_ids(role: str) -> list[int]:
    nodes = json.loads(Path(os.environ["CUTLOG_TEST_NODES_FILE"]).read_text())
    return [node["pid"] for node in nodes if node["role"] == role]


def send_signal(process_ids: list[int], number: signal.Signals) -> None:
    for process_id in process_ids:
        os.kill(process_id, number)


def pause_processes(process_ids: list[int]) -> None:
    """Send SIGSTOP, and wait until no thread can serve a request. Only Linux shows the states of threads."""
    send_signal(process_ids, signal.SIGSTOP)
    for process_id in process_ids:
        for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
            with suppress(FileNotFoundError, ProcessLookupError):  # the thread has exited
                while ") T " not in path.read_text():
                    time.sleep(0.01)


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(timeout=120)
        self.addCleanup(self.client.close)
        self.name = uuid.uuid4().hex
        self.agent = self.client.open_agent(self.name)

    def create_file(self, name: str, content: bytes | str = b"") -> Operation:
        return Operation("put", f"{self.name}/{name}", content, base_version=0)

    def test_awkward_paths_and_contents_round_trip(self) -> None:
        contents = {
            "empty": b"",
            "a b+c?#%2F": b"\r\n",
            "\udcff": b"\xff\x00",
            "é": "é".encode(),
            "large": b"x" * 2**22,
        }
        receipt = self.agent.save([self.create_file(name, content) for name, content in contents.items()], "é")
        expected = {f"{self.name}/{name}": content for name, content in contents.items()}
        self.assertEqual({path: self.client.read_file(path).content for path in expected}, expected)
        self.assertEqual(dict(self.client.read_tree(self.name)), expected)
        listed = {entry.path: entry.version for entry in self.client.list_files(self.name)}
        self.assertEqual(listed, dict.fromkeys(expected, receipt.position))
        (change,) = self.client.list_history(path=f"{self.name}/\udcff")
        self.assertEqual((change.receipt, change.message), (receipt, "é"))
        self.assertEqual(self.client.get_change(change.head.position), change)

    def test_latest_reads_and_the_listing_of_one_directory(self) -> None:
        receipt = self.agent.save([self.create_file("a", "1"), self.create_file("b/c/d"), self.create_file("e")])
        self.assertEqual(self.client.read_latest_file(f"{self.name}/a").content, b"1")
        self.assertGreaterEqual(self.client.get_head("latest").position, receipt.position or 0)
        listed = [(type(entry).__name__, entry.path[-1]) for entry in self.client.list_directory(self.name, "latest")]
        self.assertEqual(listed, [("Entry", "a"), ("Directory", "b"), ("Entry", "e")])

    def test_tree_with_long_names_and_a_long_symlink(self) -> None:
        short_names = ["e", "f" * (99 - len(self.name)), "z"]  # the second fills the header's name field
        contents = dict.fromkeys(["d" * 200, *short_names], b"x" * 513) | {"g": b"", "h": b"y" * 512}
        link = Operation("put", f"{self.name}/{'l' * 200}", "t" * 200, base_version=0, mode="symlink")
        self.agent.save([link, *(self.create_file(name, content) for name, content in contents.items())])
        expected = {f"{self.name}/{name}": content for name, content in contents.items()}
        self.assertEqual(dict(self.client.read_tree(self.name)), expected)

    def test_conflict_names_the_winner_and_keeps_the_content(self) -> None:
        winner = self.agent.save([self.create_file("a", "winner")])
        loser = self.agent.save([self.create_file("a", "loser")])
        self.assertEqual((loser.status, loser.conflicts[0].position), ("conflict", winner.position))
        self.assertEqual(self.client.read_change_file(loser.position or 0, f"{self.name}/a").content, b"loser")

    def test_pipelined_save_tag_and_difference(self) -> None:
        self.client.set_tag(f"before/{self.name}", self.client.get_head().position)
        first = self.agent.save([self.create_file("a", "1")], wait="durable")
        path = f"{self.name}/a"
        self.agent.save([Operation("put", path, "2", base_sequence=first.sequence, mode="executable")])
        first = self.client.get_receipt(self.name, first.sequence, wait=True)
        self.assertEqual(self.client.read_file(path, first.position).content, b"1")
        (difference,) = self.client.list_differences(f"before/{self.name}", prefix=self.name)
        self.assertEqual((difference.old, difference.new and difference.new.mode), (None, "executable"))
        self.client.delete_tag(f"before/{self.name}")
        self.assertNotIn(f"before/{self.name}", self.client.list_tags())

    def test_refused_save_consumes_no_sequence(self) -> None:
        with self.assertRaisesRegex(CutlogError, "invalid_argument.*forbidden component"):
            self.agent.save([self.create_file("..")])
        self.assertEqual(self.agent.save([self.create_file("a")]).sequence, 1)
        self.assertEqual(self.client.open_agent(self.name).next_sequence, 2)
        with self.assertRaisesRegex(CutlogError, "fenced"):
            self.agent.save([self.create_file("b")])

    def test_concurrent_updates_lose_no_increment(self) -> None:
        def increment_counter(index: int) -> None:
            agent = self.client.open_agent(f"{self.name}-{index}")
            for _ in range(10):
                agent.update(f"{self.name}/counter", lambda content: str(int(content or b"0") + 1))

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(increment_counter, range(4)))
        self.assertEqual(self.client.read_file(f"{self.name}/counter").content, b"40")

    def test_saves_and_follow_survive_a_pause_of_each_gateway(self) -> None:
        changes = self.client.list_history(agent=self.name, follow=True)
        for process_id in list_process_ids("gateway"):
            pause_processes([process_id])
            try:
                self.agent.save([self.create_file(str(process_id))])
            finally:
                send_signal([process_id], signal.SIGCONT)
        self.assertEqual([change.receipt.sequence for change in islice(changes, 2)], [1, 2])

    def test_open_attempt_that_is_executed_late_does_not_fence_its_retry(self) -> None:
        transport, delayed_requests = self.client._transport, list[Request]()
        start_attempt = transport._attempt

        def delay_first_open(request: Request, wait: float, failure_count: int) -> AbstractContextManager[HTTPResponse]:
            if request.method == "POST" and not delayed_requests:
                delayed_requests.append(Request(request.method, request.path, request.query))
                raise CutlogError("unavailable", "the attempt timed out")
            return start_attempt(request, wait, failure_count)

        with mock.patch.object(transport, "_attempt", delay_first_open):
            agent = self.client.open_agent(self.name)
        with self.assertRaisesRegex(CutlogError, "fenced"):
            transport.fetch_json(delayed_requests[0])
        self.assertEqual(agent.save([self.create_file("a")]).status, "applied")

    def test_open_that_is_overtaken_until_its_timeout_is_unavailable(self) -> None:
        transport, rival = self.client._transport, Client(timeout=120)
        self.addCleanup(rival.close)
        start_attempt = transport._attempt

        def overtake_open(request: Request, wait: float, failure_count: int) -> AbstractContextManager[HTTPResponse]:
            if request.method == "POST":
                rival.open_agent(self.name)
            return start_attempt(request, 120, 10)

        transport.timeout = 0
        with mock.patch.object(transport, "_attempt", overtake_open), self.assertRaises(CutlogError) as raised:
            self.client.open_agent(self.name)
        self.assertEqual(raised.exception.code, "unavailable")

    def test_concurrent_opens_get_distinct_epochs(self) -> None:
        with ThreadPoolExecutor(4) as pool:
            epochs = {agent.epoch for agent in pool.map(self.client.open_agent, [self.name] * 8)}
        self.assertEqual(len(epochs), 8)

    def test_save_with_unknown_outcome_is_settled_before_the_next(self) -> None:
        self.agent._transport.timeout = 0.5
        pause_processes(list_process_ids("logserver"))
        try:
            with self.assertRaises(UnknownOutcomeError) as raised:
                self.agent.save([self.create_file("a")])
        finally:
            send_signal(list_process_ids("logserver"), signal.SIGCONT)
        self.agent._transport.timeout = 120
        self.assertEqual((raised.exception.sequence, self.agent.save([self.create_file("b")]).sequence), (1, 2))
        self.assertEqual(len(list(self.client.list_files(self.name))), 2)
