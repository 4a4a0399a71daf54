"""The scoreboard's parts. As a script it runs one, for __main__.py, and prints its result."""

import json
import queue
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from crowd import Crowd
from trial import Result, Trial

# Width, height and moves. The plain solver takes 7 to 9 s for each.
GAMES = [("7", "5", "-"), ("6", "6", "2"), ("7", "6", "433453")]


@dataclass(frozen=True)
class Part:
    cores: int
    limit_s: int
    run: Callable[[Trial], Result]


def lab(trial: Trial, words: str) -> tuple[Any, Result]:
    """The lab checks every answer itself. A run that broke a promise has no figures."""
    report = trial.quarry("lab", *words.split(), "--seed", trial.seed)
    return report, Result(broken=[" ".join(it.values()) for it in report["violations"]])


def real(trial: Trial) -> Result:
    report, result = lab(trial, "run real --peers 16 --tasks compute")
    if not result.broken:
        result.figures = {"goodput": report["goodput"], "slowdown": report["slowdown"]["p50"]}
    return result


def alone(trial: Trial) -> Result:
    report, result = lab(trial, "run alone --peers 8 --tasks compute --duration 15s")
    if not result.broken:
        rows = [row for row in report.values() if isinstance(row, dict) and "over_target" in row]
        over = [row["over_target"] for row in rows]
        result.figures = {"median": statistics.median(over), "worst": max(over)}
    return result


def game(trial: Trial) -> Result:
    position = random.Random(trial.seed).choice(GAMES)
    plain = trial.quarry("lab", "solve", "Score", *position)
    profile = trial.start_grid(8) / "researcher"
    submit = ("submit", trial.checkout / "examples/Score.java", "--profile", profile, "--")
    trial.quarry(*submit, 6, 5, "-")
    start = time.monotonic()
    end = trial.quarry(*submit, *position)
    result = Result({"speed_up": plain["seconds"] / (time.monotonic() - start)})
    for read in end, trial.quarry("result", end["id"], "--profile", profile):
        if read.get("value") != plain["value"]:
            return Result(broken=[f"Score {' '.join(position)} is {plain['value']}, not {read}"])
    return result


def fleet(trial: Trial) -> Result:
    report, result = lab(trial, "sim fleet --peers 200 --duration 3m")
    if not result.broken:
        result.figures = {
            "goodput": report["goodput_while_full"],
            "mb_per_day": report["volunteer_mb_per_day"]["p50"],
            "wait_s": report["wait_for_work_s"]["max"],
        }
        if "drain_s" not in report:
            result.note = "its fleet is today's fleet-heavy, so those rows do not compare"
        for key in "drain_s", "poorest_job_over_share", "events_per_peer_s":
            if isinstance(report.get(key), float):
                result.figures[key] = report[key]
    return result


# They start in this order, the longest first.
PARTS = {
    "real": Part(16, 420, real),
    "crowd": Part(8, 200, Crowd(researchers=200, jobs=200, leaves=3200, within_s=10, limit_s=120)),
    "one": Part(8, 170, Crowd(researchers=1, jobs=200, leaves=3200, within_s=10, limit_s=120)),
    "light": Part(8, 130, Crowd(researchers=30, jobs=60, leaves=240, within_s=60, limit_s=80)),
    "fleet": Part(8, 170, fleet),
    "alone": Part(8, 130, alone),
    "game": Part(8, 60, game),
}


def main(name: str, checkout: str, seed: str) -> None:
    part = PARTS[name]
    # isolated.sh removes the folder, once it has ended the processes that use it.
    trial = Trial(
        Path(checkout), int(seed), Path(tempfile.mkdtemp()), time.monotonic() + part.limit_s
    )
    try:
        result = part.run(trial)
    except (subprocess.TimeoutExpired, queue.Empty):
        result = Result(stalled=True)
    result.figures = {key: round(value, 4) for key, value in result.figures.items()}
    print(json.dumps(asdict(result)))


if __name__ == "__main__":
    main(*sys.argv[1:])
