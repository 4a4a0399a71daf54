"""Clients who read finished parts, and who break off `quarry sweep` and run it again."""

import csv
import itertools
import re
import subprocess
import time
from pathlib import Path

from audit.promises.answers import PART_VALUES, PARTED, rows_of
from audit.promises.judge import Event
from audit.promises.machines import QUARRY, wait_for
from audit.promises.run import CLI_REPLIES, HTTP_REPLIES, Job, Run

ROWS = 18
ROW_MS = 450  # Parts first show after five to ten seconds.


def read_parts(run: Run, job: Job, cli: bool) -> None:
    host = run.any_peer()
    t0, was_up, disturbances = run.now(), host.up, host.disturbances
    offset, limit = 0, job.size
    if cli:
        via = run.gateway(run.any_peer())
        words = ["result", f"--via={via.ip}", "--partial", job.id]
        status, body = run.command(host, run.researchers[0], *words)
        by, reply = f"cli {host.name}>{via.name}", CLI_REPLIES.get(status, "undocumented")
    else:
        query = ""
        if run.random.random() < 0.3:
            offset, limit = run.random.randrange(job.size), run.random.randint(1, job.size)
            query = f"?offset={offset}&limit={limit}"
        status, body = host.get(f"/v1/jobs/{job.id}/partial{query}")
        by, reply = f"http {host.name}", HTTP_REPLIES.get(status, "undocumented")
        if status in (0, 401) and (not was_up or disturbances != host.disturbances):
            return
    run.shown(job, t0, by, reply, body, status=status, window=[offset, offset + limit])


def parts_reader(run: Run, cli: bool) -> None:
    while not run.over:
        time.sleep(3 if cli else 0.3)
        jobs = [job for job in run.jobs if job.saved and job.kind in PART_VALUES]
        running = [job for job in jobs if not job.end]
        if jobs and run.loading and run.live():
            among = running if running and run.random.random() < 0.7 else jobs
            read_parts(run, run.random.choice(among), cli)


def rows_in(output: Path) -> list[Event]:
    """A killed command may leave half a line, which is no row."""
    text = output.read_text() if output.exists() else ""
    return [
        dict(
            index=int(row["label"]),
            value=dict(value=int(row["value"]) if row["value"] else None, error=error or None),
        )
        for row in csv.DictReader(text.split("\n")[:-1])
        if (error := row["error"]) != "not finished"
    ]


def sweep_once(run: Run, job: Job, table: Path, mishap: str) -> str:
    """Runs the command until it ends, or until the mishap. Gives its last reply."""
    host, output = run.any_peer(), table.with_suffix(".out")
    earlier = output.read_bytes() if output.exists() else b""
    via, t0 = run.gateway(host), run.now()
    by = f"sweep {host.name}>{via.name}"
    line = [*host.inside, QUARRY, "sweep", f"--profile={run.folder / job.member}", "--json"]
    line += [f"--via={via.ip}", f"--name={job.name}", f"--collusion={job.collusion}"]
    line += [f"--table={table}", f"--output={output}", f"{run.folder}/Parts.java"]
    line += ["--", "sweep", str(ROWS), str(job.ms)]
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as cli:
        assert cli.stdout
        said = ""
        for text in cli.stdout:
            said += text
            if saved := re.search(r"Saved as (\w+)", text):
                break
        else:
            reply = CLI_REPLIES[cli.wait()] if cli.wait() in (2, 69, 75) else "undocumented"
            body = dict(message=said[-600:])
            if earlier:
                is_kept = output.read_bytes() == earlier
                run.expect("P91", f"{job.name}, unsaved, leaves the output", is_kept, said[-300:])
            return run.answered("submit", job, t0, by, reply=reply, body=body, excused=False)
        run.answered("submit", job, t0, by, reply="saved", body={"id": saved[1]}, excused=False)
        job.saved = True
        if mishap and not wait_for(lambda: cli.poll() is not None, run.random.uniform(1, 15)):
            if mishap == "kill":
                cli.kill()
            while mishap == "cancel" and not job.end and not run.over:
                run.cancel(job)
        said += cli.stdout.read()
    reply = (CLI_REPLIES | {-9: "unknown"}).get(cli.returncode, "undocumented")
    # Failed rows give status 1, and a command may be killed between its report and its exit.
    has_reported = cli.returncode in (1, -9) and re.search(r'"state": ?"done"', said)
    if cli.returncode == 0 or has_reported:
        reply, state = "ok", "done"
    else:
        state = "cancelled" if cli.returncode == 1 else "running"
    newer = Path(f"{output}.sweep/rows.csv")
    files = [output] + [newer] * (state != "done" and newer.exists())
    if earlier and state != "done":
        if output.read_bytes() == earlier:
            files.remove(output)  # Its rows were judged when they were written.
        is_whole = output not in files or len(rows_in(output)) == job.size
        run.expect("P91", f"{job.name} leaves the earlier output or a whole one", is_whole, state)
    for file in files:
        run.shown(job, t0, by, reply, dict(state=state, parts=rows_in(file), message=said[-300:]))
    if state == "done":
        kept = re.search(r"keep their values from the last sweep: (\d+)", said)
        run.write("kept", name=job.name, rows=int(kept[1]) if kept else 0)
    return reply


def sweep_by_command(run: Run, job: Job, table: Path, mishaps: list[str]) -> Job:
    """Gives the last job, which is another if the sweep was cancelled and resumed."""
    rows = enumerate(rows_of(job.kind, job.seed, job.size))
    table.write_text("label,seed\n" + "".join(f"{index},{seed}\n" for index, seed in rows))
    while not run.over:
        reply = sweep_once(run, job, table, mishaps.pop() if mishaps else "")
        if reply in ("unknown", "running") and job.end != "cancelled":
            continue
        job.pending = False
        if job.end != "cancelled" or not run.loading:
            break
        job = run.resumption(job)
    if job.saved:
        run.spawn(lambda: run.follow(job))
    return job


def sweeper(run: Run) -> None:
    """One job at a time that is slow enough to show parts while it runs."""
    kinds = itertools.cycle(run.random.sample(sorted(PARTED.keys() - {"sweep"}), len(PARTED) - 1))
    for turn in itertools.cycle(["cli", "", "python", "", "cli", "", "http", ""]):
        while not (run.loading and run.live()):
            time.sleep(0.5)
        if turn == "cli":
            job = run.job("sweep", ROWS, ROW_MS, client="cli")
            mishaps = run.random.sample(["kill", "cancel", "kill"], 2)
            sweep_by_command(run, job, run.folder / f"{job.name}.csv", mishaps)
        else:
            job = run.job("sweep" if turn else next(kinds), ROWS, ROW_MS, client=turn or "http")
            if run.submit(job) and run.random.random() < run.options.cancels:
                time.sleep(run.random.uniform(5, 12))
                run.cancel(job)
            while job.pending:
                time.sleep(0.5)
        time.sleep(2)
