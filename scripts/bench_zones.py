#!/usr/bin/env python3
"""Measures how a cluster of three zones repairs itself under the campaign's steady load, with no operator.

Each scenario gets a new cluster, whose machines are network namespaces, and ends with a verification.
--size 1 is 8% of the full load. The agents run outside the zones, and prefer zone 1, which fails first.
A p99 is that of the saves that were due in one second. It needs root, iproute2 and nftables."""

import argparse
import json
import os
import random
import re
import shutil
import signal
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any

from zone_cluster import ZONES, Machine, ZoneCluster, enter_sandbox

FULL_CORE_COUNT = 32
WARMUP_SECONDS, BASELINE_SECONDS = 5, 25
RECOVERY_SECONDS, REPAIR_SECONDS, FLAP_SECONDS = 5, 120, 20
# OBSERVATION_SECONDS after a failure include the replacement, which starts after 30 s.
OBSERVATION_SECONDS = 60


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the idle and the total ticks of the cores that this process may use."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [
        list(map(int, row[1:9]))
        for row in map(str.split, Path("/proc/stat").read_text().splitlines())
        if row[0] in names
    ]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


class Run:
    """One scenario: its load, the status over time, and its results."""

    def __init__(self, cluster: ZoneCluster, options: argparse.Namespace) -> None:
        self.cluster, self.options = cluster, options
        self.start_time = time.time()
        self.statuses: list[tuple[float, Any]] = []
        self.is_finished = threading.Event()
        self.results: list[tuple[bool, str]] = []
        # checks need the load's report.
        self.checks: list[Callable[[], None]] = []
        self.p99_by_time: dict[float, float] = {}
        self.baseline = (0.0, 0.0)
        # busy_shares has the busy share of this process's cores before each status, other programs included.
        self.busy_shares: dict[float, float] = {}

    def log_event(self, text: str) -> float:
        print(f"{time.time() - self.start_time:6.1f} s  {text[: self.options.line_length]}", flush=True)
        return time.time()

    def add_result(self, is_met: bool, text: str) -> None:
        self.results.append((is_met, text))

    def poll_status(self) -> None:
        last_text, ticks = None, read_cpu_ticks()
        while not self.is_finished.wait(1):
            (last_idle, last_total), ticks = ticks, read_cpu_ticks()
            self.busy_shares[time.time()] = 1 - (ticks[0] - last_idle) / (ticks[1] - last_total)
            self.statuses.append((time.time(), status := self.cluster.fetch_status()))
            text = "; ".join(status["problems"]) or "clean"
            if last_text != (last_text := re.sub(r"[\d.]+", "", text)):
                self.log_event(f"status: {text}")

    def get_nodes(self) -> list[Any]:
        return list(next(status["nodes"] for _, status in reversed(self.statuses) if status["nodes"]))

    def wait_until_clean(self, start_time: float) -> float | None:
        """Returns the seconds until the first of three clean statuses in a row, or None after REPAIR_SECONDS."""
        while time.time() < start_time + REPAIR_SECONDS + 5:
            last = [(at, status) for at, status in self.statuses[-3:] if at > start_time + 1]
            if len(last) == 3 and not any(status["problems"] for _, status in last):
                return last[0][0] - start_time
            time.sleep(0.2)
        return None

    def require_clean(self, label: str, start_time: float) -> None:
        seconds = self.wait_until_clean(start_time)
        text = f"not clean: {self.statuses[-1][1]['problems']}" if seconds is None else f"clean after {seconds:.0f} s"
        self.add_result(
            seconds is not None and seconds <= REPAIR_SECONDS, f"{label}: {text} (target {REPAIR_SECONDS} s)"
        )

    def list_p99s(self, start_time: float, end_time: float) -> dict[float, float]:
        return {at: p99 for at, p99 in self.p99_by_time.items() if start_time - 1 < at < end_time}

    def observe_failure(self, label: str, start_time: float, seconds: float) -> None:
        """Waits, and requires a p99 under 1 s from RECOVERY_SECONDS after start_time on."""
        time.sleep(max(start_time + seconds - time.time(), 0))
        end_time = time.time()

        def check_recovery() -> None:
            p99s = self.list_p99s(start_time, end_time - 1)
            slow_ends = [at + 1 - start_time for at, p99 in p99s.items() if p99 >= 1000]
            recovery = max(slow_ends, default=0)
            text = f"p99 under 1 s after {recovery:.1f} s (target {RECOVERY_SECONDS} s)"
            detail = f"{len(slow_ends)} slow seconds, the worst {max(p99s.values()):.0f} ms"
            self.add_result(recovery <= RECOVERY_SECONDS, f"{label}: {text}; {detail}")

        self.checks.append(check_recovery)

    def compare_p99(self, label: str, start_time: float, end_time: float, max_ratio: float) -> None:
        def check_ratio() -> None:
            p99s = self.list_p99s(start_time, end_time).values()
            during, before = statistics.mean(p99s), statistics.mean(self.list_p99s(*self.baseline).values())
            text = f"mean p99 {during:.0f} ms over {len(p99s)} s, {during / before:.2f} times {before:.0f} ms"
            self.add_result(during <= max_ratio * before, f"{label}: {text} (target {max_ratio})")

        self.checks.append(check_ratio)


