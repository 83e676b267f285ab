"""Measures starts from a checkpoint, and reads that only the archive can serve, at two lengths of the history.

It needs Linux and 5 GB in TMPDIR or /var/tmp, and for s3 SeaweedFS's `weed` on the path.
"""

import argparse
import asyncio
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

HOST = "127.0.0.1"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "bench", "AWS_SECRET_ACCESS_KEY": "bench-secret"}
ENVIRONMENT = {**os.environ, **CREDENTIALS, "AWS_SESSION_TOKEN": ""}
RARE_PATH = "rare/file"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def find_free_port() -> int:
    with socket.create_server((HOST, 0)) as listener:
        return int(listener.getsockname()[1])


def wait_until(is_done: Callable[[], object], timeout: float = 120) -> None:
    deadline = time.monotonic() + timeout
    while True:
        try:
            if is_done():
                return
        except (OSError, subprocess.CalledProcessError):
            if time.monotonic() > deadline:
                raise
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was false for {timeout} s")
        time.sleep(0.05)


@contextmanager
def run_process(command: list[str], directory: Path) -> Iterator[None]:
    with (directory / "processes.log").open("a") as log:
        process = subprocess.Popen(command, cwd=directory, env=ENVIRONMENT, stdout=log, stderr=log)
        try:
            yield
        finally:
            process.terminate()
            process.wait()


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


def start_s3(stack: ExitStack, directory: Path, delay: float) -> str:
    """Returns the URL of an archive in a new SeaweedFS."""
    keys = {"accessKey": CREDENTIALS["AWS_ACCESS_KEY_ID"], "secretKey": CREDENTIALS["AWS_SECRET_ACCESS_KEY"]}
    (directory / "s3.json").write_text(
        json.dumps({"identities": [{"name": "bench", "actions": ["Admin"], "credentials": [keys]}]})
    )
    ports = {service: find_free_port() for service in ("master", "volume", "filer", "s3")}
    command = ["weed", "-logdir=.", "server", "-dir=.", f"-ip={HOST}", f"-ip.bind={HOST}"]
    command += ["-master.telemetry=false", "-master.peers=none", "-filer", "-filer.localSocket=filer.sock"]
    command += ["-volume.max=100", "-volume.minFreeSpace=0", "-volume.preStopSeconds=0"]
    command += ["-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0"]
    for service, port in ports.items():
        command += [f"-{service}.port={port}", f"-{service}.port.grpc={find_free_port()}"]
    stack.enter_context(run_process(command, directory))
    # The filer creates the bucket's directory, and the upload shows that a volume is ready.
    upload = urllib.request.Request(f"http://{HOST}:{ports['filer']}/buckets/bench/ready", bytes(1 << 20), method="PUT")
    wait_until(lambda: OPENER.open(upload) and socket.create_connection((HOST, ports["s3"])))
    port = start_delay_proxy(ports["s3"], delay) if delay else ports["s3"]
    return f"s3://bench/archive?endpoint=http://{HOST}:{port}"


class Cluster:
    def __init__(self, stack: ExitStack, binary: str, directory: Path, archive_url: str) -> None:
        self.stack, self.binary, self.directory = stack, binary, directory
        address = f"{HOST}:{find_free_port()}"
        self.url = f"http://{address}"
        flags = ["--listen", address, "--resolvers", "2", "--disk-limit", "400MiB", "--archive", archive_url]
        stack.enter_context(run_process([binary, "dev", "--data-dir", "cluster", *flags], directory))
        wait_until(lambda: self.read_json("head"))
        self.nodes: list[dict[str, Any]] = json.loads((directory / "cluster/nodes.json").read_text())
        self.process_ids = {node["name"]: node["pid"] for node in self.nodes}

    def run_command(self, *arguments: str, text: str = "") -> None:
        environment = {**ENVIRONMENT, "CUTLOG_SERVER": self.url}
        subprocess.run(
            [self.binary, *arguments], env=environment, input=text, text=True, check=True, stdout=subprocess.DEVNULL
        )

    def read_bytes(self, target: str) -> bytes:
        with OPENER.open(f"{self.url}/v1/{target}", timeout=120) as response:
            return bytes(response.read())

    def read_json(self, target: str) -> Any:
        return json.loads(self.read_bytes(target))

    def count_lines(self, target: str) -> int:
        lines = [json.loads(line) for line in self.read_bytes(target).splitlines()]
        if lines and "error" in lines[-1]:
            raise OSError(f"{target}: {lines[-1]}")
        return sum("path" in line or "files" in line for line in lines)

    def empty_nodes(self, role: str) -> float:
        """Restarts all nodes of role without their data. Returns the seconds until a save and a read have succeeded."""
        nodes, head = [node for node in self.nodes if node["role"] == role], self.read_json("head")["position"]
        for node in nodes:
            os.kill(self.process_ids[node["name"]], signal.SIGKILL)
        time.sleep(0.5)
        for node in nodes:
            for name in ("slots", "resolver"):
                shutil.rmtree(Path(node["data_dir"]) / name, ignore_errors=True)
        start = time.monotonic()
        for node in nodes:
            with open(node["log_file"], "a") as log:
                process = subprocess.Popen(node["command"], env=ENVIRONMENT, stdout=log, stderr=log)
            self.stack.callback(process.wait)
            self.stack.callback(process.kill)
            self.process_ids[node["name"]] = process.pid
        self.run_command("put", "--timeout", "2m", f"probe/{head}", text="probe")
        wait_until(lambda: self.read_bytes(f"files/probe/{head}") and self.read_bytes(f"files/{RARE_PATH}"))
        return time.monotonic() - start

    def count_archive_reads(self) -> float:
        indexers = [node for node in self.nodes if node["role"] == "indexer"]
        lines = [line for node in indexers for line in OPENER.open(f"http://{node['address']}/metrics")]
        return sum(float(line.split()[1]) for line in lines if line.startswith(b"cutlog_indexer_archive_reads_total"))

    def measure_read(self, read: Callable[[], int], minimum: int) -> float:
        """Returns the seconds of a read that needs the archive, and returns at least minimum."""
        read_count, start = self.count_archive_reads(), time.monotonic()
        result, duration = read(), time.monotonic() - start
        if result < minimum or self.count_archive_reads() == read_count:
            raise ValueError(f"a read returned {result}, expected at least {minimum}, or did not need the archive")
        return duration


