"""The lab's lying peers among real ones."""

import itertools
import re
import time

from audit.promises.machines import CHECKOUT, wait_for
from audit.promises.run import Run

# The kinds of the checkout's lab, but for those that a short run never sees.
KINDS = (CHECKOUT / "sim/src/main/java/quarry/sim/liars/Lie.java").read_text()
LIES = re.findall(r"(?m)^  ([A-Z_]+)\b", KINDS)
LIES = [lie for lie in LIES if lie not in ("ALMOST_NEVER_WRONG", "TURNCOAT")]
# Those that leave no proof, so that a liar can keep them up.
STALLS = "CHECKS|HINTS|TROUBLE|LOSSES|WITHHELD|KEEPER|HOLDERS|FLICKER|MERGES|SWOLLEN|BATCH|EXCUSES"


def tell(run: Run, lie: str) -> None:
    for liar in run.liars:
        liar.tell(lie)
    run.fault(lie, run.liars)


def pardon(run: Run) -> None:
    for liar in run.liars:
        status, body = run.operate("lift", liar.name)
        run.write("lift", peer=liar.name, status=status, body=body)


def lie_in_turns(run: Run) -> None:
    """Beside the scenarios. The operator pardons a liar at each turn, so that it can go on."""
    for liar, other in itertools.permutations(run.liars, 2):
        liar.cue(f"PLOT {other.profile}")
    lies = run.options.lie or run.faults.sample(LIES, len(LIES))
    for lie in itertools.cycle(lies):
        with run.lie_turn:
            tell(run, lie)
            if wait_for(lambda: run.over, 14):
                return
            pardon(run)
        time.sleep(0.1)


def stubborn(run: Run) -> None:
    """The liars keep to one lie until the jobs have ended, so waiting for its end cannot help."""
    shapes = [("checked", 30, 100), ("rounds", 6, 100), ("waves", 3, 50), ("text", 12, 100)]
    shapes += [("shared", 4, 60), ("table", 20, 100)]
    with run.lie_turn, run.quiet():
        for lie in run.options.lie or [lie for lie in LIES if re.search(STALLS, lie)]:
            tell(run, lie)
            jobs = [run.save(*shape) for shape in shapes]
            run.expect_ends("P24", f"jobs end although the lie {lie} goes on", jobs, 120)
            pardon(run)