def lose_zone(run: Run) -> None:
    start_time = run.log_event("zone 1 dies")
    run.cluster.kill_machines(run.cluster.list_zone(1))
    run.observe_failure("zone 1 lost", start_time, 2 * OBSERVATION_SECONDS)


def cut_off_zones(run: Run) -> None:
    for zone in ZONES:
        start_time = run.log_event(f"zone {zone} is cut off")
        run.cluster.isolate_zone(zone)
        run.observe_failure(f"zone {zone} cut off", start_time, run.options.outage_seconds if zone == 1 else 15)
        run.cluster.reconnect_zone(zone)
        return_time = run.log_event(f"zone {zone} returns")
        run.require_clean(f"zone {zone} back", return_time)
        run.observe_failure(f"zone {zone} back", return_time, 0)


def kill_machine(run: Run, machine: Machine) -> float:
    start_time = run.log_event(f"{machine.address} dies, with {', '.join(machine.processes)}")
    run.cluster.kill_machines([machine])
    return start_time


def select_machine(run: Run, zone: int, peers: list[Any]) -> Machine:
    """Returns the running machine of zone that has the most nodes in the shards and roles of peers."""
    duties = {(peer["role"], peer.get("shard")) for peer in peers if not peer.get("spare")}

    def count_duties(machine: Machine) -> tuple[bool, int]:
        own = {(node["role"], node.get("shard")) for node in list_nodes(run, machine) if not node.get("spare")}
        return any(shard for _, shard in own & duties), len(own & duties)

    return max((each for each in run.cluster.list_zone(zone) if not each.is_dead and each.index), key=count_duties)


def list_nodes(run: Run, machine: Machine) -> list[Any]:
    return [node for node in run.get_nodes() if node["host"] == machine.address]


def is_repairing(status: Any) -> bool:
    is_moving = any(group.get("joining") or group.get("incoming_slot_count") for group in status.get("groups", []))
    return is_moving or any(node.get("draining") or node.get("backfilling") for node in status["nodes"])


def lose_two_machines(run: Run) -> None:
    first = select_machine(run, 1, run.get_nodes())
    second = select_machine(run, 2, list_nodes(run, first))
    start_time = kill_machine(run, first)
    run.observe_failure("first machine", start_time, 10)
    if run.options.has_spares:
        run.require_clean("first machine", start_time)
    else:
        run.wait_until_clean(start_time)  # nodes without a substitute stay listed, so the second failure is the test
    if repair_times := [at for at, status in run.statuses if at > start_time + 10 and is_repairing(status)]:
        run.compare_p99("during the repair", repair_times[0] - 1, repair_times[-1] + 1, 1.5)
    run.observe_failure("second machine", kill_machine(run, second), 25)


def lose_group(run: Run) -> None:
    members = run.statuses[-1][1]["groups"][0]["members"]
    start_time = run.log_event(f"{', '.join(members)} die")
    for node in run.get_nodes():
        if node["name"] in members:
            run.cluster.kill_node(node)
    # A listing needs every slot.
    while (seconds := time.time() - start_time) < REPAIR_SECONDS:
        listing = run.cluster.start_cutlog("ls", "--timeout", "1s")
        if listing.communicate() and listing.returncode == 0:
            seconds = time.time() - start_time
            break
    run.add_result(seconds <= 60, f"the group's slots are readable after {seconds:.0f} s (target 60 s)")
    run.require_clean("group lost", start_time)


