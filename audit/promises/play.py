"""Plays scenarios while the clients work."""

import os
import sys
import threading
import traceback
from collections.abc import Callable
from functools import partial

from audit.promises.run import Run, Unsaved
from audit.promises.scenarios import DEFAULT, SCENARIOS
from audit.promises.scenarios.liars import lie_in_turns
from audit.promises.sweeps import parts_reader, sweeper


def play(run: Run) -> None:
    options = run.options
    threading.excepthook = lambda hook: run.write(
        "harness", text="".join(traceback.format_exception(hook.exc_value))[-600:]
    )
    run.loading = not options.no_load
    for client in ("cli", "python", "http", "http"):
        run.spawn(partial(run.client, client))
    for cli in (True, False, False):
        run.spawn(partial(run.reader, cli))
    for cli in (True, False):
        run.spawn(partial(parts_reader, run, cli))
    run.spawn(partial(sweeper, run))
    if run.liars:
        run.spawn(lambda: lie_in_turns(run))
    for name in options.scenarios or [s.__name__ for s in DEFAULT]:
        t0 = run.now()
        print(f"{t0:4.0f} s  {name}", file=sys.stderr, flush=True)
        try:
            SCENARIOS[name](run)
        except Unsaved as error:
            run.expect("P1", f"a healed grid takes the jobs of {name}", False, error)
            run.cut([])
        except Exception:
            run.write("harness", text=traceback.format_exc()[-600:])
            run.cut([])
        drain_s = run.drain(20)
        run.write("scenario", name=name, t0=t0, t1=run.now(), drain_s=drain_s)
        run.look_for_deaths()
        run.search_disks()
        for peer in run.peers:
            peer.keep_log()


def exit_with(main: Callable[[], int]) -> None:
    try:
        status = main()
    except Exception:
        traceback.print_exc()
        status = 2
    sys.stdout.flush()
    os._exit(status)  # Clients may still be in a call.
