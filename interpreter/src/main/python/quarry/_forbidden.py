"""Ends a task at what only the grid forbids. A job that caught it would give a wrong value."""

import errno
import os
import sys
import time
from types import FrameType
from typing import Any

from . import _engine, _failures, _script
from ._failures import fail_here

_NO_SYSTEM = "a job has no threads, processes, sockets or waiting: use tasks and their values"
_OF_PROCESSES = "fork forkpty kill pipe posix_spawn system".split()


def on_error(kind: type, value: Any, frame: FrameType) -> None:
    """Of an exception that is being raised there. The value may be only its message."""
    if kind is MemoryError:
        _failures.fail("MemoryError", "a task has 1 GiB", _failures.lines_at(frame))
    elif kind is RecursionError and _script.facts:
        # Versions of Python count the calls differently.
        message = "raise the limit in your script, with sys.setrecursionlimit"
        _failures.fail("RecursionError", message, _failures.lines_at(frame))
    elif kind is NameError and type(value) is str:
        _script.on_name_error(value, frame)
    elif kind is TypeError and type(value) is str:
        _script.on_type_error(value, frame)
    elif type(value) is FileNotFoundError and _script.facts:
        # An import looks in many places.
        if not frame.f_code.co_filename.startswith("<frozen importlib"):
            _script.require_sent(value.filename, "stat")
    elif kind is RuntimeError and type(value) is str and value == "can't start new thread":
        fail_here(_NO_SYSTEM)
    elif type(value) is OSError and value.errno and not _failures.is_librarys_own(frame):
        # The job may raise such an error itself.
        is_the_systems = value.strerror == os.strerror(value.errno) or "wasi" in str(value.strerror)
        if is_the_systems and value.errno == errno.EROFS:
            fail_here("a job writes no files: return the data")
        elif is_the_systems and value.errno in (errno.ENOTSUP, errno.ENOSYS):
            fail_here(_NO_SYSTEM)
        elif is_the_systems and value.errno == errno.EMFILE:
            fail_here("a task has at most 256 open files: close some")


def on_missing_module(name: str) -> None:
    """Code may go on without a module only if the script lacks it too, or as it is imported."""
    frame: FrameType | None = sys._getframe(2)
    while frame and frame.f_code.co_filename.startswith(("<frozen ", "/lib/importlib/")):
        frame = frame.f_back
    if frame is None or _engine.first_settings is None:
        return
    if name == "_multiprocessing":
        fail_here(_NO_SYSTEM)
    is_a_task = _failures.is_jobs(frame.f_code) and frame.f_code.co_name != "<module>"
    if name in sys.stdlib_module_names and (is_a_task or _script.is_scripts(frame)):
        fail_here(f"the grid's Python lacks the module {name}")
    parent = name.rpartition(".")[0].partition(".")[0]
    is_a_part = parent in (*sys.stdlib_module_names, "numpy", *_script.facts.get("packages", ()))
    if _script.is_scripts(frame) and not is_a_part and name not in _script.facts["absent_modules"]:
        _script.refuse_import(name)


class LastFinder:
    @staticmethod
    def find_spec(name: str, path: object = None, target: object = None) -> None:
        on_missing_module(name)


def adapt_library() -> None:
    def lacking(name: str) -> Any:
        if name in _OF_PROCESSES and _failures.is_jobs(sys._getframe(1).f_code):
            return lambda *_, **__: fail_here(_NO_SYSTEM)
        raise AttributeError(f"module 'os' has no attribute '{name}'")

    vars(os)["__getattr__"] = lacking
    time.strftime = _as_on_linux(time.strftime)


def _as_on_linux(strftime: Any) -> Any:
    """This C library gives an empty text for a whole format if it lacks one of its codes."""

    def formatted(format: str, *when: Any) -> str:
        import re

        def code(found: re.Match[str]) -> str:
            flag, letter = found.groups()
            same = {"k": "H", "l": "I", "P": "p"}.get(letter, letter)
            padding = flag or ("_" if letter in ("k", "l") else "")
            text: str = (
                strftime(f"%{padding}{same}", *when) if same.isalpha() or same == "%" else ""
            )
            if not text and same not in ("z", "Z"):
                fail_here(f"the grid's strftime lacks {found[0]}")
            return text.lower() if letter == "P" else text

        return re.sub(r"(?s)%([-_0]?)[EO]?(.?)", code, format)

    return formatted