def replace_machines(run: Run) -> None:
    generator = random.Random(run.options.seed)
    for round_number in range(1, run.options.round_count + 1):
        machine = generator.choice([each for each in run.cluster.machines if each.processes and each.index])
        roles = [node["role"] for node in list_nodes(run, machine)]
        start_time = kill_machine(run, machine)
        run.cluster.add_spare_machine(machine.zone, roles)
        run.require_clean(f"machine {round_number}", start_time)
        run.observe_failure(f"machine {round_number}", start_time, run.options.round_seconds)


def flap_node(run: Run) -> None:
    def measure_byte_rate(action: Callable[[], None]) -> float:
        byte_count, start_time = run.cluster.count_server_bytes(), time.time()
        action()
        return (run.cluster.count_server_bytes() - byte_count) / (time.time() - start_time)

    def restart_repeatedly() -> None:
        for _ in range(run.options.round_count):
            run.cluster.kill_node(node)
            time.sleep(FLAP_SECONDS / 2)
            run.cluster.start_node(run.cluster.find_machine(node["host"]), node["name"])
            time.sleep(FLAP_SECONDS / 2)

    node = next(node for node in run.get_nodes() if node["role"] == run.options.flap_role and not node.get("spare"))
    before = measure_byte_rate(lambda: time.sleep(FLAP_SECONDS))
    start_time = run.log_event(f"{node['name']} flaps")
    during = measure_byte_rate(restart_repeatedly)
    run.compare_p99(f"{node['name']} flaps, all agents", start_time, time.time(), 1.2)
    run.add_result(during < 2 * before, f"bytes between servers: {during / 1e6:.2f} MB/s, from {before / 1e6:.2f} MB/s")
    run.require_clean("after the last start", time.time() - FLAP_SECONDS / 2)


def count_zone_reads(run: Run) -> None:
    def count_reads(is_local: bool) -> float:
        nodes = [node for node in run.get_nodes() if node["role"] == "indexer" and (node["zone"] == "1") == is_local]
        metrics = "".join(run.cluster.fetch_metrics(node["address"]) for node in nodes)
        return sum(map(float, re.findall(r'^cutlog_calls_total\{.*class="point.*\} (\S+)$', metrics, re.MULTILINE)))

    local, remote = -count_reads(True), -count_reads(False)
    time.sleep(30)
    local, remote = local + count_reads(True), remote + count_reads(False)
    share = remote / (local + remote)
    run.add_result(share < 0.05, f"{share:.1%} of {local + remote:.0f} point reads crossed zones (target 5%)")


SCENARIOS = {
    "zone-lost": lose_zone,
    "zone-cut-off": cut_off_zones,
    "machine": lose_two_machines,
    "group": lose_group,
    "churn": replace_machines,
    "flap": flap_node,
    "zone-reads": count_zone_reads,
}


def scale_count(options: argparse.Namespace, count: int, minimum: int = 1) -> int:
    return max(round(count * float(options.size)), minimum)


