"""Runs the three examples at once on 12 peers, and compares values and time with `quarry run`'s.

With --faults one peer lies, and another is killed and restarted every 20 s. At f = 1 every step
runs twice, so the goodput, which is taken against the same metered code, is at most 0.5.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
PEERS = 12
JOBS = {"c/queens.c": "17", "c/integrate.c": "3000", "rust/collatz.rs": "250000000"}


def quarry(*words: object) -> str:
    command = [str(word) for word in (ROOT / "quarry", *words)]
    return subprocess.check_output(command, stderr=subprocess.DEVNULL, text=True)


def sequential(job: str) -> dict[str, Any]:
    start = time.monotonic()
    value = json.loads(quarry("run", ROOT / "examples" / job, "--json", "--", JOBS[job]))["value"]
    return {"value": value, "seconds": time.monotonic() - start}


def start_liar(peer: dict[str, Any], record: Path) -> subprocess.Popen[bytes]:
    """Puts the lab's peer in its place. That ends when its standard input closes."""
    os.kill(peer["pid"], signal.SIGKILL)
    time.sleep(1)
    script = """. scripts/find-jdk; b=target/builds/current; exec "$JAVA_HOME/bin/java" \
        @$b/peer.flags -Djava.library.path=$PWD/$b -cp $b/quarry.jar quarry.lab.peer.LabPeer "$@"
    """
    options = [peer["data"], peer["address"], "1", "false", record, "0", ""]
    liar = subprocess.Popen(
        ["bash", "-c", script, "", *options],
        cwd=ROOT,
        stdin=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        bufsize=0,
    )
    assert liar.stdin
    liar.stdin.write(b"BEHAVE ALWAYS_WRONG\n")
    time.sleep(8)
    return liar


def measure(grid: Path, alone: dict[str, Any], faults: bool) -> dict[str, object]:
    def submit(job: str) -> None:
        words = ["submit", grid / f"{Path(job).stem}.wasm", "--profile", grid / "researcher"]
        assert json.loads(quarry(*words, "--json", "--", JOBS[job]))["value"] == alone[job]["value"]

    for job in JOBS:
        quarry("build", ROOT / "examples" / job, "--output", grid / f"{Path(job).stem}.wasm")
    peers = json.loads((grid / "peers.json").read_text())
    liar = start_liar(peers[-1], grid / "lies") if faults else None
    start, kills, down_s, lies = time.monotonic(), 0, 0.0, 0
    with ThreadPoolExecutor() as pool:
        ends = [pool.submit(submit, job) for job in JOBS]
        while wait(ends, 20).not_done and faults and kills < PEERS - 2:
            kills, killed = kills + 1, time.monotonic()
            os.kill(peers[kills]["pid"], signal.SIGKILL)
            quarry("grid", "start", "--dir", grid, "--peer", kills)
            down_s += time.monotonic() - killed
        for end in ends:
            end.result()
    seconds = time.monotonic() - start
    if liar:
        liar.communicate()
        lines = map(str.split, (grid / "lies").read_text().splitlines())
        lies = sum(int(words[5]) for words in lines if words[0] == "tick")
    # The liar does no useful work, so it offers nothing.
    offered_s = (PEERS - faults) * seconds - down_s
    goodput = sum(run["seconds"] for run in alone.values()) / offered_s
    return {
        "seconds": round(seconds, 1),
        "kills": kills,
        "lies": lies,
        "goodput": round(goodput, 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sequential", type=Path, help="keeps the sequential runs for the next call")
    parser.add_argument("--faults", action="store_true")
    options = parser.parse_args()
    quarry("--version")
    if not options.sequential.exists():
        with ThreadPoolExecutor() as pool:
            options.sequential.write_text(
                json.dumps(dict(zip(JOBS, pool.map(sequential, JOBS), strict=True)))
            )
    with tempfile.TemporaryDirectory() as folder:
        grid = Path(folder, "grid")
        quarry("grid", "up", "--peers", PEERS, "--slots", 1, "--dir", grid)
        try:
            print(
                json.dumps(
                    measure(grid, json.loads(options.sequential.read_text()), options.faults)
                )
            )
        finally:
            quarry("grid", "down", "--dir", grid)


if __name__ == "__main__":
    main()
