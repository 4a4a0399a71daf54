"""Runs task graphs on one system with ever shorter cells, checks each answer, and prints each
pattern's METG: the length of a cell at which the system reaches half of its ceiling."""

import argparse
import itertools
import json
import math
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import harness
import one_task
from graphs import PATTERNS, Graph

JOB = Path(__file__).with_name("TaskBench.java")
Solver = Callable[[Graph], int]


def on_quarry(cores: int, collusion: int) -> Solver:
    jar = one_task.QUARRY.parent / "target/builds/current/quarry.jar"
    plain = '. "$0/scripts/find-jdk" && "$JAVA_HOME/bin/java" -XX:-UsePerfData -cp "$1" "$2"'
    turns_per_ms = int(subprocess.check_output(["bash", "-c", plain, one_task.ROOT, jar, JOB]))
    grid = Path(tempfile.mkdtemp(), "grid")
    one_task.quarry("grid", "up", "--peers", str(cores), "--slots", "1", "--dir", grid)
    submit = one_task.submitter(grid / "researcher", JOB, collusion=collusion)

    def solve(graph: Graph) -> int:
        pattern, width, rows, ms, skew, seed = graph
        words = [pattern.upper(), width, rows, round(ms * turns_per_ms), skew, seed]
        return submit([str(word) for word in words])

    return solve


def on_dask(cores: int) -> Solver:
    import dask_tree

    options = argparse.Namespace(style="driver", saturation=math.inf, direct=True, cores=cores)
    client = dask_tree.DaskGrid(options).client

    def solve(graph: Graph) -> int:
        tasks: dict[Any, Any] = {}

        def add(*call: Any) -> Any:
            key = (f"cell{graph.seed}", len(tasks))
            tasks[key] = call
            return key

        return int(client.get(tasks, graph.build(add)))

    return solve


def on_ray(cores: int) -> Solver:
    import ray_tree

    ray_tree.RayGrid(argparse.Namespace(style="driver", single_node=False, cores=cores))
    return lambda graph: ray_tree.value_of(graph.build(ray_tree.call))


def metg(shares: dict[float, float]) -> str:
    """Interpolates, on a logarithmic scale, where the share of the ceiling first falls below half."""
    for (long, high), (short, low) in itertools.pairwise(shares.items()):
        if high >= 0.5 > low:
            return f"{short * (long / short) ** ((0.5 - low) / (high - low)):.1f}"
    return f"<{min(shares):g}" if min(shares.values()) >= 0.5 else f">{max(shares):g}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=["quarry-0", "quarry-1", "dask", "ray"])
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=PATTERNS)
    parser.add_argument("--ms", nargs="+", type=float, default=[128, 64, 32, 16, 8, 4, 2, 1])
    parser.add_argument("--cores", type=int, default=16)
    parser.add_argument("--width", type=int, default=32)
    parser.add_argument("--seconds", type=float, default=2, help="of a run at the ceiling")
    parser.add_argument("--max-cells", type=int, default=12_800)
    parser.add_argument("--skew", type=float, default=0, help="1: cells take 0 to 2 times --ms")
    args = parser.parse_args()
    harness.require_isolation()
    results, sys.stdout = sys.stdout, sys.stderr
    runs = 2 if args.system == "quarry-1" else 1
    starters = {"dask": on_dask, "ray": on_ray}
    solve = starters.get(args.system, lambda cores: on_quarry(cores, runs - 1))(args.cores)

    def share_of_ceiling(pattern: str, ms: float) -> float:
        cells = min(args.max_cells, 1000 * args.seconds * args.cores / (runs * ms))
        rows = max(2, round(cells / args.width))
        graph = Graph(pattern, args.width, rows, ms, args.skew, random.getrandbits(48))
        start = time.perf_counter()
        answer = solve(graph)
        seconds = time.perf_counter() - start
        if answer != graph.answer():
            sys.exit(f"{graph}: the answer {answer} is wrong")
        return round(runs * graph.cells() * ms / (1000 * args.cores * seconds), 3)

    share_of_ceiling("periodic", 16)  # Warms up.
    for pattern in args.patterns:
        shares = {}
        for ms in sorted(args.ms, reverse=True):
            shares[ms] = share_of_ceiling(pattern, ms)
            if shares[ms] < 0.5:
                break
        row = {"pattern": pattern, "metg_ms": metg(shares), "of_ceiling": shares}
        print(json.dumps(row), file=results, flush=True)
    os._exit(0)  # The end of isolated.sh ends the system's processes.


if __name__ == "__main__":
    main()
