"""Faults that are aimed at the keepers of one job. They need a grid with no liars."""

import itertools
import os
import re
import subprocess
import threading
import time
from functools import partial

from audit.promises.machines import QUARRY, Peer, each, wait_for
from audit.promises.run import Job, Run
from audit.promises.scenarios.crashes import destroy, leave, replace, stop

APART_S = 20  # Between losses. Keepers are to be replaced "within seconds".


def waiting_job(run: Run) -> tuple[Job, list[Peer]]:
    """A small job and its keepers, on a paused grid."""
    job = run.save("tree", 10, 50, client="cli")
    time.sleep(3)
    return job, run.keepers(job)


def ended_job(run: Run, kind: str, size: int) -> tuple[Job, list[Peer]]:
    job = run.save(kind, size, 10, client="cli")
    run.expect_ends("P1", "a job ends with no fault", [job], 60)
    time.sleep(5)
    return job, run.keepers(job)


def lose_pairs(run: Run, victims: list[Peer], apart_s: float = APART_S) -> None:
    for at in range(0, len(victims), 2):
        destroy(run, victims[at : at + 2])
        run.hold(apart_s)


def expect_result(run: Run, job: Job, readers: list[Peer], after: str) -> None:
    replies = [run.read(job, peer, wait=2) for peer in readers]
    run.expect("P5", f"a result outlives {after}", "ok" in replies, replies)


def crowded(run: Run) -> None:
    """One researcher fills the keepers until they are busy. Then two pairs go, and stay away."""
    host, *victims = run.pick(5)
    jobs: list[Job] = []
    refusals: list[str] = []

    def pour(_: int) -> None:
        while len(refusals) < 30 and len(jobs) < 700:
            job = run.job("wide", 1, 1, host)
            reply = run.settle(job)
            if job.saved:
                jobs.append(job)
            else:
                refusals.append(reply)

    with run.paused():
        each(range(4), pour)
        run.expect("P33", "full keepers are busy", set(refusals) == {"busy"}, refusals)
        lose_pairs(run, victims, 30)
    run.expect_ends("P2", f"{len(jobs)} jobs of full keepers outlive two pairs", jobs, 90)
    replace(victims)


def seats_of(peer: Peer) -> int:
    """Its unfinished jobs, or 1 if it does not say."""
    found = re.search(r"keepers_seats (\d+)", peer.get("/metrics")[1].get("text", ""))
    return int(found[1]) if found else 1


