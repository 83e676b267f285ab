#!/usr/bin/env python3
"""Prints Markdown tables of where the time of a run on many machines went.

usage: tabulate_time.py SAMPLE_DIRECTORY REPORT_DIRECTORY
SAMPLE_DIRECTORY has a *.jsonl of sample_machine.py for each machine, whose label starts with its role.
REPORT_DIRECTORY has each worker's report from `cutlog bench --timeline --output-dir`, for a run with one burst."""

import json
import sys
from collections import defaultdict
from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from statistics import mean
from typing import Any

Record = dict[str, Any]
BUSY_MODES = ("user", "nice", "system", "irq", "softirq")


def print_table(heading: Sequence[str], rows: Sequence[Sequence[str]]) -> None:
    for cells in (heading, ["---"] * len(heading), *rows):
        print("| " + " | ".join(cells) + " |")
    print()


def get_percentile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[min(len(values) - 1, int(fraction * len(values)))]


def compute_end_seconds(report: Record, start: float, end: float) -> float:
    """Returns when the worker had the outcome of every save that was due from start to end, to within one window."""
    windows = [window for window in report["timeline"] if start <= window["start_s"] < end]
    width = windows[1]["start_s"] - windows[0]["start_s"]
    return float(max(window["start_s"] + width + window["max_outcome_ms"] / 1000 for window in windows) - start)


def compute_usage(samples: list[Record], start_time: float, end_time: float) -> dict[str, float]:
    """Returns percentages of the machine's processors, and rates, between the samples nearest to two times."""
    first, last = (min(samples, key=lambda sample: abs(sample["time"] - time)) for time in (start_time, end_time))
    seconds = last["time"] - first["time"]
    rates = defaultdict(float, {k: (v - first["counters"].get(k, 0)) / seconds for k, v in last["counters"].items()})
    percent = 100 / last["core_count"]
    # The archive's machines run SeaweedFS.
    user, system = (rates[f"cutlog {mode}"] + rates[f"weed {mode}"] for mode in ("user", "system"))
    return {
        "Computing %": user * percent,
        "System calls %": system * percent,
        "Network %": (sum(rates[mode] for mode in BUSY_MODES) - user - system) * percent,
        "Disk %": rates["iowait"] * percent,
        "Stolen %": rates["steal"] * percent,
        "Waiting %": rates["idle"] * percent,
        # A tunnel and the interface below it count the same bytes.
        "Sent MB/s": max(rate for name, rate in rates.items() if name.endswith("sent_bytes")) / 1e6,
        "Written MB/s": rates["written_bytes"] / 1e6,
    }


def print_usage(machines: dict[str, list[Record]], start_time: float, end_time: float) -> None:
    usages = {label: compute_usage(samples, start_time, end_time) for label, samples in machines.items()}
    columns = list(next(iter(usages.values())))
    rows = []
    for role in sorted({label.split()[0] for label in usages}):
        members = [usage for label, usage in usages.items() if label.split()[0] == role]
        means = [f"{mean(usage[column] for usage in members):.0f}" for column in columns]
        rows.append([f"{role} ({len(members)})", *means, f"{min(usage['Waiting %'] for usage in members):.0f}"])
    print_table(["Machines", *columns, "Least waiting %"], rows)


def main(sample_directory: Path, report_directory: Path) -> None:
    samples = [[json.loads(line) for line in path.open()] for path in sample_directory.glob("*.jsonl")]
    machines = {machine[0]["label"]: machine for machine in samples}
    reports = [json.loads(path.read_text()) for path in report_directory.glob("*.json")]
    reports = [report for report in reports if report["offered"]]
    run_start_time = datetime.fromisoformat(reports[0]["start_time"]).timestamp()
    start = 0.0
    for phase in reports[0]["phases"]:
        end = start + round(phase["seconds"])
        end_seconds = [compute_end_seconds(report, start, end) for report in reports]
        half, most, last = (get_percentile(end_seconds, fraction) for fraction in (0.5, 0.9, 1))
        print(f"{phase['name']}: half of the workers ended at {half:.1f} s, 90% at {most:.1f}, all at {last:.1f}\n")
        print_usage(machines, run_start_time + start, run_start_time + end)
        start = end


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
