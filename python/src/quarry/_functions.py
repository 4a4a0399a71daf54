"""Turns a Python function into a job."""

import base64
import contextlib
import inspect
import json
import os
import re
import sys
import time
from collections.abc import Callable, Container, Iterable, Mapping
from typing import Any, NamedTuple

from . import _engine, _library, _shipped
from ._copies import Step
from ._job_pickler import JobPickler
from ._picklers import Common, RowPickler
from ._views import Views
from .errors import Refused

# A peer takes along what the job's file imports, and the data in a package.
_MAIN = """\
from quarry._function_job import root

if False:
    import {modules}

main = root()
"""

_QUOTED = re.compile(rb"""["'](\w+)(?=["'])""")


def _is_empty(it: object) -> bool:
    return isinstance(it, tuple) and not it


def require_no_namesake(
    function: Callable[..., Any], count: int, settings: Mapping[str, object]
) -> None:
    """Refuses a setting that may be meant for the function, which gets that many arguments."""
    with contextlib.suppress(TypeError, ValueError):
        signature = inspect.signature(function)
        filled = {*signature.bind_partial(*[None] * count).arguments}
        filled.update(getattr(function, "keywords", ()))
        for name, it in signature.parameters.items():
            value = settings.get(name)
            is_given = value is not None and value is not False and not _is_empty(value)
            if is_given and name not in filled and it.kind is not it.POSITIONAL_ONLY:
                raise Refused(
                    f"{name} is both a setting of the job and a parameter of the function: give"
                    f" the function its own with functools.partial(function, {name}=...)"
                )


class _Row(NamedTuple):
    """It keeps the values only if some of them equal only themselves."""

    packed: bytes
    individuals: dict[int, object]
    values: tuple[object, ...]


class FunctionJob:
    """A function with the last arguments of all its rows, or without rows those of its one call."""

    def __init__(
        self,
        function: Callable[..., Any],
        last: tuple[object, ...],
        rows: Iterable[tuple[object, ...]] | None = None,
        per_task: Iterable[str] = (),
    ) -> None:
        self._common = Common([per_task] if isinstance(per_task, str) else list(per_task or ()))
        self._generators: dict[int, object] = {}
        self._name = str(getattr(function, "__name__", "function"))
        own = list(map(self._row, [last] if rows is None else rows))

        shared = () if rows is None else last
        self._common.held.search(function, shared)
        first = pickler = self._send(JobPickler(self._common), function, shared)
        # Only what is marked with per_task can be written, and so shows that it is a view.
        views = Views(first.arrays if _engine.scratch else {})
        if first.needs_a_second() or views:
            pickler = JobPickler(self._common, first)
            pickler.views = views
            self._send(pickler, function, shared)
        self._pickler = pickler
        pickler.finish()

        packed = [self._joined(it, pickler.individuals) for it in own]
        sent = pickler.memo.copy() if _engine.scratch else {}
        scratch = [it for it in _engine.scratch if id(it) in sent]
        only_row = packed.pop() if rows is None else b""
        pickler.dump((function, shared, only_row, self._numbered(), scratch))
        # Each is the root task's one argument.
        self.rows = [base64.b64encode(it).decode() for it in packed]

    def _send(self, pickler: JobPickler, function: Any, shared: tuple[object, ...]) -> JobPickler:
        numbered = self._numbered()
        pickler.send(
            "the function", Step(_shipped.reach, function, numbered), [function, *numbered]
        )
        pickler.send("a shared argument", Step(_shipped.reach, shared), list(shared))
        settings = list(_library.settings(self._common.needs.library, pickler.classes))
        pickler.send("a setting", Step(_shipped.reach, settings), [])
        return pickler

    def _numbered(self) -> list[object]:
        return [it for _, it in self._common.numbers.values()]

    def _pickled(self, values: tuple[object, ...], numbered: Container[int] = ()) -> RowPickler:
        pickler = RowPickler(self._common, numbered)
        pickler.dump(values)
        if len(pickler.arrays) > 1 and (views := Views(pickler.arrays)):
            pickler = RowPickler(self._common, numbered)
            pickler.views = views
            pickler.dump(values)
        return pickler

    def _row(self, values: tuple[object, ...]) -> _Row:
        it = self._pickled(values)
        if not self._generators.keys().isdisjoint(it.generators):
            raise Refused(
                "rows with one generator would all get the same numbers: give each row a seed"
            )
        self._generators.update(it.generators)
        if it.has_definitions:
            self._common.held.search(values)
        return _Row(it.out.getvalue(), it.individuals, values if it.individuals else ())

    def _joined(self, it: _Row, common: dict[int, object]) -> bytes:
        """An object that the function also reaches is not copied, unless it has changed since."""
        if common.keys().isdisjoint(it.individuals):
            return it.packed
        is_same = self._pickled(it.values).out.getvalue() == it.packed
        return self._pickled(it.values, common).out.getvalue() if is_same else it.packed

    def _script(self, files: dict[str, bytes]) -> dict[str, object]:
        """For quarry._script. It has only what the code names, so that a job can be made again."""
        needs, words = self._common.needs, self._pickler.words
        reads_environment = not words.isdisjoint(("environ", "getenv"))
        quoted = filter(str.isidentifier, self._pickler.strings if reads_environment else ())
        in_packages = {
            name.decode()
            for path, text in files.items()
            if path.endswith(".py") and (b"environ" in text or b"getenv" in text)
            for name in _QUOTED.findall(text)
        }
        reads_arguments = not words.isdisjoint(("argv", "parse_args", "parse_known_args"))
        return {
            "packages": needs.packages(),
            "changed": list(needs.changed()),
            "paths": needs.paths(),
            "absent_modules": sorted(needs.absent),
            "unset_variables": sorted(it for it in quoted if it not in os.environ),
            "packages_variables": sorted(in_packages & os.environ.keys()),
            "lacks_arguments": reads_arguments and len(sys.argv) <= 1,
            "is_in_utc": not time.timezone and not time.daylight,
            "recursion_limit": sys.getrecursionlimit(),
        }

    def files(self) -> dict[str, bytes]:
        """The job's own comes first."""
        needs = self._common.needs
        files = needs.files()
        tops = {path.partition("/")[0].removesuffix(".py") for path in files}
        # The runtime starts a job that names NumPy from a memory that has it.
        modules = ["_function", *sorted(tops | needs.library & {"numpy"})]
        name = re.sub(r"\W", "", self._name, flags=re.ASCII)
        return {
            f"{name}-calls.py": _MAIN.format(modules=", ".join(modules)).encode(),
            "_function/__init__.py": b"",
            "_function/script.json": json.dumps(self._script(files)).encode(),
            "_function/pickle": self._pickler.out.getvalue(),
            **files,
        }
