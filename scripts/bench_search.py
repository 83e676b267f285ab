#!/usr/bin/env python3
"""Measures search on the campaign's tree, whose content is Go's source: beside ripgrep, and under the campaign's saves.

It needs Linux, rg, go, and 30 KB of disk for each file. The cluster, ripgrep and the load all get the cores of this
process, unless --load-cores moves the load.
"""

import argparse
import collections
import json
import os
import random
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

# None of these has a literal of four bytes.
SCAN_PATTERNS = [r"[A-Z]{4}[a-z]{9}[0-9]{2}", r"\w+\s+\w+\s+\w+\s+\w+\s+\w+\s+\w{19}", r"[a-f]{6}[0-9]_[A-Z]"]


def list_rare_identifiers() -> list[str]:
    """Return the identifiers in camel case, of 10 to 24 bytes, that occur twice in Go's source."""
    root = subprocess.check_output(["go", "env", "GOROOT"], text=True).strip()
    command = ["rg", "--only-matching", "--no-filename", "-tgo", r"(?-u)\b[a-z]+[A-Z][A-Za-z]+\b", f"{root}/src/"]
    counts = collections.Counter(subprocess.check_output(command, text=True).split())
    return sorted(word for word, count in counts.items() if count == 2 and 10 <= len(word) <= 24)


def format_distribution(values: list[float], unit: str) -> str:
    p99 = sorted(values)[int(0.99 * len(values))]
    return f"median {statistics.median(values):.3f} {unit}, p99 {p99:.3f} {unit} ({len(values)} values)"


