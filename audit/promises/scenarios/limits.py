"""Jobs near the limits of the manual, with no fault. Each takes seconds under `quarry run`."""

from audit.promises.answers import best_move, moves_from
from audit.promises.machines import each
from audit.promises.run import Run


def alone(run: Run, what: str, kind: str, size: int, seconds: float = 90) -> None:
    with run.quiet():
        run.expect_ends("P15", f"a job with {what} ends", [run.save(kind, size, 20)], seconds)


def deepest(run: Run) -> None:
    alone(run, "99,000 levels", "spine", 99_000, 150)


def widest(run: Run) -> None:
    alone(run, "a formula of 90,000 tasks", "formula", 90_000)


def graphs(run: Run) -> None:
    alone(run, "a graph of 4.6 MB", "reads", 1500)
    alone(run, "a graph of 15 MB", "reads", 5000)


def bulk(run: Run) -> None:
    alone(run, "a value of 250 MiB", "bulk", 250)
    alone(run, "an input of 70 MiB", "upload", 70)


def slow_links(run: Run) -> None:
    """Each machine takes in 20 Mbit/s, so one copy of the result needs 13 s."""
    each(run.peers, lambda peer: peer.throttle(20))
    alone(run, "30 MiB of result on slow links", "text", 120, 150)
    each(run.peers, lambda peer: peer.throttle(0))


def long_shared(run: Run) -> None:
    """Shared tasks that `first` does not need, and that fail under `any`."""
    alone(run, "needless shared tasks of hours", "deepening", 20, 45)
    with run.quiet():
        job = run.save("reachable", 60, 1, seed=2 * run.faults.getrandbits(40) + 1)
        run.expect_ends("P22", "a shared task's failure under any ends the job", [job], 45)


def true_bounds(run: Run) -> None:
    """Games in which the first move is not the best, which is rare with only three scores."""
    seeds: list[int] = []
    while len(seeds) < 12:
        seed = run.faults.getrandbits(50)
        if best_move(seed, 5, 3)["move"]["state"] != moves_from(seed, 0, 5)[0]:
            seeds.append(seed)
    with run.quiet():
        jobs = [run.save("bounded", 5, 10, seed=seed) for seed in seeds]
        run.expect_ends("P21", "games with true bounds end", jobs, 45)
