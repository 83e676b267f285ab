"""Runs compressed nights on capped disks, with an S3 archive and a retention of two nights, and verifies each.

It needs Linux, root (for loop devices), SeaweedFS's `weed` on the path, and 40 GB in TMPDIR or /var/tmp.
It uses the cores on which it is started. journal/seven-nights.md explains the method and the figures.
"""

import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from dev_cluster import (
    Cluster,
    create_temporary_directory,
    fetch_url,
    measure_directory,
    read_report,
    repeat_in_background,
    run_cluster_in,
    wait_until,
)
from s3_server import CREDENTIALS, S3Server, format_archive_url, run_s3_server

Row = dict[str, float]
CORES = sorted(os.sched_getaffinity(0))
MIB = 1 << 20
NODE_COUNTS = {"logserver": 3, "indexer": 4, "resolver": 2, "sequencer": 3}
DISK_MIB = {"logserver": 1536, "indexer": 768, "resolver": 1024, "sequencer": 512}
RETAINED_DAY_COUNT, HOURS_PER_DAY, CHECKPOINTS_PER_HOUR = 2, 24, 3
BUILD_PREFIX, BUILD_FILE_COUNT, BUILD_REPEAT_COUNT = "bench/module0", 50_000, 5
CLIENT_COUNT, FLEET_AGENT_COUNT = 2, 1000
OLD_PATH = "saved-once"


@contextmanager
def mount_disk(image: Path, mount_point: Path, size_mib: int) -> Iterator[None]:
    """The image is written once, so that a flush allocates nothing in the file system that holds it."""
    mount_point.mkdir(parents=True)
    zeroing = ["dd", "if=/dev/zero", f"of={image}", "bs=1M", f"count={size_mib}", "oflag=direct", "status=none"]
    subprocess.run(zeroing, check=True)
    subprocess.run(["mkfs.ext4", "-q", "-m0", "-E", "nodiscard,assume_storage_prezeroed=1", image], check=True)
    device = subprocess.check_output(["losetup", "--find", "--show", "--direct-io=on", image], text=True).strip()
    try:
        subprocess.run(["mount", device, mount_point], check=True)
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)  # takes effect at the unmount
        image.unlink()
    try:
        (mount_point / "lost+found").rmdir()
        yield
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


@contextmanager
def run_capped_cluster(
    options: argparse.Namespace, directory: Path, flags: list[object]
) -> Iterator[tuple[Cluster, float]]:
    """Also yields the monotonic time of the cluster's start. A day's restore points scale with --day-seconds."""
    hour_seconds = options.day_seconds / HOURS_PER_DAY
    environment = {**os.environ, **CREDENTIALS, "CUTLOG_RESTORE_POINT_INTERVAL": f"{hour_seconds}s"}
    environment["CUTLOG_CHECKPOINT_INTERVAL"] = f"{hour_seconds / CHECKPOINTS_PER_HOUR}s"
    with ExitStack() as stack:
        for role, node_count in NODE_COUNTS.items():
            for name in (f"{role}-{index + 1}" for index in range(node_count)):
                size_mib = round(DISK_MIB[role] * options.disk_scale)
                stack.enter_context(mount_disk(directory / f"{name}.img", directory / "cluster" / name, size_mib))
        # A limit above the size of a node's disk makes the whole disk its budget.
        flags = [
            *flags,
            "--debug",
            "--indexers",
            NODE_COUNTS["indexer"],
            "--resolvers",
            NODE_COUNTS["resolver"],
            "--disk-limit",
            "1TiB",
        ]
        start_time = time.monotonic()
        cluster = stack.enter_context(run_cluster_in(directory, options.binary, CORES, flags, environment))
        try:
            yield cluster, start_time
        finally:
            (log_directory := options.output_directory / f"{directory.name}-logs").mkdir()
            for node in cluster.nodes:
                shutil.copy(node["log_file"], log_directory)


def append_line(path: Path, value: object) -> None:
    with path.open("a") as file:
        print(json.dumps(value), file=file)


def read_resident_mib(process_id: int) -> float:
    return int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / MIB


def read_stolen_seconds() -> float:
    """Returns the time for which a hypervisor has withheld this process's cores."""
    rows = {line.split()[0]: line.split() for line in Path("/proc/stat").read_text().splitlines()}
    return sum(int(rows[f"cpu{core}"][8]) for core in CORES) / os.sysconf("SC_CLK_TCK")


