"""A pinned `cutlog dev` cluster on loopback, for the benchmarks in this directory. It needs Linux."""

import json
import os
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SERVER_ROLES = ["indexer", "logserver", "resolver", "aggregator", "sequencer", "gateway"]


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

    def list_process_ids(self, role: str) -> list[int]:
        return [node["pid"] for node in self.nodes if node["role"] == role]

    def read_role_cpu_seconds(self) -> dict[str, float]:
        return {role: sum(map(read_cpu_seconds, self.list_process_ids(role))) for role in SERVER_ROLES}

    def start_command(self, cores: Sequence[int], arguments: Sequence[object]) -> subprocess.Popen[str]:
        command = pin_command(cores, [self.binary, *arguments])
        return subprocess.Popen(
            command, env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )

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


@contextmanager
def run_cluster(
    binary: Path, cores: Sequence[int], flags: Sequence[object], server_environment: dict[str, str]
) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="cutlog-bench.", dir=os.environ.get("TMPDIR", "/var/tmp")) as name:
        directory, data_directory = Path(name), Path(name, "cluster")
        command = pin_command(cores, [binary, "dev", "--listen", "127.0.0.1:0", "--data-dir", data_directory, *flags])
        with (directory / "dev.log").open("w") as log:
            process = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=log, text=True, env={**server_environment, **os.environ}
            )
        try:
            assert process.stdout
            if not (ready_line := process.stdout.readline()):
                raise RuntimeError(f"the cluster did not start: {(directory / 'dev.log').read_text()[-2000:]}")
            environment = {**os.environ, "CUTLOG_SERVER": ready_line.split()[1], "CUTLOG_CACHE_DIR": f"{name}/cache"}
            if "--tls" in flags:
                environment["CUTLOG_CA_FILE"] = str(data_directory / "ca.pem")
                environment["CUTLOG_TOKEN"] = (data_directory / "admin.token").read_text().strip()
            yield Cluster(binary, directory, environment, json.loads((data_directory / "nodes.json").read_text()))
        finally:
            process.terminate()
            process.wait()
