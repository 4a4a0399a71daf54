"""The grid, its clients and their record."""

import argparse
import base64
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from audit.promises.answers import (
    C_KINDS,
    DATA,
    FILES,
    FLOWS,
    INPUTS,
    JOBS,
    JOINS,
    PARTED,
    PROGRAMS,
    PY_KINDS,
    SEARCHES,
    SIZES,
    SOURCES,
    TABLES,
    TRICKY,
    USUAL,
    answer,
    brief,
    end_of,
    files_of,
    not_final_of,
    parts_of,
    seeds,
)
from audit.promises.judge import Event, select
from audit.promises.machines import CHECKOUT, CONTACTS, QUARRY, Liar, Peer, each, sh, wait_for

SETTLE_S = 120.0  # How long a healed grid gets for jobs that need a few seconds.
HTTP_REPLIES = {200: "ok", 201: "saved", 202: "running", 503: "busy", 504: "unknown"}
HTTP_REPLIES |= {403: "refused", 404: "refused", 422: "refused", 0: "silence"}
CLI_REPLIES = {0: "ok", 1: "ok", 2: "refused", 3: "running", 69: "unknown", 75: "busy"}
CLI_REPLIES |= {-1: "silence"}
BUGS = "peer_bugs|peer_stop_failed|keepers_unfit_outcomes|checks_unrepeatable"
MIXES = dict(all=list(USUAL), joins=list(JOINS), data=list(DATA), searches=list(SEARCHES))
MIXES |= dict(tricky=list(TRICKY), flows=list(FLOWS), c=list(C_KINDS), parts=list(PARTED))
MIXES |= dict(python=list(PY_KINDS), programs=list(PROGRAMS))
LARGE_GRID = 24


class Unsaved(Exception):
    """A healed grid kept turning away a job that a scenario needs."""


@dataclass
class Job:
    name: str
    kind: str
    seed: int
    size: int
    ms: int
    collusion: int
    host: Peer
    client: str  # cli, http or python
    member: str  # A researcher's profile for cli, and otherwise the host.
    disks: int
    long: bool  # A scenario's own, which is never cancelled by chance.
    memory: str = ""
    resumes: str = ""
    reads: str = ""  # The ID of the job whose value is its input.
    id: str = ""
    saved: bool = False
    seen: bool = False  # A reply has given its state, which needs no acknowledgement.
    end: str | None = None
    not_final: str | None = None
    pending: bool = True

    def is_table(self) -> bool:
        """Whether it is for `quarry sweep`, which sweeps.py runs."""
        return self.kind in TABLES and self.client == "cli"


