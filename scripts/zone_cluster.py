"""A cluster of three zones whose machines are network namespaces. It needs root, iproute2 and nftables."""

import json
import os
import ssl
import subprocess
import sys
import urllib.request
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import tomllib

ZONES = (1, 2, 3)
CLIENT_ZONE = 0
SANDBOX_VARIABLE = "CUTLOG_ZONE_SANDBOX"
# All traffic passes through the namespace of this process. Packets are dropped, so no peer sees a reset.
FILTER_RULES = """table ip faults {
    set isolated { type ipv4_addr; }
    set dead { type ipv4_addr; }
    chain forward {
        type filter hook forward priority 0;
        ip saddr @dead drop
        ip daddr @dead drop
        ip saddr @isolated ip daddr != @isolated drop
        ip daddr @isolated ip saddr != @isolated drop
    }
}"""


def run_command(*command: object, standard_input: str | None = None) -> None:
    subprocess.run(list(map(str, command)), input=standard_input, text=True, check=True)


def enter_sandbox() -> None:
    """Restarts this program in namespaces of its own, so it reaches no real network and leaves nothing behind."""
    if SANDBOX_VARIABLE not in os.environ:
        unshare = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], os.environ | {SANDBOX_VARIABLE: "1"})
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
    run_command("ip", "link", "set", "lo", "up")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    run_command("nft", "-f", "-", standard_input=FILTER_RULES)


@dataclass
class Machine:
    zone: int
    index: int
    processes: dict[str, subprocess.Popen[bytes]] = field(default_factory=dict)
    is_dead: bool = False

    @property
    def address(self) -> str:
        return f"10.{self.zone}.{self.index}.2"

    @property
    def namespace(self) -> str:
        return f"m{self.zone}-{self.index}"

    def wrap_command(self, command: Sequence[object]) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self.namespace}", *map(str, command)]

    def create_namespace(self) -> None:
        name, router = self.namespace, f"10.{self.zone}.{self.index}.1"
        outside = (
            f"netns add {name}\nlink add {name} up type veth peer eth0 netns {name}\naddr add {router}/30 dev {name}\n"
        )
        inside = (
            f"link set lo up\nlink set eth0 up\naddr add {self.address}/30 dev eth0\nroute add default via {router}\n"
        )
        run_command("ip", "-batch", "-", standard_input=outside)
        run_command(*self.wrap_command(["ip", "-batch", "-"]), standard_input=inside)


def edit_address_set(action: str, name: str, machines: Iterable[Machine]) -> None:
    run_command("nft", action, "element", "ip", "faults", name, "{", ",".join(each.address for each in machines), "}")


