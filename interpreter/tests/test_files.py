"""A job sees its inputs as plain Python sees a folder."""

import json
import subprocess
import sys

from jobs import JobCase

LOOKS = """
import os

def error(call, *args):
    try:
        call(*args)
    except OSError as it:
        return type(it).__name__

def main():
    one = os.open("run1O.txt", os.O_RDONLY)
    other = os.dup(one)
    return [
        os.path.samefile("run1O.txt", "run20.txt"),
        os.path.samefile("run1O.txt", "more/../run1O.txt"),
        sorted((it.name, it.is_dir(), it.inode() == it.stat().st_ino) for it in os.scandir()),
        [error(os.stat, it) for it in ("run1O.txt/", "run1O.txt/a", "absent/../run1O.txt", "more/.")],
        [error(os.mkdir, "more"), error(os.listdir, "run1O.txt"), error(os.write, one, b"a")],
        [os.read(it, 2).decode() for it in (one, other, one)],
    ]
"""


class FilesTest(JobCase):
    def test_names_and_descriptors_behave_as_on_linux(self):
        inputs = self.folder({"run1O.txt": "abcdef", "run20.txt": "", "more/a": ""})
        program = LOOKS + "import json; print(json.dumps(main()))"
        native = subprocess.check_output([sys.executable, "-c", program], cwd=inputs)
        value = self.value(self.job(LOOKS), options=("--input", inputs))
        self.assertEqual(value, json.loads(native))
