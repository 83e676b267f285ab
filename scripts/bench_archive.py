#!/usr/bin/env python3
"""Measures a cluster with an archive under a scaled campaign. journal/disk-budgets.md explains the figures."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import chain
from pathlib import Path
from typing import Any

from dev_cluster import measure_directory, repeat_in_background

Report = dict[str, Any]
CAMPAIGN_RATE, CAMPAIGN_AGENT_COUNT, CAMPAIGN_FILE_COUNT = 20_000, 4_000, 2_000_000
SMALL_CHANGE_RATE = 100_000
CAMPAIGN_FLAGS = ("--profile", "campaign", "--followers", 2)
# Even an idle checkpoint adds some bytes.
SETTLED_GROWTH_BYTES = 1 << 20
STORING_ROLES = ("logserver", "indexer", "resolver", "sequencer")


class Cluster:
    """A `cutlog dev` in a temporary directory, whose archive is behind a symbolic link."""

    def __init__(self, options: argparse.Namespace, stack: ExitStack, flags: list[str], file_count: int) -> None:
        self.options, self.file_count = options, file_count
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        self.archive_directory = self.directory / "volume"
        self.archive_directory.mkdir()
        self.mount_archive(self.archive_directory)
        indexer_count, shard_count = 2 * max(round(75 * options.scale), 1), max(round(25 * options.scale), 1)
        command = [
            "taskset",
            "-c",
            options.server_cores,
            options.binary,
            "dev",
            "--data-dir",
            self.directory / "cluster",
        ]
        command += ["--listen", "127.0.0.1:0", "--flush-latency", "4ms", "--resolvers", "2"]
        command += ["--indexers", str(indexer_count), "--log-servers", str(3 * shard_count)]
        command += ["--archive", f"file://{self.directory}/mount/archive", *flags]
        process = stack.enter_context(
            subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=os.environ | {"GOMAXPROCS": "2"})
        )
        stack.callback(process.terminate)
        assert process.stdout is not None
        self.server = process.stdout.readline().split()[1]
        self.nodes: list[dict[str, Any]] = json.loads((self.directory / "cluster/nodes.json").read_text())
        self.run_bench(0)

    def mount_archive(self, target: Path) -> None:
        (self.directory / "mount.new").symlink_to(target)
        (self.directory / "mount.new").replace(self.directory / "mount")

    def run_command(self, *arguments: object) -> str:
        command = [
            "taskset",
            "-c",
            self.options.client_cores,
            self.options.binary,
            *map(str, arguments),
            "--server",
            self.server,
        ]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def run_bench(self, seconds: int, profile_flags: tuple[object, ...] = CAMPAIGN_FLAGS) -> Report:
        """Raises an error unless the history verifies."""
        scale = self.options.scale
        report: Report = json.loads(
            self.run_command(
                *("bench", "--json", "--duration", f"{seconds}s", "--burst-rate", 0),
                *("--rate", CAMPAIGN_RATE * scale, "--agents", round(CAMPAIGN_AGENT_COUNT * scale)),
                *("--files", self.file_count, "--build-files", self.file_count // 40, "--builds", 1, *profile_flags),
            )
        )
        return report

    def read_metric(self, node: dict[str, Any], name: str) -> float:
        with urllib.request.urlopen(f"http://{node['address']}/metrics") as response:
            return sum(
                float(line.split()[-1]) for line in response.read().decode().splitlines() if line.startswith(name)
            )

    def measure_settled_archive(self) -> int:
        """Returns the archive's bytes once it has the head, and the snapshots that were due."""
        previous_bytes, byte_count = -SETTLED_GROWTH_BYTES, 0
        while byte_count - previous_bytes >= SETTLED_GROWTH_BYTES:
            self.run_command("backup")
            time.sleep(2)
            previous_bytes, byte_count = byte_count, measure_directory(self.archive_directory)
        return byte_count

    def get_position(self) -> int:
        with urllib.request.urlopen(f"{self.server}/v1/head") as response:
            return int(json.load(response)["position"])


def describe_run(label: str, report: Report, baseline: Report) -> str:
    p99, reads = report["outcome_ms"]["p99"], report["reads"]
    failed_read_count = sum(count for kind in reads.values() for count in kind.get("errors", {}).values())
    return (
        f"{label}: {report['saves_per_second']:.0f} saves/s, "
        f"p99 {p99:.1f} ms ({p99 / baseline['outcome_ms']['p99']:.2f} times), "
        f"head read p99 {reads['head']['latency_ms']['p99']:.1f} ms, "
        f"{report['refused'] + report['unanswered']} failed saves, "
        f"{failed_read_count} failed reads, verified {report['verified']}"
    )


