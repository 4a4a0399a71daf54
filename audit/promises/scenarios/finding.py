"""How soon idle peers find work."""

import signal
import time
from collections.abc import Callable

from audit.promises.machines import Peer, Watch, wait_for
from audit.promises.run import Run


def probe_idle(run: Run, label: str, ms: int = 400) -> None:
    """Offers an idle grid far more tasks than cores, and notes each peer's longest time with none.

    That counts from the first step that is seen anywhere, and ends long before the tasks do.
    """
    with run.quiet():
        peers = run.live()
        job = run.job("wide", 600, ms)
        busy = any(other.pending for other in run.jobs if other is not job)
        watch = Watch(peers, run.now)
        if busy or not run.submit(job):
            job.pending, watch.over = job.saved, True
            return run.note(f"no wait for work was measured {label}: the grid was busy")
        saved = run.now()
        time.sleep(6 + 3 * ms / 1000)
        watch.over, t1 = True, run.now()
        t0 = max(saved, min((times[0] for times in watch.busy.values() if times), default=saved))
        waits = {peer.name: watch.longest_gap(peer, t0, t1) for peer in peers}
        waits["root"] = round(t0 - saved, 2)
        run.write("idle", label=label, name=job.name, waits=waits, began=t0)
        run.cancel(job)
        if wait_for(lambda: job.end, 15):
            time.sleep(3)
            late = working_during(run, peers, lambda: time.sleep(1))
            run.expect("P30", f"a cancel frees the cores in 3 s, {label}", not late, late)


def working_during(run: Run, peers: list[Peer], action: Callable[[], object]) -> list[str]:
    """The peers whose steps run, or keep waiting for a core, during the action.

    One sample proves nothing: a step thread also wakes, for 0.1 ms, to read a message of its peer.
    """
    before = {peer: peer.step_cpu_ms() for peer in peers}
    watch = Watch(peers, run.now)
    action()
    watch.over, working = True, []
    for peer in peers:
        samples = len(watch.busy[peer.name])
        cpu_ms = sum(ms - before[peer].get(thread, 0) for thread, ms in peer.step_cpu_ms().items())
        if samples >= 5 or cpu_ms > 5:
            working.append(f"{peer.name}: {samples} samples, {cpu_ms:.1f} ms")
    return working


def calm(run: Run) -> None:
    run.hold(8)
    probe_idle(run, "with no fault")


def long_idle(run: Run) -> None:
    probe_idle(run, "with steps of 4 s", 4000)


def needle(run: Run) -> None:
    """Long steps take every core but one. Then jobs of one task arrive, again and again.

    The time from the acknowledgement to the end bounds the wait for the task and for its check.
    """
    with run.quiet():
        peers = run.live()
        watch = Watch(peers, run.now)
        long = run.job("wide", len(peers) - 1, 25_000, client="cli")
        if not run.submit(long):
            return run.note("the needle's long job was not saved")
        t0 = run.now()
        time.sleep(6)
        gaps = sorted((watch.longest_gap(p, t0, run.now()), p.name) for p in peers)
        waits = {name: gap for gap, name in gaps[:-1]}
        run.write("idle", label="for one long task each", waits=waits, began=t0)
        watch.over, waits = True, {}
        while run.now() < t0 + 22:
            job = run.job("wide", 1, 50)
            if run.submit(job):
                saved = run.now()
                run.read(job, job.host, wait=20)
                waits[job.name] = round(run.now() - saved, 2)
            time.sleep(1)
        run.write("idle", label="a needle, to its end", waits=waits, began=t0)
        run.cancel(long)


def wake(run: Run) -> None:
    """Peers wake, restart and end a pause in a grid that has far more tasks than cores."""
    with run.quiet():
        job = run.job("wide", 3000, 300)
        if not run.submit(job):
            return run.note("the job for those who wake was not saved")
        time.sleep(3)
        owners = str(run.any_peer().get(f"/v1/jobs/{job.id}")[1].get("parts", [])[:1])
        others = [p for p in run.live() if p is not job.host and f"'{p.name}'" not in owners[:150]]
        asleep, dead, paused = run.faults.sample(others, 3)
        run.fault("stop, kill, pause", [asleep, dead, paused])
        watch = Watch([asleep, dead, paused], run.now)
        asleep.send(signal.SIGSTOP)
        dead.kill()
        paused.get("/v1/machine/pause", {})
        t0 = run.now()
        time.sleep(15)
        steps = [t - t0 for t in watch.busy[paused.name] if t > t0 + 3]
        run.expect("P47", "a pause frees the CPU in 3 s", not steps, steps)
        back = {asleep: run.now(), paused: run.now()}
        asleep.send(signal.SIGCONT)
        paused.get("/v1/machine/resume", {})
        dead.start()
        wait_for(lambda: dead.get("/v1/peers?limit=1")[1].get("total", 0) > 1, 20)
        back[dead] = run.now()
        time.sleep(10)
        watch.over = True
        for label, peer in zip(["a sleep", "a pause", "a restart"], back, strict=True):
            waits = {peer.name: watch.longest_gap(peer, back[peer], run.now())}
            run.write("idle", label=f"after {label}", waits=waits, began=back[peer])
        run.cancel(job)
