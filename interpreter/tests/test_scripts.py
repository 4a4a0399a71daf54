"""Scripts get the built-in map's values from the client's, or an error that names the cause."""

import os
import re
import subprocess
import sys
from pathlib import Path
from unittest import expectedFailure

from jobs import CLIENT, PATIENCE_S, JobCase, side_by_side

COMPARISONS = f"""{CLIENT}
def same(function, rows):
    found, expected = list(client.map(function, rows)), list(map(function, rows))
    assert repr(found) == repr(expected), f"the grid gives {{found}}, and not {{expected}}"

def keeps(secret, function, rows):
    import base64
    from quarry._functions import FunctionJob

    job = FunctionJob(function, (), [(it,) for it in rows])
    sent = b"".join([*job.files().values(), *map(base64.b64decode, job.rows)])
    assert secret.encode() not in sent, "the secret is sent"

def refused(text, function, rows):
    try:
        raise AssertionError(f"the grid gives {{list(client.map(function, rows))}}")
    except (JobFailed, Refused) as error:
        assert text in str(error), error
"""


def parts(mark, text):
    first, *rest = re.split(rf"(?m)^{mark} (.*)\n", text)
    return first, dict(zip(rest[::2], rest[1::2], strict=True))


class ScriptsTest(JobCase):
    def run_script(self, text, profile):
        script, modules = parts("---", text)
        files = {"script.py": f"from compare import *\n{script}", "compare.py": COMPARISONS}
        words = [sys.executable, self.folder({**files, **modules}) / "script.py"]
        environment = {**os.environ, "QUARRY_PROFILE": profile}
        return subprocess.run(
            words, env=environment, capture_output=True, text=True, timeout=PATIENCE_S
        )

    def assert_pass(self, file):
        profile = self.profile()
        _, scripts = parts("===", Path(__file__).with_name(file).read_text())
        runs = side_by_side(lambda it: self.run_script(it, profile), scripts.values())
        for name, ran in zip(scripts, runs, strict=True):
            with self.subTest(name):
                self.assertEqual(ran.returncode, 0, ran.stderr)

    def test_each_script(self):
        self.assert_pass("scripts.txt")

    @expectedFailure
    def test_the_scripts_of_known_issues(self):
        self.assert_pass("known_scripts.txt")