def describe_archiving(label: str, cluster: Cluster, seconds: int, baseline: Report | None) -> Iterator[str]:
    """The archive keeps superseded objects for an hour, so its growth is the sum of the uploads."""
    initial_bytes = cluster.measure_settled_archive()
    report = cluster.run_bench(seconds)
    yield describe_run(label, report, baseline or report)
    added_bytes = cluster.measure_settled_archive() - initial_bytes
    yield f"  archive bytes for each save: {added_bytes / report['offered']:.0f}"


def measure_latency(options: argparse.Namespace) -> Iterator[str]:
    file_count = round(CAMPAIGN_FILE_COUNT * options.scale)
    with ExitStack() as stack:
        baseline = Cluster(options, stack, ["--archive", "none"], file_count).run_bench(options.seconds)
    yield describe_run("without an archive", baseline, baseline)
    with ExitStack() as stack:
        cluster = Cluster(options, stack, [], file_count)
        yield from describe_archiving("checkpoints", cluster, options.seconds, baseline)

        before = cluster.get_position()
        with repeat_in_background(lambda: cluster.run_command("gc", "--before", before, "--force"), 2):
            yield describe_run("gc", cluster.run_bench(options.seconds), baseline)
        with repeat_in_background(lambda: cluster.run_command("backup", "--verify"), 2):
            yield describe_run("backup --verify", cluster.run_bench(options.seconds), baseline)

        cluster.mount_archive(Path(os.devnull))
        # The verification, which follows the load, reads old positions from the archive.
        remount = threading.Timer(options.outage_seconds + 5, cluster.mount_archive, [cluster.archive_directory])
        remount.start()
        report = cluster.run_bench(options.outage_seconds)
        remount.join()
        cluster.run_command("backup")
        yield describe_run(f"archive down for {options.outage_seconds} s", report, baseline)


def measure_turnover(options: argparse.Namespace) -> Iterator[str]:
    """Sums the falls of each node's used space. Sampling misses some, so the count of turnovers is a lower bound."""
    limit_bytes = options.disk_limit_mib << 20
    with ExitStack() as stack:
        cluster = Cluster(options, stack, ["--disk-limit", f"{options.disk_limit_mib}MiB"], options.turnover_files)
        used, peak, deleted = Counter[str](), Counter[str](), Counter[str]()

        def sample_disks() -> None:
            for node in cluster.nodes:
                name, used_bytes = node["name"], int(cluster.read_metric(node, "cutlog_disk_used_bytes"))
                deleted[name] += max(used[name] - used_bytes, 0)
                used[name], peak[name] = used_bytes, max(peak[name], used_bytes)

        with repeat_in_background(sample_disks, 0.5):
            label = f"disks of {options.disk_limit_mib} MiB"
            yield from describe_archiving(label, cluster, options.turnover_seconds, None)
            # A campaign fills the other roles' disks a hundred times more slowly than the log servers'.
            small_changes = ("--prefix", "small", "--file-size", 100, "--files-per-change", 8)
            report = cluster.run_bench(
                options.turnover_seconds, (*small_changes, "--rate", SMALL_CHANGE_RATE * options.scale)
            )
            yield describe_run("then small changes", report, report)
        for role in STORING_ROLES:
            names = [node["name"] for node in cluster.nodes if node["role"] == role]
            fullest, turnover_count = (
                max(peak[name] for name in names),
                min(deleted[name] for name in names) / limit_bytes,
            )
            written_bytes = min(
                cluster.read_metric(node, "cutlog_disk_written_bytes_total")
                for node in cluster.nodes
                if node["role"] == role
            )
            yield (
                f"  {role}: at most {fullest / limit_bytes:.0%} full; "
                f"wrote {written_bytes / limit_bytes:.1f} and deleted at least {turnover_count:.1f} times its size"
            )


def main() -> None:
    all_cores = ",".join(map(str, os.sched_getaffinity(0)))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument(
        "--scale", type=float, default=0.08, help="fraction of the campaign's rate, agents, files and servers"
    )
    parser.add_argument("--server-cores", default=all_cores)
    parser.add_argument("--client-cores", default=all_cores)
    parser.add_argument("--directory", help="parent of the temporary directories")
    parser.add_argument(
        "--seconds", type=int, default=22, help="length of each run that measures latency; 0 omits them"
    )
    parser.add_argument("--outage-seconds", type=int, default=25)
    parser.add_argument(
        "--turnover-seconds", type=int, default=40, help="length of each run on small disks; 0 omits them"
    )
    parser.add_argument("--turnover-files", type=int, default=2000)
    parser.add_argument("--disk-limit-mib", type=int, default=256)
    options = parser.parse_args()
    lines = []
    for line in chain(
        measure_latency(options) if options.seconds else (),
        measure_turnover(options) if options.turnover_seconds else (),
    ):
        print(line, file=sys.stderr)
        lines.append(line)
    print("\n".join(lines))


if __name__ == "__main__":
    main()
