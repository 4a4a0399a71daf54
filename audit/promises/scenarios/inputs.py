"""Inputs that are divided among the keepers, and fetched as tasks read them."""

import signal
import time
from collections.abc import Callable
from contextlib import suppress

from audit.promises.answers import input_of
from audit.promises.machines import Peer, each, together, wait_for
from audit.promises.run import Job, Run
from audit.promises.scenarios.crashes import destroy, kill_all, replace
from audit.promises.scenarios.disks import small_disks
from audit.promises.scenarios.keepers import APART_S
from audit.promises.scenarios.liars import pardon, tell

CLIENTS = ["cli", "http", "python"]
STRIPED_MIB = 40  # Six segments, so keepers have different shares.
STREAMED_MIB = 104  # More than a gateway holds at once.
END_S = 90


def input_strike(run: Run) -> None:
    """At the acknowledgement two machines go with their disks: the gateway or not, and keepers."""
    for turn in range(round(3 * run.stretch)):
        (gateway,) = run.pick(1)
        job = run.save("ranges", STRIPED_MIB, 300, gateway, client=CLIENTS[turn % 3])
        keepers = [peer for peer in run.keepers(job) if peer is not gateway]
        victims = ([gateway] * (turn % 2 == 0) + keepers)[:2]
        destroy(run, victims)
        run.expect_ends("P58", "inputs outlive two losses at the acknowledgement", [job], END_S)
        replace(victims)
        time.sleep(2)


def upload_with(run: Run, job: Job, fault: Callable[[Peer], None]) -> None:
    """Causes the fault once the job's machine has sent a third of the input."""
    before = job.host.bytes_sent()
    answered: list[bool] = []

    def interrupt() -> None:
        while not answered and job.host.bytes_sent() - before < job.size * 2**20 / 3:
            time.sleep(0.01)
        if answered:
            run.note(f"{job.name} was answered before {fault.__name__} could break its upload")
        fault(job.host)

    together([lambda: answered.append(run.submit(job)), interrupt])


def broken_uploads(run: Run) -> None:
    """In mid-upload the gateway restarts, its link goes, or two others die. Clients retry."""

    def restart(gateway: Peer) -> None:
        run.fault("kill in mid-upload", [gateway])
        gateway.power_off()
        run.restart(gateway)

    def unplug(gateway: Peer) -> None:
        run.split([gateway])
        run.hold(25)
        run.cut([])

    def lose_two(gateway: Peer) -> None:
        victims = [peer for peer in run.pick(3) if peer is not gateway][:2]
        destroy(run, victims)
        run.hold(8)
        replace(victims)

    clients = run.faults.sample(CLIENTS, 3)
    sizes = run.faults.sample([STREAMED_MIB, STRIPED_MIB, STRIPED_MIB], 3)
    for fault, client, size in zip((restart, unplug, lose_two), clients, sizes, strict=True):
        job = run.job("ranges", size, 50, run.pick(1)[0], client)
        upload_with(run, job, fault)
        expect_end_or_another(run, job, "P59", f"an upload by {client} outlasts {fault.__name__}")


def expect_end_or_another(run: Run, job: Job, promise: str, what: str) -> None:
    """If the grid turned the job away, it must take the same input now."""
    wait_for(lambda: job.saved or not job.pending, END_S)
    run.expect(promise, f"{what}: a retry settles it", job.saved or not job.pending, job.name)
    if not job.saved:
        job = run.save(job.kind, job.size, job.ms, client=job.client, seed=job.seed)
    run.expect_ends(promise, what, [job], END_S)


def await_reading(run: Run, job: Job) -> None:
    """Waits until the machines have sent a quarter of the input's size."""

    def sent() -> int:
        return sum(peer.bytes_sent() for peer in run.peers)

    before = sent()
    wait_for(lambda: sent() - before > job.size * 2**20 / 4, 30)


