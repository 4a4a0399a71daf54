"""Jobs in Python on a grid of real peers, from the command and from the client."""

import csv
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from decimal import Decimal
from fractions import Fraction
from pathlib import Path

import numpy as np
from jobs import PATIENCE_S, ROOT, JobCase, quarry

from quarry import Client, JobFailed, Refused
from quarry.tasks import input_result

# A notebook's cells. What they define belongs to __main__, and so travels as source.
NOTEBOOK = """
import collections, dataclasses, functools, math, os.path, random
import numpy as np
from quarry import Client
from quarry.tasks import gather, task
import helper

RATE = 0.5
SECRET = object()

@dataclasses.dataclass
class Model:
    size: int
    unit = 1

    def cost(self):
        return self.size * RATE * self.unit + fib(30)

Model.unit = np.float64(3)

class Table:
    first = RATE
    _scale = 1

    def get(self, rate=RATE):
        return super().__eq__(self), self.first, self._scale, rate, self.patched(), helper.SIZE

    def patched(self):
        return -1

RATE, Table._scale, Table.patched, helper.SIZE = 0.25, 5, staticmethod(int), 9

@functools.cache
def fib(n):
    return n if n < 2 else fib(n - 1) + fib(n - 2)

@task
async def tree(depth):
    return sum(await gather(tree(depth - 1), tree(depth - 1))) if depth else helper.ONE

def adder(n):
    return lambda x: x + n

def simulate(model, f, rng):
    return model.cost(), f(1), os.path.basename("a/b"), float(rng.random())

client = Client()
rows = [Model(2), Model(4)], [adder(1), adder(2)]
generators = lambda: map(np.random.default_rng, np.random.SeedSequence(1).spawn(2))
assert list(client.map(simulate, *rows, generators())) == list(map(simulate, *rows, generators()))
assert client.submit(tree, 4).result() == 16
Pair = collections.namedtuple("Pair", "a b", defaults=[7])
assert client.submit(lambda it: it.a + Pair(0).b, Pair(1)).result() == 8
assert client.submit(lambda: Table().get()).result() == (True, 0.5, 5, 0.5, 0, 9)
assert client.submit(lambda it: it.sum(), np.ones(3)).result() == 3
up, down = (lambda x: x + 1), (lambda x: x - 1)
assert client.submit(functools.partial(down, x=5)).result() == 4
"""

# Definitions that resemble each other.
LOOKALIKES = """
import functools
from quarry import Client

class Twice:
    @property
    def which(self):
        return "first"

first = Twice()

class Twice:
    @property
    def which(self):
        return "second"

def logged(function):
    @functools.wraps(function)
    def wrapper():
        return function()
    return wrapper

@logged
def euler():
    pass

numbers = [lambda: 2**53 + 1 + 0 * 1, lambda: 2**53 + 1 + 0 * 1.0, lambda: 0.0, lambda: -0.0]
calls = [*numbers, lambda: first.which, lambda: euler.__name__]
found = list(Client().map(lambda it: it(), calls))
assert repr(found) == repr([it() for it in calls]), found
"""

MODEL = """
import dataclasses, enum, types

class Method(enum.Enum):
    FAST, EXACT = 1, 2

@dataclasses.dataclass(frozen=True, slots=True)
class Limits:
    steps: int = 1

@dataclasses.dataclass
class Config:
    rate: float = 1
    limits: Limits = dataclasses.field(default_factory=Limits)
    gain = 1

CONFIG, OPTIONS, SCALE, METHOD = Config(), types.SimpleNamespace(size=1), 1, Method.FAST
DEFAULT = CONFIG

def settings(config=CONFIG):
    return repr((config, Config.gain, OPTIONS, SCALE, METHOD, solver()))

def solver():
    return "own"
"""

SETS_THE_MODEL = """
import fractions, model
from quarry import Client

model.CONFIG.rate, model.CONFIG.limits, model.Config.gain = 2, model.Limits(3), 4
model.OPTIONS.size, model.SCALE, model.METHOD = 5, fractions.Fraction(1, 6), model.Method.EXACT
found = Client().submit(model.settings).result()
assert found == model.settings(), found

for name, other in ("solver", lambda: "other"), ("DEFAULT", model.Config(7)):
    setattr(model, name, other)
    found = Client().submit(model.settings).result()
    assert found == model.settings(), found
"""


