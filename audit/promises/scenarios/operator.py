"""An operator who watches the grid, and stops jobs."""

import threading
import time
from functools import partial

from audit.promises.judge import select
from audit.promises.machines import QUARRY, each, sh, together, wait_for
from audit.promises.run import Job, Run
from audit.promises.scenarios.crashes import destroy, replace
from audit.promises.scenarios.networks import halves


def stop(run: Run, job: Job, op: str = "cancel", folder: str = "cooperative") -> None:
    if op == "cancel":
        run.write("cancelling", name=job.name)
    words = [f"--dir={run.folder / folder}", f"--reason=for {job.name}", job.id]
    run.by_command(op, job, run.any_peer(), "stop", *words)


def reasons_given(run: Run, job: Job) -> set[str | None]:
    """What the command and each peer say of why it was cancelled. None means by its owner."""
    each(run.live(), lambda peer: run.read(job, peer, wait=2))
    run.by_command("read", job, run.any_peer(), "status", job.id)
    calls = [e for e in select(run.record, "read", "cancel") if e["name"] == job.name]
    return {e["body"].get("stop_reason") for e in calls if e["end"] and "status" in e}


def is_listed(run: Run, job: Job) -> bool:
    jobs = run.command(run.any_peer(), "ada", "list", "--all")[1].get("jobs", [])
    return any((it["id"], it["researcher"]) == (job.id, job.member) for it in jobs)


def stops(run: Run) -> None:
    """A stop outlives two losses. Then stops race with ends and owners' cancels, in a split."""
    sh(QUARRY, "init", "promises", f"--dir={run.folder}/other", "--contact=192.0.2.1")
    for client in ("cli", "http", "python"):
        job = run.save("chain", 2000, 500, client=client)
        is_seen = wait_for(partial(is_listed, run, job), 15)
        run.expect("P93", "list --all has a running job", is_seen, job.name)
        stop(run, job, "foreign_cancel", "other")
        stop(run, job)
        victims = [peer for peer in run.keepers(job) if peer is not job.host][:2]
        destroy(run, victims)
        run.expect_ends("P93", "a stopped job ends", [job], 60)
        given = reasons_given(run, job)
        run.expect("P93", "everyone is told the reason", given == {f"for {job.name}"}, given)
        run.check_export(job)
        replace(victims)
        time.sleep(10)
    jobs = [run.save("chain", 8, 300, client="cli") for _ in range(4)]
    run.cut(halves(run))
    acts = [partial(stop, run, job) for job in jobs]
    acts += [partial(run.cancel, job) for job in jobs[:2]]
    timers = [threading.Timer(run.faults.uniform(0, 14), act) for act in acts]
    timers.append(threading.Timer(16, run.cut, [[]]))
    together(timer.run for timer in timers)
    run.expect_ends("P93", "jobs that were stopped in a split end", jobs, 120)
    for job in (job for job in jobs if job.end == "cancelled"):
        given, requests = reasons_given(run, job), {f"for {job.name}"}
        is_true = given <= {None, *requests} if job in jobs[:2] else given == requests
        run.expect("P93", "a cancellation names one who asked for it", is_true, given)
        run.submit(run.resumption(job))
