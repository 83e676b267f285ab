"""Measures a burst of the campaign in three zones, with each indexer on its own core and one of them slower.

A real-time process takes a share of each indexer's core, as a hypervisor's other tenants do. So a few cores of agents
can saturate the indexers. The remaining cores run the agents and the other roles. Every run is verified.
Further flags go to `cutlog bench`. It needs Linux, and the right to use SCHED_FIFO.
"""

import argparse
import json
import multiprocessing
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Any

from bench_saves import CORES, start_bench, wait_for_load
from dev_cluster import Cluster, read_report, run_cluster

ZONE_COUNT = 3
MEAN_TIME_SLICE_SECONDS = 0.0005
WINDOW_SECONDS = 2
PAUSE_SECONDS = 2


def occupy_core(core: int, free_share: float) -> None:
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        start_time = time.monotonic()
        time.sleep(random.expovariate(1 / MEAN_TIME_SLICE_SECONDS))
        end_time = start_time + (time.monotonic() - start_time) / free_share
        while time.monotonic() < end_time:
            pass


@contextmanager
def occupy_cores(free_shares: Sequence[float]) -> Iterator[None]:
    """Leaves free_shares[index] of CORES[index] to other processes."""
    processes = [
        multiprocessing.Process(target=occupy_core, args=(CORES[index], share), daemon=True)
        for index, share in enumerate(free_shares)
        if share < 1
    ]
    for process in processes:
        process.start()
    try:
        yield
        if not all(process.is_alive() for process in processes):
            raise RuntimeError("a process that occupies an indexer's core has failed")
    finally:
        for process in processes:
            process.kill()


def run_load(
    cluster: Cluster, cores: Sequence[int], flags: list[object], free_shares: Sequence[float], pause_at: float = 0
) -> Any:
    """Returns the merged report of one worker in each zone. The second indexer pauses at pause_at, unless that is 0."""
    records = cluster.directory / "records"
    flags = [*flags, "--messages", "--workers", ZONE_COUNT, "--run-id", "zones", "--output-dir", records]
    workers = []
    for index in range(ZONE_COUNT):
        zone = replace(cluster, environment=cluster.environment | {"CUTLOG_ZONE": str(index + 1)})
        workers.append(start_bench(zone, cores, [*flags, "--worker-index", index]))
    wait_for_load(workers[0])
    with occupy_cores(free_shares):
        for delay, action in [(pause_at, signal.SIGSTOP), (PAUSE_SECONDS, signal.SIGCONT)] if pause_at else []:
            time.sleep(delay)
            os.kill(cluster.list_process_ids("indexer")[1], action)
        for worker in workers:
            read_report(worker)
    cluster.verify_records(cores, records)
    merge = cluster.start_command(cores, ["bench", "merge", "--json", "--messages", "--seconds", records])
    return json.loads(merge.communicate()[0])


def print_report(report: Any) -> None:
    for phase in report["phases"]:
        outcome_count, latency = phase["applied"] + phase["conflicts"], phase["outcome_ms"]
        rate, messages = outcome_count / phase["seconds"], phase["messages"]
        indexers = [process for process in phase["processes"] if process["role"] == "indexer"]
        print(
            f"{phase['name']}: {rate:.0f} outcomes/s, {phase['applied'] / phase['seconds']:.0f} applied/s,",
            f"save p50/p99 {latency['p50']:.0f}/{latency['p99']:.0f} ms,",
            f"read p99 {phase['reads_ms']['edit_read']['p99']:.0f} ms,",
            f"{messages.get('indexer received CancelCall', {}).get('per_second', 0):.0f} cancellations/s,",
            f"{sum(process['packets'] for process in indexers) / rate:.1f} packets/save at the indexers",
        )
        print(" indexers' cores", *(f"{process['process_cores']:.3f}" for process in indexers), end=";")
        print(" messages received/s", *(f"{process['received_messages']:.0f}" for process in indexers))
    seconds = report["per_second"]
    windows = [seconds[start : start + WINDOW_SECONDS] for start in range(0, len(seconds), WINDOW_SECONDS)]
    print("worst p99, ms:", *(f"{max(each['outcome_ms']['p99'] for each in window):.0f}" for window in windows))
    print("applied/s:", *(sum(each["applied"] for each in window) // len(window) for window in windows))
    print(f"verified; {report['refused'] + report['unanswered']} saves failed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--groups", type=int, default=1, help="groups of three indexers")
    parser.add_argument("--free-share", type=float, default=0.25, help="the share of its core that an indexer gets")
    parser.add_argument("--speed", type=float, default=0.5, help="the first indexer's speed, relative to the others'")
    parser.add_argument("--agents", type=int, default=600)
    parser.add_argument("--rate", type=int, default=200)
    parser.add_argument("--burst-rate", type=int, default=600)
    parser.add_argument("--seconds", type=int, nargs=3, default=[12, 20, 10], help="before, in and after the burst")
    parser.add_argument("--pause-at", type=float, default=0, help="the second at which a fast indexer pauses for 2 s")
    options, bench_flags = parser.parse_known_args()

    indexer_count = ZONE_COUNT * options.groups
    if not (shared_cores := CORES[indexer_count:]):
        parser.error(f"--groups {options.groups} needs more than {indexer_count} cores")
    cluster_flags = ["--tls", "--flush-latency", "4ms", "--zones", ZONE_COUNT, "--indexers", indexer_count]
    cluster_flags += ["--resolvers", 2]
    with run_cluster(options.binary, shared_cores, cluster_flags, {"GOMAXPROCS": "1"}) as cluster:
        for core, process_id in zip(CORES, cluster.list_process_ids("indexer"), strict=False):
            subprocess.run(["taskset", "-apc", str(core), str(process_id)], stdout=subprocess.DEVNULL, check=True)
        flags = ["--profile", "campaign", "--files", 35 * options.burst_rate, "--build-files", options.burst_rate]
        cluster.run_bench(shared_cores, [*flags, "--agents", 20, "--duration", 0, "--burst-rate", 0, "--verify=false"])
        cluster.run_command(shared_cores, ["backup", "--timeout", "60s"])
        flags += ["--agents", options.agents, "--rate", options.rate, "--burst-rate", options.burst_rate]
        flags += ["--burst-start", f"{options.seconds[0]}s", "--burst-duration", f"{options.seconds[1]}s"]
        flags += ["--duration", f"{sum(options.seconds)}s", "--followers", 0, *bench_flags]
        free_shares = [options.free_share * options.speed] + [options.free_share] * (indexer_count - 1)
        print_report(run_load(cluster, shared_cores, flags, free_shares, options.pause_at))


if __name__ == "__main__":
    main()
