"""Some of Probe.java's kinds, in Python."""

import functools
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from quarry.tasks import any_of, first_of, gather, task

TURNS_PER_MS = 1000


def mix(a: int, b: int) -> int:
    x = (a * 1000003 + b + 1) * 0x2545F4914F6CDD1D & (2**63 - 1)
    return x ^ (x >> 31)


def fold(values: Iterable[int]) -> int:
    return functools.reduce(mix, values, 7)


def work(ms: int) -> None:
    fold(range(ms * TURNS_PER_MS))


@task
async def tree(seed: int, size: int, ms: int) -> int:
    if size == 1:
        work(ms)
        return seed
    left = 1 + seed % (size - 1)
    return fold(await gather(tree(mix(seed, 0), left, ms), tree(mix(seed, 1), size - left, ms)))


@task
async def chain(seed: int, rounds: int, ms: int) -> object:
    if rounds == 0:
        return seed
    return chain(fold(await gather(tree(mix(seed, i), 1, ms) for i in range(3))), rounds - 1, ms)


@task
async def loses(seed: int, depth: int, ms: int) -> bool:
    if depth == 0:
        work(ms)
        return seed % 3 == 0
    return not await any_of(loses(mix(seed, i), depth - 1, ms) for i in range(3))


@task
async def candidate(seed: int, size: int, index: int, ms: int) -> int | None:
    work(ms)
    if seed % (3 * size) == 1:
        raise ValueError(f"at {index}")
    return None if seed % size else seed


@task
async def stripe(index: int, size: int, ms: int) -> int:
    work(ms)
    return int(np.frombuffer(Path("data.bin").read_bytes(), np.uint8)[index::size].sum())


@task
async def main(kind: str, seed: int, size: int, ms: int) -> object:
    if kind == "py-tree":
        return tree(seed, size, ms)
    if kind == "py-chain":
        return chain(seed, size, ms)
    if kind == "py-game":
        lost = await gather(loses(mix(seed, i), 3, ms) for i in range(size))
        return fold(int(not it) for it in lost)
    if kind == "py-first":
        found = await first_of(candidate(mix(seed, i), size, i, ms) for i in range(8 * size))
        return -1 if found is None else found
    return fold(await gather(stripe(i, size, ms) for i in range(size)))
