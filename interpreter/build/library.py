"""Writes the standard library and NumPy's modules as one archive of compiled files.

Takes the archive, CPython's folder, and the folder in which NumPy was built.
"""

import importlib.util
import marshal
import sys
import zipfile
from pathlib import Path

# Tests, and what needs a screen, a network, a compiler or a library that is not linked.
LEFT_OUT = set(
    """_examples _pyinstaller conftest ctypes curses dbm distutils doc ensurepip f2py idle_test
    idlelib lib2to3 msilib pydoc_data setup sqlite3 test tests tkinter turtle turtledemo venv
    wsgiref xmlrpc""".split()
)
# No source lies beside it, so the twelve bytes that would identify one are never read.
HEADER = importlib.util.MAGIC_NUMBER + bytes(12)
# The module sysconfig imports this, which a native build fills with the paths of its machine.
SETTINGS = "build_time_vars = {'EXT_SUFFIX': '.so', 'SIZEOF_VOID_P': 8, 'Py_DEBUG': 0}"


def main(archive: Path, cpython: Path, numpy: Path) -> None:
    sources = {"_sysconfigdata__wasi_wasm64-wasi": SETTINGS.encode()}
    for root in (cpython / "Lib", numpy):
        for file in root.rglob("*.py"):
            name = file.relative_to(root).with_suffix("")
            if LEFT_OUT.isdisjoint(name.parts):
                sources[name.as_posix()] = file.read_bytes()
    with zipfile.ZipFile(archive, "w") as out:
        for module, source in sorted(sources.items()):
            code = compile(source, f"/lib/{module}.py", "exec", dont_inherit=True)
            out.writestr(zipfile.ZipInfo(f"{module}.pyc"), HEADER + marshal.dumps(code))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
