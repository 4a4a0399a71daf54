"""Peers that crash, sleep and leave."""

import os
import signal
import time
from contextlib import suppress
from functools import partial

from audit.promises.judge import select
from audit.promises.machines import (
    Peer,
    each,
    wait_for,
)
from audit.promises.run import Job, Run
from audit.promises.scenarios.finding import probe_idle

STRUCK_END_S = 240


def destroy(run: Run, victims: list[Peer]) -> None:
    for peer in victims:
        peer.send(signal.SIGKILL)
    run.fault("kill and wipe", victims)
    for peer in victims:
        peer.kill()
        peer.erase()


def replace(victims: list[Peer]) -> None:
    each(victims, Peer.join)
    each(victims, Peer.start)


def strike(run: Run) -> None:
    """The gateway and one more die with their disks, and the job must end without them."""
    turns = [("deep", 40, "saved"), ("input", 40, "saved")]
    turns += [("tree", 40, "running"), ("capture", 30, "running"), ("rounds", 12, "running")]
    turns += [("wide", 1, "deciding")] * 2
    for turn in range(round(len(turns) * max(1, run.stretch))):
        gateway, other = run.pick(2)
        kind, size, moment = turns[turn % len(turns)]
        job = run.job(kind, size, 60, gateway, ["http", "cli", "python"][turn % 3])
        if not run.submit(job):
            continue
        if moment == "deciding":
            time.sleep(run.random.uniform(0, 0.4))
        if moment == "running":
            time.sleep(0.6)
            parts = gateway.get(f"/v1/jobs/{job.id}")[1].get("parts", [])
            owners = [part["holder"]["owner"] for part in parts if part["holder"]]
            other = next((p for p in run.live() if p.name in owners and p is not gateway), other)
        destroy(run, [gateway, other])
        t0 = run.now()
        run.spawn(partial(run.cancel_as_stranger, job))
        wait_for(lambda: job.end, STRUCK_END_S)
        run.write("struck", name=job.name, ended=bool(job.end), seconds=run.now() - t0)
        replace([gateway, other])
        time.sleep(2)


def attrition(run: Run) -> None:
    """Pair after pair goes with its disks, until no peer is left that saw the earlier jobs."""
    for kind, size in [("text", 1), ("text", 40), ("texts", 20), ("sort", 1), ("sort", 100)]:
        run.submit(run.job(kind, size, 10, client="cli"))
    run.submit(run.job("rounds", 60, 250, client="cli"))
    run.submit(run.job("chain", 20, 2500, client="cli"))
    run.hold(6)
    victims = run.pick(len(run.live()))
    for at in range(0, len(victims), 2):
        destroy(run, victims[at : at + 2])
        run.hold(2)
        replace(victims[at : at + 2])
        run.hold(12)
    with run.quiet():
        run.sweep(2)


def sleepers(run: Run) -> None:
    run.submit(run.job("wide", 4, 3000))
    time.sleep(1.5)
    victims = run.pick(2)
    run.fault("stop", victims)
    each(victims, lambda peer: peer.send(signal.SIGSTOP))
    run.hold(22)
    each(victims, lambda peer: peer.send(signal.SIGCONT))
    run.fault("continue", victims)


