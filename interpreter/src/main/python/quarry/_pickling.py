"""Tasks' arguments and values as bytes. Only a job's own tasks ever read them."""

import enum
import functools
import importlib
import io
import marshal
import pickle
import random
import re
import sys
from types import CellType, FunctionType, ModuleType
from typing import Any

from . import _copies, _failures, _shipped, _watch

# A hash of the job's code.
edition = 0

# By their IDs and states.
_passed_generators: dict[tuple[int, int], object] = {}

# How a pickle's NaN begins.
_NAN = re.compile(rb"G[\x7f\xff][\xf8-\xff]")


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, it: Any) -> Any:
        return it


def loads(packed: bytes) -> Any:
    return _Unpickler(io.BytesIO(packed)).load()


class _Pickler(pickle.Pickler):
    """Sends a lambda or a nested function as its code, and the job's objects as what they hold."""

    def __init__(self) -> None:
        self.out = io.BytesIO()
        super().__init__(self.out, 5)
        self.generators: list[Any] = []
        self.has_originals = False

    def reducer_override(self, it: Any) -> Any:
        kind: Any = type(it)
        if id(it) in _watch.originals:
            self.has_originals |= not issubclass(kind, FunctionType | type | ModuleType)
            return _original, (edition, id(it))
        if _is_generator(kind):
            self.generators.append(it)
        if kind is FunctionType and not _copies.is_under_its_name(it):
            names = it.__globals__
            home = _shipped.modules.get(id(names)) or sys.modules[names["__name__"]]
            if _shipped.names_of(home) is not names:
                raise TypeError(f"{it.__qualname__} has the globals of no module that is imported")
            parts = edition, marshal.dumps(it.__code__, 2), home, it.__closure__
            state = it.__name__, it.__qualname__, it.__defaults__, it.__kwdefaults__, vars(it)
            return _function, parts, state, None, None, _fill_function
        if kind is CellType:
            # Its contents come later, since they may be the function itself.
            contents = None if it == CellType() else (it.cell_contents,)
            return _shipped.cell, (), contents, None, None, _shipped.fill_cell
        if kind is ModuleType:
            if id(sys.modules.get(it.__name__)) != id(it):
                raise TypeError(f"an import of {it.__name__} gives another module than this")
            return importlib.import_module, (it.__name__,)
        if hasattr(kind, "run") and hasattr(it, "__wrapped__") and _copies.is_under_its_name(it):
            return it.__qualname__
        copier = _copier(kind)
        return copier.reduced(it) if copier else NotImplemented


class _PicklerOfNaNs(_Pickler):
    """It looks at every number, and so takes longer."""

    def __init__(self) -> None:
        super().__init__()
        self._nans = _copies.NaNs()

    def persistent_id(self, it: Any) -> _copies.Step | None:
        if not _copies.is_nan(it):
            return None
        is_global = id(it) in _watch.originals
        return _copies.Step(_original, edition, id(it)) if is_global else self._nans.step(it)


@functools.cache
def _is_generator(kind: type) -> bool:
    names = {it.__name__ for it in kind.__mro__ if it.__module__.startswith("numpy.random")}
    numpys = "BitGenerator", "Generator", "RandomState", "SeedSequence"
    return issubclass(kind, random.Random) or not names.isdisjoint(numpys)


@functools.cache
def _copier(kind: Any) -> _copies.Copier | None:
    """The library's exceptions need one too, for their causes."""
    if issubclass(kind, type | enum.Enum):
        return None
    if not _watch.is_jobs_class(kind) and not issubclass(kind, BaseException):
        return None
    it = _copies.Copier(kind, _watch.is_jobs_class)
    return None if it.hooks else it


def _pickled(value: object) -> _Pickler:
    it = _Pickler()
    it.dump(value)
    if _NAN.search(it.out.getbuffer()):
        it = _PicklerOfNaNs()
        it.dump(value)
    return it


def dumps(value: object) -> bytes:
    return _pickled(value).out.getvalue()


def dump_call(call: object) -> tuple[bytes, bool]:
    """Also says whether it names a global object, which must then be as the import left it."""
    pickler = _pickled(call)
    states = {(id(it), hash(dumps(it))) for it in pickler.generators}
    if not _passed_generators.keys().isdisjoint(states):
        _failures.fail_here(
            "two calls get copies of one generator, and so the same numbers: give each a seed"
        )
    _passed_generators.update(dict.fromkeys(states, pickler.generators))
    return pickler.out.getvalue(), pickler.has_originals


def _require_edition(of_the_pickle: int, thing: str) -> None:
    if of_the_pickle != edition:
        _failures.fail_for_other_code(f"it holds {thing} of the old code: submit the job again")


def _original(edition: int, address: int) -> Any:
    _require_edition(edition, "a global object")
    return _watch.originals[address]


def _function(edition: int, code: bytes, home: ModuleType, cells: Any) -> FunctionType:
    _require_edition(edition, "a lambda or an inner function")
    return FunctionType(marshal.loads(code), _shipped.names_of(home), None, None, cells)


def _fill_function(it: FunctionType, state: tuple[Any, ...]) -> None:
    it.__name__, it.__qualname__, it.__defaults__, it.__kwdefaults__, it.__dict__ = state
    _watch.arrived.append(it)


def dump_exception(error: Exception) -> bytes:
    """As a list, which tells it from a value. One that cannot travel fails the job."""
    try:
        packed = dumps([error, _failures.lines_of(error)])
        if str(load_exception(loads(packed))) == str(error):
            return packed
    except Exception:
        pass
    _failures.fail_with(error)


def load_exception(loaded: list[Any]) -> BaseException:
    return _failures.keep_lines(*loaded)
