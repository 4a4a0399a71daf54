"""What the clients promise."""

import re
import subprocess
import threading
import time

from audit.promises.answers import SOURCES
from audit.promises.machines import QUARRY, each
from audit.promises.run import Job, Run


def steady(run: Run) -> None:
    """A minute of load, for faults that come from elsewhere."""
    run.hold(60)


def manners(run: Run) -> None:
    """What the clients promise with no fault at all."""
    host, stranger = run.pick(2)
    job = run.job("chain", 10, 500, host)
    replies: list[str] = []
    each(range(4), lambda _: replies.append(run.attempt(job)))  # One key, at the same moment.
    job.saved = job.pending = "saved" in replies
    if not job.saved:
        return run.note(f"no manners were checked, since the job got {replies}")
    run.spawn(lambda: run.follow(job))
    said = stranger.get(f"/v1/jobs/{job.id}/cancel", {})
    run.expect("P29", "a stranger cannot cancel", said[0] == 403, said)
    said = run.command(stranger, "bob", "cancel", job.id)
    run.expect("P29", "a stranger cannot cancel", said[0] == 2, said)
    other = dict(sources={"Probe.java": SOURCES["Probe.java"]}, args=["tree", 1, 1, 1])
    said = host.get("/v1/jobs", other, job.name)
    run.expect("P36", "a key is not for another job", said[0] == 409, said)
    typo = job.id[:20] + ("0" if job.id[20] != "0" else "1") + job.id[21:]
    said = run.command(host, "ada", "result", typo)
    run.expect("P37", "a mistyped ID is refused", said[0] == 2, said)
    for reference in (job.name, job.id[:10]):
        said = host.get(f"/v1/jobs/{reference}")
        run.expect("P38", "a name or a short ID finds the job", said[1].get("id") == job.id, said)
    for call in ("System.nanoTime()", 'new java.io.File("x").length()', "new Thread().threadId()"):
        body = f"public quarry.api.Step<Long> run() {{ return quarry.api.Step.done({call}); }}"
        source = f"public record Peek() implements quarry.api.Task<Long> {{ {body} }}"
        said = host.get("/v1/jobs", dict(sources={"Peek.java": source}))
        run.expect("P46", f"{call} is refused", said[0] == 422, said)
    followed = run.job("chain", 10, 500, host, "cli", member="ada")
    line = [*host.inside, QUARRY, "submit", f"--profile={run.folder}/ada", "--json"]
    line += [f"--name={followed.name}", f"--collusion={followed.collusion}"]
    line += [f"{run.folder}/Probe.java", "--", *map(str, run.request(followed)["args"])]
    t0 = run.now()
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as cli:
        ids = re.findall(r"Saved as (\w+)", cli.stderr.readline() if cli.stderr else "")
        if ids:
            fields = dict(reply="saved", body={"id": ids[0]}, excused=False)
            run.answered("submit", followed, t0, f"cli {host.name}", **fields)
        cli.terminate()
    followed.saved = followed.pending = bool(ids)
    if ids:
        run.follow(followed)
        run.expect("P42", "an interrupt leaves the job running", followed.end, followed.end)


def queued_retry(run: Run) -> None:
    """A saved job is sent again with its key, while the peer constructs slow root tasks."""
    slow = """public record Slow(long x) implements quarry.api.Task<Long> {
      public Slow {
        for (long i = 0; i < 2_500_000_000L; i++) x = 3 * x % 1000000007L * 5 % (x + 2) + i;
      }
      public quarry.api.Step<Long> run() { return quarry.api.Step.done(x); }
    }"""
    with run.quiet():
        job = run.job("tree", client="python")
        if run.submit(job):
            retry = threading.Timer(4.5, run.attempt, [job])
            retry.start()
            request = dict(sources={"Slow.java": slow}, args=[1])

            def send_after(seconds: float) -> None:
                time.sleep(seconds)
                job.host.get("/v1/jobs", request)

            each([0, 3.5, 4], send_after)
            retry.join()


def flood(run: Run) -> None:
    """One researcher submits long jobs past busy, and cancels them."""
    host, deadline = run.any_peer(), run.now() + 90
    jobs: list[Job] = []
    refusals: list[str] = []

    def pour(_: int) -> None:
        while run.now() < deadline and len(refusals) < 30 and len(jobs) < 700:
            job = run.job("wide", 2000, 500, host)
            jobs.append(job)
            reply = run.attempt(job)
            job.saved, job.pending = reply == "saved", False
            if not job.saved:
                refusals.append(reply)

    def clear(lane: int) -> None:
        for job in jobs[lane::8]:
            if job.id and not job.saved:
                job.saved = run.attempt(job) == "saved"
            for _ in range(5):
                if job.id and not job.end:
                    run.cancel(job)

    with run.quiet():
        each(run.live(), lambda peer: peer.get("/v1/machine/pause?seconds=95", {}))
        each(range(4), pour)
        each(run.live(), lambda peer: peer.get("/v1/machine/resume", {}))
        run.expect("P33", "a flood is told busy", "busy" in refusals, (len(jobs), refusals))
    run.hold(15)
    each(range(8), clear)
