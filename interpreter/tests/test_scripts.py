"""Scripts get the built-in map's values from the client's, or an error that names the cause."""

import os
import re
import subprocess
import sys
from pathlib import Path

from jobs import CLIENT, PATIENCE_S, JobCase, side_by_side

COMPARISONS = f"""{CLIENT}
def same(function, rows):
    found, expected = list(client.map(function, rows)), list(map(function, rows))
    assert repr(found) == repr(expected), f"the grid gives {{found}}, and not {{expected}}"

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
    def test_each_script(self):
        environment = {**os.environ, "QUARRY_PROFILE": self.profile()}

        def run(text):
            script, modules = parts("---", text)
            files = {"script.py": f"from compare import *\n{script}", "compare.py": COMPARISONS}
            words = [sys.executable, self.folder({**files, **modules}) / "script.py"]
            return subprocess.run(
                words, env=environment, capture_output=True, text=True, timeout=PATIENCE_S
            )

        _, scripts = parts("===", Path(__file__).with_name("scripts.txt").read_text())
        for name, ran in zip(scripts, side_by_side(run, scripts.values()), strict=True):
            with self.subTest(name):
                self.assertEqual(ran.returncode, 0, ran.stderr)
