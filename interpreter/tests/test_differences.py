"""Where a job might differ from CPython on a 64-bit machine, it is the same or fails at the line."""

from unittest import expectedFailure

from jobs import JobCase

PARENT = "\nasync def main():\n    return await child.map(range(2))\n"


def in_child(top, *lines):
    body = "".join(f"    {line}\n" for line in lines)
    return f"{top}\n@task\ndef child(n):\n{body}{PARENT}"


class DifferencesTest(JobCase):
    def test_integers_and_hashes_have_64_bits(self):
        self.assert_as_native("""
            import array, struct, sys
            import numpy as np

            @task
            def main():
                big = np.arange(100_000)
                return [
                    sys.maxsize, hash(2**40), hash((1, 2.5)), struct.calcsize("lP"),
                    array.array("l").itemsize, list({(i, j) for i in range(5) for j in range(5)}),
                    int((big * big).sum()), int(np.prod([70_000] * 3)), str(big.dtype),
                    int(np.vdot(big, big)),
                    int((np.argsort(big) ** 3).max()), int((np.bincount([1] * 3000) << 40)[1]),
                ]
        """)

    @expectedFailure
    def test_scalars_are_promoted_as_in_numpy_2(self):
        job = self.job("import numpy as np\ndef main():\n    return int(np.uint8(200) + 100)")
        self.assertEqual(self.value(job), 44)

    @expectedFailure
    def test_astype_gives_the_native_number_for_a_float_out_of_range(self):
        source = (
            "import numpy as np\ndef main():\n    return np.array([-1.0]).astype('u1').tolist()"
        )
        self.assertEqual(self.value(self.job(source)), [255])

    @expectedFailure
    def test_the_lack_of_a_newer_pythons_method_cannot_be_caught(self):
        lines = "try:", "    return n.is_integer()  # here", "except Exception: return False"
        self.assert_fail_at_their_lines([("is_integer", in_child("", *lines))])

    @expectedFailure
    def test_a_recursion_through_a_cache_goes_as_deep_as_its_limit(self):
        job = self.job("""
            import functools, sys

            @functools.cache
            def depth(n):
                return n and 1 + depth(n - 1)

            def main():
                sys.setrecursionlimit(30_000)
                return depth(10_000)
        """)
        self.assertEqual(self.value(job), 10_000)

    @expectedFailure
    def test_an_array_and_its_view_stay_one_as_a_tasks_arguments(self):
        job = self.job("""
            import numpy as np

            @task
            def child(whole, part):
                part += 1
                return float(whole.sum())

            async def main():
                whole = np.zeros(4)
                return await child(whole, whole[:2])
        """)
        self.assertEqual(self.value(job), 2)

    @expectedFailure
    def test_a_generator_that_a_cached_function_makes_is_not_shared_in_silence(self):
        top = "import functools, random\n@functools.cache\ndef own(): return random.Random(1)"
        self.assert_fail_at_their_lines([("mistake", in_child(top, "own().random()  # here"))])

    def test_seeded_generators_give_the_native_numbers(self):
        self.assert_as_native("""
            import copy, random
            import numpy as np

            random.seed(1)

            @task
            def draw(seed, own, numpys):
                random.seed(seed), np.random.seed(seed)
                late = random.Random()
                late.seed(seed)
                return [
                    random.random(), late.getrandbits(70), copy.deepcopy(own).random(),
                    int(np.random.randint(10**12)), np.random.RandomState(seed).rand(),
                    numpys.random(), np.random.default_rng(seed).integers(99, size=3).tolist(),
                ]

            @task
            async def main():
                return [random.random(), await draw(7, random.Random(2), np.random.default_rng(3))]
        """)

    def test_numpy_reports_a_singular_matrix(self):
        self.assert_fail_at_their_lines(
            [
                (
                    "LinAlgError: Singular matrix",
                    "import numpy as np\ndef main():\n    np.linalg.inv(np.ones((2, 2)))  # here",
                ),
                (
                    "numpy.isfinite",
                    "import numpy as np\ndef main():\n    np.seterr(all='raise')  # here",
                ),
            ]
        )

    def test_unseeded_generators_fail(self):
        cases = [
            in_child("import random", "random.random()  # here"),
            in_child("import random\nrandom.seed(1)", "random.shuffle([1, 2])  # here"),
            in_child("import random", "it = random.Random()", "it.gauss(0, 1)  # here"),
            in_child("import numpy as np", "np.random.normal()  # here"),
            in_child("import numpy as np\nnp.random.seed(1)", "np.random.rand(3)  # here"),
            in_child("import numpy as np", "np.random.default_rng()  # here"),
            in_child("", "__import__('num' + 'py').random.rand()  # here"),
            in_child("import uuid", "try:", "    uuid.uuid4()  # here", "except: pass"),
            "import random\nX = random.random()  # here",
        ]
        self.assert_fail_at_their_lines([("the task has seeded", it) for it in cases])

    def test_a_changed_global_fails(self):
        cases = [
            in_child("X = 0.5", "global X", "X += n + 1.5  # here", "X += 1.5", "return X"),
            in_child("X = []", "n += 1", "X.append(n)  # here", "return n"),
            in_child("X = {'a': [{1}]}", "X['a'][0].add(2)  # here"),
            in_child("import numpy as np\nX = np.zeros(9)", "X[8] = 1  # here"),
            in_child(
                "import numpy as np\nX = np.random.default_rng(1)", "return X.random()  # here"
            ),
            in_child("import random\nX = random.Random(1).random", "X()  # here"),
            in_child("import itertools\nX = itertools.count()", "next(X)  # here"),
            in_child("class X:\n    made = 0", "X.made += 1  # here"),
            in_child("class C:\n    __slots__ = 'a'\nX = C()", "X.a = 1  # here"),
            in_child("class C: pass\nX = C()", "X.a = 1  # here"),
            in_child("def X(memo={}):\n    memo[1] = 1  # here", "X()"),
            in_child("import os, sys\nX = os", "global X", "X = sys  # here"),
            in_child("X = task(len)", "X.scale = 2  # here"),
            in_child("def X(a=1): pass", "X.__defaults__ = (2,)  # here"),
            in_child("import numpy as np\nX = np.poly1d([1, 2])", "X[0] = 5  # here"),
            in_child("import enum\nX = enum.Enum('X', 'A')", "X.A.rate = 7  # here"),
            in_child("X = {'__n__': 0}", "X['__n__'] += 1  # here"),
            in_child("def f():\n    yield 1\n    yield 2\nX = f()\nnext(X)", "next(X)  # here"),
            in_child("class X: pass", "X.__len__ = int  # here"),
            in_child(
                "import collections\nX = collections.OrderedDict(a=1, b=2)",
                "X.move_to_end('a')  # here",
            ),
            in_child("import contextvars\nX = contextvars.ContextVar('x')", "X.set(1)  # here"),
            in_child(
                "import functools\n@functools.cache\ndef X(): return []\nX()",
                "X().append(1)  # here",
            ),
            in_child(
                "import numpy as np\nclass C(np.ndarray): pass\nX = np.zeros(2).view(C)",
                "X[0] = 1  # here",
            ),
            in_child(
                "import numpy as np\n@np.vectorize\ndef X(x, it=iter(range(9))):\n"
                "    return next(it)  # here",
                "X(1)",
            ),
            "X = 1\n@task\ndef child(): return X\n"
            "async def main():\n    global X\n    X = 2  # here\n    return await child()",
        ]
        self.assert_fail_at_their_lines([("changes the global job.X", it) for it in cases])

    def test_so_do_a_changed_closure_and_a_setting_that_children_would_lack(self):
        self.assert_fail_at_their_lines(
            [
                (
                    "changes found, which child has",
                    "async def main():\n    found = []\n    @task\n    def child():\n"
                    "        found.append(1)  # here\n    await child()\n    return found",
                ),
                ("job.__n", in_child("__n = 1", "global __n", "__n = 2  # here")),
                (
                    "the context of decimal",
                    "import decimal\nasync def main():\n    decimal.getcontext().Emin = -9\n"
                    "    await task(len)('')  # here",
                ),
                (
                    "the context of decimal",
                    "import decimal\nasync def main():\n    decimal.getcontext().prec = 50\n"
                    "    await task(len)('')  # here",
                ),
            ]
        )

    def test_a_global_object_stays_itself_as_an_argument(self):
        top = "class P: pass\nA, NONE = P(), object()\nWEIGHT = {A: 10}\n"
        child = "@task\ndef child(p, x):\n    return WEIGHT.get(p), x is NONE, p\n"
        main = "async def main():\n    *it, p = await child(A, NONE)\n    return it, p is A"
        self.assertEqual(self.value(self.job(top + child + main)), [[10, True], True])

    def test_first_drafts_that_would_be_wrong_fail(self):
        draw = "import numpy as np\n@task\ndef draw(it): return it.random()\nasync def main():\n"
        self.assert_fail_at_their_lines(
            [
                (
                    "copies of one generator",
                    draw
                    + "    it = np.random.default_rng(1)\n    await draw.map([it, it])  # here",
                ),
                ("until it is awaited", draw + "    return draw(1) == 3  # here"),
                ("job.X", in_child("import hashlib\nX = hashlib.md5()", "X.update(b'a')  # here")),
            ]
        )

    def test_a_module_that_a_task_imports_is_watched_too(self):
        source = "async def main():\n    import config\n    config.N = 2\n    await task(len)('')"
        with self.assertRaisesRegex(AssertionError, "changes the global config.N"):
            self.value(self.job(source, config="N = 1"))

    def test_an_import_in_a_task_may_set_up_only_its_own_package(self):
        source = "async def main():\n    import large\n    return await task(len)('')"
        with self.assertRaisesRegex(AssertionError, "changes the global config.N"):
            self.value(self.job(source, config="N = 1", large="import config\nconfig.N = 2"))
        package = {"large/__init__": "from . import part\npart.N = 2", "large/part": "N = 1"}
        self.assertEqual(self.value(self.job(source, **package)), 0)

    def test_what_only_the_grid_forbids_cannot_be_caught(self):
        def caught(statement):
            return in_child("import os", "try:", f"    {statement}  # here", "except: pass")

        self.assert_fail_at_their_lines(
            [
                ("writes no files", caught("open('out.csv', 'w')")),
                ("1 GiB", caught("bytearray(1 << 30)")),
                ("no threads", caught("os.system('true')")),
                ("lacks the module ssl", caught("import ssl")),
            ]
        )

    def test_a_task_starts_at_its_parents_limit_of_recursion(self):
        self.assert_as_native("""
            import sys

            def depth(n):
                return n and 1 + depth(n - 1)

            @task
            async def main():
                first = depth(950)
                sys.setrecursionlimit(5000)
                return [first, await task(depth)(4000)]
        """)

    def test_arguments_and_exceptions_arrive_as_they_are(self):
        source = """
            import numpy as np

            class Kelvin(float):
                def __new__(cls, celsius):
                    return super().__new__(cls, celsius + 273)

            class Quantity(np.ndarray):
                scale = 1

            @task
            def child(heat, length, values):
                try:
                    1 / 0
                except ZeroDivisionError as error:
                    raise RuntimeError(heat + 0, length.scale, values.count(np.nan)) from error

            @task
            async def main():
                length = np.zeros(1).view(Quantity)
                length.scale = 1000
                try:
                    await child(Kelvin(20), length, [np.nan, 1.0, np.nan])
                except RuntimeError as error:
                    return [*error.args, type(error.__cause__).__name__]
        """
        job, expected = self.job(source), [293.0, 1000, 2, "ZeroDivisionError"]
        self.assertEqual((self.value(job), self.native(job)), (expected, expected))

    def test_caches_and_changes_that_no_task_could_miss_are_allowed(self):
        self.assert_as_native("""
            import abc, collections, enum, functools, logging, pathlib, re, typing, warnings
            import numpy as np

            MEMO = per_task({})
            BOARD = [0]
            TURNS = 0
            PATH = pathlib.PurePosixPath("a/b")
            WORD = re.compile("[a-z]+")
            LOG = logging.getLogger("job")
            DOUBLED = np.vectorize(lambda x: 2 * x)
            TABLE = np.arange(6).reshape(2, 3).T
            Bits = enum.Flag("Bits", "A B")
            Pair = collections.namedtuple("Pair", "a b")

            class Shape(abc.ABC, typing.Generic[typing.TypeVar("T")]):
                pass

            @functools.cache
            def fib(n):
                return n if n < 2 else fib(n - 1) + fib(n - 2)

            @task
            def child(n):
                MEMO[n] = 1
                BOARD.extend(range(99))
                del BOARD[1:]
                warnings.warn("old"), LOG.warning("slow"), Bits.A | Bits.B, isinstance(n, Shape)
                return Pair(Shape(), [fib(50), str(PATH), WORD.findall("a b"), int(DOUBLED(TABLE).sum())])

            @task
            async def main():
                global TURNS
                pairs = await child.map(range(2))
                TURNS += 1
                return [TURNS, [it.b for it in pairs]]
        """)

    def test_flags_allow_a_packages_cache_and_a_still_clock(self):
        job = self.job(
            in_child(
                "import time, lib", "lib.SEEN.append(n)", "lib.COUNT += 1", "return time.time()"
            ),
            lib="SEEN, COUNT = [], 0",
        )
        self.assertEqual(self.value(job, options=("--per-task", "lib", "--still-clock")), [0, 0])
