"""Jobs that use the results of earlier ones."""

import itertools
import time

from audit.promises.answers import VALUES, Planned, brief, risky, rows_of, stage
from audit.promises.judge import select
from audit.promises.machines import each
from audit.promises.run import Job, Run
from audit.promises.scenarios.crashes import destroy, kill_all, replace
from audit.promises.scenarios.networks import halves
from audit.promises.sweeps import ROW_MS, ROWS, sweep_by_command

NO_RESULT = (
    'failed mistake: the input "earlier" is the result of job {}, which has none: its state is {}'
)


def pipelines(run: Run) -> None:
    """Stages are saved before their inputs exist, and after. Two keepers go, and then the power."""
    clients = itertools.cycle(run.faults.sample(["cli", "http", "python"], 3))
    values: dict[str, object] = {}
    stages: list[Job] = []

    def add_stage(earlier: Job, state: str = "") -> Job:
        seed, size = run.random.getrandbits(50), 6
        value = None if state else stage(values[earlier.id], seed, size)
        expected = NO_RESULT.format(earlier.id[:10], state) if state else f"done {brief(value)}"
        fixed = dict(seed=seed, reads=earlier.id, expected=expected)
        job = run.save("stage", size, 60, None, client=next(clients), **fixed)
        values[job.id] = value
        stages.append(job)
        return job

    def first_stage(kind: str, size: int, ms: int) -> Job:
        job = run.save(kind, size, ms, client="cli")
        values[job.id] = VALUES[kind](job.seed, size)
        return job

    for fault in ("losses", "blackout", "split"):
        with run.paused():
            number, text = first_stage("chain", 10, 300), first_stage("text", 12, 300)
            last = add_stage(add_stage(number))
            add_stage(text)
            add_stage(run.save("unfolded", 8, 100, client="cli"), "failed")
            endless = run.save("chain", 2000, 500, client="cli")
            add_stage(endless, "cancelled")
            run.abandon([endless])
        time.sleep(run.faults.uniform(0, 4))
        if fault == "losses":
            victims = run.keepers(last)[:2]
            destroy(run, victims)
        elif fault == "blackout":
            kill_all(run)
            each(run.peers, run.restart)
        else:
            run.cut(halves(run))
            run.hold(16)
            run.cut([])
        run.expect_ends("P92", f"early stages outlive {fault}", stages, 120)
        add_stage(text)
        run.expect_ends("P92", "a stage that reads an ended job ends", stages, 60)
        if fault == "losses":
            replace(victims)


def added_rows(run: Run) -> None:
    """A table grows, and is then reordered and changed. Two machines go between the sweeps."""
    job = run.job("sweep", ROWS // 2, ROW_MS, client="cli")
    table = run.folder / f"{job.name}.csv"
    job = sweep_by_command(run, job, table, [])
    for kind, size in [("sweep", ROWS), ("revised", ROWS + 6), ("sweep", ROWS + 12)]:
        before = rows_of(job.kind, job.seed, job.size)
        known = {row for row in before if not isinstance(risky(row, 7), Planned)}
        victims = run.pick(2)
        destroy(run, victims)
        run.hold(2)
        replace(victims)
        same = dict(seed=job.seed, member=job.member, collusion=job.collusion)
        while True:
            job = run.job(kind, size, ROW_MS, None, "cli", **same)
            job = sweep_by_command(run, job, table, run.faults.sample(["kill", "cancel"], 2))
            kept = [e["rows"] for e in select(run.record, "kept") if e["name"] == job.name]
            if kept or job.saved:
                break
            time.sleep(4)  # The grid was busy.
        due = sum(row in known for row in rows_of(kind, job.seed, size))
        run.expect("P94", f"{due} rows keep their values", kept == [due], kept)
