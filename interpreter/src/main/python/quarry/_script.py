"""Stands for the script around a function from the client.

Whatever the script may have and has not sent fails the task that reads it: a variable, a module, a
file, the environment, the command line, the input or the time zone. None of it reads as absent.
"""

import builtins
import io
import os
import re
import sys
from collections.abc import Callable, Iterator
from functools import wraps
from importlib.machinery import SourceFileLoader
from types import FrameType, ModuleType
from typing import Any, NoReturn

from . import _copies, _failures, _shipped
from ._failures import fail_here
from ._shipped import Module, Unsent

# The runtime's own calls below a task.
SPARE_CALLS = 20

# These look for files and variables, such as translations, that change no value.
_PROBES = ("/lib/linecache.py", "/lib/gettext.py")
_PROBING = ("realpath", "_joinrealpath", "resolve", "get_terminal_size")

_LOOK_ONLY = ("access", "lstat")
_access, _listdir = os.access, os.listdir

# What FunctionJob._script gives. It is empty in a job from a file.
facts: dict[str, Any] = {}


def begin(given: dict[str, Any]) -> None:
    facts.update(given)
    sys.setrecursionlimit(facts["recursion_limit"] + SPARE_CALLS)
    _redirect_files()
    os.environ.__class__ = os.environb.__class__ = _Environment
    if not facts["lacks_arguments"]:
        sys.argv = _Arguments(sys.argv)
    sys.stdin = Unsent("your script's standard input is not sent to the grid: pass an argument")
    builtins.globals = _globals
    for variable in facts["changed"]:
        module, _, name = variable.partition(":")
        holder, _, last = name.rpartition(".")
        reason = (
            f"{module}.{name} has changed since your script imported it, and the grid imports it"
            f" anew: set it inside the function, and give per_task=[{module.partition('.')[0]!r}]"
        )
        _shipped.set_variable(_shipped.attribute(module, holder), last, Unsent(reason))


def is_scripts(frame: FrameType | None) -> bool:
    """As opposed to the library's or an installed package's."""
    if not facts or frame is None or not _failures.is_jobs(frame.f_code):
        return False
    file = frame.f_code.co_filename
    top = file.removeprefix("/job/").partition("/")[0].removesuffix(".py")
    return top not in facts["packages"]


def _is_a_probe() -> bool:
    """Whether the library looks for something on its own, or an installed package is imported."""
    frame: FrameType | None = sys._getframe()
    while frame and not is_scripts(frame):
        code = frame.f_code
        if code.co_filename in _PROBES or code.co_name in ("<module>", *_PROBING):
            return True
        frame = frame.f_back
    return False


def refuse_import(name: str) -> NoReturn:
    fail_here(
        f"{name} is not sent to the grid. A module goes along if your script has imported it, the"
        " function's code names it, and it is pure Python"
    )


def on_name_error(message: str, frame: FrameType) -> None:
    name = re.match(r"name '(.*)' is not defined", message)
    if name and (module := _shipped.modules.get(id(frame.f_globals))):
        Module.require_absent(module, name[1])


def on_type_error(message: str, frame: FrameType) -> None:
    if facts and not Unsent.is_loading and re.search(rf"\b{Unsent.__name__}\b", message):
        held = [each for it in frame.f_locals.values() for each in (it, *_attributes(it))]
        reasons = (object.__getattribute__(it, "message") for it in held if type(it) is Unsent)
        fail_here(next(reasons, "this uses something that could not be sent to the grid"))


def _attributes(it: object) -> list[object]:
    return list((_copies.attributes_of(it) or {}).values())


def _globals() -> dict[str, Any]:
    frame = sys._getframe(1)
    if module := _shipped.modules.get(id(frame.f_globals)):
        dir(module)
    return frame.f_globals


