"""Disks that fail or hang under peers that go on running. They need gcc, and no liars."""

import errno
import time
from pathlib import Path

from audit.promises.machines import Peer, each, sh, wait_for
from audit.promises.run import Run
from audit.promises.scenarios.crashes import destroy, replace
from audit.promises.scenarios.keepers import ended_job, expect_result, waiting_job

HANGS = 0
# The error of each write, and the part of the profile that has it.
UNWRITABLE = {
    "hung": (HANGS, ""),
    "full": (errno.ENOSPC, ""),
    "read-only": (errno.EROFS, ""),
    "failing": (errno.EIO, ""),
    "over its quota": (errno.EDQUOT, ""),
    "hung for payloads alone": (HANGS, "payloads"),
    "full for payloads alone": (errno.ENOSPC, "payloads"),
    "stale": (errno.ESTALE, ""),
}
ALARM_S = 25
REPLACED_S = 15


def prepare(run: Run) -> None:
    """Restarts each peer that cannot be given a bad disk yet, two at a time."""
    source = Path(__file__).parent.parent / "bad_disk.c"
    if not (run.folder / "bad_disk.so").exists():
        sh("gcc", "-shared", "-fPIC", "-O", "-o", run.folder / "bad_disk.so", source)
    peers = [peer for peer in run.live() if not peer.fallible_disk]
    for peer in peers:
        peer.fallible_disk = True
    for at in range(0, len(peers), 2):
        each(peers[at : at + 2], Peer.kill)
        each(peers[at : at + 2], run.restart)
    wait_for(run.is_whole, 60)


def is_alarmed(peer: Peer) -> bool:
    return "\nquarry_keepers_disk_failing 1" in peer.get("/metrics")[1].get("text", "")


def spoil(peer: Peer, kind: str) -> None:
    error, part = UNWRITABLE[kind]
    peer.fail_disk(error, "w", part)


def outlive(run: Run, kinds: list[str]) -> None:
    with run.paused():
        job, keepers = waiting_job(run)
        bad, lost = keepers[:2], keepers[2:4]
        run.fault(f"disks that are {' and '.join(kinds)}", bad)
        for peer, kind in zip(bad, kinds, strict=True):
            spoil(peer, kind)
        alarmed = wait_for(lambda: all(map(is_alarmed, bad)), ALARM_S)
        run.expect("P52", f"idle keepers that are {kinds} raise their alarms", alarmed, kinds)
        time.sleep(REPLACED_S)
        destroy(run, lost)
    run.expect_ends("P52", f"a job outlives disks that are {kinds}, and two losses", [job], 60)
    each(bad, Peer.mend_disk)
    run.resume(bad)
    back = wait_for(lambda: not any(map(is_alarmed, bad)), 70)
    run.expect("P52", f"keepers that were {kinds} come back with their disks", back, kinds)
    replace(lost)
    wait_for(run.is_whole, 60)


def unwritable(run: Run) -> None:
    """Two idle keepers cannot write, in each way, and then two others are lost. For 12 peers."""
    with run.quiet():
        prepare(run)
        kinds = run.faults.sample(list(UNWRITABLE), len(UNWRITABLE))
        for at in range(0, len(kinds), 2):
            outlive(run, kinds[at : at + 2])


def unwritable_at_work(run: Run) -> None:
    """The same under load: two peers cannot write, and later two others are lost."""
    with run.quiet():
        prepare(run)
    for _ in range(round(2 * run.stretch)):
        *bad, one, other = run.pick(4)
        kinds = run.faults.sample(list(UNWRITABLE), 2)
        run.submit(run.job("rounds", 40, 100))
        run.fault(f"disks that are {' and '.join(kinds)}", bad)
        for peer, kind in zip(bad, kinds, strict=True):
            spoil(peer, kind)
        time.sleep(ALARM_S + REPLACED_S)
        destroy(run, [one, other])
        run.hold(15)
        each(bad, Peer.mend_disk)
        replace([one, other])
        run.hold(15)


def hung_gateway(run: Run) -> None:
    """The disk of the researcher's own peer hangs, and each client still gets an answer."""
    with run.quiet():
        prepare(run)
        (host,) = run.pick(1)
        run.submit(run.job("tree", host=host))
        run.fault("a disk that is hung", [host])
        host.fail_disk(HANGS, "w", "")
        t0 = run.now()
        reply = run.settle(run.job("tree", host=host))
        paused = host.get("/v1/machine/pause?seconds=1", {})[0]
        got = f"{reply} and {paused} in {run.now() - t0:.0f} s"
        met = reply == "busy" and paused == 504 and run.now() - t0 < 20
        run.expect("P53", "a submission and a pause are answered in 10 s each", met, got)
        host.mend_disk()
        time.sleep(2)
        run.save("tree", 10, 10, host).pending = False


def failed_reads(run: Run) -> None:
    """Every holder of a result fails all its reads for a while, running and then starting."""
    with run.quiet():
        prepare(run)
        job, holders = ended_job(run, "text", 3)
        for error in (errno.EIO, errno.ESTALE):
            run.fault(f"reads that give {errno.errorcode[error]}", holders)
            for peer in holders:
                peer.fail_disk(error, "r", "")
                peer.disturbances += 1
            reader = next(peer for peer in run.live() if peer not in holders)
            reader.get(f"/v1/jobs/{job.id}/result")
            time.sleep(5)
            each(holders, Peer.mend_disk)
            wait_for(run.is_whole, 90)
            time.sleep(10)
            expect_result(run, job, run.pick(2), "reads that fail at all its holders")
            each(holders, Peer.kill)
            for peer in holders:
                peer.fail_disk(error, "r", "peer.db")
            each(holders, Peer.start)
            each(holders, Peer.mend_disk)
            each([peer for peer in holders if not peer.up], run.restart)
            wait_for(run.is_whole, 90)
            expect_result(run, job, run.pick(2), "reads that fail as all its holders start")
        aside = [str(path) for peer in holders for path in peer.profile.glob("damaged*")]
        run.expect("P7", "a failed read sets nothing aside", not aside, aside)