def backlog(run: Run) -> None:
    """2,000 jobs wait, and two pairs go. For ten peers, which get half a core each."""
    cores = sorted(os.sched_getaffinity(0))[-len(run.peers) // 2 :]
    each(run.peers, lambda peer: peer.confine(cores))
    victims = run.pick(4)
    jobs: list[Job] = []

    def pour(host: Peer) -> None:
        jobs.extend(run.save("wide", 1, 1, host) for _ in range(2000 // len(run.peers)))

    with run.paused():
        each(run.peers, pour)
        lose_pairs(run, victims)
    t0 = run.now()
    while (left := max(map(seats_of, run.live()))) and run.now() < t0 + 180:
        run.read(run.random.choice(jobs), run.any_peer(), wait=1)
        time.sleep(1)
    got = f"{left} left after {run.now() - t0:.0f} s"
    run.expect("P2", "2,000 waiting jobs outlive two pairs, and end in 180 s", not left, got)
    run.expect_ends("P2", "all their results are read", jobs, 120)
    replace(victims)


def exodus(run: Run) -> None:
    """A whole committee is shut down at once, again and again. For 16 peers or more."""
    for _ in range(round(4 * run.stretch)):
        with run.paused():
            job, keepers = waiting_job(run)
            stop(run, keepers)
        run.expect_ends("P13", "a job outlives the shutdown of all its keepers", [job], 40)
        each(keepers, run.restart)
        run.resume(keepers)
        wait_for(run.is_whole, 30)


def desertion(run: Run) -> None:
    """All keepers of a result run `quarry leave`, one straight after another. For 16 or more."""
    with run.quiet():
        job, keepers = ended_job(run, "text", 40)
        run.fault("leave", keepers)
        for peer in keepers:
            leave(run, peer)
        time.sleep(5)
        expect_result(run, job, run.pick(2), "the leaving of all its keepers")
        replace(keepers)
        run.hold(APART_S)


def leave_again(run: Run, peer: Peer, pause_s: float) -> None:
    """Presses Ctrl-C on a `leave` that hangs, runs it again, and once more after a refusal."""
    peer.keep_log()
    peer.up = False
    peer.disturbances += 1
    line = [*peer.inside, QUARRY, "leave", f"--profile={peer.profile}"]
    first = subprocess.run(["timeout", "--signal=INT", "15", *line], capture_output=True)
    statuses = [first.returncode]
    for wait_s in (0, pause_s):
        if any(peer.profile.glob("*")):
            time.sleep(wait_s)
            statuses.append(run.command(peer, peer.name, "leave")[0])
    run.write("left", peer=peer.name, statuses=statuses)
    peer.up = any(peer.profile.glob("*"))
    if not peer.up:
        peer.kill()
        peer.erase()


def second_leave(run: Run) -> None:
    """All holders of a result leave at once, with nobody to take it, so one must stay. For 8 peers.

    An outage makes every first `leave` hang. It ends after that would have given up, or before.
    """
    with run.quiet():
        for outage_s, pause_s in [(23, 15), (5, 0), (5, 0)]:
            job, _ = ended_job(run, "text", 3)
            run.cut(itertools.combinations(run.peers, 2))
            threading.Timer(outage_s, run.cut, [[]]).start()
            run.fault("leave, Ctrl-C, and leave again", run.peers)
            each(run.peers, partial(leave_again, run, pause_s=pause_s))
            gone = [peer for peer in run.peers if not peer.up]
            run.note(f"{len(gone)} of {len(run.peers)} holders left")
            run.look_for_deaths()  # A peer that refused must go on running.
            replace(gone)
            run.expect("P11", "the grid is whole again", wait_for(run.is_whole, 60), len(gone))
            run.hold(APART_S)
            run.look_for_deaths()
            expect_result(run, job, run.pick(2), "its holders' second leave")


def leave_on_slow_links(run: Run, victims: list[Peer], then_lose: list[Peer]) -> None:
    each(run.peers, lambda peer: peer.throttle(20))
    run.fault("leave, with links of 20 Mbit/s", victims)
    for peer in victims:
        leave(run, peer)
    destroy(run, then_lose)
    each(run.peers, lambda peer: peer.throttle(0))


def lose_half(run: Run, leavers: int) -> None:
    """Of four keepers, some leave in turn, and the rest crash. The small input is a control."""
    for mib in (1, 70):
        with run.paused():
            job = run.save("upload", mib, 1, client="cli")
            time.sleep(3)
            victims = run.keepers(job)[:4]
            leave_on_slow_links(run, victims[:leavers], then_lose=victims[leavers:])
        what = f"a job with {mib} MiB of input outlives {leavers} who leave and {4 - leavers} lost"
        run.expect_ends("P13", what, [job], 45)
        replace(victims)
        wait_for(run.is_whole, 30)


def slow_leave(run: Run) -> None:
    """For 12 peers or more, like the next."""
    lose_half(run, 4)


def leave_and_crash(run: Run) -> None:
    lose_half(run, 2)


def slow_desertion(run: Run) -> None:
    """All keepers of a large result leave in turn. For 16 peers or more."""
    with run.quiet():
        job, keepers = ended_job(run, "text", 400)
        leave_on_slow_links(run, keepers, then_lose=[])
        time.sleep(5)
        expect_result(run, job, run.pick(2), "keepers who leave on slow links")
        replace(keepers)


def last_five(run: Run) -> None:
    """Two pairs of keepers go for good, and then one more restarts. For 9 peers."""
    with run.paused():
        job, keepers = waiting_job(run)
        lose_pairs(run, keepers[:4])
        run.fault("restart", keepers[4:5])
        keepers[4].kill()
        run.restart(keepers[4])
    run.expect_ends("P2", "a job outlives two pairs and a restart", [job], 45)
    replace(keepers[:4])
    run.hold(APART_S)


def forget_a_cancel(run: Run, count: int, backups: bool) -> None:
    """A bare quorum cancels a job. Some of it forget that, and meet those who were cut off.

    The judge then sees whether anyone is given a second end.
    """
    with run.paused():
        job, keepers = waiting_job(run)
        quorum = len(keepers) // 2 + 1
        forgetful, witness, behind = keepers[:count], keepers[quorum - 1], keepers[quorum:]
        if backups:
            each(forgetful, Peer.back_up)
        run.split(behind)
        for _ in range(3):
            if not job.end:
                run.by_command("cancel", job, witness, "cancel", job.id)
        run.expect("P29", "a quorum can cancel", job.end == "cancelled", job.end)
        run.fault("restore" if backups else "empty database", forgetful)
        if count > 2:  # More than two are promised only if each has time to be filled again.
            for peer in forgetful:
                peer.forget()
                run.hold(APART_S)
            run.split(behind + forgetful)
        else:
            each(forgetful, Peer.power_off)
            each(forgetful, Peer.restore if backups else lambda peer: peer.erase("peer.db*"))
            run.split(behind + forgetful)
            each(forgetful, run.restart)
    deadline = run.now() + 30 * run.stretch
    while run.now() < deadline:
        each(behind + forgetful, lambda peer: run.read(job, peer, wait=2))
        time.sleep(1)
    run.cut([])
    wait_for(run.is_whole, 60)
    run.hold(5)


def emptied_cancel(run: Run) -> None:
    forget_a_cancel(run, 2, backups=False)


def restored_cancel(run: Run) -> None:
    forget_a_cancel(run, 2, backups=True)


def faded_cancel(run: Run) -> None:
    forget_a_cancel(run, 3, backups=False)


def forgetful(run: Run) -> None:
    """A result's keepers come straight back with no database, pair after pair."""
    with run.quiet():
        job, keepers = ended_job(run, "text", 3)
        for at in range(0, len(keepers), 2):
            run.fault("empty database", keepers[at : at + 2])
            each(keepers[at : at + 2], Peer.forget)
            run.hold(APART_S)
        expect_result(run, job, run.pick(2), "the emptied disks of all its keepers")
