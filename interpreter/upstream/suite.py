"""A job that runs modules of CPython's or NumPy's own tests, which it has as inputs.

It prints a line before and after each test, so that run.py can go on after one that ends the job.
"""

import os
import random
import sys
import unittest
from unittest.mock import MagicMock

import numpy

from quarry import _guest

# The runtime lacks these, and the tests that use them fail.
ABSENT = """hypothesis hypothesis.extra hypothesis.extra.numpy hypothesis.strategies ctypes mmap
numpy.core._rational_tests numpy.core._umath_tests numpy.core._operand_flag_tests""".split()


class Rational(numpy.float64):
    """Enough of the missing type for the modules that name it to be imported."""

    def __new__(cls, numerator=0, denominator=1):
        return super().__new__(cls, numerator / denominator)


def say(*words):
    sys.__stdout__.write("\n@ " + " ".join(str(it).replace("\n", " ")[:300] for it in words) + "\n")


def each(suite):
    for it in suite:
        yield from each(it) if isinstance(it, unittest.TestSuite) else [it]


class Result(unittest.TestResult):
    def startTest(self, test):
        say("start", test.id())
        self.errors, self.failures, self.skipped = [], [], []

    def stopTest(self, test):
        bad = [text.strip().splitlines()[-1] for _, text in self.errors + self.failures]
        say("failed" if bad else "skipped" if self.skipped else "passed", test.id(), *bad[:1])


def run_unittest(module, known):
    tests = each(unittest.defaultTestLoader.loadTestsFromName(f"test.{module}"))
    unittest.TestSuite(it for it in tests if it.id() not in known).run(Result())


def run_pytest(file, known):
    import pytest

    class Plugin:
        def pytest_collection_modifyitems(self, items):
            items[:] = [it for it in items if it.nodeid.replace(" ", "") not in known]

        def pytest_runtest_logstart(self, nodeid):
            say("start", nodeid.replace(" ", ""))

        def pytest_runtest_logreport(self, report):
            if report.when == "call" or not report.passed:
                why = report.longreprtext.strip().splitlines()[-1:] if report.failed else []
                say(report.outcome, report.nodeid.replace(" ", ""), *why)

        def pytest_collectreport(self, report):
            if report.failed:
                say("failed", file, report.longreprtext.strip().splitlines()[-1])

    for name in ABSENT:
        sys.modules.setdefault(name, MagicMock(rational=Rational))
    numpy.core.__path__.append("/inputs/np/core")
    off = [f"-pno:{it}" for it in ("cacheprovider", "faulthandler", "logging")]
    pytest.main([file, "-qs", "--assert=plain", "--tb=native", "-mnot slow", *off], [Plugin()])


def main(modules: list[str]):
    # The tests are allowed what a job is not.
    os.urandom = random._urandom = random.Random(1).randbytes
    _guest.on_entropy = lambda: None
    numpy.random.bit_generator.randbits = lambda bits: 1
    numpy.seterr = numpy.seterr.__wrapped__
    numpy.errstate.__init__ = numpy.errstate.__init__.__wrapped__
    seed = random.Random.seed
    random.Random.seed = lambda it, a=None, version=2: seed(it, 1 if a is None else a, version)
    sys.path.insert(0, "/inputs")
    with open("known") as file:
        known = set(file.read().split())
    for module in modules:
        random.seed(1), numpy.random.seed(1)
        say("start", module)
        (run_pytest if module.endswith(".py") else run_unittest)(module, known)
        say("finished", module)
