"""A program that starts again makes the same job, so that its key still fits. It needs no peer."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

PROGRAM = """
import dataclasses, datetime, enum, hashlib, pathlib
from quarry._functions import FunctionJob

Side = enum.Enum("Side", "LEFT RIGHT UP DOWN")

@dataclasses.dataclass(frozen=True)
class Site:
    name: str

WORDS = {"a", "an", "the", "of", "and", None}
OTHERS = [
    frozenset((it, 1) for it in WORDS),
    {frozenset({it, "x"}) for it in "abcde"},
    set(Side),
    set(map(Site, "abcde")),
    set(map(pathlib.PurePosixPath, "abcde")),
    {datetime.date(2026, 1, day) for day in range(1, 9)},
]

def is_common(word, more):
    return word in WORDS | more or word in {"to", "in", "is"} or any(word in it for it in OTHERS)

job = FunctionJob(is_common, (set("vwxyz"),), [(frozenset("abcdef"),)])
print(hashlib.sha256(repr([job.files(), job.rows]).encode()).hexdigest())
"""


class SameBytesTest(unittest.TestCase):
    def test_sets_do_not_follow_the_hash_seed(self):
        with tempfile.TemporaryDirectory() as folder:
            script = Path(folder, "program.py")
            script.write_text(PROGRAM)
            jobs = {
                subprocess.check_output(
                    [sys.executable, script], env=os.environ | {"PYTHONHASHSEED": str(seed)}
                )
                for seed in range(4)
            }
        self.assertEqual(len(jobs), 1)
