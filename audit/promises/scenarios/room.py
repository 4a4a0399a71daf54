"""Peers with little room. Most are for a new grid, since its results count against a quota."""

import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

from audit.promises.machines import Peer, each, wait_for
from audit.promises.run import Run
from audit.promises.scenarios.crashes import destroy, replace
from audit.promises.scenarios.keepers import APART_S, ended_job, expect_result, lose_pairs


@contextmanager
def quota(run: Run, peers: list[Peer], disk_mb: int) -> Iterator[None]:
    each(peers, lambda peer: peer.limit(disk_mb=disk_mb))
    run.fault(f"a quota of {disk_mb} MB", peers)
    time.sleep(3)
    try:
        yield
    finally:
        each(peers, lambda peer: peer.limit(disk_mb=None))
        time.sleep(3)


def evictions(run: Run) -> None:
    """A job needs few values at a time, but makes far more than the caches take."""
    with run.quiet(), quota(run, run.live(), 150):
        job = run.save("vectors", 1024, 1)
        if run.expect_ends("P15", "4 GiB of values pass through caches of 150 MB", [job], 120):
            tasks = job.host.get(f"/v1/jobs/{job.id}/profile")[1].get("tasks", 0)
            run.expect("P4", "values that joins wait for are kept", 0 < tasks < 6 * 1024, tasks)


def cached_inputs(run: Run) -> None:
    """The inputs of ended jobs are only a cache, and must make way for a result."""
    with run.quiet(), quota(run, run.live(), 100):
        for _ in range(3):
            run.expect_ends(
                "P1", "a job with 20 MiB of input ends", [run.save("upload", 20, 1)], 40
            )
        run.expect_ends("P1", "30 MiB of result displace a cache", [run.save("text", 120, 1)], 45)


def overfill(run: Run) -> None:
    """One researcher's queued jobs have more results than the keepers have room."""
    greedy, other = run.pick(2)
    with quota(run, run.live(), 256):
        run.expect_ends("P1", "a modest job fits the quota", [run.save("text", 16, 1, other)], 30)
        with run.paused():
            jobs = [run.job("text", 64, 1, greedy) for _ in range(16)]
            jobs = [job for job in jobs if run.settle(job) == "saved"]
        waiting = run.await_ends(jobs, 40)
        modest = run.save("text", 16, 1, other)
        run.expect_ends("P41", "another researcher still has room", [modest], 30)
    run.expect_ends("P8", f"{len(waiting)} jobs that waited for room get it", waiting, 90)


def stored(peer: Peer) -> int:
    total = 0
    for path in peer.profile.glob("payloads/*"):
        with suppress(OSError):
            total += path.stat().st_size
    return total


def locked(run: Run) -> None:
    """Two keepers have no room for a value, and two others die as soon as they have it."""
    for _ in range(round(2 * run.stretch)):
        with ExitStack() as quotas:
            with run.paused():
                job = run.save("text", 60, 1, client="cli")
                time.sleep(3)
                keepers = run.keepers(job)
                before = {peer: stored(peer) for peer in keepers[2:]}
                quotas.enter_context(quota(run, keepers[:2], 1))
            wait_for(lambda: sum(stored(p) - before[p] > 14 * 2**20 for p in before) > 2, 20)
            victims = sorted(before, key=lambda peer: before[peer] - stored(peer))[:2]
            destroy(run, victims)
            run.expect_ends("P1", "a job outlives two full keepers and two losses", [job], 60)
        replace(victims)
        run.hold(APART_S)


def roomless(run: Run) -> None:
    """A result's keepers go pair after pair, and only three other peers have room for it."""
    with run.quiet():
        job, keepers = ended_job(run, "text", 12)
        others = [peer for peer in run.pick(len(run.live())) if peer not in keepers]
        with quota(run, others[3:], 2):
            lose_pairs(run, keepers)
            expect_result(run, job, others[:2], "its keepers, where few others have room")
        replace(keepers)
