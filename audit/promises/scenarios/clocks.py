"""Clocks that jump."""

import time

from audit.promises.machines import FAKETIME, Peer, each
from audit.promises.run import Run

DAY_S = 86_400


def skew(run: Run, victims: list[Peer], offsets: list[list[int]], seconds: float) -> None:
    if not FAKETIME.exists():
        raise RuntimeError("a false clock needs libfaketime")
    earlier = [run.save("tree", 10, 10, peer) for peer in victims]
    for peer in victims:
        peer.kill()
        peer.false_clock = True
        peer.set_clock(0)
    each(victims, run.restart)
    for aheads in [*offsets, [0] * len(victims)]:
        for peer, ahead_s in zip(victims, aheads, strict=True):
            peer.set_clock(ahead_s)
        run.fault(f"clocks ahead by {aheads} s", victims)
        time.sleep(3)
        for peer, ahead_s in zip(victims, aheads, strict=True):
            seen_s = peer.get("/v1/machine")[1].get("updated_ms", 0) / 1000 - time.time()
            run.write("clock", peer=peer.name, wanted_s=ahead_s, seen_s=round(seen_s))
            if any(aheads):
                run.submit(run.job("sort", 6, host=peer))
        run.hold(seconds if any(aheads) else 5)
    for peer in victims:
        peer.false_clock = False
    each(earlier, run.attempt)  # Their idempotency keys must have outlived the jumps.


def clocks(run: Run) -> None:
    """Two clocks jump: by ten minutes each way, and then by two days the other way."""
    skew(run, run.pick(2), [[600, -600], [-2 * DAY_S, 2 * DAY_S]], 12)


def wrong_date(run: Run) -> None:
    """One date is wrong by more than the retention, first ahead and then behind."""
    skew(run, run.pick(1), [[40 * DAY_S], [-40 * DAY_S]], 15)
