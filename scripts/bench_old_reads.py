"""Measures starts from a checkpoint, and reads that only the archive can serve, at two lengths of the history.

It needs Linux and 5 GB in TMPDIR or /var/tmp, and for s3 SeaweedFS's `weed` on the path.
"""

import argparse
import asyncio
import json
import os
import socket
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from dev_cluster import HOST, Cluster, create_temporary_directory, fetch_url, run_cluster_in, wait_until
from s3_server import CREDENTIALS, format_archive_url, run_s3_server

CORES = sorted(os.sched_getaffinity(0))
RARE_PATH = "rare/file"


def start_delay_proxy(target_port: int, delay: float) -> int:
    """Returns the port of a proxy that delays every byte of a request by delay seconds."""

    async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay: float) -> None:
        loop = asyncio.get_running_loop()
        try:
            while data := await reader.read(1 << 20):
                if delay:
                    loop.call_later(delay, writer.write, data)
                else:
                    writer.write(data)
                await writer.drain()
        except OSError:
            pass
        loop.call_later(delay, writer.close)

    async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        target_reader, target_writer = await asyncio.open_connection(HOST, target_port, limit=1 << 20)
        await asyncio.gather(copy_stream(reader, target_writer, delay), copy_stream(target_reader, writer, 0))

    async def serve_clients() -> None:
        await (await asyncio.start_server(serve_client, sock=listener, limit=1 << 20)).serve_forever()

    listener = socket.create_server((HOST, 0), backlog=1024)
    threading.Thread(target=lambda: asyncio.run(serve_clients()), daemon=True).start()
    return int(listener.getsockname()[1])


def count_lines(cluster: Cluster, target: str) -> int:
    lines = [json.loads(line) for line in cluster.fetch_bytes(target).splitlines()]
    if lines and "error" in lines[-1]:
        raise OSError(f"{target}: {lines[-1]}")
    return sum("path" in line or "files" in line for line in lines)


def count_archive_reads(cluster: Cluster) -> float:
    indexers = [node for node in cluster.nodes if node["role"] == "indexer"]
    lines = [line for node in indexers for line in fetch_url(f"http://{node['address']}/metrics").splitlines()]
    return sum(float(line.split()[1]) for line in lines if line.startswith(b"cutlog_indexer_archive_reads_total"))


def measure_read(cluster: Cluster, read: Callable[[], int], minimum: int) -> float:
    """Returns the seconds of a read that needs the archive, and returns at least minimum."""
    read_count, start = count_archive_reads(cluster), time.monotonic()
    result, duration = read(), time.monotonic() - start
    if result < minimum or count_archive_reads(cluster) == read_count:
        raise ValueError(f"a read returned {result}, expected at least {minimum}, or did not need the archive")
    return duration


def measure_reads(cluster: Cluster, file_count: int, first_position: int) -> dict[str, float]:
    """Each read is the first of its kind on emptied indexers."""
    cluster.run_command(CORES, ["backup"])
    head = cluster.fetch_json("head")["position"]
    positions = [first_position + (head - first_position) * tenths // 10 for tenths in (1, 3, 5, 7)]
    saved = cluster.fetch_json(f"history/{positions[0]}")
    busy_path = saved["files"][0]["path"]
    figures = {"positions": head, "emptied resolvers serve": cluster.measure_recovery(CORES, "resolver", RARE_PATH)}
    figures["emptied indexers serve"] = cluster.measure_recovery(CORES, "indexer", RARE_PATH)
    wait_until(lambda: not cluster.fetch_json("status")["problems"])
    receipt = f"agents/{saved['agent'].replace('/', '%2F')}/changes/{saved['sequence']}"
    reads: dict[str, tuple[Callable[[], int], int]] = {
        "receipt": (lambda: int(cluster.fetch_json(receipt)["position"]), positions[0]),
        "log of a path with one change": (lambda: count_lines(cluster, f"history?path={RARE_PATH}"), 1),
        "log of an edited path, up to 100 changes": (
            lambda: count_lines(cluster, f"history?path={busy_path}&limit=100"),
            1,
        ),
        "diff of 1,000 positions": (
            lambda: count_lines(cluster, f"diff?from={positions[1]}&to={positions[1] + 1000}"),
            1,
        ),
        "diff of 40% of the history": (lambda: count_lines(cluster, f"diff?from={positions[0]}&to={positions[2]}"), 1),
        f"build of {file_count} files": (
            lambda: len(cluster.fetch_bytes(f"archive?at={positions[3]}&prefix=bench")) // 1024,
            file_count,
        ),
    }
    return figures | {name: measure_read(cluster, *read) for name, read in reads.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda name: Path(name).absolute())
    parser.add_argument("--storage", choices=("directory", "s3"), default="directory")
    parser.add_argument("--latency-ms", type=float, default=0, help="added to each request to S3")
    parser.add_argument("--files", type=int, default=50_000)
    parser.add_argument("--rate", type=int, default=10_000, help="saves per second")
    parser.add_argument("--changes", type=int, default=100_000, help="length of the shorter history")
    options = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(create_temporary_directory()))
        archive_url = f"file://{directory}/archive"
        if options.storage == "s3":
            port = stack.enter_context(run_s3_server(directory / "s3")).ports["s3"]
            if options.latency_ms:
                port = start_delay_proxy(port, options.latency_ms / 1000)
            archive_url = format_archive_url("archive", port)
        flags = ["--resolvers", "2", "--disk-limit", "400MiB", "--archive", archive_url]
        environment = {**os.environ, **CREDENTIALS}
        cluster = stack.enter_context(run_cluster_in(directory, options.binary, CORES, flags, environment))
        cluster.run_command(CORES, ["put", RARE_PATH], "saved once")
        load = [
            "bench",
            "--verify=false",
            "--agents",
            "200",
            "--files",
            str(options.files),
            "--rate",
            str(options.rate),
        ]
        load += ["--preload-file-size", "4096", "--file-size", "1024"]
        cluster.run_command(CORES, [*load, "--duration", "0"])
        first_position, columns = cluster.fetch_json("head")["position"], []
        for change_count in (options.changes, 9 * options.changes):
            cluster.run_command(CORES, [*load, "--duration", f"{change_count / options.rate}s"])
            columns.append(measure_reads(cluster, options.files, first_position))
    print(f"storage {options.storage}, latency {options.latency_ms} ms, {len(CORES)} cores; times in seconds")
    for name in columns[0]:
        print(f"{name:42}", *[f"{column[name]:10.{0 if name == 'positions' else 2}f}" for column in columns])


if __name__ == "__main__":
    main()
