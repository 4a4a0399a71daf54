#!/usr/bin/env python3
"""Says where a grid's time went, from each machine's folder.

A folder has the lab's `records`, the lines of watch.py in `watch.jsonl`, and may have the number
of Pace.java in `pace`. The phases are the lines of load.py, or else the lab's own jobs.
"""

import argparse
import json
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

TICK_S = 0.01
SMALL_S = 10
FIRST, CHECK, AGAIN, DROPPED = "first runs", "checks", "runs beyond those", "abandoned steps"

# The first pattern that matches a process's kind and its thread's name gives the row.
THREADS = [
    ("worker step.*", "workers' steps"),
    ("worker C[12] .*", "workers' compilers"),
    ("(worker|rewriter) .*", "workers' starts, loading and other threads"),
    ("peer quarry-peer.*", "peers' own thread: protocols, signing and sending"),
    ("peer C[12] .*", "peers' compilers"),
    ("peer quarry-(disk|files|payloads).*", "peers' disk threads"),
    ("peer .*", "peers' other threads"),
    ("lab .*", "other programs: clients, the lab, tunnels"),
]


class Step(NamedTuple):
    end: float
    peer: int
    job: int
    task: int
    hosted: int
    cpu: float
    wall: float
    finished: int


class Level(NamedTuple):
    """From this time on, a peer has so many tasks that wait, idle slots and slots."""

    at: float
    ready: int
    idle: int
    slots: int


@dataclass
class Grid:
    steps: list[Step] = field(default_factory=list)
    levels: dict[int, list[Level]] = field(default_factory=dict)
    home: dict[int, Path] = field(default_factory=dict)
    samples: dict[Path, list[dict[str, float]]] = field(default_factory=dict)
    paces: dict[Path, float] = field(default_factory=dict)

    def read(self, folder: Path) -> None:
        self.samples[folder] = list(map(json.loads, whole_lines(folder / "watch.jsonl")))
        self.paces[folder] = float(
            (folder / "pace").read_text() if (folder / "pace").exists() else 1
        )
        for file in folder.glob("records/*.record"):
            peer = int(file.stem.removeprefix("peer-"))
            self.home[peer] = folder
            self.read_peer(peer, file)

    def read_peer(self, peer: int, file: Path) -> None:
        levels = self.levels[peer] = []
        slots = 0
        for line in whole_lines(file):
            if line.startswith(("run ", "load ", "stop ")):
                kind, *words = line.split()
                at, *numbers = map(int, words)
                if kind == "run":
                    job, task, _, hosted, cpu, wall, finished = numbers
                    self.steps.append(
                        Step(
                            at / 1e6,
                            peer,
                            job % 2**64 >> 24,
                            task,
                            hosted,
                            cpu / 1e6,
                            wall / 1e6,
                            finished,
                        )
                    )
                elif kind == "load":
                    slots = max(slots, numbers[1])
                    levels.append(Level(at / 1e6, numbers[0], numbers[1], slots))
                else:
                    levels.append(Level(at / 1e6, 0, 0, 0))


def whole_lines(file: Path) -> Iterator[str]:
    with file.open() as lines:
        yield from (line for line in lines if line.endswith("\n"))


def quantile(values: Iterable[float], share: float) -> float:
    ranked = sorted(values)
    return ranked[min(len(ranked) - 1, int(share * len(ranked)))]


def spread(values: list[float]) -> str:
    if not values:
        return "none"
    return f"{quantile(values, 0.5):.2f} s typical, {quantile(values, 0.99):.2f} s slowest 1%, of {len(values)}"


def overlap(start: float, end: float, since: float, until: float) -> float:
    return max(0, min(end, until) - max(start, since))


def key_of(job: Any) -> int:
    """The first ten digits of its ID."""
    return int(job["id"][:10], 16)


def print_shares(title: str, rows: dict[str, float], whole: float) -> None:
    print(f"{title} ({whole:,.0f} s):")
    for name, seconds in rows.items():
        print(f"  {seconds / whole:6.1%}  {name}")


