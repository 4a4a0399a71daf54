"""Many researchers submit jobs, each with code of its own, to eight peers of one slot."""

import os
import queue
import random
import statistics
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from machines import Machines
from trial import Result, Trial

HERE = Path(__file__).resolve().parent
PEERS = 8
TURNS = 50_000_000
ZIPF = 0.7
LOOK_S = 0.25
READ_AGAIN_S = 12


@dataclass
class Job:
    """Times count from the start of the load."""

    salt: int
    leaves: int
    due_s: float
    ended_s: float | None = None
    end: str = ""
    again: str = ""
    error: str = ""

    def right_end(self) -> str:
        return f"done {fan(self.salt, self.leaves, TURNS)}"


def turned(state: int, turns: int) -> int:
    """The generator of Fan.java, by the closed form of its geometric series."""
    factor, step = 6364136223846793005, 1442695040888963407
    power = pow(factor, turns, (factor - 1) << 64)
    return (power * state + (power - 1) // (factor - 1) * step) % 2**64


def fan(salt: int, leaves: int, turns: int) -> int:
    digest = 0
    for index in range(leaves):
        digest = (31 * digest + (turned(salt + index, turns) >> 24)) % 2**64
    return digest >> 24


def judge(jobs: list[Job], stopped_s: float) -> Result:
    """The jobs come largest first. One that has not ended counts with the time that it has had."""
    open_jobs = sum(job.ended_s is None for job in jobs)
    result = Result(stalled=open_jobs > 0)
    for number, job in enumerate(jobs):
        if job.error:
            result.broken.append(f"job {number} met {job.error}")
        elif "denied" in (job.end, job.again) or not (job.again or result.stalled):
            result.broken.append(f"job {number} is lost")
        elif job.end and job.end != job.right_end():
            result.broken.append(f"job {number} is wrong: {job.end}, not {job.right_end()}")
        elif job.again and job.again != job.end:
            result.broken.append(f"job {number} changed to {job.again}")
    ends_s = [stopped_s if job.ended_s is None else job.ended_s for job in jobs]
    took_s = [end_s - job.due_s for job, end_s in zip(jobs, ends_s, strict=True)]
    result.figures = {
        "unfinished": open_jobs,
        "last_end_s": max(ends_s),
        "small_job_s": statistics.median(took_s[len(jobs) // 2 :]),
    }
    return result


class Clients:
    """The process of Clients.java. Making one returns when the load starts."""

    def __init__(self, trial: Trial, plan: Path, jobs: list[Job]) -> None:
        build = (trial.checkout / "target/builds/current").resolve()
        self.process = subprocess.Popen(
            [
                *("bash", "-c", '. "$0" && exec "$JAVA_HOME/bin/java" "$@"'),
                HERE.parents[1] / "scripts/find-jdk",
                *("-Xmx2g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
                *("--sun-misc-unsafe-memory-access=allow", "--enable-native-access=ALL-UNNAMED"),
                *(f"-Djava.library.path={build}", "-cp", build / "quarry.jar"),
                *(HERE / "Clients.java", plan, trial.folder / "cache"),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.jobs = jobs
        starts: queue.Queue[float | None] = queue.Queue()
        threading.Thread(target=self.listen, args=[starts], daemon=True).start()
        start = starts.get(timeout=trial.left_s())
        if start is None:
            raise RuntimeError("the clients did not start")
        self.start = start

    def listen(self, starts: queue.Queue[float | None]) -> None:
        assert self.process.stdout
        start = time.monotonic() if self.process.stdout.readline() == "go\n" else None
        starts.put(start)
        for line in self.process.stdout:
            number, what, text = line.rstrip("\n").split(" ", 2)
            job = self.jobs[int(number)]
            if what == "again":
                job.again = text
            elif what == "end":
                job.end = text
            elif what == "error":
                job.error = text
            if start and what != "saved" and job.ended_s is None:
                job.ended_s = time.monotonic() - start

    def wait(self, is_over: Callable[[], bool], until_s: float, look: Callable[[], None]) -> None:
        while not is_over() and self.now_s() < until_s:
            if self.process.poll() is not None:
                raise RuntimeError(f"the clients stopped with {self.process.returncode}")
            look()
            time.sleep(LOOK_S)

    def read_again(self) -> None:
        ended = [job for job in self.jobs if job.end]
        print(file=self.process.stdin, flush=True)
        self.wait(lambda: all(it.again for it in ended), self.now_s() + READ_AGAIN_S, lambda: None)

    def now_s(self) -> float:
        return time.monotonic() - self.start


@dataclass(frozen=True)
class Crowd:
    """Jobs of Zipf sizes come at random within so long, and have `limit_s` from the start to end."""

    researchers: int
    jobs: int
    leaves: int
    within_s: float
    limit_s: float

    def __call__(self, trial: Trial) -> Result:
        grid = trial.start_grid(PEERS)
        jobs = self.draw(random.Random(trial.seed))
        plan = write_plan(trial.folder, jobs, self.enrol(trial, grid))
        # The peers' own code is compiled, as in a grid that has been up for a while.
        warm_up = ("--", 4 * PEERS, TURNS)
        trial.quarry("submit", HERE / "Fan.java", "--profile", grid / "researcher", *warm_up)
        clients = Clients(trial, plan, jobs)
        machines = Machines(grid)
        limit_s = min(self.limit_s, trial.left_s() - READ_AGAIN_S)
        clients.wait(lambda: all(it.ended_s is not None for it in jobs), limit_s, machines.look)
        stopped_s = clients.now_s()
        open_jobs = [job for job in jobs if job.ended_s is None]
        clients.read_again()
        for job in open_jobs:
            job.ended_s = None  # It may have ended after the limit.
        result = judge(jobs, stopped_s)
        result.figures |= {"workers": machines.started(), "memory_mb": machines.most_mb}
        return result

    def draw(self, draws: random.Random) -> list[Job]:
        weights = [rank**-ZIPF for rank in range(1, self.jobs + 1)]
        return [
            Job(
                salt=draws.getrandbits(48),
                leaves=max(2, round(self.leaves * weight / sum(weights))),
                due_s=draws.uniform(0, self.within_s),
            )
            for weight in weights
        ]

    def enrol(self, trial: Trial, grid: Path) -> list[Path]:
        names = [f"researcher-{index}" for index in range(self.researchers)]
        roster, invitations = trial.folder / "roster.csv", trial.folder / "invitations"
        roster.write_text("\n".join(["name", *names]) + "\n")
        operator = ("--dir", grid / "cooperative", "--output", invitations)
        trial.quarry("invite", "--from", roster, "--researcher", *operator)

        def join(name: str) -> Path:
            profile = trial.folder / name
            trial.quarry("join", invitations / f"{name}.invitation", "--profile", profile)
            return profile

        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            return list(pool.map(join, names))


def write_plan(folder: Path, jobs: list[Job], profiles: list[Path]) -> Path:
    code = (HERE / "Fan.java").read_text()
    lines = []
    for number, job in enumerate(jobs):
        source = folder / f"job-{number}" / "Fan.java"
        source.parent.mkdir()
        source.write_text(code.replace("return 0L;", f"return {job.salt}L;"))
        profile = profiles[number % len(profiles)]
        lines.append(f"{round(1000 * job.due_s)}\t{profile}\t{source}\t{job.leaves}\t{TURNS}\n")
    plan = folder / "plan.txt"
    plan.write_text("".join(lines))
    return plan
