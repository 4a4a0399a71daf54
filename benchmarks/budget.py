#!/usr/bin/env python3
"""Runs a scenario of the lab, and says where the cores' time went. Start it through isolated.sh.

The threads' CPU time is read from /proc each second, and the steps' from the lab's records.
"""

import argparse
import contextlib
import functools
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# By then a thread has its name, and a process its command.
NAMED_AFTER_S = 0.03

STEP_THREADS = "workers: step threads, outside steps"
KINDS_OF_RUN = ("first runs", "checks", "repeated", "abandoned")

# The first pattern that matches a process's kind and its thread's name gives the row.
ROWS = [
    ("lab .*", "the lab"),
    ("rewriter .*", "rewriters"),
    ("worker step", STEP_THREADS),
    ("worker C1 .*", "workers: quick compiler"),
    ("worker C2 .*", "workers: optimising compiler"),
    ("worker java", "workers: starts"),
    ("worker VM Thread", "workers: collector"),
    ("worker .*", "workers: other threads"),
    ("peer quarry-peer.*", "peers: own thread"),
    ("peer C[12] .*", "peers: compilers"),
    ("peer VM Thread", "peers: collector"),
    ("peer .*", "peers: other threads"),
]

Seconds = defaultdict[str, float]


@dataclass(frozen=True, order=True)
class Run:
    """One line of a peer's record."""

    at_us: int
    job: int
    task: int
    depth: int
    hosted: int
    cpu_us: int
    wall_us: int
    finished: int


def read(path: str) -> str:
    """Empty if the process has just ended."""
    try:
        with open(path, "rb", buffering=0) as file:
            return file.read(1 << 16).decode(errors="replace")
    except OSError:
        return ""


@functools.cache
def kind_of(pid: str, thread: str) -> str:
    command = read(f"/proc/{pid}/cmdline")
    kinds = {".LabPeer\0": "peer", ".Worker\0": "worker", "Rewriter\0": "rewriter"}
    kind = next((name for mark, name in kinds.items() if mark in command), "lab")
    return f"{kind} {read(f'/proc/{pid}/task/{thread}/comm').strip()}"


def threads() -> Iterator[tuple[str, str, float]]:
    """The ID, kind and CPU seconds of each thread in this namespace that has done some work."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                seconds = int(read(f"/proc/{pid}/task/{thread}/schedstat").split(" ")[0] or 0) / 1e9
                if seconds > NAMED_AFTER_S:
                    yield thread, kind_of(pid, thread), seconds


def idle_seconds() -> float:
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in read("/proc/stat").splitlines()]
    return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in cores) / 100


def watch(lab: subprocess.Popen[bytes]) -> list[tuple[float, Seconds]]:
    """For each second until the lab ends: the time, and what each kind of thread has used in it."""
    samples = []
    before = {"idle": idle_seconds()}
    while lab.poll() is None:
        time.sleep(1)
        used: Seconds = defaultdict(float)
        for thread, kind, seconds in [("idle", "idle", idle_seconds()), *threads()]:
            used[kind] += seconds - before.get(thread, 0)
            before[thread] = seconds
        samples.append((time.time(), used))
    return samples


def runs_in(records: Path, start_s: float) -> Iterator[tuple[Run, str]]:
    """Each run of a step since then, with its kind."""
    texts = (file.read_text() for file in records.glob("*.record"))
    lines = [it.split() for text in texts for it in text.splitlines()]
    runs = sorted(Run(*map(int, it[1:])) for it in lines if it[:1] == ["run"] and len(it) == 9)
    times: Counter[tuple[int, int]] = Counter()
    for run in (it for it in runs if it.at_us >= start_s * 1e6):
        times[run.task, run.hosted] += run.finished
        kind = 3 if not run.finished else 2 if times[run.task, run.hosted] > 1 else 1 - run.hosted
        yield run, KINDS_OF_RUN[kind]


def print_examples(history: Any, runs: list[tuple[Run, str]]) -> None:
    example_of = {
        int.from_bytes(bytes.fromhex(it["id"][:16]), signed=True): it["plan"].split()[0]
        for it in history["attempts"]
        if it.get("id")
    }
    table: defaultdict[str, Seconds] = defaultdict(lambda: defaultdict(float))
    for plan in history["plans"]:
        table[plan["name"].split()[0]]["plain"] += plan["cpuMs"] / 1000
    for run, kind in runs:
        table[example_of.get(run.job, "?")][kind] += run.cpu_us / 1e6
        table[example_of.get(run.job, "?")]["runs"] += 1
    columns = ("plain", *KINDS_OF_RUN, "runs")
    print(f"{'':10}", *(f"{it:>10}" for it in columns))
    for example, row in sorted(table.items()):
        print(f"{example:10}", *(f"{row[it]:10.0f}" for it in columns))


def print_budget(report: Any, records: Path, samples: list[tuple[float, Seconds]]) -> None:
    share = json.loads((records / "share.json").read_text())
    start_s = share["startMs"] / 1000
    runs = list(runs_in(records, start_s))
    print_examples(share["history"], runs)
    rows: Seconds = defaultdict(float)
    for run, kind in runs:
        rows[f"steps: {kind}"] += run.cpu_us / 1e6
        rows[STEP_THREADS] -= run.cpu_us / 1e6
    for at_s, used in samples:
        if start_s < at_s <= start_s + report["seconds"] + 1:
            for kind, seconds in used.items():
                rows[next((row for it, row in ROWS if re.fullmatch(it, kind)), kind)] += seconds
    for row, seconds in sorted(rows.items()):
        print(f"{seconds:7.1f} {seconds / sum(rows.values()):6.1%}  {row}")
    keys = ("seconds", "sequential_cpu_s", "offered_core_s", "violations")
    print(*(f"{key} {report[key]}" for key in keys), sep="; ")
    print(f"slowdown {report['slowdown']['p50']}; goodput {report['goodput']}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkout", type=Path, default=Path(__file__).parent.parent)
    parser.add_argument("--out", type=Path, help="a new folder that keeps the records and samples")
    options, words = parser.parse_known_args()
    records = options.out or Path(tempfile.mkdtemp()) / "records"
    quarry = options.checkout.resolve() / "quarry"
    command = [quarry, "lab", "run", *words, "--json", "--out", records]
    with tempfile.TemporaryFile() as output:
        lab = subprocess.Popen(command, stdout=output)
        samples = watch(lab)
        output.seek(0)
        report = output.read()
    if report and records.exists():
        (records / "report.json").write_bytes(report)
        (records / "threads.json").write_text(json.dumps(samples))
        print_budget(json.loads(report), records, samples)
    return lab.returncode


if __name__ == "__main__":
    sys.exit(main())
