"""The scoreboard's file, and its table."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path

from trial import Result

RELEASED = Path(__file__).with_name("released.json")
FORMAT = "quarry scoreboard 1"
MOST_BROKEN = 2
LINE = 100

# The part, its figure, the row's words, the figure's format and its target.
ROWS = [
    ("real", "goodput", "real, 16 cores: goodput", ".3f", "0.47"),
    ("real", "slowdown", "  median slowdown", ".1f", "2"),
    ("light", "small_job_s", "30 researchers: small job, s", ".2f", "1.5"),
    ("light", "workers", "  workers started", ".0f", ""),
    ("crowd", "last_end_s", "200 researchers: last end, s", ".0f", "1.5 x one's"),
    ("crowd", "unfinished", "  unfinished of 200", ".0f", "0"),
    ("crowd", "workers", "  workers started", ".0f", ""),
    ("crowd", "memory_mb", "  a volunteer's memory, MB", ".0f", "600"),
    ("one", "last_end_s", "one researcher: last end, s", ".0f", ""),
    ("alone", "median", "alone over target: median", ".2f", "1"),
    ("alone", "worst", "  worst", ".2f", "1"),
    ("game", "speed_up", "game, 8 cores: speed-up", ".2f", ""),
    ("fleet", "goodput", "fleet: goodput while full", ".3f", "0.48"),
    ("fleet", "mb_per_day", "  median MiB a day", ".0f", "500"),
    ("fleet", "wait_s", "  worst wait, s", ".1f", "2"),
    ("fleet", "drain_s", "  drain, s", ".0f", "300"),
    ("fleet", "poorest_job_over_share", "  poorest job's share", ".2f", "0.7"),
    ("fleet", "events_per_peer_s", "  events a peer-second", ".0f", ""),
]


@dataclass
class Run:
    version: str
    hardware: str
    seed: int
    parts: dict[str, Result]


def read(file: Path) -> list[Run]:
    kept = json.loads(file.read_text())
    if kept["format"] != FORMAT:
        raise ValueError(f"{file} is not of the format {FORMAT}")
    return [
        Run(**run | {"parts": {name: Result(**it) for name, it in run["parts"].items()}})
        for run in kept["runs"]
    ]


def write(file: Path, runs: list[Run]) -> None:
    kept = {"format": FORMAT, "runs": [asdict(run) for run in runs]}
    file.write_text(json.dumps(kept, indent=1) + "\n")


def cell(runs: list[Run], part: str, figure: str, form: str) -> str:
    """The range over the runs. It hides no run that broke or stalled."""
    results = [run.parts[part] for run in runs if part in run.parts]
    if any(result.broken for result in results):
        return "BROKEN"
    values = sorted(result.figures[figure] for result in results if figure in result.figures)
    stalled = any(result.stalled for result in results)
    if not values:
        return "stalled" if stalled else "-"
    ends = dict.fromkeys(format(value, form) for value in (values[0], values[-1]))
    return "-".join(ends) + ("!" if stalled else "")


def table(released: list[Run], run: Run) -> str:
    """It stays under 2,000 characters."""
    rows = [("", "last release", "now", "target")] + [
        (words, cell(released, part, figure, form), cell([run], part, figure, form), target)
        for part, figure, words, form, target in ROWS
        if part in run.parts
    ]
    lines = [f"{a:28} {b:>12} {c:>7}  {d}".rstrip() for a, b, c, d in rows]
    lines.append("! a run stalled, and was cut off: its true times are longer")
    for name, runs in ("last release", released), ("now", [run]):
        lines += {f"{name}: {it.version}, {it.hardware}": 0 for it in runs[:1]}
        lines += {f"  {it.note}": 0 for each in runs for it in each.parts.values() if it.note}
    broken = [f"BROKEN {name}: {it}" for name, part in run.parts.items() for it in part.broken]
    lines += broken[:MOST_BROKEN]
    lines.append(f"seed {run.seed}, {len(broken)} broken")
    return "\n".join(line[:LINE] for line in lines)
