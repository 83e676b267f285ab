#!/usr/bin/env python3
"""Measures the overload table of docs/performance.md with bench-overload.sh, and prints it. It needs 8 cores."""

import argparse
import json
import os
import queue
import statistics
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]

STEADY_SECONDS, BURST_SECONDS = 10, 60
# The seconds after the burst, by multiple of the capacity. They include those that the edits in progress need.
RECOVERY_SECONDS = {2: 30, 10: 55}
# A run measures the capacity if its offered rate is between these multiples of its outcome rate.
MIN_SATURATION, MAX_SATURATION = 1.03, 1.4
LOAD_FLAGS = "--agents 100 --files 50000 --build-files 500 --followers 2 --cold-start --discard-backlog --timeline"
HEADINGS = "Case|Capacity|Outcomes/s|Applied/s|Longest wait, s|Normal after, s|Elections|Failed saves|Other cores"


@dataclass(frozen=True)
class Case:
    interface: str
    # bottleneck is a prefix of node names.
    bottleneck: str
    # The busy loops keep the capacity below what the load generator can carry.
    busy_loop_count: int
    # first_rate only starts the search for the capacity.
    first_rate: float
    # With fewer than 8 cores, thousands of waiting Go calls or of handshakes saturate the generator.
    core_count: int = 4
    bottleneck_core_count: int = 1
    flags: str = ""


CASES = {
    "go-all": Case("go", "", 0, 800, core_count=8),
    "go-indexer": Case("go", "indexer", 5, 760, core_count=8),
    "go-logserver": Case("go", "logserver", 25, 1050, core_count=8),
    "http-gateway": Case("http", "gateway", 0, 500),
    "http-all": Case("http", "", 0, 500, bottleneck_core_count=2),
    "http-indexer": Case("http", "indexer", 8, 450),
    "http-indexer-slower": Case("http", "indexer", 20, 240),
    "http-gateway-no-pool-limit": Case("http", "gateway", 0, 480, core_count=8, flags="--http-pool 0"),
}


def get_phase(report: Report, name: str) -> Report:
    return next(phase for phase in report["phases"] if phase["name"] == name)


def compute_burst_rate(report: Report, *fields: str) -> float:
    burst = get_phase(report, "burst")
    return float(sum(burst[field] for field in fields) / burst["seconds"])


def compute_outcome_rate(report: Report) -> float:
    return compute_burst_rate(report, "applied", "conflicts")


