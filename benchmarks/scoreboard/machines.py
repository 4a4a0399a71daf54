"""Watches the processes of a local grid's peers."""

import json
import os
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

PAGE_MB = os.sysconf("SC_PAGE_SIZE") / 2**20


@dataclass(frozen=True)
class Process:
    pid: int
    parent: int
    resident_mb: float


def processes() -> list[Process]:
    found = []
    for file in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError, IndexError):  # It has just ended.
            fields = file.read_text().rsplit(")", 1)[1].split()
            found.append(Process(int(file.parent.name), int(fields[1]), int(fields[21]) * PAGE_MB))
    return found


class Machines:
    """Counts the processes that peers start from now on, if they live from one look to the next."""

    def __init__(self, grid: Path) -> None:
        self.peers = {peer["pid"] for peer in json.loads((grid / "peers.json").read_text())}
        self.seen: set[int] = set()
        self.most_mb = 0.0
        self.look()
        self.before = len(self.seen)

    def look(self) -> None:
        running = processes()
        children = defaultdict(list)
        for process in running:
            children[process.parent].append(process)

        def family(process: Process) -> list[Process]:
            return [process, *(it for child in children[process.pid] for it in family(child))]

        for machine in (family(it) for it in running if it.pid in self.peers):
            self.seen.update(it.pid for it in machine)
            self.most_mb = max(self.most_mb, sum(it.resident_mb for it in machine))

    def started(self) -> int:
        return len(self.seen) - self.before
