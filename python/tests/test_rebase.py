"""Rebases and updates of contended files."""

import itertools
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPResponse
from unittest import mock

from cutlog import Client, CutlogError, Operation
from cutlog.transport import Transport

BASE, OURS, THEIRS, MERGED = "1\n2\n3\n", "ours\n2\n3\n", "1\n2\ntheirs\n", b"ours\n2\ntheirs\n"


class RebaseTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(timeout=120)
        self.addCleanup(self.client.close)
        self.name = uuid.uuid4().hex
        self.path = f"{self.name}/f"
        self.agent, self.rival = self.client.open_agent(self.name), self.client.open_agent(f"{self.name}-rival")
        self.base = self.rival.save([Operation("put", self.path, BASE, base_version=0)]).position
        self.rival.update(self.path, lambda _: THEIRS)

    def test_a_rebase_keeps_the_other_operations(self) -> None:
        other_path = f"{self.name}/\udcff"
        self.agent.save([Operation("put", other_path, b"\xff", base_version=0)])
        files = [
            Operation("put", self.path, OURS, base_version=self.base, mode="executable"),
            Operation("put", other_path, b"\xfe", base_sequence=1),
        ]
        receipt = self.agent.save(iter(files), "Edit", requires_previous=True, rebase=True)
        self.assertEqual((receipt.status, receipt.sequence), ("applied", 3))
        self.assertEqual([content for _, content in self.client.read_tree(self.name)], [MERGED, b"\xfe"])
        self.assertEqual(self.client.read_file(self.path).mode, "executable")
        self.assertEqual(self.client.get_change(receipt.position or 0).message, "Edit")

    def test_a_merge_conflict_is_a_receipt(self) -> None:
        files = [Operation("put", self.path, "1\n2\nours\n", base_version=self.base)]
        receipt = self.agent.save(files, rebase=True)
        self.assertEqual((receipt.status, self.agent.next_sequence), ("conflict", 2))
        with self.assertRaises(CutlogError) as raised:
            self.client.rebase_change(self.name, 1)
        self.assertEqual((raised.exception.code, raised.exception.paths), ("merge_conflict", (self.path,)))
        with self.assertRaisesRegex(ValueError, "needs the outcome"):
            self.agent.save(files, rebase=True, wait="durable")

    def test_a_restarted_agent_continues_its_rebase(self) -> None:
        self.agent.save([Operation("put", self.path, OURS, base_version=self.base)])
        restarted = self.client.open_agent(self.name)
        restarted.save(self.client.rebase_change(self.name, restarted.next_sequence - 1), rebase=True)
        self.assertEqual(self.client.read_file(self.path).content, MERGED)

    def test_only_the_newest_change_is_rebased(self) -> None:
        def save_later_change(*_: object) -> dict[str, Operation]:
            self.agent.save([Operation("put", f"{self.name}/later", "", base_version=0)])
            return {}

        with mock.patch.object(self.agent, "_fetch_rebased_operations", save_later_change):
            receipt = self.agent.save([Operation("put", self.path, OURS, base_version=self.base)], rebase=True)
        self.assertEqual((receipt.status, receipt.sequence, self.agent.next_sequence), ("conflict", 1, 3))

    def test_another_writer_is_an_error_rather_than_a_conflict(self) -> None:
        def save_as_another_writer(*_: object) -> dict[str, Operation]:
            self.client.open_agent(self.name).save([Operation("put", f"{self.name}/later", "", base_version=0)])
            return {}

        patch = mock.patch.object(self.agent, "_fetch_rebased_operations", save_as_another_writer)
        with patch, self.assertRaisesRegex(CutlogError, "^(fenced|sequence_reused)"):
            self.agent.save([Operation("put", self.path, OURS, base_version=self.base)], rebase=True)

    def test_each_edit_applies_once_while_responses_are_lost(self) -> None:
        self.rival.save([Operation("put", f"{self.name}/.gitattributes", "f merge=union\n", base_version=0)])
        file, response_numbers = self.client.read_file(self.path), itertools.count()
        agents = [self.client.open_agent(f"{self.name}-{index}") for index in range(8)]

        def drop_response(_transport: Transport, _response: HTTPResponse, _request_id: str) -> None:
            if next(response_numbers) % 3 == 0:
                raise ConnectionResetError

        def append_line(index: int) -> str:
            put = Operation("put", self.path, f"{THEIRS}line {index}\n", base_version=file.version)
            return agents[index].save([put], rebase=True).status

        with mock.patch.object(Transport, "_check_identity", drop_response), ThreadPoolExecutor(8) as executor:
            self.assertEqual(list(executor.map(append_line, range(8))), ["applied"] * 8)
        lines = self.client.read_file(self.path).content.decode().removeprefix(THEIRS).splitlines()
        self.assertEqual(sorted(lines), [f"line {index}" for index in range(8)])
        changes = self.client.list_history(file.version + 1, path=self.path)
        self.assertEqual(sum(change.receipt.status == "applied" for change in changes), 8)

    def test_update_files_reads_again_only_what_changed(self) -> None:
        paths = edited, deleted, created, absent = [f"{self.name}/{name}" for name in "abcd"]
        self.rival.save([Operation("put", path, "", base_version=0) for path in (edited, deleted)])

        def edit(contents: dict[str, bytes | None]) -> dict[str, bytes | str | None]:
            if contents[self.path] != b"second":
                self.rival.update(self.path, lambda _: "second")
            return {edited: contents[self.path], deleted: None, created: "", absent: contents[absent]}

        with mock.patch.object(self.client, "read_file", wraps=self.client.read_file) as read_file:
            receipt = self.agent.update_files([*paths, self.path], edit)
        self.assertEqual([call.args[0] for call in read_file.call_args_list], [*paths, self.path, self.path])
        operations = self.client.get_change(receipt.position or 0).files
        self.assertEqual([operation.op for operation in operations], ["put", "delete", "put", "assert", "assert"])
        self.assertEqual((receipt.status, self.client.read_file(edited).content), ("applied", b"second"))
        with self.assertRaisesRegex(ValueError, "not in paths"):
            self.agent.update_files([edited], lambda _: {created: ""})
