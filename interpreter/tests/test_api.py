"""The task API and a job's files, under `quarry run`."""

from jobs import ROOT, JobCase, quarry, side_by_side


class ApiTest(JobCase):
    def test_the_example_counts_queens(self):
        self.assertEqual(self.value(ROOT / "examples/python/queens.py", 11), 2680)

    def test_joins_closures_and_tail_calls_give_what_plain_python_does(self):
        self.assert_as_native("""
            from dataclasses import dataclass
            from fractions import Fraction
            from itertools import repeat

            @dataclass(frozen=True)
            class Span:
                low: int
                high: int

            @task
            def total(f, span):
                if span.high - span.low <= 50:
                    return sum(map(f, range(span.low, span.high)))
                middle = (span.low + span.high) // 2
                halves = Span(span.low, middle), Span(middle, span.high)
                return sum(gather(total(f, half) for half in halves).result())

            @task
            def factor(n, low):
                return next((d for d in range(low, low + 100) if n % d == 0), None)

            @task
            async def rounds(left, sum_):
                return rounds(left - 1, sum_ + await factor(6, 2)) if left else sum_

            @task
            def size(board):
                board.append(0)
                return len(board)

            @task
            async def main():
                power, board, calls = 2, [], []
                for _ in range(3):
                    calls.append(size(board))
                    board.append(1)

                @task
                async def down(n):
                    return n and power + await down(n - 1)

                tries = [factor(1009 * 2003, low) for low in range(2, 3000, 100)]
                return [
                    str(await total(lambda k: Fraction(1, k**power), Span(1, 200))),
                    await first_of(*tries), await any_of(tries), await any_of(tries[:3]),
                    await first_of(tries[:3]), await gather(), await any_of(), await first_of(),
                    await factor.map([15, 49], repeat(4)), await rounds(300, 0), await gather(calls),
                    await down(3), board, 3**100, -(2**63),
                ]
        """)

    def test_a_childs_exception_is_caught_by_its_type(self):
        self.assert_as_native("""
            class Diverged(Exception):
                def __init__(self, step, size):
                    super().__init__(f"at {step}")
                    self.size = size

            @task
            def leaf(n):
                if n == 3:
                    raise Diverged(n, 2.5)
                return None if n == 1 else 6 // n

            @task
            async def middle(n):
                return await leaf(n)

            @task
            async def main():
                seen = []
                for join in (middle(0), middle.map([2, 3, 0]), first_of(leaf(1), leaf(3), leaf(2))):
                    try:
                        seen.append(await join)
                    except ZeroDivisionError as error:
                        seen.append(str(error))
                    except Diverged as error:
                        seen.append([str(error), error.size])
                    finally:
                        seen.append("finally")
                outcomes = await gather(middle(0), middle(2), return_exceptions=True)
                return [seen, [repr(it) for it in outcomes], await any_of(leaf(0), leaf(2))]
        """)

    def test_a_task_that_waits_repeats_its_path_and_prints_once(self):
        ran = quarry("run", self.job("""
            @task
            def same(n):
                return n

            class Node:
                def __init__(self, n):
                    self.n = n

            async def main():
                is_right = True
                for turn in range(3):
                    print("turn", turn)
                    by_address = list({Node(n) for n in range(100)})
                    values = await same.map(it.n for it in by_address)
                    is_right &= values == [it.n for it in by_address]
                return is_right
        """))  # fmt: skip
        self.assertEqual((ran.stdout, ran.stderr), ("true\n", "turn 0\nturn 1\nturn 2\n"))

    def test_errors_name_the_jobs_line(self):
        child = "\n@task\ndef child(n):\n    return 1 // n  # here\n"
        self.assert_fail_at_their_lines(
            [
                ("child(0)", child + "async def main():\n    return await child(0)"),
                (
                    "ZeroDivisionError: integer division",
                    child + "async def main():\n    try:\n        await child(0)\n"
                    "    except KeyError:\n        pass",
                ),
                ("SyntaxError", "def main(:  # here\n    pass"),
                ("pure Python beside", "import scipy  # here"),
                ("--input", "def main():\n    open('absent.csv')  # here"),
                ("writes no files", "def main():\n    open('out.csv', 'w')  # here"),
                ("--still-clock", "import time\ndef main():\n    time.time()  # here"),
                ("cannot hold a object", "def main():  # here\n    return [object()]"),
                ("until it is awaited", "def main():\n    assert task(len)('')  # here"),
                ("only a task can wait", "task(len)('').result()  # here"),
                ("RecursionError", "def main():\n    main()  # here"),
                ("1 GiB", "def main():\n    bytearray(1 << 31)  # here"),
                (
                    "nothing of asyncio's",
                    "import asyncio\nasync def main():\n    await asyncio.sleep(0)  # here",
                ),
            ]
        )

    def test_arguments_are_parsed_by_their_annotations(self):
        job = self.job("""
            import enum
            from fractions import Fraction

            Side = enum.Enum("Side", "LEFT RIGHT")

            def main(n: int, x: float, on: bool, side: Side, ks: list[int], r: Fraction, s="a=b"):
                return [n, x, on, side, ks, r, s]
        """)
        words = ["1e3", "2", "false", "LEFT", "1, 2", "1/3"]
        self.assertEqual(self.value(job, *words), [1000, 2.0, False, "LEFT", [1, 2], "1/3", "a=b"])
        cases = {
            "n must be int, and not '1.5'": (job, "1.5", *words[1:]),
            "lacks a value for r": (job, *words[:5]),
            "has no parameter for 'y'": (job, *words, "x", "y"),
            "needs a type": (self.job("def main(n): pass"), 1),
            "no task `main`": (self.job(""),),
        }
        runs = side_by_side(lambda it: quarry("run", it[0], "--", *it[1:]), cases.values())
        for text, ran in zip(cases, runs, strict=True):
            self.assertEqual(ran.returncode, 2, ran.stderr)
            self.assertIn(text, ran.stderr)

    def test_a_job_has_its_modules_its_packages_and_its_inputs(self):
        folder = self.folder(
            {
                "model/main.py": """
                    import bz2, csv, gzip, os, numpy as np
                    import statistics, shapes.round

                    def main():
                        with open("data/rows.csv") as file:
                            rows = list(csv.reader(file))
                        sums = np.loadtxt("data/rows.csv", delimiter=",").sum(axis=0)
                        return [statistics.OWN, shapes.round.NAME, rows, sums, os.listdir("data"),
                                sorted(os.listdir(os.path.dirname(__file__)))]

                    if __name__ == "__main__":
                        raise SystemExit
                """,
                "model/statistics.py": "OWN = True",
                "model/private.py": "",
                "model/notes.txt": "",
                "model/shapes/__init__.py": "",
                "model/shapes/name.txt": "disc",
                "model/shapes/round.py": """
                    from importlib.resources import files
                    NAME = files("shapes").joinpath("name.txt").read_text()
                """,
                "given/data/rows.csv": "1,2\n3,4\n",
            }
        )
        options = ("--input", folder / "given")
        start = [True, "disc", [["1", "2"], ["3", "4"]], [4.0, 6.0], ["rows.csv"]]
        self.assertEqual(
            self.value(folder / "model/main.py", options=options),
            [*start, ["main.py", "shapes", "statistics.py"]],
        )
        self.assertEqual(
            self.value(folder / "model", options=options),
            [*start, ["main.py", "private.py", "shapes", "statistics.py"]],
        )
