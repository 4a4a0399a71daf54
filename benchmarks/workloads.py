"""Task trees shared by every system. A task learns its children only by running."""

import hashlib
import os
import time
from collections.abc import Iterable
from typing import NamedTuple

MASK = (1 << 63) - 1
_BLOCK = bytes(16384)  # Large enough for hashlib to release the GIL.


class Task(NamedTuple):
    shape: str  # "binary", "wide" or "skewed"
    leaves: int
    leaf_ms: float
    ident: int  # The root's is the seed.
    depth: int = 0
    log_dir: str = ""  # If set, every execution appends a line here.


def mix(a: int, b: int) -> int:
    x = ((a ^ (a >> 29)) * 6364136223846793005 + b + 1) & MASK
    return ((x ^ (x >> 32)) * 1442695040888963407) & MASK


def combine(values: Iterable[int]) -> int:
    """Order-sensitive, so a lost, repeated or misplaced result changes the answer."""
    total = 0
    for value in values:
        total = mix(total, value)
    return total


def children(task: Task) -> list[Task]:
    shape, leaves, leaf_ms, ident, depth, log_dir = task
    if shape == "wide":
        sizes = [1] * leaves
    else:
        percent = 50 if shape == "binary" else 2 + (ident >> 20) % 34
        light = max(1, leaves * percent // 100)
        sizes = [light, leaves - light]
    return [Task(shape, n, leaf_ms, mix(ident, i), depth + 1, log_dir) for i, n in enumerate(sizes)]


def step(task: Task, node_pid: int) -> int | list[Task]:
    """Runs one task: a leaf burns thread CPU time and returns a value, others return children."""
    if task.log_dir:
        with open(os.path.join(task.log_dir, str(node_pid)), "ab", buffering=0) as log:
            log.write(b"L\n" if task.leaves == 1 else b"%d\n" % task.depth)
    if task.leaves > 1:
        return children(task)
    burn(task.leaf_ms)
    return task.ident


def burn(ms: float) -> None:
    end = time.thread_time() + ms / 1000
    while time.thread_time() < end:
        hashlib.sha256(_BLOCK)


def sequential(task: Task) -> int:
    return task.ident if task.leaves == 1 else combine(map(sequential, children(task)))


def height(task: Task) -> int:
    return 0 if task.leaves == 1 else 1 + max(map(height, children(task)))


class Join:
    """A waiting parent kept in the submitting process, for the "driver" style."""

    def __init__(self, size: int, parent: "Slot | None" = None) -> None:
        self.values, self.missing, self.parent = [0] * size, size, parent

    def accept(self, index: int, outcome: int | list[Task]) -> "list[tuple[Task, Slot]]":
        """Takes one child's outcome and returns the tasks that it made ready."""
        if isinstance(outcome, list):
            join = Join(len(outcome), (self, index))
            return [(child, (join, i)) for i, child in enumerate(outcome)]
        self.values[index] = outcome
        self.missing -= 1
        if not self.missing and self.parent:
            self.parent[0].accept(self.parent[1], combine(self.values))
        return []


Slot = tuple[Join, int]
