"""Networks that split, lose packets and change addresses."""

import itertools
import re
import threading
import time
from collections.abc import Iterator

from audit.promises.machines import (
    CONTACTS,
    Peer,
    each,
    together,
)
from audit.promises.run import Run
from audit.promises.scenarios.finding import probe_idle


def halves(run: Run) -> Iterator[tuple[Peer, Peer]]:
    peers = run.faults.sample(run.peers, len(run.peers))
    return itertools.product(peers[: len(peers) // 2], peers[len(peers) // 2 :])


def split(run: Run) -> None:
    """Jobs that end during the split are asked to cancel from both of its sides."""
    jobs = [run.job("chain", 8, 300, client="cli") for _ in range(2)]
    each([*jobs, run.job("tree", 40, 60)], run.submit)
    run.cut(halves(run))
    for job in jobs * 2:
        if job.saved:
            threading.Timer(run.faults.uniform(0, 14), run.cancel, [job]).start()
    run.hold(16)
    run.cut([])


def three_way(run: Run) -> None:
    run.submit(run.job("rounds", 10, 100))
    peers = run.faults.sample(run.peers, len(run.peers))
    run.cut((a, b) for a in peers for b in peers if peers.index(a) % 3 != peers.index(b) % 3)
    run.hold(20)
    run.cut([])


def one_way(run: Run) -> None:
    """Three peers hear nothing, though what they send arrives."""
    deaf = run.pick(3)
    run.cut(((a, b) for a in run.peers for b in deaf if a not in deaf), both=False)
    run.hold(14)
    run.cut([])


def lossy(run: Run) -> None:
    for percent in (3, 12):
        run.cut([], loss=percent)
        run.hold(12)
    run.cut([])


def flapping(run: Run) -> None:
    for _ in range(round(4 * run.stretch)):
        run.cut(halves(run))
        time.sleep(run.faults.uniform(1.5, 4))
        run.cut([])
        time.sleep(run.faults.uniform(0.5, 2))


def bridge(run: Run) -> None:
    """A sees B and B sees C, but A does not see C. The grid is still connected."""
    peers = run.pick(len(run.live()))
    third = len(peers) // 3
    run.cut(itertools.product(peers[:third], peers[-third:]))
    run.hold(18)
    probe_idle(run, "while A cannot see C")
    run.cut([])


def star(run: Run) -> None:
    """Two halves, and one peer that sees both."""
    peers = run.pick(len(run.live()))[1:]
    run.submit(run.job("tree", 60, 60))
    run.cut(itertools.product(peers[: len(peers) // 2], peers[len(peers) // 2 :]))
    run.hold(25)
    probe_idle(run, "with one peer between two halves")
    run.cut([])


def sieve(run: Run) -> None:
    """A random quarter of all pairs cannot reach each other."""
    pairs = list(itertools.combinations(run.live(), 2))
    run.cut(run.faults.sample(pairs, len(pairs) // 4))
    run.hold(25)
    probe_idle(run, "with a quarter of the pairs cut")
    run.cut([])


def roam(run: Run) -> None:
    """Two peers swap addresses, and two take new ones."""
    a, b, c, d = run.faults.sample([p for p in run.live() if p.index >= CONTACTS], 4)
    free = [f"192.0.2.{n}" for n in range(100, 250)]
    fresh = [ip for ip in free if all(peer.ip != ip for peer in run.peers)]
    run.fault("move", [a, b, c, d])
    for peer, ip in [(a, b.ip), (b, a.ip), (c, fresh[0]), (d, fresh[1])]:
        peer.move(ip)
    run.hold(14)


def torn(run: Run) -> None:
    """The network splits in the middle of submissions, so that their outcome is unknown."""
    for _ in range(round(run.stretch)):
        for client, peer in zip(itertools.cycle(["cli", "http", "python", "http"]), run.live()):
            job = run.job("input", host=peer, client=client)
            delay = 0 if client == "cli" else run.faults.uniform(0.8, 1.5)
            threading.Timer(delay, run.submit, [job]).start()
        time.sleep(1.3)
        run.cut(halves(run))
        time.sleep(14)
        run.cut([])
        run.drain(15)


def stale_address(run: Run) -> None:
    """Two peers swap addresses, and then all but one of them die."""
    job, fresh = (run.job("tree", client="cli", member="ada") for _ in range(2))
    run.submit(job)
    remembered = (run.folder / "ada" / "gateways-1.txt").read_text()
    by_ip = {peer.ip: peer for peer in run.live() if peer.index >= CONTACTS}
    a, b = [by_ip[ip] for ip in re.findall(r"@(.*):", remembered) if ip in by_ip][:2]
    run.fault("swap, and kill all but one", [a, b])
    for peer, ip in [(a, b.ip), (b, a.ip)]:
        peer.move(ip)
    victims = [peer for peer in run.peers if peer is not a]
    each(victims, Peer.kill)
    job.long = fresh.long = True  # So that they ask their own dead host first.
    job.host = fresh.host = victims[0]
    read = ["result", "--wait", "--timeout=12s", job.id or "0"]
    together([lambda: run.submit(fresh), lambda: run.by_command("read", job, job.host, *read)])
    each(victims, run.restart)