class _Environment(type(os.environ)):  # type: ignore[misc]
    """The script's may hold secrets."""

    def __getitem__(self, name: str) -> Any:
        if self.encodekey(name) not in self._data and name not in facts["unset_variables"]:
            self._require_no_need(name)
        return super().__getitem__(name)

    def __iter__(self) -> Iterator[str]:
        self._require_no_need("")
        return super().__iter__()  # type: ignore[no-any-return]

    def __len__(self) -> int:
        self._require_no_need("")
        return len(self._data)

    @staticmethod
    def _require_no_need(name: str) -> None:
        frame: FrameType | None = sys._getframe()
        while frame and not _failures.is_jobs(frame.f_code):
            frame = frame.f_back
        is_needed = frame is None or is_scripts(frame) or name in facts["packages_variables"]
        if is_needed and not _is_a_probe():
            fail_here(
                f"the environment{name and ' variable '}{name} is not sent to the grid: read it in"
                " your script, and pass its value as an argument"
            )


class _Arguments(list[str]):
    """Only the program's name can be read."""

    def __getitem__(self, index: Any) -> Any:
        return super().__getitem__(0) if index == 0 else self._fail()

    def _fail(self, *_: object) -> Any:
        fail_here(
            "your script's command line is not sent to the grid: parse it in the script, and keep"
            " the options in a global"
        )

    __len__ = __iter__ = __reversed__ = __contains__ = __eq__ = __ne__ = __repr__ = _fail
    __add__ = __radd__ = copy = count = index = _fail


def _moved(path: str) -> str:
    """A package that was sent is in /job."""
    name = os.path.normpath(path.replace("\\", "/"))
    for folder, package in facts["paths"].items():
        if f"{name}/".startswith(f"{folder}/"):
            return f"/job/{package}{name[len(folder) :]}"
    return path


def _modules() -> list[ModuleType]:
    """Imports read their files through `_io`."""
    return [it for name, it in sys.modules.items() if type(it) is ModuleType and name != "_io"]


def _exists(path: str) -> bool:
    return _access(path, os.F_OK)


def _is_whole(path: str, use: str) -> bool:
    """Whether the grid has there what the script has."""
    top, first, *rest = *os.path.abspath(path).split("/")[1:], "", ""
    if top == "inputs":
        return _exists(f"/inputs/{first}") if first else use == "stat" or bool(_listdir("/inputs"))
    if top != "job" or not first:
        return top == "lib"
    if first.removesuffix(".py") in (*facts["packages"], "_function"):
        return True
    is_left_out = any(it[:1] == "." or it == "tests" for it in rest)
    is_package = _exists(f"/job/{first}/__init__.py")
    return is_package and not is_left_out and not (path.endswith(".py") and use == "open")


def require_sent(path: object, use: str, name: str = "") -> None:
    """Before the usual calls on a file, and after any call that does not find it."""
    if isinstance(path, str | bytes | os.PathLike):
        if not _is_whole(os.fsdecode(path), use) and not _is_a_probe():
            fail_here(
                f"{name or os.fsdecode(path)} is not sent to the grid, and a job writes no files:"
                " give what it reads in `inputs`, and return the rest"
            )


def _redirect_files() -> None:
    def redirected(function: Callable[..., Any], use: str) -> Any:
        @wraps(function)
        def call(*args: Any, **kwargs: Any) -> Any:
            key = next((it for it in ("file", "path") if it in kwargs), None)
            path, *rest = (kwargs.pop(key),) if key else args or (".",)
            if isinstance(path, str | bytes | os.PathLike):
                name = os.fsdecode(path)
                path = path if _moved(name) == name else _moved(name)
                require_sent(path, use, name)
            return function(path, *rest, **kwargs)

        return call

    plain_open, checked_open = io.open, redirected(io.open, "open")
    # Some of the library's modules keep it under another name.
    for names in map(_shipped.names_of, _modules()):
        names.update({name: checked_open for name, it in names.items() if it is plain_open})
    for name in "access", "listdir", "lstat", "open", "scandir", "stat":
        setattr(os, name, redirected(getattr(os, name), "stat" if name in _LOOK_ONLY else name))
    read = SourceFileLoader.get_data
    SourceFileLoader.get_data = lambda self, path: read(self, _moved(path))  # type: ignore[method-assign]
    if numpy := sys.modules.get("numpy"):
        numpy.lib._datasource._file_openers._file_openers[None] = io.open
