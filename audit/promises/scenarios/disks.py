"""Disks that are old, empty, damaged or full."""

import re
import shutil
import time
from contextlib import suppress

from audit.promises.machines import SMALL_DISK, SMALL_DISKS, Peer, each, sh, wait_for
from audit.promises.run import Run
from audit.promises.scenarios.crashes import destroy, replace


def old_disks(run: Run) -> None:
    """Some come back from a copy taken in mid-job; later some come back with no database."""
    count = 1 if run.liars else 2
    victims = run.pick(count)
    run.submit(run.job("tree", 40, 60))
    for peer in victims:
        peer.back_up()
    run.hold(8)
    run.fault("restore", victims)
    each(victims, Peer.kill)
    each(victims, Peer.restore)
    each(victims, run.restart)
    run.hold(5)
    run.drain(15)
    victims = run.pick(count)
    run.fault("empty database", victims)
    each(victims, Peer.kill)
    each(victims, lambda peer: peer.erase("peer.db*"))
    each(victims, run.restart)
    run.hold(3)


def amnesia(run: Run) -> None:
    """In a quiet grid, pair after pair restarts at once with its key but no database."""

    def copies() -> list[str]:
        texts = [peer.get("/metrics")[1].get("text", "") for peer in run.live()]
        return ["".join(re.findall(r"(?m)^quarry_keepers_records (\d+)", x)) or "0" for x in texts]

    with run.quiet():
        run.submit(run.job("text", 3, 10, client="cli"))
        run.hold(15)
        victims = run.pick(len(run.live()))
        for at in range(0, len(victims), 2):
            run.fault("empty database", victims[at : at + 2])
            each(victims[at : at + 2], Peer.forget)
            run.hold(15)
            run.note(f"records at each peer: {copies()}")
        run.sweep(2)


def damage(run: Run) -> None:
    """One peer's database and payloads are cut in half, and one's are overwritten in places."""
    victims = run.pick(1 if run.liars else 2)
    run.fault("corrupt, truncate", victims)
    each(victims, Peer.kill)
    for peer in victims:
        peer.disks += 1
        for path in [*peer.profile.glob("peer.db*"), *peer.profile.glob("payloads/*")]:
            data = bytearray(path.read_bytes())
            if peer is not victims[0]:
                del data[len(data) // 2 :]
            elif len(data) > 4200:
                for _ in range(30 if "peer.db" in path.name else 1):
                    at = run.faults.randrange(4096, len(data) - 64)
                    data[at : at + 64] = run.faults.randbytes(64)
            path.write_bytes(data)
    each(victims, run.restart)
    run.hold(8)


def rot(run: Run) -> None:
    """One running peer's copy of a large result changes on its disk. Seven good ones remain."""
    with run.quiet():
        job = run.job("text", 3, 10)
        if not (run.submit(job) and wait_for(lambda: job.end, 30)):
            return run.note("no result was there to rot")
        run.read(job, job.host)
        run.fault("rot payloads", [job.host])
        for path in job.host.profile.glob("payloads/*"):
            with suppress(OSError, ValueError), open(path, "r+b") as file:
                file.seek(run.faults.randrange(path.stat().st_size // 2))
                file.write(b"rotten")
        reply = run.read(job, job.host)
        run.expect("P5", "a result is read through a peer whose copy rots", reply == "ok", reply)
        job.host.kill()
        run.restart(job.host)


def cramped(run: Run) -> None:
    """A drive has 200 MiB free, and its member reads a result that the peer does not keep."""
    host = small_disks(run)[0]
    with run.quiet():
        size = shutil.disk_usage(host.profile).used + 200 * 2**20
        sh("mount", "-o", f"remount,size={size}", host.profile)
        run.fault("little room", [host])
        time.sleep(3)
        job = run.job("text", 3, 10, host)
        if run.submit(job) and wait_for(lambda: job.end, 30):
            reply = run.read(job, host)
            run.expect("P5", "a peer with little room gives a result", reply == "ok", reply)
        else:
            run.note("a peer with little room had no result to give")
        sh("mount", "-o", f"remount,size={SMALL_DISK}", host.profile)


def no_room(run: Run) -> None:
    """Half the peers offer seats, but have no room for an input of 1.3 MB. For a new grid."""
    victims = run.pick(len(run.live()) // 2)
    with run.quiet():
        for peer in victims:
            peer.limit(disk_mb=1)
        run.fault("a quota of 1 MB", victims)
        time.sleep(3)
        run.submit(run.job("input", 8, 10, client="cli", seed=1_199_999))
        for peer in victims:
            peer.limit(disk_mb=None)


def small_disks(run: Run) -> list[Peer]:
    return [peer for peer in run.live() if peer.index in SMALL_DISKS]


def full_disks(run: Run) -> None:
    """Two drives fill to the last byte, and then five, which leaves too few keepers."""
    small = small_disks(run)
    for victims in (small[:2], small[2:]):
        run.submit(run.job("rounds", 10, 100))
        run.fault("fill", victims)
        each(victims, Peer.fill)
        each(victims, lambda peer: run.submit(run.job("tree", host=peer)))
        run.hold(10)
    each(small, Peer.free)
    run.fault("free", small)


def full_restart(run: Run) -> None:
    """Two peers are killed and started while their drives are full."""
    victims = small_disks(run)[:2]
    each(victims, Peer.kill)
    each(victims, Peer.fill)
    run.fault("start on a full drive", victims)
    each(victims, Peer.start)
    for peer in victims:
        said = (run.folder / f"{peer.name}.out").read_text().splitlines()[-1:]
        run.note(f"{peer.name} on a full drive: up={peer.up} {said}")
    run.hold(6)
    for peer in victims:
        peer.free()
        if not peer.up:
            run.restart(peer)


def large(run: Run) -> None:
    """Values and captures of tens of megabytes, while two peers die."""
    with run.quiet():
        jobs = [run.job(kind, size, 20) for kind, size in [("text", 240), ("capture", 120)]]
        jobs.append(run.job("texts", 160, 20, client="cli"))
        each(jobs, run.submit)
        time.sleep(run.faults.uniform(1, 4))
        victims = run.pick(2)
        destroy(run, victims)
        run.drain(120)
        replace(victims)
