"""Measures the HTTP side, on the cores that this process may use. It needs Linux.

campaign: a verified burst of the campaign, with Go clients, and with HTTP agents on gateways and behind proxies.
commands: `cat` and `put`, without and with a proxy.
python: the Python client's edits, on a gateway and through a proxy.
idle: the memory for each idle agent behind a proxy.
checkout: a checkout of the campaign's files, beside `cp -r`.
"""

import argparse
import json
import os
import random
import resource
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path

from bench_saves import (
    CORES,
    FULL_CORE_COUNT,
    LEAD_SECONDS,
    load_tree,
    print_phase,
    select_cores,
    start_bench,
    start_profile,
    wait_for_load,
)
from dev_cluster import Cluster, read_cpu_seconds, read_report, run_cluster

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "python"))
from cutlog import Client

AGENTS_PER_PROXY = 80
FILE_BYTES, EDIT_BYTES = 16384, 1000
SOURCE = b"".join(path.read_bytes() for path in sorted(Path(__file__).parent.parent.glob("internal/cli/*.go")))


@contextmanager
def run_proxies(cluster: Cluster, count: int) -> Iterator[tuple[Cluster, list[int]]]:
    """Yields the cluster as the proxies' clients see it, and the proxies' process IDs. count may be 0."""
    servers = [f"unix:{cluster.directory}/proxy-{index}" for index in range(count)]
    with ExitStack() as stack:
        process_ids = []
        for server in servers:
            arguments = ["proxy", "--debug", "--listen", server]
            proxy = stack.enter_context(cluster.start_command(select_cores(14, 30), arguments))
            stack.callback(proxy.terminate)
            if not (proxy.stdout and proxy.stdout.readline()):
                raise RuntimeError(f"the proxy did not start: {proxy.communicate()[1]}")
            process_ids.append(proxy.pid)
        overrides = {"CUTLOG_SERVER": ",".join(servers)} if servers else {}
        yield replace(cluster, environment=cluster.environment | overrides), process_ids


def sum_cpu_seconds(process_ids: Sequence[int]) -> float:
    return sum(map(read_cpu_seconds, process_ids))


def measure_burst(cluster: Cluster, route: str, flags: list[object], options: argparse.Namespace) -> None:
    agent_count, records = (round(320 * options.size), cluster.directory / f"records-{time.time_ns()}")
    flags = [*flags, "--agents", agent_count, "--rate", 5 * agent_count, "--burst-rate", 15 * agent_count]
    flags += ["--burst-start", f"{LEAD_SECONDS}s", "--burst-duration", f"{options.seconds}s", "--followers", 2]
    flags += ["--duration", f"{LEAD_SECONDS + options.seconds + 1}s", "--drain-timeout", "10s", "--workers", 2]
    flags += ["--reader-workers", 1, "--run-id", records.name, "--output-dir", records]
    proxy_count = max(round(agent_count / options.agents_per_proxy), 1) if route == "proxy" else 0
    with run_proxies(cluster, proxy_count) as (proxied, proxy_ids):
        flags += ["--interface", "go" if route == "go" else "http"]
        agents = start_bench(proxied, select_cores(14, 30), [*flags, "--worker-index", 0])
        readers = start_bench(proxied, select_cores(30, 32), [*flags, "--worker-index", 1])
        wait_for_load(agents)
        time.sleep(LEAD_SECONDS + 1)
        backup = cluster.start_command(select_cores(30, 32), ["backup", "--timeout", "30s"])
        start_time, start_cpu_seconds = time.monotonic(), sum_cpu_seconds(proxy_ids)
        print_profile = start_profile(cluster, options.profile_roles, proxy_ids or [agents.pid], options.seconds - 2)
        time.sleep(max(start_time + options.seconds - 2 - time.monotonic(), 0))
        proxy_cores = (sum_cpu_seconds(proxy_ids) - start_cpu_seconds) / (time.monotonic() - start_time)
        report = read_report(agents)
        read_report(readers)
        backup.communicate()
    cluster.verify_records(select_cores(14, 32), records)
    burst = report["phases"][1]
    rate = (burst["applied"] + burst["conflicts"]) / burst["seconds"]
    print_profile(rate)
    print(f"{route}: verified; {report['refused'] + report['unanswered']} saves failed;", end=" ")
    print(f"{proxy_count} proxies, {proxy_cores * 1e6 / rate:.0f} µs/save")
    print_phase(burst, rate)


