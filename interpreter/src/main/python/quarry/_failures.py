"""Ends a task with a message that names the job's own lines."""

import linecache
import sys
from collections.abc import Iterable
from types import CodeType, FrameType
from typing import NoReturn

from _quarry import ask

_MAX_MESSAGE_CHARS = 700
_MAX_LINES = 7
_MAX_SOURCE_CHARS = 100

# The attribute in which an exception keeps the lines of the tasks that it has left.
_LINES = "_quarry_lines"


def is_jobs(code: CodeType) -> bool:
    return not code.co_filename.startswith(("/lib/", "<frozen ", "<__array_function__"))


def is_librarys_own(frame: FrameType | None) -> bool:
    """Whether the library imports one of its modules, or stamps a line of a log."""
    while frame and not is_jobs(frame.f_code):
        code = frame.f_code
        if code.co_name == "<module>" or code.co_filename.startswith("/lib/logging/"):
            return True
        frame = frame.f_back
    return False


def fail(kind: str, message: str, lines: list[str]) -> NoReturn:
    """The lines are in the order of a traceback, with the innermost last."""
    if len(message) > _MAX_MESSAGE_CHARS:
        message = message[:_MAX_MESSAGE_CHARS] + "..."
    ask(("fail", kind, "\n".join([message, *lines[-_MAX_LINES:]])))
    raise AssertionError("the host ends the run")


def fail_here(message: str) -> NoReturn:
    """For a broken rule, which the job cannot catch."""
    fail("mistake", message, lines_at(sys._getframe()))


def fail_for_other_code(message: str) -> NoReturn:
    """Only `quarry replay --with` gives a task to other code than made it."""
    fail("other code", message, lines_at(sys._getframe()))


def fail_with(error: BaseException) -> NoReturn:
    message = str(error)
    if isinstance(error, SyntaxError) and error.filename and error.lineno:
        fail(type(error).__name__, error.msg, [line_of(error.filename, error.lineno, "<module>")])
    elif isinstance(error, FileNotFoundError):
        message += ". A job reads only the files that it was given with --input"
    elif isinstance(error, ModuleNotFoundError):
        message += ". A job has the standard library, NumPy, and pure Python beside its file"
    elif isinstance(error, MemoryError):
        message += " (a task has 1 GiB)"
    fail(type(error).__name__, message, lines_of(error))


def line_of(file: str, number: int, function: str) -> str:
    source = linecache.getline(file, number).strip()[:_MAX_SOURCE_CHARS]
    place = f'  File "{file.removeprefix("/job/")}", line {number}, in {function}'
    return f"{place}\n    {source}" if source else place


def _lines(places: Iterable[tuple[CodeType, int]]) -> list[str]:
    own = [(code, number) for code, number in places if is_jobs(code)]
    return [line_of(code.co_filename, number, code.co_name) for code, number in own[-_MAX_LINES:]]


def lines_at(frame: FrameType | None) -> list[str]:
    places = []
    while frame:
        places.append((frame.f_code, frame.f_lineno))
        frame = frame.f_back
    return _lines(reversed(places))


def lines_of(error: BaseException) -> list[str]:
    places, at = [], error.__traceback__
    while at:
        places.append((at.tb_frame.f_code, at.tb_lineno))
        at = at.tb_next
    return [*_lines(places), *vars(error).get(_LINES, ())][-_MAX_LINES:]


def keep_lines(error: BaseException, lines: list[str]) -> BaseException:
    """A traceback does not travel."""
    vars(error)[_LINES] = lines
    return error
