"""Task graphs in the patterns of Task Bench. TaskBench.java defines the same ones."""

from collections.abc import Callable, Iterable
from typing import NamedTuple, TypeVar

from workloads import burn, combine, mix

RADIX = 5
T = TypeVar("T")

# The columns that cell x of a row needs of the row before, for a width. Those outside it do not count.
NEEDS: dict[str, Callable[[int, int, int], Iterable[int]]] = {
    "trivial": lambda width, row, x: [],
    "no_comm": lambda width, row, x: [x],
    "stencil": lambda width, row, x: [x - 1, x, x + 1],
    "periodic": lambda width, row, x: [(x - 1) % width, x, (x + 1) % width],
    "sweep": lambda width, row, x: [x - 1, x],
    "tree": lambda width, row, x: [x // 2, x],
    "fft": lambda width, row, x: [
        x + side * 2 ** (row % max(1, (width - 1).bit_length())) for side in (-1, 0, 1)
    ],
    "all_to_all": lambda width, row, x: range(width),
    "nearest": lambda width, row, x: [x + i - RADIX // 2 for i in range(RADIX)],
    "spread": lambda width, row, x: [
        (x + i * width // RADIX + (row % 3 if i else 0)) % width for i in range(RADIX)
    ],
    "random": lambda width, row, x: [
        (mix(mix(row, x), i) >> 20) % width if i else x for i in range(RADIX)
    ],
}
PATTERNS = [*NEEDS, "rounds"]


def cell(ms: float, skew: float, ident: int, *inputs: int) -> int:
    return work(ms, skew, ident, combine(inputs))


def work(ms: float, skew: float, ident: int, state: int) -> int:
    value = mix(state, ident)
    burn(ms * (1 + skew * ((value >> 20) % 1001 / 500 - 1)))
    return value


def fold(*values: int) -> int:
    return combine(values)


class Graph(NamedTuple):
    pattern: str
    width: int
    rows: int
    ms: float
    skew: float  # A cell takes from 1 - skew to 1 + skew times ms, evenly.
    seed: int

    def width_of(self, row: int) -> int:
        return min(self.width, 1 << row) if self.pattern == "tree" else self.width

    def cells(self) -> int:
        return sum(map(self.width_of, range(self.rows)))

    def build(self, call: Callable[..., T]) -> T | int:
        """Gives each task to call(function, *arguments), whose results are arguments of later ones."""
        if self.pattern == "rounds":
            state: T | int = self.seed
            for _ in range(self.rows):
                state = call(
                    fold, *[call(work, self.ms, self.skew, x, state) for x in range(self.width)]
                )
            return state
        ends, above = list[T](), list[T]()
        for row in range(self.rows):
            cells = []
            for x in range(self.width_of(row)):
                needs = sorted(set(NEEDS[self.pattern](self.width, row, x)))
                inputs = [above[i] for i in needs if 0 <= i < len(above)]
                ident = self.seed + row * self.width + x
                cells.append(call(cell, self.ms, self.skew, ident, *inputs))
            if self.pattern == "trivial" or row == self.rows - 1:
                ends += cells
            above = cells
        return call(fold, *ends)

    def answer(self) -> int:
        return int(self._replace(ms=0).build(lambda function, *arguments: function(*arguments)))
