"""Saves and runs jobs with inputs on a new grid, checks each answer, and prints a JSON line each.

shards:FILES:BYTES[:python]   one task for each file, through the command or the Python client
kmeans:bin|csv                20 rounds over 126 MB, against `quarry run` on one core
carry:LEAVES:MS:BYTES         the TREE of Carry.java, with new values in each run
"""

import argparse
import array
import contextlib
import json
import os
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from one_task import QUARRY, quarry

JOBS = Path(__file__).resolve().parent / "inputs"
POINTS = 1_500_000


def processes_of(grid: Path) -> dict[str, dict[str, dict[str, str]]]:
    """The kernel's status of each peer and each worker."""
    processes = {}
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            lines = (folder / "status").read_text().splitlines()
            status = dict(line.split(":", 1) for line in lines)
            processes[folder.name] = (folder / "cmdline").read_text(), status
        except OSError:
            continue
    peers = {pid for pid, (command, _) in processes.items() if str(grid) in command}
    workers = {
        pid
        for pid, (command, status) in processes.items()
        if status["PPid"].strip() in peers and "worker.Worker" in command
    }
    return {
        name: {pid: processes[pid][1] for pid in pids}
        for name, pids in (("peer", peers), ("worker", workers))
    }


def peak_mb(grid: Path) -> dict[str, int]:
    """The most resident memory that any peer, and any worker, has had so far."""
    return {
        f"{name}_mb": max(int(status["VmHWM"].split()[0]) >> 10 for status in some.values())
        for name, some in processes_of(grid).items()
    }


def used(grid: Path) -> dict[str, float]:
    """CPU seconds so far, and the MB that anything on this machine has sent over loopback."""
    totals = {"sent_mb": int(Path("/sys/class/net/lo/statistics/tx_bytes").read_text()) / 1e6}
    for name, pids in processes_of(grid).items():
        stats = [Path("/proc", pid, "stat").read_text().split() for pid in pids]
        ticks = sum(int(stat[13]) + int(stat[14]) for stat in stats)
        totals[f"{name}_cpu_s"] = ticks / os.sysconf("SC_CLK_TCK")
    return totals


def stored_mb(grid: Path) -> int:
    """Files are renamed as they are synced, so a few may be missed."""
    total = 0
    for file in grid.glob("**/payloads/*"):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total // 10**6


def run(grid: Path, job: str, data: list[Path], args: list[str], via: str) -> tuple[Any, Any]:
    profile = grid / "researcher"
    before = used(grid)
    start = time.perf_counter()
    if via == "python":
        sys.path.insert(0, str(QUARRY.parent / "python/src"))
        name = __import__("quarry").Client(profile).submit(JOBS / job, *args, inputs=data).id
    else:
        inputs = [f"--input={path}" for path in data]
        name = quarry("submit", "--detach", "--profile", profile, *inputs, JOBS / job, "--", *args)
    saved = time.perf_counter()
    end = json.loads(quarry("result", "--wait", "--json", "--profile", profile, name.strip()))
    row = {"saved_s": round(saved - start, 2), "ran_s": round(time.perf_counter() - saved, 2)}
    row |= {name: round(total - before[name], 1) for name, total in used(grid).items()}
    return end["value"], row | peak_mb(grid) | {"stored_mb": stored_mb(grid)}


def shards(folder: Path, files: int, size: int) -> int:
    answer = 0
    for number in range(files):
        data = os.urandom(size)
        (folder / f"{number:06}").write_bytes(data)
        answer += data[-1]
    return answer


def points(file: Path) -> None:
    draw = random.Random(2)
    centres = [[draw.uniform(-5, 5) for _ in range(10)] for _ in range(8)]
    rows = ([draw.gauss(mean, 2.5) for mean in draw.choice(centres)] for _ in range(POINTS))
    if file.suffix == ".csv":
        file.write_text("".join(",".join(f"{x:.5f}" for x in row) + "\n" for row in rows))
    else:
        doubles = array.array("d", (x for row in rows for x in row))
        doubles.extend(doubles[: len(doubles) // 20])
        doubles.byteswap()
        file.write_bytes(doubles.tobytes())


def carry(grid: Path, case: str, runs: int) -> None:
    _, leaves, ms, size = case.split(":")
    job = "../Carry.java"
    expected = json.loads(quarry("run", JOBS / job, "--", "TREE", leaves, ms, "8"))
    for number in range(runs):
        # Another length changes no answer, but it moves the borders between payloads.
        value, row = run(grid, job, [], ["TREE", leaves, ms, str(int(size) + 4096 * number)], "")
        assert value == expected, "wrong answer"
        print(json.dumps({"case": case} | row, separators=(",", ":")), flush=True)


def measure(grid: Path, data: Path, case: str, runs: int) -> None:
    kind, *words = case.split(":")
    extra = {}
    if kind == "carry":
        carry(grid, case, runs)
        return
    if kind == "shards":
        job, args, via = "Shards.java", ["10"], (*words[2:], "command")[0]
        expected: Any = shards(data, int(words[0]), int(words[1]))
    else:
        job, args, via = "KMeans.java", [f"points.{words[0]}", "8", "20", "32"], "command"
        points(data / args[0])
        start = time.perf_counter()
        expected = json.loads(quarry("run", "--input", data, JOBS / job, "--", *args))
        extra = {"one_core_s": round(time.perf_counter() - start, 2)}
    files = sorted(data.iterdir())
    for _ in range(runs):
        # Release 0.3.0 takes no folder.
        value, row = run(grid, job, files if len(files) <= 256 else [data], args, via)
        assert value == expected, "wrong answer"
        print(json.dumps({"case": case} | extra | row, separators=(",", ":")), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--peers", default="16")
    parser.add_argument("--runs", type=int, default=2, help="later runs find their inputs saved")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        grid, data = Path(scratch, "grid"), Path(scratch, "data")
        quarry("grid", "up", "--peers", options.peers, "--dir", grid)
        try:
            for case in options.cases:
                data.mkdir()
                measure(grid, data, case, options.runs)
                shutil.rmtree(data)
        finally:
            quarry("grid", "down", "--dir", grid)


if __name__ == "__main__":
    main()
