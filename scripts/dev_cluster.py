"""A pinned `cutlog dev` cluster on loopback, for the benchmarks in this directory. It needs Linux."""

import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SERVER_ROLES = ["indexer", "logserver", "resolver", "aggregator", "sequencer", "gateway"]
HOST = "127.0.0.1"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def find_free_port() -> int:
    with socket.create_server((HOST, 0)) as listener:
        return int(listener.getsockname()[1])


def wait_until(is_done: Callable[[], object], timeout: float = 120) -> None:
    deadline = time.monotonic() + timeout
    while True:
        try:
            if is_done():
                return
        except (OSError, subprocess.CalledProcessError):
            if time.monotonic() > deadline:
                raise
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was false for {timeout} s")
        time.sleep(0.05)


def measure_directory(directory: Path) -> int:
    """Returns the allocated bytes. du fails on files that are deleted meanwhile, but still prints the sum."""
    return int(subprocess.run(["du", "-s", "-B1", directory], capture_output=True, check=False).stdout.split()[0])


@contextmanager
def repeat_in_background(work: Callable[[], object], pause_seconds: float) -> Iterator[None]:
    is_stopping, failures = threading.Event(), []

    def repeat_work() -> None:
        try:
            while not is_stopping.wait(pause_seconds):
                work()
        except (OSError, subprocess.SubprocessError) as error:
            failures.append(error)

    thread = threading.Thread(target=repeat_work)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()
    if failures:
        raise failures[0]


def fetch_url(url: str | urllib.request.Request) -> bytes:
    with OPENER.open(url, timeout=120) as response:
        return bytes(response.read())


def pin_command(cores: Sequence[int], command: Sequence[object]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def read_cpu_seconds(process_id: int) -> float:
    """Returns the time of the live threads, in the scheduler's resolution."""
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{process_id}/task").glob("*/schedstat")) / 1e9


@dataclass
class Cluster:
    binary: Path
    directory: Path
    environment: dict[str, str]
    # nodes is the content of nodes.json.
    nodes: list[dict[str, Any]]
    server_environment: dict[str, str]

    def list_process_ids(self, role: str) -> list[int]:
        return [node["pid"] for node in self.nodes if node["role"] == role]

    def read_role_cpu_seconds(self) -> dict[str, float]:
        return {role: sum(map(read_cpu_seconds, self.list_process_ids(role))) for role in SERVER_ROLES}

    def start_command(self, cores: Sequence[int], arguments: Sequence[object]) -> subprocess.Popen[str]:
        command = pin_command(cores, [self.binary, *arguments])
        return subprocess.Popen(
            command, env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )

    def run_command(self, cores: Sequence[int], arguments: Sequence[object], text: str = "") -> str:
        command = pin_command(cores, [self.binary, *arguments])
        return subprocess.run(
            command, env=self.environment, input=text, stdout=subprocess.PIPE, text=True, check=True
        ).stdout

    def fetch_bytes(self, target: str) -> bytes:
        return fetch_url(f"{self.environment['CUTLOG_SERVER']}/v1/{target}")

    def fetch_json(self, target: str) -> Any:
        return json.loads(self.fetch_bytes(target))

    def restart_nodes(self, cores: Sequence[int], nodes: Sequence[dict[str, Any]], deletes_data: bool) -> float:
        """Kills the nodes, and returns the monotonic time of their start. The cluster's stop also stops them."""
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(1)
        for node in nodes if deletes_data else ():
            for name in ("slots", "resolver"):
                shutil.rmtree(Path(node["data_dir"], name), ignore_errors=True)
        start_time = time.monotonic()
        for node in nodes:
            with open(node["log_file"], "a") as log:
                command = pin_command(cores, node["command"])
                process = subprocess.Popen(command, env=self.server_environment, stdout=log, stderr=log)
            threading.Thread(target=process.wait, daemon=True).start()
            node["pid"] = process.pid
        return start_time

    def measure_recovery(self, cores: Sequence[int], role: str, old_path: str) -> float:
        """Empties all nodes of role. Returns the seconds until a save, its read and a read of old_path succeed."""
        path = f"probe/{self.fetch_json('head')['position']}"
        start_time = self.restart_nodes(cores, [node for node in self.nodes if node["role"] == role], deletes_data=True)
        self.run_command(cores, ["put", "--timeout", "2m", path], "probe")
        wait_until(lambda: self.fetch_bytes(f"files/{path}") and self.fetch_bytes(f"files/{old_path}"))
        return time.monotonic() - start_time

    def run_bench(self, cores: Sequence[int], flags: Sequence[object]) -> Any:
        return read_report(self.start_command(cores, ["bench", "--json", *flags]))

    def verify_records(self, cores: Sequence[int], directory: Path) -> None:
        verifier = self.start_command(cores, ["verify", directory])
        output, errors = verifier.communicate()
        if verifier.returncode != 0:
            raise RuntimeError(f"the verification failed: {(output + errors)[-2000:]}")


def read_report(bench: subprocess.Popen[str]) -> Any:
    output, errors = bench.communicate()
    if not output:
        raise RuntimeError(f"the benchmark printed no report: {errors[-2000:]}")
    return json.loads(output)


def create_temporary_directory() -> tempfile.TemporaryDirectory[str]:
    return tempfile.TemporaryDirectory(prefix="cutlog-bench.", dir=os.environ.get("TMPDIR", "/var/tmp"))


@contextmanager
def run_cluster(
    binary: Path, cores: Sequence[int], flags: Sequence[object], server_environment: dict[str, str]
) -> Iterator[Cluster]:
    with (
        create_temporary_directory() as name,
        run_cluster_in(Path(name), binary, cores, flags, {**server_environment, **os.environ}) as cluster,
    ):
        yield cluster


@contextmanager
def run_cluster_in(
    directory: Path, binary: Path, cores: Sequence[int], flags: Sequence[object], server_environment: dict[str, str]
) -> Iterator[Cluster]:
    data_directory = directory / "cluster"
    command = pin_command(cores, [binary, "dev", "--listen", f"{HOST}:0", "--data-dir", data_directory, *flags])
    with (directory / "dev.log").open("w") as log:
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True, env=server_environment)
    try:
        assert process.stdout
        if not (ready_line := process.stdout.readline()):
            raise RuntimeError(f"the cluster did not start: {(directory / 'dev.log').read_text()[-2000:]}")
        environment = {**os.environ, "CUTLOG_SERVER": ready_line.split()[1], "CUTLOG_CACHE_DIR": f"{directory}/cache"}
        if "--tls" in flags:
            environment["CUTLOG_CA_FILE"] = str(data_directory / "ca.pem")
            environment["CUTLOG_TOKEN"] = (data_directory / "admin.token").read_text().strip()
        nodes = json.loads((data_directory / "nodes.json").read_text())
        yield Cluster(binary, directory, environment, nodes, server_environment)
    finally:
        process.terminate()
        process.wait()