def run_under_load(run: Run, scenario: Callable[[Run], None]) -> None:
    cluster, options, records = run.cluster, run.options, run.cluster.directory / "records"
    flags: list[object] = ["bench", "--json", "--profile", "campaign", "--verify=false", "--burst-rate", 0]
    flags += ["--files", scale_count(options, 160_000), "--build-files", scale_count(options, 4000)]
    cluster.run_cutlog(*flags, "--agents", 20, "--duration", 0)
    os.sync()
    flags += ["--agents", scale_count(options, 320), "--rate", scale_count(options, 1600), "--followers", 2]
    bench = cluster.start_cutlog(*flags, "--duration", "1h", "--output-dir", records)
    try:
        assert bench.stderr is not None
        if not any(line.startswith("ready") for line in bench.stderr):
            raise RuntimeError(f"the benchmark ended before its load, with status {bench.wait()}")
        time.sleep(WARMUP_SECONDS + BASELINE_SECONDS)
        run.baseline = (time.time() - BASELINE_SECONDS, time.time() - 1)
        scenario(run)
    finally:
        bench.send_signal(signal.SIGINT)
        output, errors = bench.communicate()
    if not output:
        raise RuntimeError(f"the benchmark printed no report: {errors[-2000:]}")
    report = json.loads(output)
    start_time = datetime.fromisoformat(report["start_time"]).timestamp()
    run.p99_by_time = {start_time + each["start_s"]: each["outcome_ms"]["p99"] for each in report["per_second"]}
    for at, p99 in run.p99_by_time.items():
        if p99 >= 1000:
            busy_share = next((share for sampled, share in run.busy_shares.items() if sampled > at + 1), 0)
            print(f"{at - run.start_time:6.1f} s  p99 {p99:.0f} ms; the cores were {busy_share:.0%} busy")
    run.log_event(f"the cores were {statistics.median(run.busy_shares.values()):.0%} busy at the median")
    for check in run.checks:
        check()
    text = f"of {report['offered']} saves, {report['refused']} were refused and {report['unanswered']} unanswered"
    run.add_result(report["refused"] + report["unanswered"] == 0, f"{text} {report.get('first_error', '')}")
    verifier = cluster.start_cutlog("verify", records)
    verdict = "".join(verifier.communicate()).strip()
    run.add_result(verifier.returncode == 0, "the history verifies" if verifier.returncode == 0 else verdict[-2000:])


def measure_scenario(options: argparse.Namespace, name: str) -> list[tuple[bool, str]]:
    flags: list[object] = ["--gateways", 3, "--sequencers", 5, "--resolvers", 3, "--aggregators", 3]
    flags += ["--log-servers", 3 * scale_count(options, 2, 2), "--indexers", 3 * scale_count(options, 4, 2)]
    if options.has_spares:
        flags += [f"--spare-{role}=3" for role in ("log-servers", "sequencers", "indexers", "resolvers", "aggregators")]
    directory = Path(tempfile.mkdtemp(prefix=f"cutlog-{name}.", dir=os.environ.get("TMPDIR", "/var/tmp")))
    run = Run(ZoneCluster(options.binary, directory, scale_count(options, 4, 3), flags), options)
    run.cluster.environment["CUTLOG_ZONE"] = "1"
    poller = threading.Thread(target=run.poll_status)
    try:
        run.cluster.start(["--flush-latency", "4ms", "--disk-limit", options.disk_limit])
        poller.start()
        if run.wait_until_clean(time.time()) is None:
            raise RuntimeError("the new cluster's status is not clean")
        run_under_load(run, SCENARIOS[name])
    except RuntimeError as error:
        run.add_result(False, str(error))
    finally:
        run.is_finished.set()
        if poller.is_alive():
            poller.join()
        run.cluster.stop()
        if options.log_directory:
            shutil.rmtree(destination := options.log_directory / name, ignore_errors=True)
            destination.mkdir(parents=True)
            for log in directory.glob("*.log"):
                shutil.copy(log, destination)
        shutil.rmtree(directory)
    return run.results


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda name: Path(name).resolve())
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    default_size = len(os.sched_getaffinity(0)) / FULL_CORE_COUNT
    parser.add_argument("--size", type=float, default=default_size, help="default: cores / 32")
    parser.add_argument("--no-spares", dest="has_spares", action="store_false")
    parser.add_argument("--outage-seconds", type=int, default=300, help="zone-cut-off: the first zone's outage")
    parser.add_argument("--round-count", type=int, default=10, help="churn, flap: the number of failures")
    parser.add_argument("--round-seconds", type=int, default=120, help="churn: the time between failures")
    parser.add_argument("--flap-role", default="logserver")
    parser.add_argument("--seed", type=int, default=1, help="churn: selects the machines")
    parser.add_argument("--disk-limit", default="2GiB", help="for each node")
    parser.add_argument("--log-directory", type=Path, help="keeps the nodes' logs")
    parser.add_argument("--line-length", type=int, default=300, help="truncates each event")
    options = parser.parse_args()
    enter_sandbox()
    results = [(name, *result) for name in options.scenarios for result in measure_scenario(options, name)]
    for name, is_met, text in results:
        print(f"{'met   ' if is_met else 'MISSED'} {name}: {text}")
    return 0 if all(is_met for _, is_met, _ in results) else 1


if __name__ == "__main__":
    sys.exit(main())