def measure_reads(cluster: Cluster, file_count: int, first_position: int) -> dict[str, float]:
    """Each read is the first of its kind on emptied indexers."""
    cluster.run_command("backup")
    head = cluster.read_json("head")["position"]
    positions = [first_position + (head - first_position) * tenths // 10 for tenths in (1, 3, 5, 7)]
    saved = cluster.read_json(f"history/{positions[0]}")
    busy_path = saved["files"][0]["path"]
    figures = {"positions": head, "emptied resolvers serve": cluster.empty_nodes("resolver")}
    figures["emptied indexers serve"] = cluster.empty_nodes("indexer")
    wait_until(lambda: not cluster.read_json("status")["problems"])
    receipt = f"agents/{saved['agent'].replace('/', '%2F')}/changes/{saved['sequence']}"
    reads: dict[str, tuple[Callable[[], int], int]] = {
        "receipt": (lambda: int(cluster.read_json(receipt)["position"]), positions[0]),
        "log of a path with one change": (lambda: cluster.count_lines(f"history?path={RARE_PATH}"), 1),
        "log of an edited path, up to 100 changes": (
            lambda: cluster.count_lines(f"history?path={busy_path}&limit=100"),
            1,
        ),
        "diff of 1,000 positions": (
            lambda: cluster.count_lines(f"diff?from={positions[1]}&to={positions[1] + 1000}"),
            1,
        ),
        "diff of 40% of the history": (lambda: cluster.count_lines(f"diff?from={positions[0]}&to={positions[2]}"), 1),
        f"build of {file_count} files": (
            lambda: len(cluster.read_bytes(f"archive?at={positions[3]}&prefix=bench")) // 1024,
            file_count,
        ),
    }
    return figures | {name: cluster.measure_read(*read) for name, read in reads.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("--storage", choices=("directory", "s3"), default="directory")
    parser.add_argument("--latency-ms", type=float, default=0, help="added to each request to S3")
    parser.add_argument("--files", type=int, default=50_000)
    parser.add_argument("--rate", type=int, default=10_000, help="saves per second")
    parser.add_argument("--changes", type=int, default=100_000, help="length of the shorter history")
    options = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp"))))
        is_s3 = options.storage == "s3"
        archive_url = start_s3(stack, directory, options.latency_ms / 1000) if is_s3 else f"file://{directory}/archive"
        cluster = Cluster(stack, options.binary, directory, archive_url)
        cluster.run_command("put", RARE_PATH, text="saved once")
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
        cluster.run_command(*load, "--duration", "0")
        first_position, columns = cluster.read_json("head")["position"], []
        for change_count in (options.changes, 9 * options.changes):
            cluster.run_command(*load, "--duration", f"{change_count / options.rate}s")
            columns.append(measure_reads(cluster, options.files, first_position))
    core_count = len(os.sched_getaffinity(0))
    print(f"storage {options.storage}, latency {options.latency_ms} ms, {core_count} cores; times in seconds")
    for name in columns[0]:
        print(f"{name:42}", *[f"{column[name]:10.{0 if name == 'positions' else 2}f}" for column in columns])


if __name__ == "__main__":
    main()