def print_slots(grid: Grid, steps: list[Step], since: float, until: float) -> None:
    """An idle slot counts as unmatched while some peer has a ready task for it."""
    ticks = int((until - since) / TICK_S) + 1
    changes = [[0, 0, 0] for _ in range(ticks)]
    for levels in grid.levels.values():
        for before, level in zip([Level(0, 0, 0, 0), *levels], levels, strict=False):
            if level.at < until:
                change = changes[max(0, int((level.at - since) / TICK_S))]
                for index in range(3):
                    change[index] += int(level[index + 1] - before[index + 1])
    ready = idle = slots = 0
    whole = unmatched = starved = 0.0
    for change in changes:
        ready, idle, slots = ready + change[0], idle + change[1], slots + change[2]
        whole += slots * TICK_S
        unmatched += min(ready, idle) * TICK_S
        starved += max(0, idle - ready) * TICK_S
    rows = dict.fromkeys([FIRST, CHECK, AGAIN, DROPPED], 0.0)
    off_core = 0.0
    runs: Counter[tuple[int, int]] = Counter()
    for step in steps:
        runs[step.task, step.hosted] += step.finished
        repeated = runs[step.task, step.hosted] > 1
        kind = (
            DROPPED if not step.finished else AGAIN if repeated else FIRST if step.hosted else CHECK
        )
        part = overlap(step.end - step.wall, step.end, since, until) / max(step.wall, 1e-9)
        rows[kind] += part * step.cpu
        off_core += part * (step.wall - step.cpu)
    rows["in a step, but waiting for its worker or for a core"] = off_core
    rows["idle, with a ready task elsewhere"] = unmatched
    rows["idle, with no ready task anywhere"] = starved
    rows["held with no step: starting, loading or fetching"] = whole - sum(rows.values())
    print_shares("The slots", rows, whole)


def print_cores(grid: Grid, since: float, until: float) -> None:
    total: defaultdict[str, float] = defaultdict(float)
    busiest: defaultdict[str, float] = defaultdict(float)
    whole = 0.0
    for samples in grid.samples.values():
        here: defaultdict[str, float] = defaultdict(float)
        for sample in samples:
            seconds = overlap(sample["from"], sample["to"], since, until)
            whole += seconds * sample["cores"]
            for name, amount in sample.items() if seconds else ():
                here[name] += amount * seconds / (sample["to"] - sample["from"])
        for name, amount in here.items():
            total[name] += amount
            busiest[name] = max(busiest[name], amount)
    rows = dict.fromkeys((row for _, row in THREADS), 0.0)
    for name, amount in total.items():
        for row in [row for pattern, row in THREADS if re.fullmatch(pattern, name)][:1]:
            rows[row] += amount
    rows["taken by the host of a virtual machine"] = total["cores steal"]
    rows["waiting for a disk"] = total["cores iowait"]
    rows["idle"] = total["cores idle"]
    rows["interrupts, and threads too short to be seen"] = whole - sum(rows.values())
    print_shares("The cores", rows, whole)
    for name in sorted(it for it in total if it.startswith(("sent ", "disk "))):
        unit, scale = ("Mbit/s", 8e-6) if name.startswith("sent ") else ("% busy", 100)
        mean, most = total[name] / len(grid.samples), busiest[name]
        print(f"  {name}: {scale * mean / (until - since):.1f} {unit}, and", end=" ")
        print(f"{scale * most / (until - since):.1f} on the busiest machine")


def print_last(
    grid: Grid, steps: list[Step], jobs: list[Any], ends: dict[Path, Step], since: float
) -> None:
    names = {key_of(job): job["name"] for job in jobs}
    work: defaultdict[Path, float] = defaultdict(float)
    for step in steps:
        work[grid.home[step.peer]] += step.cpu
    usual_pace, usual_work = statistics.mean(grid.paces.values()), statistics.mean(work.values())
    print("The last machines, with their speed and work over the mean:")
    for folder, step in sorted(ends.items(), key=lambda it: it[1])[int(0.9 * len(ends)) :]:
        print(
            f"  {step.end - since:.1f} s, {folder.name}, speed {grid.paces[folder] / usual_pace:.2f},"
            f" work {work[folder] / usual_work:.2f}: {'a run' if step.hosted else 'a check'}"
            f" of {step.wall:.2f} s in {names[step.job]}"
        )


