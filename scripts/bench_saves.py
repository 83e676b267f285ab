"""Measures the CPU time of a save, on the cores that this process may use. Every run is verified.

campaign: a burst of the campaign, with TLS, checkpoints and 4 ms flushes. --size 1 is 8% of the full load.
edits: reads and edits of 16 KiB files on the default cluster, at rising rates.
idle: the default cluster without load.

Further flags go to `cutlog bench`. It needs Linux, and perf for --profile-roles.
"""

import argparse
import os
import signal
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import cpu_profile
from dev_cluster import SERVER_ROLES, Cluster, read_report, run_cluster

CORES = sorted(os.sched_getaffinity(0))
FULL_CORE_COUNT = 32
LEAD_SECONDS = 4


def select_cores(first: int, end: int) -> list[int]:
    """Scales a range of FULL_CORE_COUNT cores. With under half as many, all processes share all cores."""
    if 2 * len(CORES) < FULL_CORE_COUNT:
        return CORES
    return CORES[first * len(CORES) // FULL_CORE_COUNT : end * len(CORES) // FULL_CORE_COUNT]


def start_bench(cluster: Cluster, cores: Sequence[int], flags: Sequence[object]) -> subprocess.Popen[str]:
    return cluster.start_command(cores, ["bench", "--json", "--verify=false", *flags])


def wait_for_load(bench: subprocess.Popen[str]) -> None:
    assert bench.stderr
    if not any(line.startswith("ready") for line in bench.stderr):
        raise RuntimeError(f"the benchmark ended before its load, with status {bench.wait()}")


def create_checkpoint(cluster: Cluster) -> None:
    if not (cluster.directory / "cluster" / "archive").exists():  # a release before the archive
        return
    backup = cluster.start_command(CORES, ["backup", "--timeout", "60s"])
    if (errors := backup.communicate()[1]) and backup.returncode != 0:
        raise RuntimeError(f"the checkpoint failed: {errors}")


def load_tree(cluster: Cluster, flags: Sequence[object]) -> None:
    cluster.run_bench(select_cores(16, 32), [*flags, "--duration", 0, "--burst-rate", 0, "--verify=false"])
    create_checkpoint(cluster)
    subprocess.run(["sync", "-f", cluster.directory], check=True)


def start_profile(cluster: Cluster, roles: list[str], client_ids: list[int], seconds: float) -> Callable[[float], None]:
    """Samples for seconds. The result prints each role's µs for one of rate operations a second."""
    process_ids = {role: client_ids if role == "client" else cluster.list_process_ids(role) for role in roles}
    path = cluster.directory / "perf.data"
    if roles:
        cpu_profile.record_samples(path, [each for ids in process_ids.values() for each in ids], seconds)

    def print_profile(rate: float) -> None:
        samples = list(cpu_profile.read_stacks(path)) if roles else []
        for role, ids in process_ids.items():
            stacks = [stack for process_id, stack in samples if process_id in ids]
            print(role, cpu_profile.format_profile(stacks, 1e6 / cpu_profile.SAMPLE_FREQUENCY / seconds / rate))

    return print_profile


def inject_fault(cluster: Cluster, fault: str) -> None:
    action, role = fault.split(":")
    process_id = cluster.list_process_ids(role)[0]
    os.kill(process_id, {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}[action])
    if action == "pause":
        time.sleep(2)
        os.kill(process_id, signal.SIGCONT)


def print_phase(phase: Any, rate: float) -> None:
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    for process in phase["processes"]:
        for name in ["servers", process["role"]] if process["role"] in SERVER_ROLES else [process["role"]]:
            totals[name].update({key: process[key] for key in ("process_cores", "packets", "socket_writes")})
    messages = Counter({name: rate["per_second"] for name, rate in phase["messages"].items() if " sent " in name})
    print(f"{phase['record_bytes']:.0f} bytes/record")
    print("messages/s:", ", ".join(f"{name} {count:.0f}" for name, count in messages.most_common(24)))
    latency = phase["outcome_ms"]
    print(f"{phase['name']}: {rate:.0f} saves/s, outcome p50/p99/max", end=" ")
    print(f"{latency['p50']:.1f}/{latency['p99']:.1f}/{latency['max']:.0f} ms,", end=" ")
    print(f"read p99 {phase['reads_ms']['edit_read']['p99']:.1f} ms")
    for key, label, scale in [("socket_writes", "writes", 1), ("packets", "packets", 1), ("process_cores", "µs", 1e6)]:
        roles = ["servers", *SERVER_ROLES, "client"]
        print(f" {label}/save", *(f"{role}={totals[role][key] * scale / rate:.1f}" for role in roles))


def measure_campaign(options: argparse.Namespace, bench_flags: list[str]) -> None:
    def scale_count(count: int) -> int:
        return max(round(count * float(options.size)), 1)

    cluster_size = options.cluster_size or options.size
    cluster_flags = ["--tls", "--debug", "--flush-latency", "4ms", "--resolvers", max(round(3 * cluster_size), 2)]
    cluster_flags += ["--indexers", 2 * max(round(6 * cluster_size), 1)]
    cluster_flags += ["--log-servers", 3 * max(round(2 * cluster_size), 1)]
    flags = ["--profile", "campaign", "--files", scale_count(160_000), "--build-files", scale_count(4000)]
    with run_cluster(options.binary, select_cores(0, 14), cluster_flags, {"GOMAXPROCS": "2"}) as cluster:
        load_tree(cluster, [*flags, "--agents", 20])
        records = cluster.directory / "records"
        flags += ["--agents", scale_count(320), "--rate", scale_count(1600), "--burst-rate", scale_count(4800)]
        flags += ["--burst-start", f"{LEAD_SECONDS}s", "--burst-duration", f"{options.seconds}s"]
        flags += ["--duration", f"{LEAD_SECONDS + options.seconds + 1}s", "--drain-timeout", "10s", "--followers", 2]
        flags += ["--workers", 2, "--reader-workers", 1, "--run-id", "campaign", "--output-dir", records, *bench_flags]
        agents = start_bench(cluster, select_cores(14, 30), [*flags, "--worker-index", 0])
        readers = start_bench(cluster, select_cores(30, 32), [*flags, "--worker-index", 1])
        wait_for_load(agents)
        # A checkpoint starts every 20 s. This one makes the burst pay for nearly all of its own saves.
        checkpoint = threading.Timer(LEAD_SECONDS + options.seconds - 2, create_checkpoint, [cluster])
        checkpoint.start()
        time.sleep(LEAD_SECONDS + 1)
        if options.fault:
            time.sleep(options.seconds / 4)
            inject_fault(cluster, options.fault)
        print_profile = start_profile(cluster, options.profile_roles, [agents.pid], options.seconds - 2)
        report = read_report(agents)
        read_report(readers)
        checkpoint.join()
        cluster.verify_records(select_cores(14, 32), records)
        burst = report["phases"][1]
        rate = (burst["applied"] + burst["conflicts"]) / burst["seconds"]
        print_profile(rate)
        print(f"verified; {report['refused'] + report['unanswered']} saves failed")
        print_phase(burst, rate)


def measure_edits(options: argparse.Namespace, bench_flags: list[str]) -> None:
    flags: list[object] = ["--clients", max(round(128 * options.size), 1), "--agents", round(4000 * options.size)]
    flags += ["--files", round(100_000 * options.size), "--file-size", 16384, "--edit-size", 1000]
    with run_cluster(options.binary, select_cores(0, 16), [], {}) as cluster:
        load_tree(cluster, flags)
        records = cluster.directory / "records"
        flags += ["--duration", f"{options.seconds}s", "--drain-timeout", "5s", "--output-dir", records, *bench_flags]
        for rate in options.rates:
            bench = start_bench(cluster, select_cores(16, 32), [*flags, "--rate", round(rate * options.size)])
            wait_for_load(bench)
            print_profile = start_profile(cluster, options.profile_roles, [bench.pid], options.seconds - 1)
            report = read_report(bench)
            print_profile(report["applied_per_second"])
            print(f"{report['applied_per_second']:.0f} edits/s, p99 {report['outcome_ms']['p99']:.0f} ms,", end=" ")
            costs = {**report["server_cpu_us_per_save"], "client": report["client_cpu_us_per_save"]}
            print("µs/edit", *(f"{role}={cost:.0f}" for role, cost in costs.items()), flush=True)
            if report["outcome_ms"]["p99"] > 400:
                break
        cluster.verify_records(CORES, records)
        print("verified")


def measure_idle(options: argparse.Namespace, _: list[str]) -> None:
    with run_cluster(options.binary, CORES, [], {}) as cluster:
        time.sleep(LEAD_SECONDS)
        before = cluster.read_role_cpu_seconds()
        time.sleep(options.seconds)
        after = cluster.read_role_cpu_seconds()
        start_profile(cluster, options.profile_roles, [], options.seconds)(100)
        cores = {role: (after[role] - before[role]) / options.seconds for role in SERVER_ROLES}
        print(f"idle cores: {sum(cores.values()):.3f}", *(f"{role}={count:.3f}" for role, count in cores.items()))


def main() -> None:
    scenarios = {"campaign": measure_campaign, "edits": measure_edits, "idle": measure_idle}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("binary", type=lambda name: Path(name).resolve())
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--size", type=float, default=len(CORES) / FULL_CORE_COUNT, help="default: cores / 32")
    parser.add_argument("--cluster-size", type=float, help="campaign: scales the nodes; default: --size")
    parser.add_argument("--seconds", type=int, default=12, help="length of the burst, or of each step")
    parser.add_argument("--rates", type=int, nargs="+", default=range(24_000, 80_001, 8000), help="edits/s at size 1")
    parser.add_argument("--profile-roles", nargs="+", default=[], choices=[*SERVER_ROLES, "client"])
    parser.add_argument("--fault", metavar="pause:ROLE|kill:ROLE", help="campaign: a pause of 2 s, or a kill")
    options, bench_flags = parser.parse_known_args()
    scenarios[options.scenario](options, bench_flags)


if __name__ == "__main__":
    main()