def format_recovery(report: Report) -> str:
    """Returns the time from the burst's last outcome to the first second with no latency above twice the steady p99."""
    steady_seconds = report["per_second"][STEADY_SECONDS // 2 : STEADY_SECONDS]  # the earlier ones have the cold start
    limit_ms = 2 * statistics.median(second["outcome_ms"]["p99"] for second in steady_seconds)
    windows = report["timeline"]
    windows_per_second = round(1 / windows[1]["start_s"])
    burst_windows = windows[: (STEADY_SECONDS + BURST_SECONDS) * windows_per_second]
    empty_time = max(window["start_s"] + window["max_outcome_ms"] / 1000 for window in burst_windows)
    for index, first in enumerate(windows[:-windows_per_second]):
        longest_ms = max(window["max_outcome_ms"] for window in windows[index : index + windows_per_second])
        if first["start_s"] >= empty_time and longest_ms <= limit_ms:
            return f"{first['start_s'] - empty_time:.1f}"
    return "not in the run"


def format_run(report: Report, capacity: float) -> list[str]:
    rate, discarded_count = compute_outcome_rate(report), report.get("errors", {}).get("limit_exceeded", 0)
    generator = next(process for process in get_phase(report, "burst")["processes"] if process["role"] == "client")
    return [
        f"{rate:.0f} ({rate / capacity:.0%})",
        f"{compute_burst_rate(report, 'applied'):.0f}",
        f"{report['agents']['max_starvation_ms'] / 1000:.1f}",
        format_recovery(report),
        str(report["elections"]),
        str(report["refused"] - discarded_count + report["unanswered"]),
        f"{generator['machine_cpu_percent']:.0f}%",
    ]


def format_row(cells: list[str]) -> str:
    return "| " + " | ".join(cells) + " |"


class Runner:
    """Runs benchmarks concurrently, each on cores of its own."""

    def __init__(self, binary: str, output_directory: Path, cores: list[int]) -> None:
        self.binary, self.output_directory = binary, output_directory
        self.allocation_lock = threading.Lock()
        self.free_cores: queue.Queue[int] = queue.Queue()
        for core in cores:
            self.free_cores.put(core)

    def run_burst(self, name: str, capacity: float, rate: float, recovery_seconds: int) -> Report:
        """Offers a fifth of capacity before and after the burst. A run that does not verify raises an error."""
        case = CASES[name]
        with self.allocation_lock:
            cores = [str(self.free_cores.get()) for _ in range(case.core_count)]
        other_cores = ",".join(cores[case.bottleneck_core_count :])
        environment = os.environ | {
            "BOTTLENECK": case.bottleneck,
            "BUSY_LOOPS": str(case.busy_loop_count),
            "BOTTLENECK_CORES": ",".join(cores[: case.bottleneck_core_count]),
            "SERVER_CORES": other_cores,
            "LOAD_CORES": other_cores,
        }
        flags = (
            f"{LOAD_FLAGS} {case.flags} --interface {case.interface} --rate {capacity / 5:.0f} --burst-rate {rate:.0f}"
            f" --burst-start {STEADY_SECONDS}s --burst-duration {BURST_SECONDS}s"
            f" --duration {STEADY_SECONDS + BURST_SECONDS + recovery_seconds}s"
        )
        command = [str(Path(__file__).with_name("bench-overload.sh")), self.binary, *flags.split()]
        path = self.output_directory / f"{name}-{rate:.0f}.json"
        try:
            with path.open("w") as output, path.with_suffix(".log").open("w") as log:
                subprocess.run(command, env=environment, stdout=output, stderr=log, check=True)
        finally:
            for core in cores:
                self.free_cores.put(int(core))
        report: Report = json.loads(path.read_text())
        print(f"{name}: {rate:.0f} offered/s, {compute_outcome_rate(report):.0f} outcomes/s", file=sys.stderr)
        return report

    def measure_capacity(self, name: str) -> float:
        """Returns the highest outcome rate of runs that are as long as the others, because a history slows reads."""
        capacity, rate, was_saturated = 0.0, CASES[name].first_rate, False
        while True:
            report = self.run_burst(name, rate, rate, 0)
            outcome_rate = compute_outcome_rate(report)
            capacity = max(capacity, outcome_rate)
            was_saturated = was_saturated or compute_burst_rate(report, "offered") >= MIN_SATURATION * outcome_rate
            if was_saturated and rate <= MAX_SATURATION * capacity:
                return capacity
            rate = capacity * ((1 + MAX_SATURATION) / 2 if was_saturated else MAX_SATURATION)

    def measure_row(self, name: str) -> str:
        capacity = self.measure_capacity(name)

        def measure_factor(factor: int) -> list[str]:
            return format_run(self.run_burst(name, capacity, factor * capacity, RECOVERY_SECONDS[factor]), capacity)

        with ThreadPoolExecutor() as executor:
            columns = zip(*executor.map(measure_factor, RECOVERY_SECONDS), strict=True)
        return format_row([name, f"{capacity:.0f}", *map("; ".join, columns)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("output_directory", type=Path, help="keeps the report of each run")
    parser.add_argument("--case", action="append", choices=list(CASES), help="default: all")
    arguments = parser.parse_args()
    names, cores = arguments.case or list(CASES), sorted(os.sched_getaffinity(0))
    core_counts = [CASES[name].core_count for name in names]
    if len(cores) < max(core_counts):
        sys.exit(f"this process may use {len(cores)} cores, expected at least {max(core_counts)}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    runner, headings = Runner(arguments.binary, arguments.output_directory, cores), HEADINGS.split("|")
    print(format_row(headings), format_row(["---"] * len(headings)), sep="\n")
    # The runs of a case follow each other closely, because the speed of a shared machine drifts.
    with ThreadPoolExecutor(len(cores) // min(core_counts)) as executor:
        for row in executor.map(runner.measure_row, names):
            print(row, flush=True)


if __name__ == "__main__":
    main()
