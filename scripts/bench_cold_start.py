#!/usr/bin/env python3
"""Starts a TLS cluster whose nodes all start at once, and prints the time until `cutlog status` exits 0.

usage: taskset -c 0-7 scripts/bench_cold_start.py BINARY [--nodes 200]
The roles have the proportions of the campaign's 200 servers. The second start resumes the stopped cluster."""

import argparse
import json
import os
import select
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def list_count_flags(node_count: int) -> list[str]:
    counts = {
        "sequencers": 3,
        "log-servers": max(node_count * 27 // 300, 1) * 3,
        "resolvers": max(node_count // 25, 3),
        "aggregators": max(node_count // 50, 2),
        "gateways": max(node_count // 40, 2),
    }
    counts["indexers"] = node_count - sum(counts.values())
    return [f"--{role}={count}" for role, count in counts.items()]


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_start(binary: str, directory: Path, flags: list[str], timeout: float) -> float | None:
    """Returns the seconds until the status is clean, or None after timeout."""
    start_time = time.monotonic()
    deadline = start_time + timeout
    command = [binary, "dev", "--tls", "--listen", "127.0.0.1:0", "--data-dir", str(directory), *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        try:
            assert launcher.stdout is not None
            healthy_seconds = None
            if select.select([launcher.stdout], [], [], timeout)[0]:
                environment = os.environ | {
                    "CUTLOG_SERVER": launcher.stdout.readline().split()[1],
                    "CUTLOG_CA_FILE": str(directory / "ca.pem"),
                    "CUTLOG_TOKEN": (directory / "admin.token").read_text(),
                }
                while healthy_seconds is None and time.monotonic() < deadline:
                    if (
                        subprocess.run([binary, "status"], env=environment, capture_output=True, check=False).returncode
                        == 0
                    ):
                        healthy_seconds = time.monotonic() - start_time
                    else:
                        time.sleep(0.5)
            cpu_seconds = sum(
                read_cpu_seconds(node["pid"]) for node in json.loads((directory / "nodes.json").read_text())
            )
            result = (
                f"not healthy within {timeout:.0f} s"
                if healthy_seconds is None
                else f"healthy after {healthy_seconds:.1f} s"
            )
            print(
                f"{'new' if flags else 'resumed'} cluster: {result}; the nodes used {cpu_seconds:.0f} s of CPU",
                flush=True,
            )
            return healthy_seconds
        finally:
            launcher.terminate()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--timeout", type=float, default=80, help="seconds for each start")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="cutlog-cold-start.") as directory:
        for flags in (list_count_flags(arguments.nodes), []):
            if measure_start(arguments.binary, Path(directory), flags, arguments.timeout) is None:
                return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
