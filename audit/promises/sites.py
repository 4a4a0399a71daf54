"""One machine's share of a grid on a real network. It needs no namespaces and no privileges."""

import argparse
import itertools
import json
import os
import shutil
import signal
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from audit.promises.judge import CALLS, select
from audit.promises.machines import QUARRY, Peer, descendants, each, sh, wait_for
from audit.promises.run import Job, Run

HTTP_ABOVE = 100  # A peer's HTTP port is so far above its own.


def researchers_of(site: int) -> list[str]:
    return [f"ada{site}", f"bob{site}"]


def found(plan: Path, sites: list[list[str]]) -> None:
    """Writes a cooperative, and invitations for the sites' peers (HOST:PORT) and researchers."""
    operator = f"--dir={plan}/cooperative"
    sh(QUARRY, "init", "promises", operator, *(f"--contact={a}" for s in sites for a in s[:3]))
    numbers = itertools.count()
    for index, site in enumerate(sites):
        for name in [f"p{next(numbers)}" for _ in site] + researchers_of(index):
            where = [f"--campus=site{index}", f"--output={plan / name}.txt"]
            sh(QUARRY, "invite", name, "--researcher", operator, *where)
    (plan / "sites.json").write_text(json.dumps(sites))


class SitePeer(Peer):
    """It outlives the command that started it, since other machines still need it."""

    def __init__(self, index: int, folder: Path, data: Path, address: str) -> None:
        super().__init__(index, folder, laptop=False, slots=1)
        host, _, port = address.rpartition(":")
        self.ip, self.http_port = address, int(port) + HTTP_ABOVE
        listen = address if host.startswith("127.") else f"0.0.0.0:{port}"
        self.options = [f"--listen={listen}", f"--advertise={address}"]
        self.profile = data / self.name
        self.profile.mkdir(parents=True, exist_ok=True)
        self.up = bool(self.pids())

    def build_machine(self) -> None:
        """It has the real one."""

    def pids(self) -> list[int]:
        """Checks the command line, because a dead peer's number may have gone to another."""
        with suppress(OSError, ValueError):
            pid = int((self.folder / f"{self.name}.pid").read_text())
            if f"--profile={self.profile}\0" in Path(f"/proc/{pid}/cmdline").read_text():
                return descendants(pid)
        return super().pids()

    def kill(self) -> None:
        super().kill()
        wait_for(lambda: not self.pids(), 10)

    def restore(self) -> None:
        """Syncs, or a later power cut would empty files that the peer itself had synced."""
        super().restore()
        sh("sync", "--file-system", self.profile)


def peers_of(options: argparse.Namespace) -> list[Peer]:
    sites = json.loads((options.plan / "sites.json").read_text())
    first = sum(map(len, sites[: options.index]))
    mine = enumerate(sites[options.index], first)
    return [SitePeer(index, options.out, options.data, address) for index, address in mine]


class SiteRun(Run):
    """It goes on from its folder's record, so a power cut may end it at any moment."""

    def form_grid(self) -> None:
        self.peers, self.researchers = peers_of(self.options), researchers_of(self.options.index)
        for name in self.researchers + [peer.name for peer in self.peers]:
            shutil.copy(self.options.plan / f"{name}.txt", self.folder)
        for name in self.researchers:
            if not (self.folder / name).exists():
                self.join(name, name)
        each([peer for peer in self.peers if not any(peer.profile.iterdir())], Peer.join)
        each([peer for peer in self.peers if not peer.up], self.restart)
        if not wait_for(self.is_whole, 90):
            raise RuntimeError("the grid did not form")
        self.recall_jobs()

    def is_whole(self) -> bool:
        totals = [peer.get("/v1/peers?limit=1")[1].get("total", 0) for peer in self.peers]
        return bool(min(totals) >= self.options.peers)

    def recall_jobs(self) -> None:
        hosts = {peer.name: peer for peer in self.peers}
        jobs: dict[str, Job] = {}
        for e in select(self.record, "job"):
            shape = dict(zip(("kind", "seed", "size", "ms", "collusion"), e["shape"], strict=True))
            fields = {key: e[key] for key in ("name", "client", "member", "long", "resumes")}
            # Its host may have had another disk since, which has forgotten the job's key.
            jobs[e["name"]] = Job(host=hosts[e["host"]], disks=-1, pending=False, **shape, **fields)
        for e in select(self.record, *CALLS):
            job = jobs[e["name"]]
            job.id, job.end = job.id or e["body"].get("id", ""), job.end or e["end"]
            job.saved |= e["reply"] == "saved"
            job.seen |= "state" in e["body"]
            if e["op"] == "submit" or job.saved:
                job.pending = not job.end if job.saved else e["reply"] == "unknown"
        self.jobs = list(jobs.values())
        for job in self.jobs:
            if job.pending:
                self.spawn(partial(self.follow, job))

    def crunch(self) -> None:
        """One job after another with steps of four seconds, which pause for the clients' jobs."""
        while not self.over:
            time.sleep(1)
            if self.loading and self.live():
                job = self.job("wide", self.random.choice([6, 9]), 4000)
                self.submit(job)
                while job.pending:
                    time.sleep(0.5)

    def end_clients(self) -> None:
        self.over = True
        spared = {os.getpid(), *(pid for peer in self.peers for pid in peer.pids())}
        self.lock.acquire()  # For good: the record must not blame the grid for these calls.
        for pid in set(descendants(os.getpid())) - spared:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