class GridTest(JobCase):
    @classmethod
    def setUpClass(cls):
        scratch = tempfile.TemporaryDirectory(prefix="quarry python ")
        cls.addClassCleanup(scratch.cleanup)
        cls.grid = Path(scratch.name, "grid")
        cls.addClassCleanup(quarry, "grid", "down", "--dir", cls.grid)
        quarry("grid", "up", "--peers", 4, "--dir", cls.grid, check=True)
        os.environ["QUARRY_PROFILE"] = str(cls.grid / "researcher")
        cls.client = Client()

    def result(self, *args, **settings):
        return self.client.submit(*args, **settings).result(PATIENCE_S)

    def test_a_sweep_takes_columns_by_name_and_fails_only_the_bad_row(self):
        job = self.job(
            "def main(step_size: float, n: int, scale=10):\n    return scale * n / step_size"
        )
        table, output = job.with_name("in.csv"), job.with_name("out.csv")
        table.write_text("label,n,Step size\na,1,0.5\nb,2,0\n")
        quarry("sweep", job, "--table", table, "--output", output)
        good, bad = csv.DictReader(output.read_text().splitlines(keepends=True))
        self.assertEqual(float(good["value"]), 20)
        self.assertRegex(bad["error"], r'(?s)ZeroDivisionError.*"job.py", line 3')

    def test_the_client_submits_a_file_with_its_modules_and_an_array(self):
        job = self.job(
            "import numpy as np, helper\ndef main(k: int):\n    return np.load('a') * k + helper.ONE",
            helper="ONE = 1",
        )
        self.assertEqual(self.result(job, 2, inputs={"a": np.eye(2, dtype=int)}), [[3, 1], [1, 3]])

    def test_functions_and_classes_of_a_script_travel(self):
        folder = self.folder({"script.py": NOTEBOOK, "helper.py": "ONE = SIZE = 1"})
        subprocess.run([sys.executable, folder / "script.py"], check=True, timeout=PATIENCE_S)

    def test_a_definition_is_not_taken_for_one_like_it(self):
        script = self.folder({"script.py": LOOKALIKES}) / "script.py"
        subprocess.run([sys.executable, script], check=True, timeout=PATIENCE_S)

    def test_a_module_gets_the_settings_in_its_objects_and_classes(self):
        folder = self.folder({"script.py": SETS_THE_MODEL, "model.py": MODEL})
        subprocess.run([sys.executable, folder / "script.py"], check=True, timeout=PATIENCE_S)

    def test_a_legacy_generator_is_an_argument(self):
        found = self.result(lambda it: it.rand(), np.random.RandomState(3))
        self.assertEqual(found, np.random.RandomState(3).rand())

    def test_the_manuals_programs_give_what_it_says(self):
        manual = (ROOT / "docs/python.md").read_text()
        script, fib, newton = re.findall(r"(?s)```python\n(.*?)```", manual)
        folder = self.folder({"script.py": script, "fib.py": fib, "newton.py": newton})
        printed = subprocess.check_output([sys.executable, folder / "script.py"], text=True)
        self.assertIn(f"# {printed}", script)
        self.assertIn(f"on one thread: {self.result(folder / 'fib.py', 32)}\n", manual)
        self.assertAlmostEqual(self.result(folder / "newton.py", 9), 2**0.5)

    def test_a_stage_reads_the_results_of_a_function_and_of_a_job_in_java(self):
        def first():
            return {1: (np.arange(3.0), float("inf")), 'é"😀': {2**70}, None: []}

        def second():
            return input_result("first"), input_result("java")

        java = self.folder({}) / "J.java"
        java.write_text(
            "import quarry.api.*; import java.util.*; public record J() implements Task<Object> {"
            " public Step<Object> run() { return Step.done(Arrays.asList(new double[] {1e-9, -0.0},"
            ' new java.math.BigDecimal("1.50"), Map.of(), "a,", null, 0.1f)); } }'
        )
        inputs = {"first": self.client.submit(first), "java": self.client.submit(java)}
        for _ in "early", "late":
            ours, theirs = self.result(second, inputs=inputs)
            self.assertEqual(repr(ours), repr(first()))
            self.assertEqual(
                repr(theirs),
                repr([[1e-9, -0.0], Decimal("1.50"), {}, "a,", None, float(np.float32(0.1))]),
            )

    def test_a_job_reads_a_sweep_with_its_types(self):
        def row(n):
            return np.arange(n), 1 // n

        def rows():
            return input_result("rows")

        sweep = self.client.map(row, [2, 0])
        for read in self.result(rows, inputs={"rows": sweep}), self.client.job(sweep.id).result():
            self.assertEqual(repr(read[0]), repr({"value": row(2), "error": None}))
            self.assertIn("ZeroDivisionError", read[1]["error"])

    def test_values_keep_their_types_both_ways(self):
        arrays = [
            np.arange(6.0).reshape(2, 3).T,
            np.array([1 + 2j], dtype="complex64"),
            np.zeros(2, dtype=[("a", ">i2"), ("b", "U3", (2,))]),
            np.empty((0, 2), dtype=bool),
            np.float32(0.1),
        ]
        others = [(1, {2: b"\xff"}), {3}, 2**80, Fraction(1, 3), Decimal("1.10"), 1j, None, 1.0]
        others += [{"python.type": "tuple"}, float("inf"), "é", []]
        found = self.result(lambda *all: all, arrays, others)
        self.assertEqual(repr(found), repr((arrays, others)))

    def test_a_functions_errors_name_its_line(self):
        def inverse(x):
            return 1 / x

        good, bad = self.client.map(inverse, [4, 0], return_exceptions=True)
        self.assertEqual(good, 0.25)
        self.assertIn(f"line {inverse.__code__.co_firstlineno + 1}, in inverse", str(bad))
        self.assertIn("return 1 / x", str(bad))

    def test_rows_do_not_share_a_generator_in_silence(self):
        own = random.Random(1)
        with self.assertRaisesRegex(Refused, "give each row a seed"):
            self.client.map(lambda it: it.random(), [own, own])
        with self.assertRaisesRegex(JobFailed, "a task changes"):
            list(self.client.map(lambda _: own.random(), range(2)))
        with self.assertRaisesRegex(JobFailed, "the task has seeded"):
            list(self.client.map(lambda _: np.random.rand(), range(2)))

    def test_a_function_without_its_source_is_refused(self):
        with self.assertRaisesRegex(Refused, "source"):
            self.client.submit(eval("lambda: 1"))

    def test_a_fix_is_replayed_only_if_the_task_fits_it(self):
        top = "class P: pass\nA, B = P(), P()\n@task\ndef child(it):\n    return 6 // FIX\n"
        answered = "await task(abs)(-2)\n    return 6 // FIX"
        for main, change, expected in (
            ("return [await child(1)]", ("", ""), "3\n"),
            (answered, ("", ""), "3\n"),
            (answered, ("-2", "-3"), "other calls"),
            ("return child(B)", ("", ""), "a global object of the old code"),
            ("return child(lambda: 1)", ("", ""), "a lambda"),
        ):
            with self.subTest(main, change=change):
                source = f"{top}async def main():\n    {main}"
                failed = self.client.submit(self.job(source.replace("FIX", "0")))
                self.assertIn("ZeroDivisionError", str(failed.exception(PATIENCE_S)))
                mended = self.job(source.replace("FIX", "2").replace(*change))
                ran = quarry("replay", failed.id, "--with", mended)
                self.assertEqual(ran.returncode, 0 if expected == "3\n" else 2, ran.stderr)
                self.assertIn(expected, ran.stdout or ran.stderr)

    def test_z_a_job_outlives_a_peer(self):
        queens = ROOT / "examples/python/queens.py"
        ran = quarry("submit", queens, "--detach", "--json", "--", 13, check=True)
        job = self.client.job(json.loads(ran.stdout)["id"])
        time.sleep(2)
        peers = json.loads((self.grid / "peers.json").read_text())
        self.assertFalse(job.done())
        os.kill(peers[2]["pid"], signal.SIGKILL)
        self.assertEqual(job.result(PATIENCE_S), 73712)