def measure_campaign(options: argparse.Namespace) -> None:
    cluster_flags: list[object] = ["--tls", "--debug", "--flush-latency", "4ms"]
    cluster_flags += ["--resolvers", max(round(3 * options.size), 2), "--indexers", 2 * max(round(6 * options.size), 1)]
    cluster_flags += ["--log-servers", 3 * (options.shards or max(round(2 * options.size), 1))]
    flags: list[object] = ["--profile", "campaign", "--files", round(160_000 * options.size)]
    flags += ["--build-files", round(4000 * options.size)]
    with run_cluster(options.binary, select_cores(0, 14), cluster_flags, {"GOMAXPROCS": "2"}) as cluster:
        load_tree(cluster, [*flags, "--agents", 20])
        for route in options.routes:
            measure_burst(cluster, route, flags, options)


def edit_content(content: bytes | None) -> bytes:
    offset, source_offset = (random.randrange(FILE_BYTES - EDIT_BYTES), random.randrange(len(SOURCE) - FILE_BYTES))
    source = SOURCE[source_offset : source_offset + FILE_BYTES].decode("ascii", "ignore").encode()
    return content[:offset] + source[:EDIT_BYTES] + content[offset + EDIT_BYTES :] if content else source


def time_command(cluster: Cluster, command: Sequence[object], stdin: bytes = b"") -> tuple[float, float, bytes]:
    """Returns the command's wall seconds, its CPU seconds and its output."""
    before, start_time = (resource.getrusage(resource.RUSAGE_CHILDREN), time.perf_counter())
    output = subprocess.check_output(list(map(str, command)), env=cluster.environment, input=stdin)
    seconds, after = (time.perf_counter() - start_time, resource.getrusage(resource.RUSAGE_CHILDREN))
    return (seconds, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime, output)


def measure_commands(options: argparse.Namespace) -> None:
    with run_cluster(options.binary, CORES, ["--tls"], {}) as cluster, run_proxies(cluster, 1) as (proxied, _):
        samples: dict[str, list[tuple[float, float, bytes]]] = {}
        content, version = b"", 0
        for _ in range(100):
            samples.setdefault("version", []).append(time_command(cluster, [cluster.binary, "version"]))
            for route, target in {"direct": cluster, "proxy": proxied}.items():
                content = edit_content(content)
                put = time_command(target, [cluster.binary, "put", "a", "--json", "--base-version", version], content)
                cat = time_command(target, [cluster.binary, "cat", "a"])
                if cat[2] != content:
                    raise RuntimeError("cat did not print the content that put saved")
                version = json.loads(put[2])["position"]
                samples.setdefault(f"cat {route}", []).append(cat)
                samples.setdefault(f"put {route}", []).append(put)
        for name, values in samples.items():
            wall_ms = statistics.median(value[0] for value in values) * 1e3
            cpu_ms = statistics.median(value[1] for value in values) * 1e3
            print(f"{name}: median {wall_ms:.1f} ms, CPU {cpu_ms:.1f} ms")


def open_client(cluster: Cluster) -> Client:
    environment = cluster.environment
    return Client(
        environment["CUTLOG_SERVER"], token=environment["CUTLOG_TOKEN"], ca_file=environment["CUTLOG_CA_FILE"]
    )


def measure_python(options: argparse.Namespace) -> None:
    edit_count = 1000
    with run_cluster(options.binary, CORES, ["--tls"], {}) as cluster, run_proxies(cluster, 1) as (proxied, proxy_ids):
        for route, target, process_ids in [
            ("gateway", cluster, cluster.list_process_ids("gateway")),
            ("proxy", proxied, proxy_ids),
        ]:
            with open_client(target) as client:
                agent = client.open_agent(route)
                start_seconds, start_server_seconds = (time.process_time(), sum_cpu_seconds(process_ids))
                for index in range(edit_count):
                    agent.update(f"{route}/{index % 5}", edit_content)
                client_seconds = time.process_time() - start_seconds
                print(f"µs/edit: Python {client_seconds * 1e6 / edit_count:.0f}, {route}", end=" ")
                print(f"{(sum_cpu_seconds(process_ids) - start_server_seconds) * 1e6 / edit_count:.0f}")


