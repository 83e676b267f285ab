"""Counts the TCP segments of the campaign at the servers, by the roles of a connection's ends. It needs Linux and ss.

The default cluster has the nodes of the full size, so their periodic traffic is that of 100 servers at any rate.
Further flags go to `cutlog bench`.
"""

import argparse
import os
import re
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path

from bench_saves import LEAD_SECONDS, print_phase, start_bench, wait_for_load
from dev_cluster import Cluster, read_report, run_cluster

CORES = sorted(os.sched_getaffinity(0))
COLUMNS = ["data_in", "data_out", "ack_in", "ack_out"]
FULL_SIZE_FLAGS = "--log-servers 27 --indexers 60 --resolvers 5 --aggregators 2"

# The local and the remote address.
Endpoints = tuple[str, str]


def read_sockets(cluster: Cluster) -> dict[Endpoints, tuple[str, Counter[str]]]:
    """Returns the role and the segment counts of each established socket."""
    roles = {node["pid"]: node["role"] for node in cluster.nodes}
    output = subprocess.run(["ss", "-tinpHO", "state", "established"], capture_output=True, text=True, check=True)
    sockets = {}
    for line in output.stdout.splitlines():
        if owner := re.search(r"pid=(\d+)", line):
            fields = Counter({name: int(value) for name, value in re.findall(r"(\w*segs_\w+):(\d+)", line)})
            counts = Counter[str]()
            for direction in ("in", "out"):
                counts[f"data_{direction}"] = fields[f"data_segs_{direction}"]
                counts[f"ack_{direction}"] = fields[f"segs_{direction}"] - fields[f"data_segs_{direction}"]
            local, remote = line.split()[2:4]
            sockets[local, remote] = roles.get(int(owner[1]), "client"), counts
    return sockets


def measure_segment_rates(cluster: Cluster, seconds: float) -> dict[tuple[str, str], list[float]]:
    """Returns COLUMNS, as segments a second, for each role of a server and of its peer."""
    start_time, before = time.monotonic(), read_sockets(cluster)
    time.sleep(seconds)
    elapsed, after = time.monotonic() - start_time, read_sockets(cluster)
    totals: dict[tuple[str, str], Counter[str]] = defaultdict(Counter)
    for (local, remote), (role, counts) in after.items():
        if role != "client" and (remote, local) in after:
            earlier = before[local, remote][1] if (local, remote) in before else Counter()
            totals[role, after[remote, local][0]] += counts - earlier
    return {roles: [counts[column] / elapsed for column in COLUMNS] for roles, counts in totals.items()}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("binary", type=lambda name: Path(name).resolve())
    parser.add_argument("--cluster-flags", default=FULL_SIZE_FLAGS, help="flags of `cutlog dev`")
    parser.add_argument("--rate", type=int, default=1500, help="saves/s, by one agent for each five")
    parser.add_argument("--seconds", type=int, default=8, help="length of the count")
    options, bench_flags = parser.parse_known_args()
    cluster_flags = ["--tls", "--debug", "--flush-latency", "4ms", *options.cluster_flags.split()]
    flags = ["--profile", "campaign", "--files", 20 * options.rate, "--build-files", 500, "--burst-rate", 0]
    with run_cluster(options.binary, CORES, cluster_flags, {"GOMAXPROCS": "2"}) as cluster:
        cluster.run_bench(CORES, [*flags, "--agents", 20, "--duration", 0, "--verify=false"])
        records = cluster.directory / "records"
        flags += ["--agents", options.rate // 5, "--rate", options.rate, "--followers", 2, "--messages"]
        flags += ["--duration", f"{2 * LEAD_SECONDS + options.seconds + 2}s", "--output-dir", records, *bench_flags]
        bench = start_bench(cluster, CORES, flags)
        wait_for_load(bench)
        time.sleep(2 * LEAD_SECONDS)
        rates = measure_segment_rates(cluster, options.seconds)
        phase = read_report(bench)["phases"][0]
        cluster.verify_records(CORES, records)
    print(f"{'segments/s at':<14}{'peer':<12}", *(f"{column:>9}" for column in COLUMNS))
    for (role, peer), row in sorted(rates.items()):
        if sum(row) >= 50:
            print(f"{role:<14}{peer:<12}", *(f"{rate:9.0f}" for rate in row))
    print(f"between nodes: {sum(sum(row) for (_, peer), row in rates.items() if peer != 'client'):.0f}; verified")
    print_phase(phase, (phase["applied"] + phase["conflicts"]) / phase["seconds"])


if __name__ == "__main__":
    main()