class Benchmark:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory = options, directory
        self.identifiers = list_rare_identifiers()
        self.random = random.Random(1)
        self.figures: list[str] = []
        self.nodes = json.loads((directory / "cluster" / "nodes.json").read_text())

    def record_figure(self, text: str) -> None:
        print(text, flush=True)
        self.figures.append(text)

    def get_server_seconds(self) -> float:
        fields = [Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split() for node in self.nodes]
        return sum(int(values[11]) + int(values[12]) for values in fields) / os.sysconf("SC_CLK_TCK")

    def sum_indexer_metric(self, name: str) -> float:
        total = 0.0
        for node in self.nodes:
            if node["role"] == "indexer":
                with urllib.request.urlopen(f"http://{node['address']}/metrics") as response:
                    total += sum(float(line.split()[1]) for line in response if line.startswith(name.encode()))
        return total

    def search_files(self, pattern: str, limit: int = 1_000_000) -> float:
        """Return the seconds of one search over HTTP."""
        query, start = urllib.parse.urlencode({"pattern": pattern, "limit": limit, "timeout": "1m"}), time.monotonic()
        with urllib.request.urlopen(f"http://{self.options.listen}/v1/search?{query}") as response:
            last_line = response.read().splitlines()[-1]
        assert json.loads(last_line).get("end"), last_line
        return time.monotonic() - start

    def start_campaign(self, seconds: int) -> subprocess.Popen[str]:
        options = self.options
        flags = f"--files {options.files} --build-files {options.files // 40} --agents {options.rate // 5}"
        flags += f" --rate {options.rate} --duration {seconds}s --burst-rate 0 --builds 0 --verify=false --json"
        pinning = ["taskset", "-c", options.load_cores] if options.load_cores else []
        command = [*pinning, options.binary, "bench", "--profile", "campaign", *flags.split()]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def get_search_totals(self) -> tuple[float, float]:
        """Return the seconds and the bytes of the indexers' searches."""
        seconds = self.sum_indexer_metric("cutlog_indexer_search_seconds_total")
        return seconds, self.sum_indexer_metric("cutlog_indexer_search_bytes_total")

    def describe_cost(self, start_totals: tuple[float, float], search_count: int) -> str:
        seconds, byte_count = (
            (b - a) / search_count for a, b in zip(start_totals, self.get_search_totals(), strict=True)
        )
        index_bytes = self.sum_indexer_metric("cutlog_indexer_search_index_bytes")
        text = f"each runs {seconds:.3f} s on the indexers and reads {byte_count / 1e6:.0f} MB"
        return f"{text}; index {index_bytes / 1e6:.0f} MB"

    def run_campaign(self, name: str, run_searches: Callable[[float], list[float]]) -> None:
        """run_searches gets its deadline, and returns the durations of its searches."""
        campaign = self.start_campaign(self.options.seconds)
        assert campaign.stderr is not None
        next(line for line in campaign.stderr if line.startswith("ready"))
        start_seconds, deadline = self.get_server_seconds(), time.monotonic() + self.options.seconds
        start_totals = self.get_search_totals()
        durations = run_searches(deadline)
        time.sleep(max(deadline - time.monotonic(), 0))
        cpu_seconds = self.get_server_seconds() - start_seconds
        report: dict[str, Any] = json.loads(campaign.communicate()[0])
        text = f"{name}: servers {cpu_seconds:.1f} CPU-s; saves p99 {report['outcome_ms']['p99']:.1f} ms"
        text += f", reads p99 {report['reads']['edit_read']['latency_ms']['p99']:.1f} ms"
        if durations:
            text += f"\n  searches {format_distribution(durations, 's')}; "
            text += self.describe_cost(start_totals, len(durations))
        self.record_figure(text)
        self.search_files(self.identifiers[0])  # the next load starts with current filters

    def search_periodically(self, deadline: float, interval: float) -> list[float]:
        durations: list[float] = []
        while (remaining := deadline - time.monotonic()) >= interval:
            time.sleep(remaining % interval + 0.001)
            durations.append(self.search_files(self.random.choice(self.identifiers)))
        return durations

    def search_with_agents(self, deadline: float, scan_share: float) -> list[float]:
        """Each of 100 agents searches without a pause. Return the durations of the searches for identifiers."""
        durations: list[float] = []
        lock = threading.Lock()

        def run_agent(index: int) -> None:
            while time.monotonic() < deadline:
                if index < 100 * scan_share:
                    self.search_files(self.random.choice(SCAN_PATTERNS), limit=20)
                    continue
                duration = self.search_files(self.random.choice(self.identifiers))
                with lock:
                    durations.append(duration)

        with ThreadPoolExecutor(100) as pool:
            list(pool.map(run_agent, range(100)))
        return durations

    def compare_with_ripgrep(self, name: str, patterns: list[str]) -> None:
        """Both are new processes, run alternately, and must print the same lines."""
        thread_count = len(os.sched_getaffinity(0))
        ripgrep = ["rg", "--no-ignore", "--no-unicode", "--line-number", "--no-heading", f"--threads={thread_count}"]
        durations: tuple[list[float], list[float]] = [], []
        start_totals = self.get_search_totals()
        for pattern in patterns:
            outputs = []
            for index, command in enumerate([[self.options.binary, "grep", pattern], [*ripgrep, pattern, "bench"]]):
                start = time.monotonic()
                result = subprocess.run(command, cwd=self.directory / "tree", capture_output=True, check=False)
                durations[index].append(time.monotonic() - start)
                assert result.returncode in (0, 1), result.stderr
                outputs.append(sorted(result.stdout.splitlines()))
            assert outputs[0] == outputs[1], f"the outputs differ for {pattern}"
        ratios = sorted(theirs / ours for ours, theirs in zip(*durations, strict=True))
        self.record_figure(
            f"{name}: cutlog {statistics.median(durations[0]):.3f} s, rg {statistics.median(durations[1]):.3f} s;"
            f" {statistics.median(ratios):.1f} times as fast ({ratios[0]:.1f} to {ratios[-1]:.1f});"
            f" {self.describe_cost(start_totals, len(patterns))}"
        )

    def run_all(self) -> None:
        self.start_campaign(0).communicate()
        (self.directory / "tree").mkdir()
        with subprocess.Popen([self.options.binary, "archive", "bench"], stdout=subprocess.PIPE) as archive:
            subprocess.run(["tar", "-x", "-C", self.directory / "tree"], stdin=archive.stdout, check=True)
        subprocess.run([self.options.binary, "backup", "--timeout", "3m"], check=True)  # the first checkpoint is large
        duration = self.search_files(self.identifiers[0])
        self.record_figure(f"first search: {duration:.2f} s; {self.describe_cost((0, 0), 1)}")
        self.compare_with_ripgrep("rare identifier", self.random.sample(self.identifiers, 15))
        self.compare_with_ripgrep("no literal", SCAN_PATTERNS)
        self.run_campaign("saves, no search", lambda _: [])
        for interval in 0.2, 1, 5:
            self.run_campaign(
                f"saves, a search every {interval} s", partial(self.search_periodically, interval=interval)
            )
        self.run_campaign("saves, 100 agents search", lambda end: self.search_with_agents(end, 0))
        self.run_campaign("saves, no search", lambda _: [])
        self.run_campaign("saves, 95 agents search and 5 scan", lambda end: self.search_with_agents(end, 0.05))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("--files", type=int, default=500_000)
    parser.add_argument("--rate", type=int, default=2000, help="saves per second")
    parser.add_argument("--seconds", type=int, default=11, help="the duration of each load")
    parser.add_argument("--listen", default="127.0.0.1:7430")
    parser.add_argument("--load-cores", help="for taskset")
    options = parser.parse_args()
    os.environ["CUTLOG_SERVER"] = f"http://{options.listen}"
    with tempfile.TemporaryDirectory() as directory:
        command = [options.binary, "dev", "--debug", "--listen", options.listen, "--data-dir", f"{directory}/cluster"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as cluster:
            try:
                assert cluster.stdout is not None
                next(line for line in cluster.stdout if line.startswith("ready"))
                benchmark = Benchmark(options, Path(directory))
                benchmark.run_all()
            finally:
                cluster.terminate()
    print(f"\n{options.files} files, {options.rate} saves/s, {len(os.sched_getaffinity(0))} cores")
    print("\n".join(benchmark.figures))


if __name__ == "__main__":
    main()
