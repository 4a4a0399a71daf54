"""Tasks' arguments and values as bytes. Only a job's own tasks ever read them."""

import importlib
import io
import marshal
import pickle
import random
import sys
from types import CellType, FunctionType, ModuleType
from typing import Any

from . import _failures, _watch

loads = pickle.loads

# By their IDs and states.
_passed_generators: dict[tuple[int, int], object] = {}


class _Pickler(pickle.Pickler):
    """Sends a lambda or a nested function as its code, and all else as pickle does."""

    def __init__(self, out: io.BytesIO) -> None:
        super().__init__(out, 5)
        self.generators: list[Any] = []
        self.has_originals = False

    def reducer_override(self, it: Any) -> Any:
        if id(it) in _watch.originals:
            self.has_originals = True
            return _watch.original, (id(it),)
        if isinstance(it, random.Random) or type(it).__name__ in ("Generator", "RandomState"):
            self.generators.append(it)
        if type(it) is FunctionType and not _has_name(it):
            parts = marshal.dumps(it.__code__, 2), it.__globals__["__name__"], it.__closure__
            state = it.__name__, it.__qualname__, it.__defaults__, it.__kwdefaults__, vars(it)
            return _function, parts, state, None, None, _fill_function
        if type(it) is CellType:
            # Its contents come later, since they may be the function itself.
            return (
                _cell,
                (),
                () if it == CellType() else (it.cell_contents,),
                None,
                None,
                _fill_cell,
            )
        if type(it) is ModuleType:
            return importlib.import_module, (it.__name__,)
        if hasattr(type(it), "run") and hasattr(it, "__wrapped__") and _has_name(it):
            return it.__qualname__
        return NotImplemented


def dumps(value: object) -> bytes:
    out = io.BytesIO()
    _Pickler(out).dump(value)
    return out.getvalue()


def dump_call(call: object) -> tuple[bytes, bool]:
    """Also says whether it names a global object, which must then be as the import left it."""
    out = io.BytesIO()
    pickler = _Pickler(out)
    pickler.dump(call)
    states = {(id(it), hash(pickle.dumps(it))) for it in pickler.generators}
    if not _passed_generators.keys().isdisjoint(states):
        _failures.fail_here(
            "two calls get copies of one generator, and so the same numbers: give each a seed"
        )
    _passed_generators.update(dict.fromkeys(states, pickler.generators))
    return out.getvalue(), pickler.has_originals


def _has_name(it: Any) -> bool:
    found = sys.modules.get(it.__module__)
    for name in getattr(it, "__qualname__", "").split("."):
        found = getattr(found, name, None)
    return found is it


def _function(code: bytes, module: str, cells: tuple[CellType, ...] | None) -> FunctionType:
    names = vars(importlib.import_module(module))
    return FunctionType(marshal.loads(code), names, None, None, cells)


def _fill_function(it: FunctionType, state: tuple[Any, ...]) -> None:
    it.__name__, it.__qualname__, it.__defaults__, it.__kwdefaults__, it.__dict__ = state
    _watch.arrived.append(it)


def _cell() -> CellType:
    return CellType()


def _fill_cell(it: CellType, contents: tuple[Any, ...]) -> None:
    if contents:
        (it.cell_contents,) = contents


def dump_exception(error: Exception) -> bytes:
    """As a list, which tells it from a value. One that cannot travel fails the job."""
    lines = _failures.lines_of(error)
    # Pickle calls the class with the exception's args, which not every constructor takes.
    for form in (error, (type(error), error.args, vars(error))):
        try:
            packed = dumps([form, lines])
            if str(load_exception(loads(packed))) == str(error):
                return packed
        except Exception:
            continue
    _failures.fail_with(error)


def load_exception(loaded: list[Any]) -> BaseException:
    error, lines = loaded
    if isinstance(error, tuple):
        kind, args, attributes = error
        error = kind.__new__(kind, *args)
        vars(error).update(attributes)
    return _failures.keep_lines(error, lines)
