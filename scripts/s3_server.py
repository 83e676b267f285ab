"""A SeaweedFS server on loopback, for the benchmarks in this directory. It needs `weed` on the path."""

import json
import os
import socket
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from dev_cluster import HOST, fetch_url, find_free_port, wait_until

ACCESS_KEY, SECRET_KEY = "bench", "bench-secret"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY, "AWS_SESSION_TOKEN": ""}
# The filer's listings have Go's file modes.
DIRECTORY_MODE_BIT = 1 << 31


def format_archive_url(prefix: str, port: int) -> str:
    return f"s3://bench/{prefix}?endpoint=http://{HOST}:{port}"


@dataclass
class S3Server:
    ports: dict[str, int]

    def list_objects(self, prefix: str) -> dict[str, int]:
        """Returns the size of each object below prefix."""
        url = f"http://{HOST}:{self.ports['filer']}/buckets/bench/{prefix}/?limit=1000000"
        listing = json.loads(fetch_url(urllib.request.Request(url, headers={"Accept": "application/json"})))
        sizes: dict[str, int] = {}
        for entry in listing["Entries"] or ():
            key = entry["FullPath"].removeprefix("/buckets/bench/")
            sizes |= self.list_objects(key) if entry["Mode"] & DIRECTORY_MODE_BIT else {key: entry["FileSize"]}
        return sizes

    def vacuum_volumes(self) -> None:
        """Frees the space of deleted objects, which SeaweedFS otherwise does only every 15 minutes."""
        fetch_url(f"http://{HOST}:{self.ports['master']}/vol/vacuum?garbageThreshold=0.2")


@contextmanager
def run_s3_server(directory: Path) -> Iterator[S3Server]:
    directory.mkdir()
    identity = {
        "name": "bench",
        "actions": ["Admin"],
        "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}],
    }
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    ports = {service: find_free_port() for service in ("master", "volume", "filer", "s3")}
    command = ["weed", "-logdir=.", "server", "-dir=.", f"-ip={HOST}", f"-ip.bind={HOST}"]
    command += ["-master.telemetry=false", "-master.peers=none", "-filer", "-filer.localSocket=filer.sock"]
    # A vacuum pauses for 10 s after each batch of volumes.
    command += ["-master.maxParallelVacuumPerServer=32"]
    command += ["-master.volumeSizeLimitMB=128", "-volume.max=2000", "-volume.minFreeSpace=0"]
    command += [
        "-volume.preStopSeconds=0",
        "-s3",
        "-s3.config=s3.json",
        "-s3.localSocket=s3.sock",
        "-s3.port.iceberg=0",
    ]
    for service, port in ports.items():
        command += [f"-{service}.port={port}", f"-{service}.port.grpc={find_free_port()}"]
    with (directory / "weed.log").open("w") as log:
        process = subprocess.Popen(command, cwd=directory, env={**os.environ, **CREDENTIALS}, stdout=log, stderr=log)
    try:
        # The filer creates the bucket's directory, and the upload shows that a volume is ready.
        url = f"http://{HOST}:{ports['filer']}/buckets/bench/ready"
        upload = urllib.request.Request(url, bytes(1 << 20), method="PUT")
        wait_until(lambda: fetch_url(upload) and socket.create_connection((HOST, ports["s3"])))
        yield S3Server(ports)
    finally:
        process.terminate()
        process.wait()
