"""Runs jobs with the command that $QUARRY names, and with this machine's own Python."""

import json
import os
import subprocess
import sys
import tempfile
import textwrap
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
QUARRY = os.environ.get("QUARRY", str(ROOT / "quarry"))
IMPORTS = "from quarry.tasks import any_of, first_of, gather, per_task, task\n"
PATIENCE_S = 300

# For scripts that run side by side. A peer starts one job at a time, and tells others to come again.
CLIENT = f"""
import time
from quarry import Busy, Client, JobFailed, Refused

def again_if_busy(send):
    def sending(self, function, *args, **settings):
        while True:
            try:
                return send(self, function, *args, **settings)
            except Busy as busy:
                time.sleep(busy.retry_after)
    return sending

class _Client(Client):
    map, submit = again_if_busy(Client.map), again_if_busy(Client.submit)

client = _Client(patience={PATIENCE_S})
"""


def quarry(*args, **options):
    words = [QUARRY, *map(str, args)]
    return subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE_S, **options)


def side_by_side(function, items):
    with ThreadPoolExecutor(min(8, os.cpu_count())) as pool:
        return list(pool.map(function, items))


class JobCase(unittest.TestCase):
    maxDiff = None

    def folder(self, files):
        scratch = tempfile.TemporaryDirectory(prefix="quarry python ")
        self.addCleanup(scratch.cleanup)
        for name, text in files.items():
            path = Path(scratch.name, name)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(textwrap.dedent(text).lstrip("\n"))
        return Path(scratch.name)

    def profile(self):
        """Of a new grid."""
        grid = self.folder({}) / "grid"
        self.addCleanup(quarry, "grid", "down", "--dir", grid)
        quarry("grid", "up", "--peers", 3, "--dir", grid, check=True)
        return str(grid / "researcher")

    def job(self, source, **others):
        files = {f"{name}.py": text for name, text in others.items()}
        return self.folder({"job.py": IMPORTS + textwrap.dedent(source), **files}) / "job.py"

    def value(self, job, *args, options=()):
        ran = quarry("run", job, "--json", *options, "--", *args)
        self.assertEqual(ran.returncode, 0, ran.stdout + ran.stderr)
        return json.loads(ran.stdout)["value"]

    def native(self, job):
        program = f"import json, {job.stem} as it; print(json.dumps(it.main().result()))"
        environment = {**os.environ, "PYTHONHASHSEED": "0"}
        printed = subprocess.check_output(
            [sys.executable, "-B", "-c", program], cwd=job.parent, env=environment
        )
        return json.loads(printed)

    def assert_as_native(self, source, **others):
        job = self.job(source, **others)
        self.assertEqual(self.value(job), self.native(job))

    def assert_fail_at_their_lines(self, cases):
        """Each source fails with that text, at the line that ends in `# here`."""
        jobs = [self.job(source) for _, source in cases]
        for (text, source), job, ran in zip(
            cases, jobs, side_by_side(lambda it: quarry("run", it), jobs), strict=True
        ):
            with self.subTest(source):
                lines = job.read_text().splitlines()
                (number,) = (i for i, line in enumerate(lines, 1) if line.endswith("# here"))
                places = [it for it in ran.stderr.splitlines() if it.startswith('  File "')]
                self.assertNotEqual(ran.returncode, 0, ran.stdout)
                self.assertIn(text, ran.stderr)
                self.assertIn(f'"job.py", line {number},', "".join(places[-1:]), ran.stderr)
