"""Times a job of one task, from submission to its decided result, on a new grid of 16 peers:
through the command line, and through the HTTP API on one connection."""

import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
QUARRY = Path(os.environ.get("QUARRY", ROOT / "quarry"))
JOB = ROOT / "examples/Tree.java"


def quarry(*words: str | Path) -> str:
    command = [QUARRY, *words]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def arguments(seed: int) -> list[str]:
    """A tree of one empty leaf, whose answer is its seed."""
    return ["binary", "1", "0", str(seed)]


def by_command(profile: Path) -> Callable[[int], int]:
    return lambda seed: int(quarry("submit", "--profile", profile, JOB, "--", *arguments(seed)))


def by_http(profile: Path) -> Callable[[int], int]:
    submit = submitter(profile, JOB)
    return lambda seed: submit(arguments(seed))


def submitter(profile: Path, source: Path, **options: int) -> Callable[[list[str]], int]:
    """Runs the job with some arguments, through the HTTP API on one connection."""
    connection = HTTPConnection((profile / "http-url").read_text().strip().removeprefix("http://"))
    headers = {"Authorization": f"Bearer {(profile / 'http-token').read_text().strip()}"}
    sources = {source.name: source.read_text()}

    def call(method: str, path: str, body: bytes | None = None) -> Any:
        connection.request(method, path, body, headers)
        return json.load(connection.getresponse())

    def solve(words: list[str]) -> int:
        request = json.dumps({"sources": sources, "args": words, **options}).encode()
        job = call("POST", "/v1/jobs", request)["id"]
        return int(call("GET", f"/v1/jobs/{job}/result?wait=300")["value"])

    return solve


def measure(way: str, solve: Callable[[int], int], runs: int) -> None:
    times_ms = []
    for seed in range(runs):
        start = time.perf_counter()
        answer = solve(seed)
        times_ms.append(round(1000 * (time.perf_counter() - start)))
        assert answer == seed
    row = {
        "way": way,
        "runs": runs,
        "first_ms": times_ms[0],
        "median_ms": statistics.median(times_ms),
        "p90_ms": sorted(times_ms)[runs * 9 // 10],
    }
    print(json.dumps(row), flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        grid = Path(scratch, "grid")
        quarry("grid", "up", "--peers", "16", "--dir", grid)
        try:
            measure("command line", by_command(grid / "researcher"), 21)
            measure("HTTP", by_http(grid / "researcher"), 101)
        finally:
            quarry("grid", "down", "--dir", grid)
