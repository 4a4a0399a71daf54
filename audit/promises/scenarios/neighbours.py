"""Hostile and hungry jobs beside good ones. For --slots 3 --heap 512."""

import time

from audit.promises.machines import Watch
from audit.promises.run import Run


def beside(run: Run, kind: str, size: int, ms: int) -> None:
    """Another researcher's jobs end rightly beside this one, and its cancel frees the cores."""
    bad, good = run.pick(2)
    with run.quiet():
        rogue = run.save(kind, size, ms, bad)
        run.hold(25 if kind == "comb" else 6)
        shapes = [("noted", 4, 1000), ("scratch", 12, 200), ("wide", 60, 50), ("score", 8, 40)]
        jobs = [run.save(*shape, good) for shape in shapes]
        run.expect_ends("P41", f"good jobs end beside a {kind} job", jobs, 75)
        run.abandon([rogue])
        time.sleep(4)
        watch = Watch(run.live(), run.now)
        time.sleep(1)
        watch.over = True
        busy = [name for name, times in watch.busy.items() if len(times) > 5]
        run.expect("P30", f"the cancel of a {kind} job frees the cores", not busy, busy)


def snoop(run: Run) -> None:
    beside(run, "snoop", 200_000, 30)


def overflow(run: Run) -> None:
    beside(run, "overflow", 1000, 30)


def glutton(run: Run) -> None:
    beside(run, "glutton", 100_000, 1)


def comb(run: Run) -> None:
    beside(run, "comb", 1000, 1)


def rivals(run: Run) -> None:
    """A small job that needs most of a heap, beside a long one that needs a fifth."""
    heap_mb = run.options.heap or 2048
    first, second = run.pick(2)
    with run.quiet():
        long = run.save("tree", 100_000, 300, first, memory=f"{heap_mb // 5}m")
        run.hold(8)
        small = run.save("wide", 2, 50, second, memory=f"{heap_mb * 3 // 4}m")
        run.expect_ends("P41", "a small job gets a large heap", [small], 45)
        run.abandon([long])


def heavy(run: Run) -> None:
    """Tasks that each need over half a heap, with and without saying so. The first are long."""
    with run.quiet():
        memory = f"{(run.options.heap or 2048) * 3 // 4}m"
        job = run.save("hungry", len(run.live()) + 2, 12_000, memory=memory)
        run.expect_ends("P14", "long tasks with --memory end", [job], 120)
        jobs = [run.save("hungry", 20, 200, host) for host in run.pick(2)]
        run.expect_ends("P14", "hungry tasks with no --memory end", jobs, 90)
