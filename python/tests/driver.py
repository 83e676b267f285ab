"""Runs one call for each line of standard input, for test/clients. typescript/tests/driver.ts has the same calls."""

import json
import sys

from cutlog import Agent, Client, CutlogError, Operation, Receipt, UnknownOutcomeError


def describe_receipt(receipt: Receipt | None) -> str:
    return f"{receipt.status} {receipt.sequence}" if receipt else "no receipt"


class Driver:
    agent: Agent

    def __init__(self, client: Client) -> None:
        self.client = client

    def run_call(self, call: list[str]) -> object:
        match call:
            case ["open", name]:
                self.agent = self.client.open_agent(name)
                return self.agent.next_sequence
            case ["save" | "rebase" as kind, path, content, base]:
                files = [Operation("put", path, content, base_version=int(base))]
                return describe_receipt(self.agent.save(files, rebase=kind == "rebase"))
            case ["retry"]:
                return describe_receipt(self.agent.retry_save())
            case ["append", path, text]:
                return self.agent.update(path, lambda content: (content or b"") + text.encode()).status
            case ["read", path]:
                return self.client.read_file(path, "latest").content.decode()
            case ["list", prefix]:
                return " ".join(entry.path for entry in self.client.list_files(prefix))
            case ["search", pattern]:
                return " ".join(f"{match.path}:{match.line}" for match in self.client.search_files(pattern))
            case ["follow", last]:
                changes = self.client.list_history(last=int(last), follow=True)
                return " ".join(str(change.head.position) for change in changes)
            case ["tag", name, position]:
                self.client.set_tag(name, int(position))
                return ""
            case ["suspend", pattern]:
                return " ".join(str(summary.last_sequence) for summary in self.client.suspend_agents(pattern))
        raise ValueError(f"unknown call {call!r}")


def main() -> None:
    driver = Driver(Client(timeout=float(sys.argv[1])))
    for line in sys.stdin:
        try:
            result = driver.run_call(json.loads(line))
        except CutlogError as error:
            print(error, file=sys.stderr)
            result = f"unknown {error.sequence}" if isinstance(error, UnknownOutcomeError) else f"error {error.code}"
        print(json.dumps(str(result)), flush=True)


if __name__ == "__main__":
    main()
