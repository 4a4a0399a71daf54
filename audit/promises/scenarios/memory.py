"""What a profile remembers. Every other scenario's clients forget, so that they hide no fault."""

import json
import os
import subprocess

from audit.promises.judge import Event
from audit.promises.machines import QUARRY, Peer, each, wait_for
from audit.promises.run import Run


def remembering(run: Run, member: str, verb: str, *words: str) -> Event:
    line = [*run.any_peer().inside, QUARRY, verb, f"--profile={run.folder / member}", "--json"]
    usual = os.environ | {"QUARRY_JAVA_OPTS": ""}
    done = subprocess.run([*line, *words], capture_output=True, text=True, timeout=100, env=usual)
    return dict(json.loads(done.stdout or "{}"))


def all_restored(run: Run) -> None:
    """A job is cancelled, and every peer goes back to before that. It needs a grid with no liars."""
    with run.paused():
        job = run.save("tree", 4, 0, client="cli")
        run.hold(5)
        each(run.live(), Peer.back_up)
        t0 = run.now()
        end = remembering(run, job.member, "cancel", job.id)
        run.answered("cancel", job, t0, "cli", reply="ok", body=end, excused=False)
        run.expect("P29", "a job can be cancelled", end.get("state") == "cancelled", end)
        peers = run.live()
        run.fault("restore", peers)
        each(peers, Peer.power_off)
        each(peers, Peer.restore)
        each(peers, run.restart)
        wait_for(run.is_whole, 60)

        def state() -> object:
            return run.any_peer().get(f"/v1/jobs/{job.id}/result")[1].get("state")

        if not wait_for(lambda: state() == "running", 30):
            raise RuntimeError("the restored grid did not forget the cancellation")
        again = remembering(run, job.member, "result", job.name)
        run.expect(
            "P50", "a profile shows the end it saw", again.get("state") == "cancelled", again
        )
        learned = wait_for(lambda: state() == "cancelled", 30)
        run.expect("P50", "the keepers get that end back", learned, state())
        run.hold(10)
    run.read(job, run.any_peer())
