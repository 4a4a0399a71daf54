"""Generated scripts get the built-in map's values, or a refusal where one is allowed.

QUARRY_SEEDS=1000-2999 runs other seeds.
"""

import os
import subprocess
import sys
from collections import Counter

from generator import Generator
from jobs import PATIENCE_S, JobCase, side_by_side


class GeneratedTest(JobCase):
    def test_each_seed(self):
        first, last = map(int, os.environ.get("QUARRY_SEEDS", "0-19").split("-"))
        environment = {
            **os.environ,
            "QUARRY_PROFILE": self.profile(),
            "LAB_SECRET": "no member may read this",
            "LAB_MODE": "exact",
            "TZ": "EST5",
        }

        def run(seed):
            return subprocess.run(
                [sys.executable, "-B", "script.py", "--an-option"],
                cwd=self.folder(Generator(seed).files()),
                env=environment,
                capture_output=True,
                text=True,
                timeout=PATIENCE_S,
            )

        outcomes = Counter()
        seeds = range(first, last + 1)
        for seed, ran in zip(seeds, side_by_side(run, seeds), strict=True):
            outcomes.update(ran.stdout.split())
            with self.subTest(seed=seed):
                self.assertEqual(ran.returncode, 0, ran.stderr)
        self.assertGreater(outcomes["same"], outcomes["refused"])