def lids(run: Run) -> None:
    """Half the grid sleeps for a while, which leaves many jobs with no quorum."""
    run.submit(run.job("rounds", 12, 100))
    victims = run.pick(len(run.live()) // 2)
    run.fault("stop", victims)
    each(victims, lambda peer: peer.send(signal.SIGSTOP))
    run.hold(14)
    each(victims, lambda peer: peer.send(signal.SIGCONT))
    run.fault("continue", victims)


def workers(run: Run) -> None:
    for _ in range(3):
        run.submit(run.job("wide", 6, 800))
        time.sleep(1)
        run.fault("kill all workers")
        for pid in [pid for peer in run.live() for pid in peer.workers()]:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        run.hold(3)


def kill_all(run: Run) -> None:
    run.fault("kill all")
    for peer in run.peers:
        peer.send(signal.SIGKILL)
    each(run.peers, Peer.kill)


def blackout(run: Run) -> None:
    """Every peer is killed, and then again with two disks lost."""
    for lost in (0, 2):
        run.submit(run.job("tree", 40, 60))
        run.submit(run.job("rounds", 10, 60))
        run.submit(run.job("text", 20, 60))
        time.sleep(run.faults.uniform(0, 1.5))
        victims = run.pick(lost)
        kill_all(run)
        each(victims, Peer.erase)
        each(victims, Peer.join)
        each(run.peers, run.restart)
        run.fault("all started, some with new disks", victims)
        run.drain(30)
        run.hold(5)


def setback(run: Run) -> None:
    """How much of a long job's finished work a blackout costs, and then a resumption."""

    def fraction(job: Job) -> float:
        return float(run.progress(job).get("fraction_done", 0))

    def note(label: str, job: Job, before: float) -> None:
        wait_for(lambda: job.end or fraction(job) > 0.02, 40)
        time.sleep(3)
        after = 1.0 if job.end else fraction(job)
        lost_s = max(0, before - after) / pace + (3 if after < before else 0)
        run.write("setback", label=label, before=before, after=after, seconds=lost_s)

    with run.quiet():
        job = run.job("tree", 1600, 200, client="cli")
        if not run.submit(job):
            return run.note("the job for the setback was not saved")
        time.sleep(30)
        before = fraction(job)
        pace = max(before, 0.01) / 30
        kill_all(run)
        each(run.peers, run.restart)
        note("a blackout", job, before)
        time.sleep(5)
        before = fraction(job)
        run.cancel(job)
        again = run.resumption(job)
        if wait_for(lambda: job.end, 15) and job.end == "cancelled" and run.submit(again):
            note("a resumption", again, before)
            wait_for(lambda: again.end, 120)
        else:
            again.pending = again.saved


def has_no_keeper(run: Run, job: Job) -> bool:
    """If all of its keepers were among the victims, no whole copy need exist."""
    said = [peer.get(f"/v1/jobs/{job.id}")[1] for peer in run.live()]
    return not any(it.get("keepers_answering") or it.get("assurance") for it in said)


def expect_outcomes(run: Run, what: str, jobs: list[Job]) -> None:
    """Each job gives an outcome, final or not, through every peer and through the command."""
    if all(peer.laptop for peer in run.live()):
        return run.note("no peer that takes calls is left, so the rest cannot meet")
    t0 = run.now()
    missing: list[str] = []

    def was_given(job: Job, by: str) -> bool:
        reads = [e for e in select(run.record, "read") if e["name"] == job.name and e["t0"] >= t0]
        return any(e["end"] or e["not_final"] for e in reads if e["by"].split(">")[0] == by)

    def read_everywhere(job: Job) -> None:
        for peer in run.live():
            while not was_given(job, f"http {peer.name}"):
                if run.now() > t0 + 180:
                    return missing.append(f"{job.name} through {peer.name}")
                run.read(job, peer, wait=2)
        host = next(peer for peer in run.live() if not peer.laptop)
        run.by_command("read", job, host, "result", job.id, "--timeout=60s")
        if not was_given(job, f"cli {host.name}"):
            missing.append(f"{job.name} by the command")

    each(jobs, read_everywhere)
    run.expect("P51", what, not missing, missing or f"{run.now() - t0:.0f} s")


def stranded(run: Run) -> None:
    """A quorum goes at once. Its jobs must give their outcomes, and end once it returns."""
    with run.quiet():
        job = run.job("tree", 200, 200, client="cli")
        if not run.submit(job):
            return run.note("the job to strand was not saved")
        time.sleep(4)
        victims = run.pick(len(run.live()) - 4)
        left = [peer for peer in run.live() if peer not in victims]
        each(run.live(), lambda peer: peer.get("/v1/machine/pause", {}))
        others = [
            run.job("tree", 40, 200, left[0], "python"),
            run.job("text", 12, 400, left[1]),
            run.job("fail", 14, 400, left[2]),
        ]
        each(others, run.submit)
        saved = [it for it in [job, *others] if it.saved]
        run.fault("kill", victims)
        each(victims, Peer.kill)
        run.resume(left)
        newcomers = [run.new_peer() for _ in range(4)]
        each(newcomers, Peer.join)
        for peer in newcomers:
            contacts = [f"{other.ip}:7411\n" for other in run.live()]
            (peer.profile / "contacts.txt").write_text("".join(contacts))
        run.peers += newcomers
        each(newcomers, Peer.start)
        time.sleep(15)
        lasting = [it for it in saved if not has_no_keeper(run, it)]
        run.expect("P51", "some stranded jobs have a keeper left", lasting, len(lasting))
        again = run.resumption(job)
        if job.end or not run.submit(again):
            again.pending = False
            run.note(f"no stranded job was resumed; it had the end {job.end}")
        wait_for(lambda: not again.pending, 60)
        expect_outcomes(run, "jobs without a quorum give their outcomes", lasting)
        survivors = run.live()
        run.fault("kill and restart", survivors)
        each(survivors, Peer.kill)
        each(survivors, run.restart)
        expect_outcomes(run, "and again once all that are left have restarted", lasting)
        each(victims, run.restart)
        run.resume(victims)
        run.expect_ends("P51", "they end when their keepers return", saved, 120)
        for peer in newcomers:
            time.sleep(5)
            stop(run, [peer])
            run.peers.remove(peer)
            run.gone.append(peer)


def stranded_at_work(run: Run) -> None:
    """A quorum goes in the midst of the clients' jobs, and the clients go on."""
    run.hold(10)
    for kind, size in [("rounds", 12), ("capture", 30), ("input", 40), ("text", 20), ("waves", 3)]:
        run.submit(run.job(kind, size, 200))
    victims = run.pick(len(run.live()) - 4)
    run.fault("kill", victims)
    each(victims, Peer.kill)
    caught = [job for job in run.jobs if job.saved and not job.end]
    time.sleep(15)
    # A cancellation stops a stranded job's work, so no outcome is owed.
    asked = {e["name"] for e in select(run.record, "cancel")}
    owed = [job for job in caught if job.name not in asked and not has_no_keeper(run, job)]
    run.expect("P51", "some stranded jobs have a keeper left", owed, len(owed))
    expect_outcomes(run, f"{len(owed)} jobs without a quorum give their outcomes", owed)
    each(victims, run.restart)
    run.expect_ends("P51", "they end when their keepers return", caught, 120)


def stop(run: Run, victims: list[Peer]) -> None:
    run.fault("terminate", victims)

    def terminate(peer: Peer) -> None:
        process, t0 = peer.process, run.now()
        peer.send(signal.SIGTERM, children=False)
        ended = wait_for(lambda: process and process.poll() is not None, 30)
        run.expect("P13", f"{peer.name} stops when told to", ended, run.now() - t0)
        peer.kill()

    each(victims, terminate)


def leave(run: Run, peer: Peer) -> None:
    peer.keep_log()
    peer.up = False
    peer.disturbances += 1
    peer.disks += 1
    damaged = list(peer.profile.glob("damaged*"))
    said = run.command(peer, peer.name, "leave")
    if damaged:
        kept = said[0] == 2 and all(path.exists() for path in damaged)
        run.expect("P13", "leave refuses to delete a database that was set aside", kept, said)
        for path in damaged:
            path.unlink(missing_ok=True)
        said = run.command(peer, peer.name, "leave")
    left = [path.name for path in peer.profile.glob("*")]
    run.expect("P13", "leave deletes the key and the data", not left, (said, left))
    peer.kill()
    peer.erase()


def farewell(run: Run) -> None:
    """Four stop at once, with warning, and the jobs must end without them. Then two leave."""
    jobs = [run.job(kind, 20, 300, client="cli") for kind in ("chain", "rounds", "tree")]
    each(jobs, run.submit)
    victims = run.pick(min(4, len(run.live()) - 8))
    stop(run, victims)
    ended = wait_for(lambda: all(job.end for job in jobs if job.saved), 90)
    run.expect("P13", "jobs end while those who stopped are away", ended, [j.end for j in jobs])
    each(victims, run.restart)
    victims = run.pick(2)
    run.fault("leave", victims)
    each(victims, lambda peer: leave(run, peer))
    run.hold(4)
    replace(victims)


def shutdown(run: Run) -> None:
    """Every peer stops with warning, one after another and then all at once."""
    run.submit(run.job("chain", 60, 300, client="cli"))
    run.submit(run.job("rounds", 60, 150, client="cli"))
    for peer in run.pick(len(run.live())):
        stop(run, [peer])
        run.restart(peer)
    run.submit(run.job("rounds", 10, 150))
    victims = run.live()
    stop(run, victims)
    each(victims, run.restart)


def evening(run: Run, seconds: float, newcomers_from: float) -> None:
    """Two thirds close their lids for good, at random times. One first contact stays."""
    count = round(len(run.peers) * 2 / 3)
    leavers = run.faults.sample(run.live()[1:], count)
    newcomers = [run.new_peer() for _ in range(count - 2)]
    each(newcomers, Peer.join)
    plan = [(run.faults.uniform(0, seconds), peer) for peer in leavers]
    plan += [(run.faults.uniform(newcomers_from, seconds + 2), peer) for peer in newcomers]
    t0 = run.now()
    for at, peer in sorted(plan, key=lambda step: step[0]):
        time.sleep(max(0, t0 + at - run.now()))
        if peer in newcomers:
            run.peers.append(peer)
            run.spawn(peer.start)
            run.fault("join", [peer])
            continue
        if sum(job.long and job.pending for job in run.jobs) < 2:
            run.spawn(lambda: run.submit(run.job("tree", 100, 100)))
        peer.net("link set eth0 down")  # So that no reset is sent.
        peer.kill()
        run.peers.remove(peer)
        run.gone.append(peer)
        run.fault("leave", [peer])
    wait_for(lambda: all(peer.up for peer in newcomers), 30)


def night(run: Run) -> None:
    evening(run, 60 * run.stretch, 0)
    run.drain(20)
    probe_idle(run, "after the night")


def late_night(run: Run) -> None:
    """The newcomers arrive only when the others have gone."""
    evening(run, 60 * run.stretch, 60 * run.stretch)


def curfew(run: Run) -> None:
    """Not promised: two thirds leave within ten seconds."""
    evening(run, 10, 0)
