"""Turns a Python function into a job. Only the grid ever reads these pickles."""

import base64
import decimal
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

from . import _definitions, _modules, _settings, _shipped
from .errors import Refused
from .tasks import Task

_CACHED = type(functools.cache(len))

_SHARED_GENERATOR = "rows with one generator would all get the same numbers: give each row a seed"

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
    if array.dtype.char in "gG":
        raise Refused("a longdouble has another format on the grid: convert it with astype(float)")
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
        if isinstance(it, staticmethod | classmethod):
            return type(it), (it.__func__,)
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
        copied = "__name__", "__doc__", "__defaults__", "__kwdefaults__", "__dict__"
        state = used, self._submodules(code, used), {name: getattr(it, name) for name in copied}
        parts = it.__globals__["__name__"], it.__qualname__, source, cells
        return _shipped.function, parts, state, None, None, _shipped.fill_function

    def _class(self, it: Any) -> tuple[Any, ...]:
        if "_make" in vars(it) and not getattr(it, "__annotations__", None):
            last = list(it._field_defaults.values())
            return _shipped.named_tuple, (it.__module__, it.__name__, it._fields, last)
        source, names = _definitions.of_class(it), vars(sys.modules[it.__module__])
        code = source.compile()
        self._modules.update(_definitions.imports(code))
        used = _definitions.globals_used(code, names)
        attributes, defaults = _present_state(it)
        at_once = _definitions.globals_used(code, names, at_once=True)
        at_once.pop(it.__name__, None)
        state = used, self._submodules(code, used), attributes, defaults
        parts = it.__module__, it.__name__, source, at_once
        return _shipped.new_class, parts, state, None, None, _shipped.fill_class


def _present_state(kind: type) -> tuple[dict[str, Any], dict[str, Any]]:
    """The attributes and the methods' defaults, which running its source again may not give."""
    attributes: dict[str, Any] = {}
    defaults = {}
    is_generated = issubclass(kind, enum.Enum) or "_make" in vars(kind)
    for name, value in {} if is_generated else vars(kind).items():
        inner = _definitions.function_in(value)
        is_own = getattr(inner, "__qualname__", "").startswith(f"{kind.__qualname__}.")
        if not isinstance(inner, FunctionType):
            is_data = type(value) is staticmethod or not hasattr(type(value), "__get__")
            if is_data and not is_own and not name.startswith(("__", "_abc_", "_is_protocol")):
                attributes[name] = value
        elif is_own or inner.__code__.co_filename == "<string>":
            both = inner.__defaults__, inner.__kwdefaults__
            # A dataclass has a mark in place of a default that a factory makes.
            if any(both) and type(value) is not property and "<factory>" not in repr(both):
                defaults[name] = both
        elif name[:2] != "__" or not _modules.is_on_the_grid(inner.__module__ or "builtins"):
            attributes[name] = value
    return attributes, defaults


def _is_generator(it: object) -> bool:
    is_numpys = type(it).__module__.startswith("numpy.random") and hasattr(it, "normal")
    return is_numpys or isinstance(it, random.Random)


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
    if type(it) is numpy.random.RandomState:
        return type(it), (0,), it.get_state(legacy=False)
    return NotImplemented


class _ArgumentPickler(_Pickler):
    """Names functions and classes by number, so that the job has each of them once."""

    def __init__(self, out: io.BytesIO, modules: set[str], numbers: dict[Any, int]) -> None:
        super().__init__(out, modules)
        self._numbers = numbers
        self.generators: dict[int, object] = {}

    def persistent_id(self, it: object) -> int | None:
        if _is_generator(it):
            self.generators[id(it)] = it
        return self._numbers.setdefault(it, len(self._numbers)) if _goes_as_source(it) else None


class FunctionJob:
    """A function, with the last arguments of all its calls."""

    def __init__(self, function: Callable[..., Any], shared: tuple[object, ...]) -> None:
        self._function = function
        self._modules: set[str] = set()
        self._numbers: dict[Any, int] = {}
        self._uses_numpy = False
        self._generators: dict[int, object] = {}
        self._shared = self._pickled(shared)
        self._shares_generator = bool(self._generators)

    def _pickled(self, arguments: tuple[object, ...]) -> bytes:
        out = io.BytesIO()
        pickler = _ArgumentPickler(out, self._modules, self._numbers)
        pickler.dump(arguments)
        if not self._generators.keys().isdisjoint(pickler.generators):
            raise Refused(_SHARED_GENERATOR)
        self._generators.update(pickler.generators)
        self._uses_numpy = self._uses_numpy or b"NUMPY" in out.getvalue()
        return out.getvalue()

    def row(self, arguments: tuple[object, ...]) -> str:
        """The root task's one argument."""
        if self._shares_generator:
            raise Refused(_SHARED_GENERATOR)
        return base64.b64encode(self._pickled(arguments)).decode()

    def files(self) -> dict[str, bytes]:
        """The job's own comes first. Call it after the last `row`."""
        out = io.BytesIO()
        _Pickler(out, self._modules).dump((self._function, list(self._numbers), self._shared))
        files = _modules.collect(self._modules, _modules.installed)
        settings = io.BytesIO()
        context = decimal.getcontext()
        _Pickler(settings, set()).dump((_settings.of(files), context.prec, context.rounding))
        # The runtime starts a job that names NumPy from a memory that has it.
        uses_numpy = self._uses_numpy or b"NUMPY" in out.getvalue()
        modules = ["_function", *sorted(self._modules), *["numpy"] * uses_numpy]
        name = re.sub(r"\W", "", getattr(self._function, "__name__", "function"), flags=re.ASCII)
        return {
            f"{name}-calls.py": _MAIN.format(modules=", ".join(modules)).encode(),
            "_function/__init__.py": b"",
            "_function/pickle": out.getvalue(),
            "_function/settings": settings.getvalue(),
            **files,
        }
