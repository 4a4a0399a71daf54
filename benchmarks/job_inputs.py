"""Saves and runs jobs with inputs on a new grid, checks each answer, and prints a JSON line each.

shards:FILES:BYTES[:python]   one task for each file, through the command or the Python client
kmeans:bin|csv                20 rounds over 126 MB, against `quarry run` on one core
"""

import argparse
import array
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


def peak_mb(grid: Path) -> dict[str, int]:
    """The most resident memory that any peer, and any worker, has had so far."""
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
        name: max(int(processes[pid][1]["VmHWM"].split()[0]) >> 10 for pid in pids)
        for name, pids in (("peer_mb", peers), ("worker_mb", workers))
    }


def stored_mb(grid: Path) -> list[int]:
    folders = sorted(grid.glob("**/payloads"))
    return [
        sum(file.stat().st_size for file in one.glob("[0-9a-f]" * 8 + "*")) // 10**6
        for one in folders
    ]


def run(grid: Path, job: str, data: list[Path], args: list[str], via: str) -> tuple[Any, Any]:
    profile = grid / "researcher"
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


def measure(grid: Path, data: Path, case: str, runs: int) -> None:
    kind, *words = case.split(":")
    extra = {}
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