def read_live_bytes(cluster: Cluster, server: str) -> int:
    """Returns the heap and the stacks of a node or a proxy, after a collection."""
    command = ["curl", "-sf", "--noproxy", "*"]
    if server.startswith("unix:"):
        command += ["--unix-socket", server.removeprefix("unix:")]
        server = "http://localhost"
    profile = time_command(cluster, [*command, f"{server}/debug/pprof/heap?gc=1&debug=1"])[2].decode()
    return sum(int(line.split()[3]) for line in profile.splitlines() if line.startswith(("# HeapAlloc", "# Stack =")))


def measure_idle(options: argparse.Namespace) -> None:
    agent_count = 4000
    with run_cluster(options.binary, CORES, ["--debug"], {}) as cluster, run_proxies(cluster, 1) as (proxied, _):
        proxy = proxied.environment["CUTLOG_SERVER"]
        servers = [*((node["role"], f"http://{node['address']}") for node in cluster.nodes), ("proxy", proxy)]
        with Client(proxy) as client, ThreadPoolExecutor(16) as pool, ExitStack() as connections:

            def save_once(index: int) -> None:
                client.open_agent(f"agent-{index}").update(f"file-{index}", lambda _: b"text")

            list(pool.map(save_once, range(agent_count)))  # the caches and pools grow
            before = [read_live_bytes(cluster, server) for _, server in servers]
            list(pool.map(save_once, range(agent_count, 2 * agent_count)))
            for _ in range(agent_count):
                connection = connections.enter_context(socket.socket(socket.AF_UNIX))
                connection.connect(proxy.removeprefix("unix:"))
                connection.sendall(b"GET /v1/files/file-0 HTTP/1.1\r\nHost: localhost\r\n\r\n")
                connection.recv(4096)
            totals: dict[str, float] = {}
            for (role, server), initial in zip(servers, before, strict=True):
                totals[role] = totals.get(role, 0) + (read_live_bytes(cluster, server) - initial) / agent_count
            print(f"bytes/agent: servers={sum(totals.values()) - totals['proxy']:.0f}", end=" ")
            print(*(f"{role}={byte_count:.0f}" for role, byte_count in totals.items()))


def measure_checkout(options: argparse.Namespace) -> None:
    with run_cluster(options.binary, select_cores(0, 16), ["--tls"], {}) as cluster:
        file_count, tree = options.files, cluster.directory / "tree"
        load_tree(
            cluster, ["--profile", "campaign", "--files", file_count, "--build-files", file_count, "--agents", 20]
        )
        for name, command in {
            "checkout": [cluster.binary, "checkout", tree],
            "cp -r": ["sh", "-c", 'mkdir "$1" && cp -r "$0"/* "$1" && sync -f "$1"', tree, cluster.directory / "copy"],
        }.items():
            seconds, cpu_seconds, _ = time_command(cluster, command)
            print(f"{name} of {file_count} files: {seconds:.1f} s, CPU {cpu_seconds:.1f} s")


def main() -> None:
    scenarios = {
        "campaign": measure_campaign,
        "commands": measure_commands,
        "python": measure_python,
        "idle": measure_idle,
        "checkout": measure_checkout,
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda name: Path(name).resolve())
    parser.add_argument("scenarios", choices=scenarios, nargs="+")
    parser.add_argument("--size", type=float, default=len(CORES) / FULL_CORE_COUNT, help="default: cores / 32")
    parser.add_argument("--seconds", type=int, default=12, help="length of the burst")
    parser.add_argument("--routes", nargs="+", choices=["go", "gateway", "proxy"], default=["go", "proxy"])
    parser.add_argument("--agents-per-proxy", type=int, default=AGENTS_PER_PROXY)
    parser.add_argument("--shards", type=int, help="default: 2 at size 1")
    parser.add_argument(
        "--profile-roles", nargs="+", default=[], help="roles to sample with perf; client is the proxies"
    )
    parser.add_argument("--files", type=int, default=50_000, help="size of the checkout")
    options = parser.parse_args()
    os.environ.pop("CUTLOG_SERVER", None)
    for name in options.scenarios:
        scenarios[name](options)


if __name__ == "__main__":
    main()