def print_counters(grid: Grid, since: float, until: float, pattern: str) -> None:
    counts: Counter[str] = Counter()
    for folder in grid.samples:
        for file in folder.glob("records/*.metrics"):
            for line in whole_lines(file):
                at, *words = line.split()
                if since < int(at) / 1000 <= until + 2:
                    for name, _, growth in (it.partition("+") for it in words if "+" in it):
                        counts[name] += int(growth)
    print(*(f"{it} {counts[it]:,}" for it in sorted(counts) if re.search(pattern, it)), sep="; ")


def report(grid: Grid, name: str, jobs: list[Any], collusion: int) -> tuple[float, float]:
    saved = [job for job in jobs if job["saved"]]
    ended = [job for job in saved if job["ended"]]
    keys = set(map(key_of, saved))
    steps = [step for step in grid.steps if step.job in keys]
    since = min(job["due"] for job in jobs)
    until = max(job["ended"] for job in ended) if ended == jobs else steps[-1].end
    ends = {grid.home[step.peer]: step for step in steps if step.finished and step.end <= until}
    half, most, last = (quantile((it.end for it in ends.values()), q) for q in (0.5, 0.9, 1))
    slots = sum(max(it.slots for it in levels) for levels in grid.levels.values() if levels)
    work_s = sum(job["work_s"] for job in jobs)
    by_work = (collusion + 1) * work_s / slots
    by_path = max(job["due"] - since + job["path_s"] for job in jobs)
    print(f"\n## {name}: {len(ended)} of {len(jobs)} jobs ended, in {until - since:.1f} s")
    print(f"Limits: {by_work:.1f} s for the work on {slots} slots, {by_path:.1f} s for the paths.")
    print(f"Goodput {work_s / slots / (until - since):.3f}.")
    print(
        f"The first step ended at {steps[0].end - since:.1f} s. Of {len(ends)} machines,", end=" "
    )
    print(
        f"half were done at {half - since:.1f} s, 90% at {most - since:.1f}, all at {last - since:.1f}."
    )
    print("Submissions:", spread([job["saved"] - job["due"] for job in saved]))
    small = [job["ended"] - job["due"] for job in ended if 0 < job["work_s"] <= SMALL_S]
    print("Small jobs:", spread(small))
    print_slots(grid, steps, since, most)
    print_cores(grid, since, most)
    print_last(grid, steps, saved, ends, since)
    return since, until


def first(share: Any, events: list[Any], time: str) -> float | None:
    return min(((share["startMs"] + it[time]) / 1000 for it in events), default=None)


def jobs_of_lab(folders: list[Path]) -> Iterator[Any]:
    for folder in folders:
        share = json.loads((folder / "records/share.json").read_text())
        history = share["history"]
        for plan in history["plans"]:
            tries = [it for it in history["attempts"] if it["plan"] == plan["name"]]
            saves = [it for it in tries if it["reply"] == "SAVED"]
            id = saves[0]["id"] if saves else ""
            ends = [it for it in history["sightings"] if it["id"] == id and it["state"] == "DONE"]
            yield {
                "name": plan["name"],
                "id": id,
                "work_s": plan["cpuMs"] / 1000,
                "path_s": plan["criticalPathMs"] / 1000,
                "due": first(share, tries, "sentMs"),
                "saved": first(share, saves, "answeredMs"),
                "ended": first(share, ends, "answeredMs"),
            }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--phases", type=Path, help="the file that load.py wrote")
    parser.add_argument("--collusion", type=int, default=1)
    parser.add_argument("--counters", metavar="PATTERN", help="add up the peers' counters too")
    options = parser.parse_args()
    grid = Grid()
    for folder in options.folders:
        grid.read(folder)
    grid.steps.sort()
    if options.phases:
        phases = list(map(json.loads, whole_lines(options.phases)))
    else:
        phases = [{"name": "The lab's jobs", "jobs": list(jobs_of_lab(options.folders))}]
    for phase in phases:
        since, until = report(grid, phase["name"], phase["jobs"], options.collusion)
        if options.counters:
            print_counters(grid, since, until, options.counters)


if __name__ == "__main__":
    main()
