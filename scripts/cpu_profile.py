"""Samples processes with perf, and attributes their CPU time to mechanisms and to the product's functions."""

import functools
import re
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

SAMPLE_FREQUENCY = 997
# The first pattern that matches any frame of a stack names its mechanism.
MECHANISMS = {
    "page_fault": r"^asm_exc_page_fault|^__x64_sys_madvise",
    "send": r"^tcp_sendmsg|^sock_write_iter",
    "receive": r"^tcp_recvmsg|^sock_read_iter",
    "file": r"^ext4_|^__x64_sys_(pread|pwrite|fdatasync|fsync|fallocate|openat|newfstat|statfs|sync_file)",
    "epoll": r"^__x64_sys_epoll",
    "futex_and_sleep": r"^__x64_sys_(futex|nanosleep|sched_yield)",
    "collector": r"^runtime\.(gcBgMarkWorker|gcAssist|bgsweep|bgscavenge|gcDrain|\(\*sweepLocked\))",
    "handshake": r"[hH]andshake",
    "scheduler": r"^runtime\.(schedule|findRunnable|sysmon|park_m|goexit0|wakep|goready|newproc|selectgo)",
    "stack_growth": r"^runtime\.(newstack|morestack)",
    "allocation": r"^runtime\.mallocgc",
    "sha256": r"sha256",
    "aes": r"aes/gcm",
    "compression": r"compress/(zstd|huff0|s2)",
    "other_kernel": r"^entry_SYSCALL|^asm_",
    "copy": r"^runtime\.mem(move|clr)",
    "other": r"",
}

# A stack lists its frames from the leaf to the root.
Stack = list[str]


def record_samples(path: Path, process_ids: Iterable[int], seconds: float) -> None:
    command = ["perf", "record", "-q", "-e", "cpu-clock", "-F", str(SAMPLE_FREQUENCY), "-g", "-o", str(path)]
    command += ["-p", ",".join(map(str, process_ids)), "--", "sleep", str(seconds)]
    subprocess.run(command, check=True, capture_output=True)


def read_stacks(path: Path) -> Iterator[tuple[int, Stack]]:
    """Yields each sample with its process ID."""
    command = ["perf", "script", "-i", str(path), "-F", "pid,ip,sym", "--no-inline"]
    for block in subprocess.check_output(command, text=True, errors="replace").split("\n\n"):
        header, *lines = block.strip("\n").split("\n")
        if lines:
            yield int(header), [line.strip().partition(" ")[2] for line in lines]


@functools.cache
def rank_frame(frame: str) -> int:
    return next(rank for rank, pattern in enumerate(MECHANISMS.values()) if re.search(pattern, frame))


@functools.cache
def shorten_symbol(symbol: str) -> str:
    name = re.sub(r"\[.*\]", "", symbol).rsplit("/", 1)[-1]
    return re.sub(r"\.(func|gowrap)[0-9.]*|\.abi0|\(\*\w+\)\.|-fm", "", name)


def format_profile(stacks: list[Stack], sample_weight: float, min_share: float = 0.01) -> str:
    """Returns the mechanisms and a call tree. Each sample counts as sample_weight."""
    mechanisms = Counter(list(MECHANISMS)[min(map(rank_frame, stack))] for stack in stacks)
    counts: Counter[tuple[str, ...]] = Counter()
    for stack in stacks:
        path = tuple(dict.fromkeys(shorten_symbol(frame) for frame in reversed(stack) if "/cutlog/" in frame))
        counts.update(path[:depth] or ("(runtime)",) for depth in range(1, max(len(path), 1) + 1))
    children = defaultdict(list)
    for path, count in counts.most_common():
        if count >= min_share * len(stacks):
            children[path[:-1]].append(path)

    def format_subtree(path: tuple[str, ...]) -> str:
        count = counts[path]
        while children[path] and counts[children[path][0]] > 0.9 * count:
            path = children[path][0]
        callees = " ".join(map(format_subtree, children[path]))
        return f"{path[-1]}={count * sample_weight:.0f}" + (f"({callees})" if callees else "")

    totals = " ".join(f"{name}={count * sample_weight:.0f}" for name, count in mechanisms.most_common())
    return "\n  ".join([f"{len(stacks) * sample_weight:.0f}: {totals}", *map(format_subtree, children[()])])
