#!/usr/bin/env python3
"""Gives a running grid one load, checks every answer, and writes down when each came."""

import argparse
import json
import random
import subprocess
import sys
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from jobs import LOADS, Job

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]

# A tiny job from each researcher comes first, so that no time includes a client's own start.
LEAD_S = 4


@dataclass
class Order:
    """Its times are Unix times once it has been placed."""

    name: str
    work_s: float
    path_s: float
    due: float
    right_end: str
    saved: float | None = None
    ended: float | None = None
    id: str = ""
    end: str = ""
    again: str = ""


def order_of(job: Job, turns_per_ms: int, folder: Path) -> tuple[Order, list[object]]:
    source = folder / job.shape / "Shapes.java"
    source.parent.mkdir(parents=True, exist_ok=True)
    code = (HERE / "Shapes.java").read_text()
    source.write_text(code.replace("return 0L;", f"return {job.salt()}L;"))
    name = f"{job.shape} {job.width}x{job.rows} of {job.cell_ms} ms"
    order = Order(name, job.work_s(), job.path_s(), job.due_s, f"done {job.answer()}")
    turns = round(job.cell_ms * turns_per_ms)
    return order, [job.researcher, source, job.shape, job.width, job.rows, turns, job.seed]


def place(orders: list[Order], plan: Path, limit_s: float) -> None:
    build = (ROOT / "target/builds/current").resolve()
    command: list[str | Path] = [
        *("bash", "-c", '. "$0" && exec timeout "$1" "$JAVA_HOME/bin/java" "${@:2}"'),
        *(ROOT / "scripts/find-jdk", str(limit_s), "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
        *("--sun-misc-unsafe-memory-access=allow", "--enable-native-access=ALL-UNNAMED"),
        *(f"-Djava.library.path={build}", "-cp", build / "quarry.jar"),
        *(HERE.parent / "scoreboard/Clients.java", plan, plan.parent / "cache"),
    ]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as clients:
        assert clients.stdin and clients.stdout
        if clients.stdout.readline() != "go\n":
            sys.exit("the clients did not start")
        start = time.time()
        for order in orders:
            order.due += start + LEAD_S
        for line in clients.stdout:
            number, what, text = line.rstrip("\n").split(" ", 2)
            order = orders[int(number)]
            if what == "saved":
                order.saved, order.id = time.time(), text
            elif what == "again":
                order.again = text
            else:
                order.ended, order.end = time.time(), text
                if all(it.ended for it in orders):
                    print(file=clients.stdin, flush=True)
            if all(it.again for it in orders):
                clients.stdin.close()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load", choices=[*LOADS, "game"])
    parser.add_argument("--profiles", type=Path, nargs=6, required=True, help="of researchers")
    parser.add_argument("--pace", type=int, required=True, help="the machines' mean, by Pace.java")
    parser.add_argument("--out", type=Path, required=True, help="a file that gets one more line")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="the grid's cores over 256")
    parser.add_argument("--limit", type=float, default=500, help="seconds until it gives up")
    parser.add_argument("--game", nargs=4, default=["7", "6", "-", "1"], help="a board, its score")
    options = parser.parse_args()
    folder, draws = options.profiles[0].parent / "jobs", random.Random(options.seed)
    if options.load == "game":
        *board, score = options.game
        game = Order(f"Score {' '.join(board)}", 0, 0, 0, f"done {score}")
        load: list[tuple[Order, list[object]]] = [(game, [0, ROOT / "examples/Score.java", *board])]
    else:
        jobs = LOADS[options.load](draws, options.scale)
        load = [order_of(job, options.pace, folder) for job in jobs]
    researchers = {int(str(words[0])) for _, words in load}
    tiny = (Job("wide", 1, 1, 1, draws.getrandbits(40), it, -LEAD_S) for it in researchers)
    everything = load + [order_of(job, options.pace, folder) for job in tiny]
    with (folder / "plan.txt").open("w") as plan:
        for order, (researcher, *words) in everything:
            profile = options.profiles[int(str(researcher))]
            print(round(1000 * (order.due + LEAD_S)), profile, *words, sep="\t", file=plan)
    place([order for order, _ in everything], folder / "plan.txt", options.limit)
    orders = [order for order, _ in load]
    with options.out.open("a") as out:
        print(json.dumps({"name": options.load, "jobs": list(map(asdict, orders))}), file=out)
    broken = [it for it, _ in everything if not it.right_end == it.end == it.again]
    took_s = max(it.ended or time.time() for it in orders) - min(it.due for it in orders)
    work_s = sum(it.work_s for it in orders)
    print(f"{options.load}: {took_s:.1f} s for {work_s:.0f} s of work, {len(broken)} not right")
    for order in broken:
        print(order)
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