class ZoneCluster:
    """Each zone has one machine for its gateway, and machines_per_zone that share the other roles."""

    def __init__(self, binary: Path, directory: Path, machines_per_zone: int, init_flags: Sequence[object]) -> None:
        self.binary, self.directory, self.configuration = binary, directory, directory / "configuration"
        self.client = Machine(CLIENT_ZONE, 0)
        self.machines = [Machine(zone, index) for index in range(machines_per_zone + 1) for zone in ZONES]
        self.serve_flags: Sequence[object] = []
        self.environment = os.environ | {"CUTLOG_CACHE_DIR": str(directory / "cache")}
        for machine in [self.client, *self.machines]:
            machine.create_namespace()
        host_flags = []
        for machine in self.machines:
            roles = "gateway" if machine.index == 0 else "sequencer,indexer,resolver,aggregator,logserver"
            host_flags.append(f"--host={machine.address} zone={machine.zone} roles={roles}")
        archive = (directory / "archive").as_uri()
        self.run_cutlog("cluster", "init", self.configuration, "--archive", archive, *host_flags, *init_flags)
        self.planned_nodes = tomllib.loads((self.configuration / "cluster.toml").read_text())["node"]
        gateways = [f"https://{node['address']}" for node in self.planned_nodes if node["role"] == "gateway"]
        self.environment |= {
            "CUTLOG_SERVER": ",".join(gateways),
            "CUTLOG_CA_FILE": str(self.configuration / "ca.pem"),
            "CUTLOG_TOKEN": (self.configuration / "admin.token").read_text().strip(),
        }

    def start_cutlog(self, *arguments: object) -> subprocess.Popen[str]:
        command = self.client.wrap_command([self.binary, *arguments])
        return subprocess.Popen(
            command, env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )

    def run_cutlog(self, *arguments: object) -> str:
        process = self.start_cutlog(*arguments)
        output, errors = process.communicate()
        if process.returncode != 0:
            raise RuntimeError(f"cutlog {arguments[0]} exited with {process.returncode}: {(output + errors)[-2000:]}")
        return output

    def fetch_status(self) -> Any:
        output, errors = self.start_cutlog("status", "--json").communicate()
        return json.loads(output) if output else {"nodes": [], "problems": [errors.strip()]}

    def fetch_metrics(self, address: str) -> str:
        headers = {"Authorization": f"Bearer {self.environment['CUTLOG_TOKEN']}"}
        context = ssl.create_default_context(cafile=self.environment["CUTLOG_CA_FILE"])
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        with opener.open(urllib.request.Request(f"https://{address}/metrics", headers=headers), timeout=10) as response:
            return str(response.read().decode())

    def get_cluster_file(self, machine: Machine) -> Path:
        return self.configuration / "hosts" / machine.address / "cluster.toml"

    def find_machine(self, address: str) -> Machine:
        return next(machine for machine in self.machines if machine.address == address)

    def start(self, serve_flags: Sequence[object]) -> None:
        self.serve_flags = serve_flags
        for machine in self.machines:
            host_flags = ["--cluster", self.get_cluster_file(machine), "--data-dir", self.directory / machine.namespace]
            self.run_cutlog("cluster", "bootstrap", *host_flags)
        for node in self.planned_nodes:
            self.start_node(self.find_machine(node["host"]), node["name"])

    def start_node(self, machine: Machine, name: str) -> None:
        command = [self.binary, "serve", "--cluster", self.get_cluster_file(machine), "--node", name]
        command += ["--data-dir", self.directory / machine.namespace / name]
        with (self.directory / f"{name}.log").open("ab") as log:
            machine.processes[name] = subprocess.Popen(
                machine.wrap_command([*command, *self.serve_flags]),
                stdout=log,
                stderr=log,
                env={"GOMAXPROCS": "2", **os.environ},
            )

    def kill_node(self, node: Any) -> None:
        process = self.find_machine(node["host"]).processes.pop(node["name"])
        process.kill()
        process.wait()

    def kill_machines(self, machines: Sequence[Machine]) -> None:
        edit_address_set("add", "dead", machines)
        for machine in machines:
            machine.is_dead = True
            while machine.processes:
                self.kill_node({"host": machine.address, "name": next(iter(machine.processes))})

    def list_zone(self, zone: int) -> list[Machine]:
        return [machine for machine in self.machines if machine.zone == zone]

    def isolate_zone(self, zone: int) -> None:
        edit_address_set("add", "isolated", self.list_zone(zone))

    def reconnect_zone(self, zone: int) -> None:
        edit_address_set("delete", "isolated", self.list_zone(zone))

    def add_spare_machine(self, zone: int, roles: Sequence[str]) -> None:
        machine = Machine(zone, len(self.list_zone(zone)))
        machine.create_namespace()
        self.machines.append(machine)
        self.run_cutlog("cluster", "add-host", self.configuration, machine.address)
        for index, role in enumerate(roles):
            name, address = f"{role}-{machine.namespace}-{index}", f"{machine.address}:{7420 + index}"
            self.run_cutlog("node", "add", name, "--role", role, "--address", address, "--zone", zone, "--spare")
            self.start_node(machine, name)

    def count_server_bytes(self) -> int:
        """Returns the bytes that the servers' machines have sent, less those that the clients have received."""
        rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        return sum(-int(row[9]) if row[0] == self.client.namespace else int(row[1]) for row in rows if row[0] != "lo")

    def stop(self) -> None:
        self.kill_machines(self.machines)
        run_command("nft", "flush set ip faults dead; flush set ip faults isolated")
        for machine in [self.client, *self.machines]:
            run_command("ip", "link", "delete", machine.namespace)
            run_command("ip", "netns", "delete", machine.namespace)
