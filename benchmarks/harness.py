"""Options, fault injection, timing and checking. Prints one JSON line per run."""

import argparse
import json
import os
import random
import socket
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn, Protocol

import psutil

from workloads import Task, sequential


class Grid(Protocol):
    nodes: list[int]  # The top process of each live worker node.
    head: list[int]

    def add_node(self) -> None: ...
    def solve(self, root: Task) -> int: ...


def options(styles: list[str]) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser()
    parser.add_argument("jobs", nargs="+", help="binary|wide|skewed:LEAVES:LEAF_MS, or idle")
    parser.add_argument("--style", choices=styles, default="driver")
    parser.add_argument("--cores", type=int, default=16)
    parser.add_argument("--runs", type=int, default=1, help="runs of each job on one cluster")
    parser.add_argument(
        "--fault", choices=["none", "random", "root", "churn", "head"], default="none"
    )
    parser.add_argument("--fault-seed", type=int, default=1)
    parser.add_argument(
        "--seed", type=int, default=18, help="the default makes skewed:3000 exactly 40 deep"
    )
    parser.add_argument("--timeout", type=float, default=60)
    parser.add_argument("--memory-gb", type=float, default=32)
    return parser


def family(pid: int) -> list[psutil.Process]:
    top = psutil.Process(pid)
    return [top, *top.children(recursive=True)]


def kill(pid: int) -> None:
    for process in family(pid):
        with suppress(psutil.NoSuchProcess):
            process.kill()


def private_gb() -> float:
    """Unshared resident memory of this process and all that it started."""
    total = 0
    for process in family(os.getpid()):
        with suppress(psutil.NoSuchProcess):
            memory = process.memory_info()
            total += memory.rss - memory.shared
    return total / 1e9


def leaves_started(logs: Path) -> int:
    return sum(log.read_bytes().count(b"L") for log in logs.iterdir())


def nearest_root(logs: Path, nodes: list[int]) -> list[int]:
    depths = {
        int(log.name): [int(x) for x in log.read_text().split() if x != "L"]
        for log in logs.iterdir()
    }
    return sorted(nodes, key=lambda pid: min(depths.get(pid, []), default=sys.maxsize))


def measure(grid: Grid, root: Task, args: argparse.Namespace) -> dict[str, Any]:
    expected, logs, rng = sequential(root), Path(root.log_dir), random.Random(args.fault_seed)
    job: Future[tuple[int, float]] = Future()

    def solve() -> None:
        try:
            job.set_result((grid.solve(root), time.perf_counter()))
        except BaseException as error:  # noqa: BLE001 (the future carries it)
            job.set_exception(error)

    start = time.perf_counter()
    threading.Thread(target=solve, daemon=True).start()
    error, kills, peak, next_check = "", list[float](), 0.0, 0.0
    while not error and not wait([job], 0.1).done:
        now, victims = time.perf_counter() - start, list[int]()
        if now > next_check:
            peak, next_check = max(peak, private_gb()), now + 1
        if peak > args.memory_gb or now > args.timeout:
            error = "timeout" if now > args.timeout else "memory limit"
        elif args.fault == "churn":
            victims = rng.sample(grid.nodes, 1) if now > 3 * (len(kills) + 1) else []
        elif args.fault != "none" and not kills and leaves_started(logs) >= root.leaves // 2:
            pairs = {
                "random": rng.sample(grid.nodes, 2),
                "root": nearest_root(logs, grid.nodes)[:2],
            }
            victims = pairs.get(args.fault, grid.head)
        for pid in victims:
            print(f"killing {pid} at {now:.1f} s", file=sys.stderr, flush=True)
            kill(pid)
            kills.append(round(now, 1))
            grid.nodes = [node for node in grid.nodes if node != pid]
            if args.fault == "churn":
                grid.add_node()
    end = time.perf_counter()
    if not error and job.exception():
        error = f"{type(job.exception()).__name__}: {str(job.exception())[-300:]}"
    elif not error:
        answer, end = job.result()
        error = "" if answer == expected else "wrong answer"
    wall = end - start
    row: dict[str, Any] = {"ok": not error, "wall_s": round(wall, 3), "peak_gb": round(peak, 1)}
    if error:
        row["error"] = error
    else:
        row["tasks_per_s"] = round(
            (root.leaves + 1 if root.shape == "wide" else 2 * root.leaves - 1) / wall
        )
        row["efficiency"] = round(root.leaves * root.leaf_ms / 1000 / (args.cores * wall), 3)
    if root.log_dir:
        row |= {
            "kills_at_s": kills,
            "executions_per_leaf": round(leaves_started(logs) / root.leaves, 3),
        }
    return row


def idle(grid: Grid) -> dict[str, Any]:
    def pss_mb(pid: int) -> float:
        return float(sum(process.memory_full_info().pss for process in family(pid)) / 1e6)

    time.sleep(1)
    node_mb, head_mb, seconds = (
        statistics.mean(map(pss_mb, grid.nodes)),
        sum(map(pss_mb, grid.head)),
        [],
    )
    for seed in range(21):
        start = time.perf_counter()
        assert grid.solve(Task("binary", 1, 0, seed)) == seed
        seconds.append(time.perf_counter() - start)
        time.sleep(0.02)
    return {
        "ok": True,
        "node_pss_mb": round(node_mb),
        "head_pss_mb": round(head_mb),
        "first_ms": round(seconds[0] * 1000, 2),
        "median_ms": round(statistics.median(seconds) * 1000, 2),
    }


def require_isolation() -> None:
    if [name for _, name in socket.if_nameindex()] != ["lo"] or os.getppid() != 1:
        sys.exit("run this through isolated.sh, which also ends the cluster's processes")


def main(system: str, start: Callable[[], Grid], args: argparse.Namespace) -> NoReturn:
    require_isolation()
    results, sys.stdout = sys.stdout, sys.stderr  # Ray prints its warnings to stdout.
    grid = start()
    for job in args.jobs:
        for _ in range(args.runs):
            if job == "idle":
                row = idle(grid)
            else:
                shape, leaves, leaf_ms = job.split(":")
                logs = "" if args.fault == "none" else tempfile.mkdtemp()
                row = measure(
                    grid, Task(shape, int(leaves), float(leaf_ms), args.seed, 0, logs), args
                )
            labels = {"system": system, "style": args.style, "job": job, "fault": args.fault}
            print(json.dumps(labels | row), file=results, flush=True)
            if not row["ok"]:
                os._exit(3)
    os._exit(0)