class Nights:
    def __init__(self, options: argparse.Namespace, cluster: Cluster, s3: S3Server) -> None:
        self.options, self.cluster, self.s3 = options, cluster, s3
        leaders = [node["name"] for node in cluster.fetch_json("status")["nodes"] if node["leader"]]
        # One node of each role restarts each night. Only the others' memory is measured, since a restart hides a leak.
        self.restarted_nodes = {
            node["role"]: node for node in cluster.nodes if node["role"] in NODE_COUNTS and node["name"] not in leaders
        }
        self.measured_nodes = [node for node in cluster.nodes if node not in self.restarted_nodes.values()]
        self.used_bytes, self.freed_bytes = Counter[str](), Counter[str]()
        self.verified_position = 0
        self.object_sizes: dict[str, int] = {}
        self.samples: defaultdict[str, list[float]] = defaultdict(list)
        self.load_flags = {
            "basic": [
                *(
                    "--verify=false",
                    "--clients",
                    CLIENT_COUNT,
                    "--files",
                    options.files,
                    "--file-size",
                    options.file_size,
                ),
                *("--rate", options.changes / options.night_seconds),
            ],
            "fleet": [
                *("--verify=false", "--profile", "fleet", "--interface", "go", "--prefix", "fleet", "--search-rate", 0),
                *("--files", options.files // 5, "--agents", FLEET_AGENT_COUNT),
                *("--rate", options.names / options.night_seconds),
                *("--churn", options.names / options.night_seconds * 60 / FLEET_AGENT_COUNT),
            ],
        }

    def get_position(self) -> int:
        return int(self.cluster.fetch_json("head")["position"])

    def record_sample(self, sample: Row) -> None:
        for name, value in sample.items():
            self.samples[name].append(value)
        append_line(self.options.output_directory / "samples.jsonl", {"time": time.time(), **sample})

    def sample_nodes(self) -> None:
        """Sums the decreases of each disk's used space. Writes between samples hide some, so that is a lower bound."""
        sample: Row = {}
        for node in self.cluster.nodes:
            name, role = node["name"], node["role"]
            figures = {f"{role} resident MiB": read_resident_mib(node["pid"])} if node in self.measured_nodes else {}
            if role in NODE_COUNTS:
                total_bytes, _, free_bytes = shutil.disk_usage(node["data_dir"])
                self.freed_bytes[name] += max(self.used_bytes[name] - (total_bytes - free_bytes), 0)
                self.used_bytes[name] = total_bytes - free_bytes
                figures[f"{role} disk %"] = 100 * self.used_bytes[name] / total_bytes
            sample |= {key: round(max(value, sample.get(key, 0)), 1) for key, value in figures.items()}
        self.record_sample(sample)

    def sample_archive(self) -> None:
        """An object exists for at least the grace period, so the samples see every upload."""
        sizes, status = self.s3.list_objects("archive"), self.cluster.fetch_json("status")
        self.object_sizes |= sizes
        self.record_sample(
            {
                "position": status["position"],
                "archive MiB": sum(sizes.values()) / MIB,
                "archive objects": len(sizes),
                "checkpoint lag s": status["archive"].get("lag_seconds", 0),
                "checkpoint age s": status["archive"].get("checkpoint_age_seconds", 0),
                "S3 server's disk MiB": measure_directory(self.cluster.directory.parent / "s3") / MIB,
            }
        )

    def save_profiles(self, directory: Path, kind: str, query: str) -> None:
        def save_profile(node: dict[str, Any]) -> None:
            profile = fetch_url(f"http://{node['address']}/debug/pprof/{kind}?{query}")
            (directory / f"{node['name']}.{kind}.pprof").write_bytes(profile)

        with ThreadPoolExecutor(len(self.measured_nodes)) as executor:
            list(executor.map(save_profile, self.measured_nodes))

    def offer_load(self, directory: Path) -> Row:
        seconds, stolen_seconds = self.options.night_seconds, read_stolen_seconds()
        benches = {
            name: self.cluster.start_command(
                CORES, ["bench", "--json", *flags, "--duration", f"{seconds}s", "--output-dir", directory]
            )
            for name, flags in self.load_flags.items()
        }
        try:
            time.sleep(seconds / 2)
            self.save_profiles(directory, "profile", f"seconds={max(seconds // 10, 1)}")
            basic, fleet = (read_report(bench) for bench in benches.values())
        finally:
            for bench in benches.values():
                bench.kill()
        row = {
            "new names": basic["agents"]["count"] + fleet["agents"]["count"] + fleet["agents"]["starts"],
            "failed saves": sum(report["refused"] + report["unanswered"] for report in (basic, fleet)),
            "failed reads": sum(
                sum(reads.get("errors", {}).values()) for report in (basic, fleet) for reads in report["reads"].values()
            ),
            "stolen cores": (read_stolen_seconds() - stolen_seconds) / seconds,
            "elections": basic["elections"],
            "server CPU µs for each save": basic["server_cpu_us_per_save"]["total"],
        }
        row |= {f"save to outcome {name} ms": basic["outcome_ms"][name] for name in ("p50", "p99", "max")}
        row["read, edit and save p99 ms"] = fleet["outcome_ms"]["p99"]
        return row | {name: statistics.median(values) for name, values in self.samples.items() if "resident" in name}

    def measure_heaps(self, directory: Path) -> Row:
        self.save_profiles(directory, "heap", "gc=1")
        row: Row = {}
        for node in self.measured_nodes:
            metrics = fetch_url(f"http://{node['address']}/metrics")
            (directory / f"{node['name']}.metrics").write_bytes(metrics)
            profile = fetch_url(f"http://{node['address']}/debug/pprof/heap?gc=1&debug=1")
            name, heap_bytes = f"{node['role']} live heap MiB", int(re.findall(rb"# HeapAlloc = (\d+)", profile)[0])
            row[name] = max(row.get(name, 0), heap_bytes / MIB)
        return row

    def measure_build(self, position: int) -> float:
        start_time = time.monotonic()
        archive = self.cluster.fetch_bytes(f"archive?at={position}&prefix={BUILD_PREFIX}")
        seconds, expected_count = time.monotonic() - start_time, min(BUILD_FILE_COUNT, self.options.files)
        if (file_count := subprocess.check_output(["tar", "t"], input=archive).count(b".go\n")) != expected_count:
            raise RuntimeError(f"the build at {position} has {file_count} files, expected {expected_count}")
        return seconds

    def measure_restart(self, node: dict[str, Any]) -> float:
        start_time = self.cluster.restart_nodes(CORES, [node], deletes_data=False)
        wait_until(lambda: fetch_url(f"http://{node['address']}/readyz") is not None)
        return time.monotonic() - start_time

    def run_night(self, directory: Path, end_time: float) -> Row:
        directory.mkdir()
        self.samples.clear()
        first_position, uploaded_bytes = self.verified_position, sum(self.object_sizes.values())
        row = self.offer_load(directory) | self.measure_heaps(directory)
        position = self.get_position()
        row["build at the head s"] = statistics.median(self.measure_build(position) for _ in range(BUILD_REPEAT_COUNT))
        row["build at the night's start s"] = self.measure_build(first_position)
        row |= {f"{role} restart s": self.measure_restart(node) for role, node in self.restarted_nodes.items()}
        result = verify_history(self.cluster, directory, first_position)
        if result["oldest_position"] != first_position:
            raise RuntimeError(f"the verification began at {result['oldest_position']}, expected {first_position}")
        self.verified_position += result["changes"]
        row |= {"changes": result["changes"], "verification s": result["seconds"]}
        row["overrun s"] = max(time.monotonic() - end_time, 0)
        time.sleep(max(end_time - time.monotonic(), 0))
        row["oldest position"] = self.cluster.fetch_json("retention")["oldest_position"]
        row["uploaded bytes for each save"] = (sum(self.object_sizes.values()) - uploaded_bytes) / row["changes"]
        row |= {name: self.samples[name][-1] for name in ("archive MiB", "archive objects")}
        row |= {f"peak {name}": max(values) for name, values in list(self.samples.items()) if name != "position"}
        for role in NODE_COUNTS:
            row[f"{role} turnovers so far"] = min(
                self.freed_bytes[node["name"]] / shutil.disk_usage(node["data_dir"]).total
                for node in self.cluster.nodes
                if node["role"] == role
            )
        (directory / "objects.json").write_text(json.dumps(self.s3.list_objects("archive")))
        return row

    def run_nights(self) -> Iterator[Row]:
        options, cluster = self.options, self.cluster
        cluster.run_command(CORES, ["put", OLD_PATH], "content")
        for flags in self.load_flags.values():
            cluster.run_command(CORES, ["bench", *flags, "--duration", 0, "--verify"])
        self.verified_position = self.get_position()
        cluster.run_command(CORES, ["retention", "set", f"{RETAINED_DAY_COUNT * options.day_seconds}s"])
        with (
            repeat_in_background(self.sample_nodes, 0.25),
            repeat_in_background(self.sample_archive, options.day_seconds / HOURS_PER_DAY / 2),
            repeat_in_background(self.s3.vacuum_volumes, 10),
        ):
            for night in range(1, options.nights + 1):
                yield self.run_night(options.output_directory / f"night{night}", time.monotonic() + options.day_seconds)


def verify_history(cluster: Cluster, record_directory: Path, start_position: int) -> Any:
    result = read_report(
        cluster.start_command(CORES, ["verify", "--json", "--after", start_position, record_directory])
    )
    if not result["verified"]:
        raise RuntimeError(f"the verification failed: {result}")
    return result


def finish_source(cluster: Cluster, s3: S3Server) -> Row:
    """Drops the restore points at the end, which makes room for the restore's copy."""
    cluster.run_command(CORES, ["retention", "unset"])
    row = {
        f"emptied {role}s serve s": cluster.measure_recovery(CORES, role, OLD_PATH) for role in ("resolver", "indexer")
    }
    print(json.dumps(row), flush=True)
    oldest_position, start_time = cluster.fetch_json("retention")["oldest_position"] + 1, time.monotonic()
    cluster.run_command(CORES, ["gc", "--before", oldest_position, "--force", "--now"])
    row = {
        "gc --now s": time.monotonic() - start_time,
        "retained changes": cluster.fetch_json("head")["position"] - oldest_position,
    }
    cluster.run_command(CORES, ["backup"])
    return row | {"archive MiB without restore points": sum(s3.list_objects("archive").values()) / MIB}


def measure_restore(options: argparse.Namespace, directory: Path, s3: S3Server, position: int) -> Row:
    """Also verifies the whole retained history, which the restored cluster reads from the archive."""
    source_url, target_url = (format_archive_url(prefix, s3.ports["s3"]) for prefix in ("archive", "restored"))
    with run_capped_cluster(options, directory, ["--restore", source_url, "--archive", target_url]) as started:
        cluster, start_time = started
        cluster.run_command(CORES, ["put", "--timeout", "2m", "restored"], "content")
        row = {"restore until the first save s": time.monotonic() - start_time}
        print(json.dumps(row), flush=True)
        if (restored_position := cluster.fetch_json("head")["position"] - 1) != position:
            raise RuntimeError(f"the restored position is {restored_position}, expected {position}")
        result = verify_history(cluster, options.output_directory, 0)
        row |= {"restored changes verified": result["changes"], "restored verification s": result["seconds"]}
        cluster.run_command(CORES, ["backup"])
        row["restored archive MiB"] = sum(s3.list_objects("restored").values()) / MIB
    return row


def format_table(rows: list[Row]) -> str:
    """The ratio is that of the last night to the third."""
    lines = [["", *(f"night {index + 1}" for index in range(len(rows))), "ratio"], ["---"] * (len(rows) + 2)]
    for name in rows[-1]:
        values = [row[name] for row in rows]
        cells = [f"{value:,.0f}" if value >= 100 else f"{value:.3g}" for value in values]
        lines.append([name, *cells, f"{values[-1] / values[2]:.2f}" if len(values) > 2 and values[2] else ""])
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("binary", type=lambda name: Path(name).absolute())
    parser.add_argument("output_directory", type=Path, help="a new directory for records, samples, profiles and logs")
    parser.add_argument("--nights", type=int, default=7)
    parser.add_argument("--changes", type=int, default=8_000_000, help="saves of whole files in each night")
    parser.add_argument("--names", type=int, default=143_000, help="new agent names, and further edits, in each night")
    parser.add_argument("--night-seconds", type=int, default=255, help="length of each night's load")
    parser.add_argument("--day-seconds", type=int, default=310, help="time between the starts of two nights")
    parser.add_argument("--files", type=int, default=200_000)
    parser.add_argument("--file-size", type=int, default=128)
    parser.add_argument("--disk-scale", type=float, default=1, help=f"factor for the disks' MiB: {DISK_MIB}")
    options = parser.parse_args()
    options.output_directory.mkdir()
    with create_temporary_directory() as name, run_s3_server(Path(name, "s3")) as s3:
        flags: list[object] = ["--archive", format_archive_url("archive", s3.ports["s3"])]
        with run_capped_cluster(options, Path(name, "source"), flags) as (cluster, _):
            rows = []
            for row in Nights(options, cluster, s3).run_nights():
                rows.append(row)
                print(json.dumps(row), flush=True)
                (options.output_directory / "nights.md").write_text(format_table(rows) + "\n")
            print(json.dumps(finish_source(cluster, s3)), flush=True)
            position = cluster.fetch_json("head")["position"]
        s3.vacuum_volumes()
        print(json.dumps(measure_restore(options, Path(name, "restored"), s3, position)))


if __name__ == "__main__":
    main()
