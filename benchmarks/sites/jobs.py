"""The jobs of Shapes.java, with their answers and costs, and the loads that are made of them."""

import math
import random
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import reduce

SHAPES = ("binary", "skewed", "wide", "heavy", "rounds", "stencil", "wave")
RESEARCHERS = 6
MIX_JOBS, MIX_LEAST_S, MIX_MOST_S, MIX_WITHIN_S = 266, 3, 500, 60

# Skews the mix's logarithmic sizes so that they add up to 20,500 s.
MIX_SKEW = 1.345


def mix(a: int, b: int) -> int:
    x = ((a ^ (a >> 29)) * 6364136223846793005 + b + 1) * 1442695040888963407 % 2**63
    return (x ^ (x >> 32)) >> 23


def fold(values: Iterable[int]) -> int:
    return reduce(mix, values, 0)


def cell(seed: int) -> int:
    return mix(seed, 1)


@dataclass(frozen=True)
class Job:
    shape: str
    width: int
    rows: int
    cell_ms: float
    seed: int
    researcher: int = 0
    due_s: float = 0

    def salt(self) -> int:
        return SHAPES.index(self.shape)

    def answer(self) -> int:
        state = self.seed + self.salt()
        if self.shape in ("binary", "skewed"):
            return self.branch(self.width, state)
        if self.shape in ("stencil", "wave"):
            return self.graph(state)
        for _ in range(self.rows):
            state = fold(cell(mix(state, x)) for x in range(self.width))
        return state

    def branch(self, leaves: int, seed: int) -> int:
        if leaves == 1:
            return cell(seed)
        light = max(1, leaves * (2 + seed % 34 if self.shape == "skewed" else 50) // 100)
        return fold([self.branch(light, mix(seed, 0)), self.branch(leaves - light, mix(seed, 1))])

    def graph(self, state: int) -> int:
        row = [mix(state, x) for x in range(self.width)]
        for t in range(self.rows):
            above, row = row, []
            for x in range(self.width):
                around = [above[x - 1], above[x], above[(x + 1) % self.width]]
                inputs = around if self.shape == "stencil" else [above[x], *row[-1:]]
                row.append(cell(mix(fold(inputs), t * self.width + x)))
        return fold(row)

    def lengths(self) -> list[int]:
        """Of the cells in a row, as multiples of the usual one."""
        if self.shape != "heavy":
            return [1] * self.width
        seeds = (mix(self.seed + self.salt(), x) for x in range(self.width))
        return [2 ** min(5, ((it & -it).bit_length() - 1) // 2) for it in seeds]

    def work_s(self) -> float:
        return sum(self.lengths()) * self.rows * self.cell_ms / 1000

    def path_s(self) -> float:
        """The critical path, and one check of its last cell."""
        cells = self.rows + (self.width - 1 if self.shape == "wave" else 0) + 1
        return cells * max(self.lengths()) * self.cell_ms / 1000


def sized(shape: str, work_s: float, draws: random.Random, due_s: float) -> Job:
    cell_ms = draws.choice([20, 50, 100, 200])
    cells = 1000 * work_s / cell_ms / (1.5 if shape == "heavy" else 1)
    rows = {"rounds": 8, "stencil": 8, "wave": min(20, math.isqrt(round(cells)))}.get(shape, 1)
    if shape == "wave" and cells > 60 * rows:
        cell_ms, cells = round(cell_ms * cells / (60 * rows)), 60 * rows
    width = max(2, round(cells / rows))
    seed, researcher = draws.getrandbits(40), draws.randrange(RESEARCHERS)
    return Job(shape, width, rows, cell_ms, seed, researcher, due_s)


def mixed(draws: random.Random, scale: float) -> list[Job]:
    count = round(MIX_JOBS * scale)
    ranks = (((index + 0.5) / count) ** MIX_SKEW for index in range(count))
    sizes = (MIX_LEAST_S * (MIX_MOST_S / MIX_LEAST_S) ** rank for rank in ranks)
    return [
        sized(SHAPES[index % len(SHAPES)], work_s, draws, draws.uniform(0, MIX_WITHIN_S))
        for index, work_s in enumerate(sizes)
    ]


def small(draws: random.Random, scale: float) -> list[Job]:
    """Five jobs a second, each of four cells of 50 ms."""
    return [
        Job("wide", 4, 1, 50, draws.getrandbits(40), index % RESEARCHERS, index / 5)
        for index in range(round(200 * scale))
    ]


def alone(
    shape: str, width: int, rows: int, ms: int
) -> Callable[[random.Random, float], list[Job]]:
    return lambda draws, scale: [Job(shape, round(width * scale), rows, ms, draws.getrandbits(40))]


# At a scale of 1, they are for 256 cores.
LOADS = {
    "tree": alone("binary", 131_072, 1, 50),
    "rounds": alone("rounds", 128, 20, 500),
    "stencil": alone("stencil", 128, 20, 500),
    "mix": mixed,
    "small": small,
}
