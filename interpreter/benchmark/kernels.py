"""Small kernels in plain Python and in NumPy. Each gives a number that is the same everywhere."""

import math
import sys
from array import array

import numpy as np


def adapt(a: float, b: float, fa: float, fm: float, fb: float, tol: float) -> float:
    m = (a + b) / 2
    p, q = (a + m) / 2, (m + b) / 2
    fl, fr = math.sin(p * p), math.sin(q * q)
    whole = (b - a) / 6 * (fa + 4 * fm + fb)
    halves = (b - a) / 12 * (fa + 4 * fl + 2 * fm + 4 * fr + fb)
    if abs(halves - whole) <= 15 * tol:
        return halves
    return adapt(a, m, fa, fl, fm, tol / 2) + adapt(m, b, fm, fr, fb, tol / 2)


def quadrature() -> int:
    return int(1e8 * adapt(0.0, 60.0, 0.0, math.sin(900.0), math.sin(3600.0), 1e-9))


def place(full: int, columns: int, left: int, right: int) -> int:
    if columns == full:
        return 1
    count = 0
    free = full & ~(columns | left | right)
    while free:
        bit = free & -free
        free ^= bit
        count += place(full, columns | bit, (left | bit) << 1, (right | bit) >> 1)
    return count


def queens() -> int:
    return place((1 << 12) - 1, 0, 0, 0)


def wins(heaps, memo):
    known = memo.get(heaps)
    if known is None:
        known = False
        for i, heap in enumerate(heaps):
            for take in (1, 3, 4):
                if take <= heap:
                    after = tuple(sorted(heaps[:i] + (heap - take,) + heaps[i + 1 :]))
                    if not wins(after, memo):
                        known = True
        memo[heaps] = known
    return known


def game() -> int:
    memo: dict = {}
    wins((16, 17, 18, 19, 20), memo)
    return 1000000 * len(memo) + sum(memo.values())


def bigint() -> int:
    total = 0
    for p in (1279, 2203, 2281, 3217, 4253, 4423, 4441):
        mersenne, s = (1 << p) - 1, 4
        for _ in range(p - 2):
            s = (s * s - 2) % mersenne
        total += s % 1000003 + (s == 0)
    return total


def heat() -> int:
    n = 1000
    u = array("d", [(i * 7919 % 1000) / 1000 for i in range(n)])
    v = array("d", u)
    for _ in range(2000):
        for i in range(1, n - 1):
            v[i] = u[i] + 0.25 * (u[i - 1] - 2 * u[i] + u[i + 1])
        u, v = v, u
    return int(1e9 * sum(u))


def stencil():
    u = np.arange(100_000) % 1000 / 1000
    for _ in range(300):
        u[1:-1] += 0.25 * (u[:-2] - 2 * u[1:-1] + u[2:])
    return int(1e3 * u.sum())


def montecarlo():
    x = np.random.default_rng(1).normal(size=2_000_000)
    return int(1e3 * np.exp(np.sin(x)).sum())


def sort():
    return int(1e9 * np.sort(np.random.default_rng(2).random(1_000_000))[1000])


def fft():
    x = np.random.default_rng(3).random(1 << 16)
    return int(sum(abs(np.fft.rfft(x + i)).sum() for i in range(50)) / 1e3)


def matmul():
    a = np.random.default_rng(4).random((500, 500))
    return int((a @ a).sum())


def solve():
    a = np.random.default_rng(5).random((600, 600))
    return int(1e6 * np.linalg.solve(a, np.ones(600)).sum())


def main(rounds: int):
    for kernel in (
        quadrature,
        queens,
        game,
        bigint,
        heat,
        stencil,
        montecarlo,
        sort,
        fft,
        solve,
        matmul,
    ):
        for _ in range(rounds):
            print("start", flush=True)
            print(kernel.__name__, kernel(), flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]))
