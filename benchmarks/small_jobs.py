"""Times small jobs on a fresh local grid, beside a failing keeper or behind large jobs.

benchmarks/isolated.sh python3 benchmarks/small_jobs.py none kill freeze
benchmarks/isolated.sh python3 benchmarks/small_jobs.py --peers 8 behind
$QUARRY names another build's command. Every answer is checked.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(ROOT / "python/src"))
import quarry

QUARRY = os.environ.get("QUARRY", str(ROOT / "quarry"))
QUEENS = {6: 4, 7: 40, 8: 92, 9: 352, 10: 724, 14: 365_596}


@contextmanager
def grid(peers: int) -> Iterator[tuple[quarry.Client, list[int]]]:
    with tempfile.TemporaryDirectory() as folder:
        up = [QUARRY, "grid", "up", "--dir", folder, "--peers", str(peers)]
        subprocess.run(up, check=True, capture_output=True)
        try:
            pids = [peer["pid"] for peer in json.loads(Path(folder, "peers.json").read_text())]
            yield quarry.Client(Path(folder, "researcher")), pids
        finally:
            subprocess.run(
                [QUARRY, "grid", "down", "--dir", folder], check=False, capture_output=True
            )


def time_queens(client: quarry.Client, size: int, due: float) -> float:
    """Counts from when the job was due, so that a stall also delays the jobs behind it."""
    while True:
        try:
            value = client.submit(ROOT / "examples/Queens.java", size).result(300)
        except quarry.Busy as busy:
            time.sleep(busy.retry_after)
            continue
        assert value == QUEENS[size], (size, value)
        return time.monotonic() - due


def quantiles(seconds: list[float]) -> dict[str, float]:
    ranked = sorted(seconds)
    shares = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1}
    return {
        name: round(ranked[round(share * (len(ranked) - 1))], 3) for name, share in shares.items()
    }


def beside_a_fault(fault: str, options: argparse.Namespace) -> dict[str, object]:
    """Jobs arrive at random. Halfway, one peer other than the client's own fails."""
    draws = random.Random(options.seed)
    with grid(options.peers) as (client, pids), ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda _: time_queens(client, 8, 0), range(200)))
        victim = draws.choice(pids[1:])
        due, jobs = time.monotonic() + 2, []
        for number in range(options.jobs):
            due += draws.expovariate(options.rate)
            time.sleep(max(0, due - time.monotonic()))
            if number == options.jobs // 2 and fault != "none":
                os.kill(victim, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
            jobs.append(pool.submit(time_queens, client, draws.randint(6, 10), due))
        seconds = [job.result() for job in jobs]
        if fault == "freeze":
            os.kill(victim, signal.SIGCONT)
    if options.each:
        print(" ".join(f"{1000 * it:.0f}" for it in seconds), file=sys.stderr)
    return {fault: quantiles(seconds)}


def behind_large_jobs(options: argparse.Namespace) -> dict[str, object]:
    with grid(options.peers) as (client, _):
        alone = [time_queens(client, 14, time.monotonic()) for _ in range(12)][4:]
        for number in range(100):
            client.submit(ROOT / "examples/Tree.java", "binary", 20_000 + number, 50)
        behind = [time_queens(client, 14, time.monotonic()) for _ in range(8)]
    return {"alone": quantiles(alone), "behind": quantiles(behind)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=["none", "kill", "freeze", "behind"])
    parser.add_argument("--peers", type=int, default=12)
    parser.add_argument("--jobs", type=int, default=2000)
    parser.add_argument("--rate", type=float, default=30, help="jobs a second")
    parser.add_argument("--seed", type=int, help="a fresh one by default")
    parser.add_argument("--each", action="store_true", help="also print every job's milliseconds")
    options = parser.parse_args()
    for case in options.cases:
        row = behind_large_jobs(options) if case == "behind" else beside_a_fault(case, options)
        print(json.dumps(row), flush=True)


if __name__ == "__main__":
    main()
