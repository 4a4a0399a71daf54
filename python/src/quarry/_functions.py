"""Turns a Python function into a job. Only the grid ever reads these pickles."""

import base64
import enum
import functools
import importlib
import io
import pickle
import random
import re
import sys
from collections.abc import Callable
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

from . import _definitions, _modules, _shipped
from .errors import Refused
from .tasks import Task

_CACHED = type(functools.cache(len))
_DATA = (int, float, str, bool, list, tuple, dict, set, type(None))

# A peer takes along what the job's file imports, and the data in a package.
_MAIN = """\
from quarry._function_job import root

if False:
    import {modules}

main = root()
"""


def _is_importable(it: Any) -> bool:
    module = getattr(it, "__module__", None) or "builtins"
    found = sys.modules.get(module)
    for name in getattr(it, "__qualname__", "").split("."):
        found = getattr(found, name, None)
    return found is it and module != "__main__"


def _goes_as_source(it: object) -> bool:
    if not isinstance(it, FunctionType | type) or _is_importable(it):
        return False
    return isinstance(it, FunctionType) or not _modules.is_on_the_grid(it.__module__)


def saved(array: Any) -> bytes:
    """As a .npy file, which every version of NumPy reads."""
    out = io.BytesIO()
    sys.modules["numpy"].save(out, array, allow_pickle=False)
    return out.getvalue()


class _Pickler(pickle.Pickler):
    def __init__(self, out: io.BytesIO, modules: set[str]) -> None:
        super().__init__(out, 5)
        self._modules = modules

    def reducer_override(self, it: Any) -> Any:
        if _goes_as_source(it):
            return self._class(it) if isinstance(it, type) else self._function(it)
        if isinstance(it, CellType):
            contents = None if it == CellType() else (it.cell_contents,)
            return _shipped.cell, (), contents, None, None, _shipped.fill_cell
        if isinstance(it, ModuleType):
            self._need(it.__name__)
            return importlib.import_module, (it.__name__,)
        if isinstance(it, FunctionType | type | Task | _CACHED) and _is_importable(it):
            self._need(it.__module__)
            return it.__qualname__ if isinstance(it, Task) else NotImplemented  # type: ignore[attr-defined]
        if isinstance(it, _CACHED):
            return _shipped.cached, (it.__wrapped__, it.cache_parameters())
        if it is random.random.__self__:  # type: ignore[attr-defined]
            return _shipped.attribute, ("random", "_inst")
        return _of_numpy(it) if type(it).__module__.startswith("numpy") else NotImplemented

    def _need(self, module: str) -> None:
        top = module.partition(".")[0]
        if top not in self._modules and not _modules.is_on_the_grid(top):
            if _modules.installed(top) is None:
                raise Refused(
                    f"the function or its arguments use {top}, and the grid runs only pure Python"
                    " and NumPy"
                )
            self._modules.add(top)

    def _submodules(self, code: CodeType, used: dict[str, Any]) -> list[ModuleType]:
        """Those that it reaches as attributes of a package, which importing that does not load."""
        names = {name for each in _definitions.all_code(code) for name in each.co_names}
        found = [it for it in used.values() if isinstance(it, ModuleType)]
        for package in found:
            parts = (sys.modules.get(f"{package.__name__}.{name}") for name in sorted(names))
            found += (it for it in parts if it and it not in found)
        return found

    def _function(self, it: FunctionType) -> tuple[Any, ...]:
        source, code = _definitions.of_function(it), it.__code__
        self._modules.update(_definitions.imports(code))
        cells = dict(zip(code.co_freevars, it.__closure__ or (), strict=True))
        used = _definitions.globals_used(code, it.__globals__)
        state = used, self._submodules(code, used), it.__defaults__, it.__kwdefaults__, vars(it)
        parts = it.__globals__["__name__"], it.__qualname__, source, cells
        return _shipped.function, parts, state, None, None, _shipped.fill_function

    def _class(self, it: Any) -> tuple[Any, ...]:
        if "_make" in vars(it) and not getattr(it, "__annotations__", None):
            defaults = list(it._field_defaults.values())
            return _shipped.named_tuple, (it.__module__, it.__name__, it._fields, defaults)
        source, names = _definitions.of_class(it), vars(sys.modules[it.__module__])
        code = source.compile()
        self._modules.update(_definitions.imports(code))
        used = _definitions.globals_used(code, names)
        attributes = {
            name: value
            for name, value in vars(it).items()
            if type(value) in _DATA and name[0] != "_" and not issubclass(it, enum.Enum)
        }
        at_once = _definitions.globals_used(code, names, at_once=True)
        at_once.pop(it.__name__, None)
        state = used, self._submodules(code, used), attributes
        parts = it.__module__, it.__name__, source, at_once
        return _shipped.new_class, parts, state, None, None, _shipped.fill_class


def _of_numpy(it: Any) -> Any:
    """NumPy's own pickles name modules that the grid's version lacks."""
    numpy = sys.modules["numpy"]
    if (type(it) is numpy.ndarray or isinstance(it, numpy.generic)) and not it.dtype.hasobject:
        return _shipped.array, (saved(it), isinstance(it, numpy.generic))
    if isinstance(it, numpy.ufunc):
        return _shipped.attribute, ("numpy", it.__name__)
    if isinstance(it, numpy.random.Generator):
        return _shipped.generator, (it.bit_generator.state,)
    if isinstance(it, numpy.random.SeedSequence):
        return _shipped.seeds, (it.state,)
    if it is numpy.random.mtrand._rand:
        return _shipped.attribute, ("numpy.random.mtrand", "_rand")
    return NotImplemented


class _ArgumentPickler(_Pickler):
    """Names functions and classes by number, so that the job has each of them once."""

    def __init__(self, out: io.BytesIO, modules: set[str], numbers: dict[Any, int]) -> None:
        super().__init__(out, modules)
        self._numbers = numbers

    def persistent_id(self, it: object) -> int | None:
        return self._numbers.setdefault(it, len(self._numbers)) if _goes_as_source(it) else None


class FunctionJob:
    """A function, with the last arguments of all its calls."""

    def __init__(self, function: Callable[..., Any], shared: tuple[object, ...]) -> None:
        self._function = function
        self._modules: set[str] = set()
        self._numbers: dict[Any, int] = {}
        self._uses_numpy = False
        self._shared = self._pickled(shared)

    def _pickled(self, arguments: tuple[object, ...]) -> bytes:
        out = io.BytesIO()
        _ArgumentPickler(out, self._modules, self._numbers).dump(arguments)
        self._uses_numpy = self._uses_numpy or b"NUMPY" in out.getvalue()
        return out.getvalue()

    def row(self, arguments: tuple[object, ...]) -> str:
        """The root task's one argument."""
        return base64.b64encode(self._pickled(arguments)).decode()

    def files(self) -> dict[str, bytes]:
        """The job's own comes first. Call it after the last `row`."""
        out = io.BytesIO()
        _Pickler(out, self._modules).dump((self._function, list(self._numbers), self._shared))
        # The runtime starts a job that names NumPy from a memory that has it.
        uses_numpy = self._uses_numpy or b"NUMPY" in out.getvalue()
        modules = ["_function", *sorted(self._modules), *["numpy"] * uses_numpy]
        name = re.sub(r"\W", "", getattr(self._function, "__name__", "function"), flags=re.ASCII)
        return {
            f"{name}-calls.py": _MAIN.format(modules=", ".join(modules)).encode(),
            "_function/__init__.py": b"",
            "_function/pickle": out.getvalue(),
            **_modules.collect(self._modules, _modules.installed),
        }
