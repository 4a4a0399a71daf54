"""The TREE of Carry.java on Dask or Ray: leaves make arrays of longs, and joins add them up.
Each task runs once, and nothing is hashed, encrypted or written to a disk."""

import argparse
import json
import os
import sys
import time
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

import numpy

import harness
import task_bench
from workloads import burn

T = TypeVar("T")


def leaf(seed: int, ms: float, length: int) -> Any:
    burn(ms)
    return numpy.random.SFC64(seed).random_raw(length)


def add(left: Any, right: Any) -> Any:
    return left + right


def first(values: Any) -> int:
    return int(values[0])


class Tree(NamedTuple):
    leaves: int
    ms: float
    length: int
    seed: int

    def build(self, call: Callable[..., T]) -> T:
        def part(start: int, end: int) -> T:
            if end - start == 1:
                return call(leaf, self.seed + start, self.ms, self.length)
            middle = (start + end) // 2
            return call(add, part(start, middle), part(middle, end))

        return call(first, part(0, self.leaves))

    def answer(self) -> int:
        return int(self._replace(ms=0, length=1).build(lambda function, *rest: function(*rest)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=["dask", "ray"])
    for name in "leaves", "ms", "bytes":
        parser.add_argument(name, type=int)
    parser.add_argument("--cores", type=int, default=16)
    args = parser.parse_args()
    harness.require_isolation()
    results, sys.stdout = sys.stdout, sys.stderr
    solve: Any = {"dask": task_bench.on_dask, "ray": task_bench.on_ray}[args.system](args.cores)
    solve(Tree(2 * args.cores, args.ms, args.bytes // 8, args.leaves))  # Warms up.
    tree = Tree(args.leaves, args.ms, args.bytes // 8, 0)
    start = time.perf_counter()
    answer = solve(tree)
    seconds = round(time.perf_counter() - start, 2)
    row = {"system": args.system, "seconds": seconds, "ok": answer == tree.answer()}
    print(json.dumps(row), file=results, flush=True)
    os._exit(0)  # The end of isolated.sh ends the system's processes.


if __name__ == "__main__":
    import carry  # So that functions are pickled by name.

    carry.main()