class Run:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.folder: Path = options.out
        self.stretch: float = options.stretch
        self.random = random.Random(options.seed)
        self.faults = random.Random(options.seed)
        self.file = open(self.folder / "record.jsonl", "a+", buffering=1)
        self.file.seek(0)
        self.record: list[Event] = [json.loads(line) for line in self.file]
        self.began = time.monotonic() - max((e["t0"] for e in self.record), default=0)
        self.lock = threading.Lock()
        self.numbers = itertools.count()
        self.jobs: list[Job] = []
        self.peers: list[Peer] = []
        self.gone: list[Peer] = []
        self.liars: list[Liar] = []
        self.loading = self.over = False
        self.lie_turn = threading.Lock()  # Whoever holds it says how the liars lie.
        self.researchers = ["ada", "bob"]
        self.write("options", **{key: str(value) for key, value in vars(options).items()})
        self.write("clock", unix=time.time())
        self.spawn(self.sample_load)
        for name, source in SOURCES.items():
            (self.folder / name).write_text(source)
        shutil.copy(JOBS / "probe.py", self.folder)
        for name in ("probe", "program"):
            sh(QUARRY, "build", JOBS / f"{name}.c", f"--output={self.folder / name}.wasm")
        self.form_grid()

    def form_grid(self) -> None:
        options = self.options
        for private in ("/run", "/dev/shm"):
            sh("mount", "-t", "tmpfs", "private", private)
        sh("ip", "link", "add", "lan", "up", "type", "bridge")
        contacts = [f"--contact=192.0.2.{i + 1}" for i in range(CONTACTS)]
        small = [f"--members={options.peers}"] * (options.peers < 8)
        sh(QUARRY, "init", "promises", f"--dir={self.folder}/cooperative", *contacts, *small)
        for name in self.researchers:
            self.invite(name)
            self.join(name, name)
        honest = options.peers - options.liars
        self.peers = [self.new_peer(lies=i >= honest) for i in range(options.peers)]
        self.liars = [peer for peer in self.peers if isinstance(peer, Liar)]
        each(self.peers, Peer.join)
        each(self.peers, lambda peer: peer.start())
        if not wait_for(self.is_whole, 90):
            raise RuntimeError("the grid did not form")
        for peer in self.live()[:14]:  # One at a time, since each starts its own compiler.
            self.submit(self.job("tree", host=peer))
        self.submit(self.job("tree", client="cli"))

    # The record.

    def now(self) -> float:
        return round(time.monotonic() - self.began, 3)

    def write(self, op: str, **fields: Any) -> None:
        event = {"op": op, "t0": self.now(), **fields}
        with self.lock:
            self.record.append(event)
            self.file.write(json.dumps(event) + "\n")

    def note(self, text: str) -> None:
        self.write("note", text=text)

    def expect(self, promise: str, what: str, met: object, got: object) -> None:
        self.write("expect", promise=promise, what=what, met=bool(met), got=str(got)[:400])

    def fault(self, what: str, peers: Iterable[Peer] = ()) -> None:
        self.write("fault", what=what, peers=[peer.name for peer in peers])

    def sample_load(self) -> None:
        mine = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        last = (0, 0, 0)
        while True:
            t0 = self.now()
            time.sleep(1)
            lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
            rows = [list(map(int, words[1:9])) for words in lines if words[0] in mine]
            idle, total = sum(row[3] + row[4] for row in rows), sum(map(sum, rows))
            busy = 1 - (idle - last[0]) / max(1, total - last[1])
            stolen = sum(row[7] for row in rows)
            shares = dict(busy=busy, stolen=(stolen - last[2]) / max(1, total - last[1]))
            shares["lag"] = self.now() - t0 - 1
            self.write("cpu", **{name: round(value, 2) for name, value in shares.items()})
            last = idle, total, stolen

    # The grid.

    def hold(self, seconds: float) -> None:
        time.sleep(seconds * self.stretch)

    def spawn(self, action: Callable[[], object]) -> None:
        threading.Thread(target=action, daemon=True).start()

    def invite(self, name: str, valid: str = "400d") -> None:
        (self.folder / f"{name}.txt").unlink(missing_ok=True)
        where = [f"--dir={self.folder}/cooperative", f"--output={self.folder / name}.txt"]
        sh(QUARRY, "invite", name, "--researcher", f"--valid={valid}", *where)

    def join(self, name: str, profile: str) -> None:
        sh(QUARRY, "join", self.folder / f"{name}.txt", f"--profile={self.folder / profile}")

    def operate(self, verb: str, name: str) -> tuple[int, Event]:
        """An operator's change to the charter."""
        return self.command(self.any_peer(), "ada", verb, f"--dir={self.folder}/cooperative", name)

    def new_peer(self, lies: bool = False) -> Peer:
        index = next(self.numbers)
        laptop = self.options.laptops and index >= CONTACTS and not lies
        peer = (Liar if lies else Peer)(index, self.folder, laptop, self.options.slots)
        if self.options.heap:
            peer.limits["memory_mb"] = self.options.heap
        if self.options.peers > LARGE_GRID:
            peer.know_neighbours(self.options.peers + 20)
        self.invite(peer.name)
        return peer

    def live(self) -> list[Peer]:
        """The honest peers that are up."""
        return [peer for peer in self.peers if peer.up and not peer.lies]

    def any_peer(self) -> Peer:
        return self.random.choice(self.live() or [peer for peer in self.peers if not peer.lies])

    def pick(self, count: int) -> list[Peer]:
        return self.faults.sample(self.live(), count)

    def keepers(self, job: Job) -> list[Peer]:
        """The live peers that have the job's record, in a random order."""
        found = [peer for peer in self.live() if peer.has_record(job.id)]
        return self.faults.sample(found, len(found))

    def split(self, side: list[Peer]) -> None:
        self.cut((a, b) for a in side for b in self.peers if b not in side)

    @contextmanager
    def paused(self) -> Iterator[None]:
        """No volunteer gives a core, so saved jobs stay unfinished."""
        with self.quiet():
            each(self.live(), lambda peer: peer.get("/v1/machine/pause", {}))
            try:
                yield
            finally:
                self.resume(self.live())

    def resume(self, peers: list[Peer]) -> None:
        each(peers, lambda peer: peer.get("/v1/machine/resume", {}))

    def is_whole(self) -> bool:
        count = sum(peer.up for peer in self.peers)
        return all(p.get("/v1/peers?limit=1")[1].get("total") == count for p in self.live())

    def cut(self, pairs: Iterable[tuple[Peer, Peer]], both: bool = True, loss: int = 0) -> None:
        """The second of each pair drops what the first sends. No pairs heal the network."""
        lost = set(pairs)
        if both:
            lost |= {(b, a) for a, b in lost}
        each(self.peers, lambda peer: peer.drop_from([a for a, b in lost if b is peer], loss))
        self.write("fault", what="cut", loss=loss, pairs=sorted((a.name, b.name) for a, b in lost))

    def restart(self, peer: Peer) -> None:
        if not peer.start():
            said = (self.folder / f"{peer.name}.out").read_text().splitlines()[-1:]
            self.expect("P7", f"{peer.name} starts from its folder", False, said)
            peer.erase("peer.db*")
            peer.start()

    def look_for_deaths(self) -> None:
        for peer in self.peers:
            if peer.up and peer.process and peer.process.poll() is not None:
                self.write("alarm", peer=peer.name, line=f"exited with {peer.process.returncode}")
                self.restart(peer)

    # The clients.

    def job(
        self,
        kind: str,
        size: int | None = None,
        ms: int = 0,
        host: Peer | None = None,
        client: str = "http",
        **fixed: Any,
    ) -> Job:
        host = host or self.any_peer()
        lowest = self.options.liars
        highest = max(1, (self.options.peers - 6) // 3)
        choices = [f for f in (0, 1, 1, 1, 2) if lowest <= f <= highest]
        # Few seeds, now and then, so that jobs have tasks and payloads in common.
        seed = self.random.getrandbits(2 if self.random.random() < 0.15 else 50)
        fields: dict[str, Any] = dict(
            name=f"job-{self.random.getrandbits(40):010x}",
            kind=kind,
            seed=self.random.getrandbits(50) if ms else seed,
            size=self.random.choice(SIZES[kind]) if size is None else size,
            ms=ms or (15 if kind == "deep" else 40),
            collusion=max(1, lowest) if ms else self.random.choice(choices or [max(1, lowest)]),
            host=host,
            client=client,
            member=self.random.choice(self.researchers) if client == "cli" else host.name,
            disks=host.disks,
            long=ms > 0,
        )
        expected = fixed.pop("expected", "")
        job = Job(**fields | fixed)
        expected = expected or (answer(kind, job.seed, job.size) if job.size else "refused")
        shape = [kind, job.seed, job.size, job.ms, job.collusion]
        about = dict(expected=expected, long=job.long, resumes=job.resumes, member=job.member)
        about |= dict(host=host.name, client=client) | parts_of(kind, job.seed, job.size)
        carried_mib = job.size if kind in INPUTS and job.long else 0
        self.write("job", name=job.name, shape=shape, carried_mib=carried_mib, **about)
        self.jobs.append(job)
        return job

    def resumption(self, old: Job, host: Peer | None = None) -> Job:
        same = dict(seed=old.seed, collusion=old.collusion, member=old.member, long=old.long)
        host = host or (None if old.client == "cli" else old.host)
        return self.job(old.kind, old.size, old.ms, host, old.client, resumes=old.id, **same)

    def command(self, host: Peer, member: str, verb: str, *words: str) -> tuple[int, Event]:
        options = [f"--profile={self.folder / member}", "--json"]
        line = [*host.inside, QUARRY, verb, *options, *words]
        try:
            done = subprocess.run(line, capture_output=True, text=True, timeout=100)
        except subprocess.TimeoutExpired:
            return -1, {}
        try:
            return done.returncode, json.loads(done.stdout)
        except ValueError:
            return -2, {"status": done.returncode, "output": (done.stdout + done.stderr)[-2000:]}

    def answered(self, op: str, job: Job, t0: float, by: str, **fields: Any) -> str:
        end = end_of(fields["body"])
        fields["not_final"] = not_final_of(fields["body"])
        job.not_final = job.not_final or fields["not_final"]
        if job.id and fields["body"].get("id", job.id) != job.id and op != "submit":
            fields["reply"] = "undocumented"
        if op == "submit" and not self.has_its_key(job):
            fields["other_disk"] = True
        self.write(op, t0=t0, t1=self.now(), name=job.name, by=by, end=end, **fields)
        job.id = job.id or fields["body"].get("id", "")
        job.end = job.end or end
        job.seen |= "state" in fields["body"]
        return str(fields["reply"])

    def shown(self, job: Job, t0: float, by: str, reply: str, body: Event, **fields: Any) -> None:
        """Records the finished parts in a reply."""
        fields["parts"] = [[part["index"], brief(part["value"])] for part in body.pop("parts", [])]
        fields |= dict(name=job.name, by=by, reply=reply, body=body)
        self.write("parts", t0=t0, t1=self.now(), **fields)

    def gateway(self, usual: Peer) -> Peer:
        return next((liar for liar in self.liars if liar.up and self.random.random() < 0.3), usual)

    def by_command(self, op: str, job: Job, host: Peer, verb: str, *words: str) -> str:
        t0 = self.now()
        via = self.gateway(host if job.long else self.any_peer())
        who = job.member if job.client == "cli" else self.researchers[0]
        if op == "foreign_cancel":
            who = next(name for name in self.researchers if name != job.member)
        status, body = self.command(host, who, verb, f"--via={via.ip}", *words)
        reply = CLI_REPLIES.get(status, "undocumented")
        if reply == "ok" and ("id" if op == "submit" else "state") not in body:
            reply = "undocumented"
        if op == "submit" and reply == "ok":
            reply = "saved"
        if op == "submit" and reply == "unknown" and "id" not in body:
            reply = "unsent"
        by = f"cli {host.name}>{via.name}"
        fields = dict(status=status, reply=reply, body=body, by_name=job.name in words)
        return self.answered(op, job, t0, by, excused=False, **fields)

    def by_http(
        self, op: str, job: Job, host: Peer, *request: Any, disks: int | None = None
    ) -> str:
        """`disks` is the host's count from before an upload, which only an erasure may lose."""
        t0, was_up, disturbances = self.now(), host.up, host.disturbances
        status, body = host.get(*request)
        reply = HTTP_REPLIES.get(status, "undocumented")
        excused = not was_up or disturbances != host.disturbances
        if excused and status == 401:
            reply = "silence"
        if status == 410 and disks not in (None, host.disks):
            reply = "unknown"
        fields = dict(status=status, reply=reply, body=body, excused=excused)
        return self.answered(op, job, t0, f"http {host.name}", **fields)

    def by_python(self, job: Job, request: Event) -> str:
        """The process stays until the job ends, through restarts of its peer."""
        host, t0 = job.host, self.now()
        was_up, disturbances = host.up, host.disturbances
        script = [sys.executable, "-S", Path(__file__).parent / "via_python.py"]
        places = [CHECKOUT / "python/src", host.profile, self.folder / FILES[job.kind]]
        line = [*host.inside, *script, *places, json.dumps(request)]
        process = subprocess.Popen(list(map(str, line)), stdout=subprocess.PIPE, text=True)

        def hear(op: str, t0: float) -> str:
            assert process.stdout
            said = json.loads(process.stdout.readline() or '{"reply": "silence", "body": {}}')
            excused = not was_up or disturbances != host.disturbances
            if "parts" in said["body"]:
                rows = dict(state=said["body"]["state"], parts=said["body"].pop("parts"))
                self.shown(job, t0, f"python {host.name}", "ok", rows)
            return self.answered(op, job, t0, f"python {host.name}", excused=excused, **said)

        def finish() -> None:
            if reply == "saved" and hear("read", self.now()) == "running":
                hear("read", self.now())
            process.wait()

        reply = hear("submit", t0)
        self.spawn(finish)
        return reply

    def request(self, job: Job) -> Event:
        how: Event = dict(resume=job.resumes) if job.resumes else dict(collusion=job.collusion)
        if job.kind == "sweep" and (job.client == "python" or not job.resumes):
            rows = [[seed] for seed in seeds(job.seed, job.size)]
            table = dict(columns=["seed"], rows=rows, args=[job.kind, job.size, job.ms])
            return dict(name=job.name, **how, **table)
        if job.resumes:
            return dict(name=job.name, **how)
        args = [job.kind, job.seed, job.size, job.ms]
        memory = dict(memory=job.memory) if job.memory else {}
        return dict(name=job.name, args=args, **how, **memory)

    def code_of(self, job: Job) -> Event:
        name = FILES[job.kind]
        if name in SOURCES:
            return dict(sources={name: SOURCES[name]})
        field = "python" if name.endswith(".py") else "module"
        return {field: {name: base64.b64encode((self.folder / name).read_bytes()).decode()}}

    def by_upload(self, job: Job, request: Event) -> str:
        """Sends all files ahead as one upload, whose ranges the job then names."""
        host, files = job.host, files_of(job.kind, job.seed, job.size)
        t0, was_up, disturbances = self.now(), host.up, host.disturbances
        disks = host.disks
        status, body = host.upload(job.name, b"".join(files.values()))
        if status != 200:
            excused = not was_up or disturbances != host.disturbances
            reply = "silence" if excused else HTTP_REPLIES.get(status, "undocumented")
            if reply == "busy" and job.id:  # That is about the upload, and not the job.
                return "saved" if job.saved else "unknown"
            fields = dict(status=status, reply=reply, body=body, excused=excused)
            return self.answered("submit", job, t0, f"http {host.name}", **fields)
        offsets = itertools.accumulate(map(len, files.values()), initial=0)
        request["inputs"] = {
            name: dict(upload=job.name, offset=offset, size=len(data))
            for (name, data), offset in zip(files.items(), offsets, strict=False)
        }
        request |= self.code_of(job)
        return self.by_http("submit", job, host, "/v1/jobs", request, job.name, disks=disks)

    def attempt(self, job: Job) -> str:
        request = self.request(job)
        has_input = job.kind.endswith("input") or job.kind in ("upload", *INPUTS)
        has_input &= not job.resumes
        if has_input and job.kind in INPUTS and job.client == "http":
            return self.by_upload(job, request)
        folder = self.folder / "inputs" / job.name
        path = folder if job.kind == "folder" else folder / "data.bin"
        if has_input and not path.exists():
            for name, data in files_of(job.kind, job.seed, job.size).items():
                (folder / name).parent.mkdir(parents=True, exist_ok=True)
                (folder / name).write_bytes(data)
        if job.client == "python":
            request |= dict(key=job.name, inputs=[str(path)] * has_input, reads=job.reads)
            return self.by_python(job, request)
        if job.client == "http":
            if not job.resumes:
                request |= self.code_of(job)
            if has_input:
                request["inputs"] = {"data.bin": base64.b64encode(path.read_bytes()).decode()}
            if job.reads:
                request["inputs"] = {"earlier": {"result": job.reads}}
            return self.by_http("submit", job, job.host, "/v1/jobs", request, job.name)
        words = ["submit", "--detach"]
        if job.id:
            return self.by_command("submit", job, self.any_peer(), *words, f"--retry={job.id}")
        words += [f"--name={job.name}", *[f"--input={path}"] * has_input]
        words += [f"--input-result=earlier={job.reads}"] * bool(job.reads)
        if job.resumes:
            words.append(f"--resume={job.resumes}")
        else:
            words += [f"--memory={job.memory}"] * bool(job.memory)
            words += [f"--collusion={job.collusion}", f"{self.folder}/{FILES[job.kind]}", "--"]
            words += map(str, request["args"])
        return self.by_command("submit", job, job.host, *words)

    def submit(self, job: Job) -> bool:
        """Makes the first attempt. Retries and the wait for the end go on in the background."""
        reply = self.attempt(job)
        job.saved = reply == "saved"
        # A command that hung gave no ID, so sending it again would make a second job.
        job.pending = reply in ("saved", "unknown") or (reply == "silence" and job.client != "cli")
        if job.pending:
            self.spawn(lambda: self.follow(job))
        return job.saved

    def settle(self, job: Job) -> str:
        """Submits a job that nobody will follow, and retries while its outcome is unknown."""
        job.pending = False
        for _ in range(6):
            reply = self.attempt(job)
            if reply != "unknown":
                break
        job.saved = reply == "saved"
        return reply

    def save(self, kind: str, size: int, ms: int, host: Peer | None = None, **fixed: Any) -> Job:
        """A job that the scenario needs, and follows itself. A grid may be busy for a while."""
        for _ in range(6):
            job = self.job(kind, size, ms, host, **fixed)
            if self.settle(job) == "saved":
                return job
            time.sleep(4)
        raise Unsaved(f"no job of the kind {kind} was saved in six tries")

    def await_ends(self, jobs: list[Job], seconds: float) -> list[Job]:
        """Gives the jobs that have not ended in time."""
        deadline = self.now() + seconds

        def follow_lane(lane: int) -> None:
            while self.now() < deadline and any(not job.end for job in jobs[lane::8]):
                for job in jobs[lane::8]:
                    if not job.end and self.now() < deadline:
                        self.read(job, self.any_peer(), wait=1)
                time.sleep(0.2)

        each(range(8), follow_lane)
        return [job for job in jobs if not job.end]

    def expect_ends(self, promise: str, what: str, jobs: list[Job], seconds: float) -> bool:
        """A job that is late is cancelled, so that it spoils no later scenario."""
        t0 = self.now()
        late = self.await_ends(jobs, seconds)
        got = f"{self.now() - t0:.0f} s"
        if late:
            status = self.any_peer().get(f"/v1/jobs/{late[0].id}")[1]
            got = f"{len(late)} of {len(jobs)} late: {status.get('progress', status)}"
        self.expect(promise, f"{what}, in {seconds:.0f} s", not late, got)
        self.abandon(late[:16])
        return not late

    def abandon(self, jobs: list[Job]) -> None:
        def cancel_until_ended(job: Job) -> None:
            for _ in range(3):
                if not job.end:
                    self.cancel(job)

        each(jobs, cancel_until_ended)

    def has_its_key(self, job: Job) -> bool:
        if job.is_table():  # Only the command that began it repeats it.
            return job.disks >= 0
        return job.client == "cli" or (job.host.disks == job.disks and job.host not in self.gone)

    def follow(self, job: Job) -> None:
        if job.id and not job.long and self.random.random() < self.options.cancels:
            self.spawn(lambda: self.cancel_as_stranger(job))
        if job.id and not (job.saved or job.long) and self.random.random() < self.options.cancels:
            self.cancel(job)
        while not job.saved and not self.over:
            time.sleep(3)
            if not self.has_its_key(job):
                last = [e for e in select(self.record, "submit") if e["name"] == job.name][-1]
                now, body = self.now(), {"message": "its host is gone"}
                given_up: Event = dict(t0=now, t1=now, reply="silence", excused=True, body=body)
                self.write(**last | given_up)
                break
            if job.client == "cli" or job.host.up:
                reply = self.attempt(job)
                job.saved = reply == "saved"
                if reply in ("busy", "refused", "unsent"):
                    break
        if job.saved and not job.long and self.random.random() < self.options.cancels:
            time.sleep(self.random.uniform(0, 0.1 if job.client == "cli" else 1))
            self.cancel(job)
        while job.saved and not job.end and not self.over:
            self.spawn(lambda: self.read(job, self.any_peer(), wait=2))
            wait_for(lambda: job.end, 2)
        job.pending = False
        if not job.end or job.end.startswith("done") or job.long or not self.loading:
            return
        if self.random.random() < (0.7 if job.end == "cancelled" else 0.2):
            time.sleep(self.random.choice([0, 1, 15]))
            if self.loading and (job.client == "cli" or job.host.up):
                self.submit(self.resumption(job))

    def read(self, job: Job, host: Peer, wait: int = 0) -> str:
        return self.by_http("read", job, host, f"/v1/jobs/{job.id}/result?wait={wait}")

    def cancel(self, job: Job) -> None:
        if job.client == "cli" or job.host.up:
            # A power cut may keep the reply off the record.
            self.write("cancelling", name=job.name)
        if job.client == "cli":
            self.by_command("cancel", job, self.any_peer(), "cancel", job.id)
        elif job.host.up:
            self.by_http("cancel", job, job.host, f"/v1/jobs/{job.id}/cancel", {})

    def cancel_as_stranger(self, job: Job) -> None:
        if job.client == "cli":
            self.by_command("foreign_cancel", job, self.any_peer(), "cancel", job.id)
        elif strangers := [peer for peer in self.live() if peer.name != job.member]:
            stranger = self.random.choice(strangers)
            self.by_http("foreign_cancel", job, stranger, f"/v1/jobs/{job.id}/cancel", {})

    def read_by_command(self, job: Job) -> None:
        ways = [["result", job.id]] * 2
        ways += [["status", job.id], ["result", job.id, "--wait", "--timeout=5s"]]
        if job.client == "cli" and not job.is_table():  # A resumed sweep takes over its name.
            ways.append(["status", job.name])
        self.by_command("read", job, self.any_peer(), *self.random.choice(ways))

    def client(self, client: str) -> None:
        while not self.over:
            time.sleep(self.random.uniform(1, 3) * (1 if client == "http" else 2))
            if self.loading and self.live() and sum(job.pending for job in self.jobs) < 30:
                invalid = self.random.random() < 0.04
                kind = self.random.choice(MIXES[self.options.mix])
                invalid &= FILES[kind] in SOURCES  # Only a Java job has a constructor to refuse it.
                invalid &= kind != "sweep"
                if (kind, client) != ("sweep", "cli"):
                    self.submit(self.job(kind, 0 if invalid else None, client=client))

    def reader(self, cli: bool) -> None:
        while not self.over:
            time.sleep(5 if cli else 0.4)
            known = [job for job in self.jobs if job.id]
            if not known or not self.live() or not self.loading:
                continue
            job = self.random.choice(self.random.choice([known, known[-10:]]))
            can_retry = job.saved and job.host.up and self.has_its_key(job) and not job.is_table()
            if cli:
                self.read_by_command(job)
            elif self.random.random() < 0.05 and can_retry:
                self.attempt(job)  # A retry after the acknowledgement must be the same job.
            else:
                self.read(job, self.any_peer())

    def drain(self, seconds: float) -> float:
        jobs, t0 = [job for job in self.jobs if job.pending], self.now()
        wait_for(lambda: not any(job.pending for job in jobs), seconds)
        return self.now() - t0

    @contextmanager
    def quiet(self) -> Iterator[None]:
        before, self.loading = self.loading, False
        self.drain(15)
        self.drain(15)
        yield
        self.loading = before

    def progress(self, job: Job) -> Event:
        return dict(self.any_peer().get(f"/v1/jobs/{job.id}")[1].get("progress", {}))

    # The closing checks.

    def search_disks(self) -> None:
        """Jobs lie unencrypted on their keepers' disks, so a name there shows a saved job."""
        names: set[bytes] = set()
        for peer in self.peers:
            for path in peer.profile.glob("peer.db*"):
                with suppress(OSError):
                    names |= set(re.findall(rb"job-[0-9a-f]{10}", path.read_bytes()))
        self.write("stored", names=sorted(name.decode() for name in names))

    def sweep(self, readers: int) -> None:
        """Reads every ended job through so many peers, each with three tries."""
        ended, deadline = [job for job in self.jobs if job.end], self.now() + 150

        def read_lane(lane: int) -> None:
            for job in ended[lane::16]:
                if self.now() > deadline:
                    return self.write("harness", text="reading every result ran out of time")
                peers = self.random.sample(self.live(), min(readers, len(self.live())))
                missing: list[str] = []

                def ask(peer: Peer) -> None:
                    if not any(self.read(job, peer, wait=2) == "ok" for _ in range(3)):
                        missing.append(peer.name)

                each(peers, ask)
                self.write("sweep", name=job.name, missing=missing, asked=len(peers))

        each(range(16), read_lane)

    def check_lists(self) -> None:
        lists = {peer.name: peer.get("/v1/jobs?limit=10000")[1] for peer in self.live()}
        lists |= {who: self.command(self.any_peer(), who, "list")[1] for who in self.researchers}
        # A sweep's command gives a resumption the name of the job that it resumes.
        renamed = {job.id: job.name for job in self.jobs if job.is_table() and job.resumes}
        for member, body in lists.items():
            for entry in body.get("jobs", []):
                entry["name"] = renamed.get(entry["id"], entry["name"])
                self.write("listed", name=entry["name"], id=entry["id"])
            mine = {job.name for job in self.jobs if job.saved and job.member == member}
            missing = mine - {entry["name"] for entry in body.get("jobs", [])}
            self.write("list", member=member, missing=sorted(missing), error=body.get("message"))

    def read_unacknowledged(self) -> None:
        """A job may run although its client got no answer, or died before it. Lists show its ID."""
        listed = {e["name"]: e["id"] for e in select(self.record, "listed")}
        for job in self.jobs:
            job.id = job.id or listed.get(job.name, "")
        jobs = [job for job in self.jobs if job.id and not job.saved]
        each(jobs, lambda job: self.read(job, self.any_peer()))
        self.await_ends([job for job in jobs if job.seen], SETTLE_S)

    def check_export(self, job: Job) -> None:
        path, host, who = self.folder / f"{job.name}.export", self.any_peer(), self.researchers[0]
        self.by_command("read", job, host, "result", job.id, f"--export={path}")
        status, body = self.command(host, who, "verify", str(path))
        accepted = False
        if path.exists():
            export = json.loads(path.read_text())
            record = bytearray(base64.b64decode(export["record"]))
            record[-10] ^= 1
            path.write_text(json.dumps(export | {"record": base64.b64encode(record).decode()}))
            forged_status, forged = self.command(host, who, "verify", str(path))
            accepted = forged_status == 0 or bool(forged.get("valid"))
            path.unlink()
        verdicts = dict(verified=status == 0 and body.get("valid"), forgery_verified=accepted)
        self.write("export", name=job.name, end=end_of(body), error=body.get("error"), **verdicts)

    def finish(self) -> list[Event]:
        self.loading = False
        self.write("healed")
        self.drain(5)
        self.drain(SETTLE_S)
        self.await_ends([job for job in self.jobs if job.saved and not job.end], 15)
        unended = [job for job in self.jobs if job.saved and not job.end]
        for job in unended[:4]:
            said = self.any_peer().get(f"/v1/jobs/{job.id}")[1]
            self.note(f"{job.name} has not ended: {json.dumps(said)[:900]}")
        self.over = True
        self.sweep(6)
        self.check_lists()
        self.read_unacknowledged()
        ended = [job for job in self.jobs if job.end]
        large = [job for job in ended if "characters" in str(job.end)]
        for jobs in (ended, large):
            each(self.random.sample(jobs, min(4, len(jobs))), self.check_export)
        self.search_disks()
        for peer in self.live():
            text = peer.get("/metrics")[1].get("text", "")
            (self.folder / f"{peer.name}.metrics").write_text(text)
        for liar in self.liars:
            self.note(f"{liar.name} told {liar.lies_told()} lies")
        each(self.peers, Peer.keep_log)
        self.read_logs()
        with self.lock:
            return list(self.record)

    def read_logs(self) -> None:
        proofs: dict[str, str] = {}
        for peer in (peer for peer in self.peers + self.gone if not peer.lies):
            for line in peer.log:
                if re.search(BUGS, line):
                    self.write("alarm", peer=peer.name, line=line)
                if " lies_proven " in line:
                    proofs[line.split()[-1]] = line
            out = (self.folder / f"{peer.name}.out").read_text(errors="replace")
            for line in set(re.findall(r"^Exception in thread.*", out, re.MULTILINE)):
                self.write("alarm", peer=peer.name, line=line)
        for line in proofs.values():
            accused = re.findall(r"\bp\d+\b", line.split(", in a job of")[0])
            self.write("shunned", line=line, liar=any(p.name in accused for p in self.liars))
