"""Runs tasks one after another, for quarry.tasks outside the grid, which has an engine of its own."""

import enum
import io
import pickle
from types import FunctionType, ModuleType
from typing import Any

from . import _copies, _origins

# What tasks may change, if it is sent to the grid with a function.
scratch: list[object] = []


def _copied(value: Any) -> Any:
    """As the grid copies it between tasks."""
    kept: list[Any] = []

    class Pickler(pickle.Pickler):
        def persistent_id(self, it: Any) -> int | None:
            is_code = issubclass(type(it), FunctionType | type | ModuleType | enum.Enum)
            if is_code or _copies.is_nan(it) or (callable(it) and hasattr(it, "__wrapped__")):
                kept.append(it)
                return len(kept) - 1
            return None

        def reducer_override(self, it: Any) -> Any:
            copier = _origins.is_users(type(it)) and _copies.Copier(type(it), _origins.is_users)
            return copier.reduced(it) if copier and not copier.hooks else NotImplemented

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, number: int) -> Any:
            return kept[number]

    out = io.BytesIO()
    Pickler(out, 5).dump(value)
    return Unpickler(io.BytesIO(out.getvalue())).load()


def pack(task: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    return task, _copied((args, kwargs))


def join(kind: str, calls: list[Any], returns_exceptions: bool) -> Any:
    if kind == "all":
        return list(map(_attempt if returns_exceptions else _run, calls))
    if kind == "first":
        return next((value for value in map(_run, calls) if value is not None), None)
    failures = []
    for call in calls:
        try:
            if _run(call):
                return True
        except Exception as error:
            failures.append(error)
    if failures:
        raise failures[0]
    return False


def let_change(it: object) -> None:
    """Here all tasks share their globals."""
    scratch.append(it)


def _attempt(call: Any) -> Any:
    try:
        return _run(call)
    except Exception as error:
        return error


def _run(call: Any) -> Any:
    from .tasks import Call

    while True:
        task, arguments = call
        args, kwargs = _copied(arguments)
        value = task.run(*args, **kwargs)
        if not isinstance(value, Call):
            return _copied(value)
        call = value.packed
