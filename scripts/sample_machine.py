#!/usr/bin/env python3
"""Prints one JSON line each second with this machine's cumulative use of processors, network and disks.

usage: sample_machine.py LABEL SECONDS
tabulate_time.py reads the output."""

import json
import os
import sys
import time
from collections import Counter
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_MODES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_process_ticks() -> Counter[str]:
    """Returns the user and system ticks of the running processes, by program name."""
    ticks: Counter[str] = Counter()
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            head, _, tail = path.read_text().rpartition(")")
        except OSError:  # The process has exited.
            continue
        name, fields = head.partition("(")[2], tail.split()
        ticks[f"{name} user"] += int(fields[11])
        ticks[f"{name} system"] += int(fields[12])
    return ticks


def read_sample(label: str) -> dict[str, object]:
    cpu_ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    disks = [path.read_text().split() for path in Path("/sys/block").glob("*/stat")]
    return {
        "label": label,
        "time": time.time(),
        "core_count": os.cpu_count(),
        "counters": {
            **{mode: ticks / TICKS_PER_SECOND for mode, ticks in zip(CPU_MODES, cpu_ticks, strict=True)},
            **{
                name: ticks / TICKS_PER_SECOND
                for name, ticks in read_process_ticks().items()
                if ticks >= TICKS_PER_SECOND // 2
            },
            **{f"{fields[0]} sent_bytes": int(fields[9]) for fields in interfaces if fields[0] != "lo"},
            "written_bytes": max(int(fields[6]) for fields in disks) * 512,
        },
    }


if __name__ == "__main__":
    for _ in range(int(sys.argv[2])):
        print(json.dumps(read_sample(sys.argv[1])), flush=True)
        time.sleep(1 - time.time() % 1)
