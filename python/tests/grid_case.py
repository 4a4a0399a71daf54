"""What the tests on a grid of real peers share."""

import os
import subprocess
import tempfile
import unittest
from json import loads
from pathlib import Path

import quarry

ROOT = Path(__file__).resolve().parents[2]
PATIENCE_S = 120


def command(*args):
    words = [ROOT / "quarry", *map(str, args), "--json"]
    return loads(subprocess.run(words, check=True, stdout=subprocess.PIPE).stdout)


def value_of(job):
    return job.result(PATIENCE_S)


class GridCase(unittest.TestCase):
    """Has a grid of three peer processes for all its tests."""

    @classmethod
    def setUpClass(cls):
        scratch = tempfile.TemporaryDirectory(prefix="quarry python ")
        cls.addClassCleanup(scratch.cleanup)
        cls.scratch = Path(scratch.name)
        os.environ["XDG_CACHE_HOME"] = scratch.name
        cls.grid = cls.scratch / "grid"
        cls.profile = command("grid", "up", "--peers", 3, "--dir", cls.grid)["profile"]
        cls.addClassCleanup(command, "grid", "down", "--dir", cls.grid)
        cls.client = quarry.Client(cls.profile)