def spoil_chunks(job: Job, peer: Peer, since: float) -> int:
    """Changes every block of the job's chunks under a running peer, and nothing else."""
    data, count = input_of(job.kind, job.seed, job.size), 0
    for path in peer.profile.glob("payloads/*"):
        with suppress(OSError), open(path, "r+b") as file:
            chunk = bytearray(file.read() if path.stat().st_mtime >= since else b"")
            if len(chunk) > 4096 and chunk[2048:2112] in data:
                chunk[300::512] = bytes(byte ^ 1 for byte in chunk[300::512])
                file.seek(0)
                file.write(chunk)
                count += 1
    return count


def failing_holders(run: Run) -> None:
    """While tasks read, two keepers die, two sleep, or two find their chunks changed."""
    job = run.save("passes", STRIPED_MIB, 200)
    victims = run.keepers(job)[:2]
    await_reading(run, job)
    destroy(run, victims)
    run.expect_ends("P60", "reads outlast two holders that die", [job], END_S)
    replace(victims)

    job = run.save("folder", STRIPED_MIB, 400, client=run.faults.choice(CLIENTS))
    victims = run.keepers(job)[:2]
    await_reading(run, job)
    run.fault("stop", victims)
    each(victims, lambda peer: peer.send(signal.SIGSTOP))
    run.expect_ends("P60", "reads outlast two holders that sleep", [job], END_S)
    each(victims, lambda peer: peer.send(signal.SIGCONT))
    run.fault("continue", victims)

    for kind in ("peeks", "ranges"):
        since = time.time()
        job = run.save(kind, STRIPED_MIB, 400)
        victims = run.keepers(job)[: 1 if run.liars else 2]
        run.fault("rot chunks", victims)
        run.note(f"chunks changed: {[spoil_chunks(job, peer, since) for peer in victims]}")
        run.expect_ends("P60", f"{kind} are right although holders' chunks rot", [job], END_S)


def lying_holders(run: Run) -> None:
    """A liar keeps to one lie about bytes, and two honest keepers go too. Needs --liars."""
    with run.lie_turn:
        for lie in ("FALSE_BYTES", "WITHHELD_BYTES"):
            tell(run, lie)
            jobs = [run.save(kind, STRIPED_MIB, 300, client="cli") for kind in ("peeks", "ranges")]
            victims = run.keepers(jobs[-1])[:2]
            destroy(run, victims)
            run.expect_ends("P60", f"reads outlast {lie} and two losses", jobs, END_S)
            replace(victims)
            pardon(run)


def full_shares(run: Run) -> None:
    """Two drives fill in mid-upload. They get room at the answer, and two other keepers go."""
    full = small_disks(run)[:2]

    def fill(_: Peer) -> None:
        run.fault("fill", full)
        each(full, Peer.fill)

    gateway = next(peer for peer in run.pick(3) if peer not in full)
    job = run.job("ranges", STREAMED_MIB, 300, gateway, run.faults.choice(CLIENTS))
    upload_with(run, job, fill)
    victims = [peer for peer in run.keepers(job) if peer not in full][:2] if job.saved else []
    destroy(run, victims)
    each(full, Peer.free)
    expect_end_or_another(run, job, "P61", "a drive that fills signs for no share that it lacks")
    replace(victims)

    job = run.save("passes", STRIPED_MIB, 200)
    fill(gateway)
    run.submit(run.job("ranges", 12, host=full[0], client=run.faults.choice(CLIENTS)))
    run.expect_ends("P61", "reads outlast two full drives", [job], END_S)
    each(full, Peer.free)
    run.fault("free", full)


def input_heirs(run: Run) -> None:
    """Before any task reads, all first keepers go pair after pair, and then the power."""
    with run.paused():
        job = run.save("ranges", STREAMED_MIB, 1000, client="cli")
        keepers = run.keepers(job)
        for at in range(0, len(keepers), 2):
            destroy(run, keepers[at : at + 2])
            run.hold(APART_S)
            replace(keepers[at : at + 2])
            each(keepers[at : at + 2], lambda peer: peer.get("/v1/machine/pause", {}))
            run.hold(5)
        run.note(f"before the blackout: {run.progress(job)}")
        kill_all(run)
        each(run.peers, run.restart)
    run.expect_ends("P58", "inputs outlive all their first keepers", [job], END_S)
