"""Runs tasks one after another, for quarry.tasks outside the grid, which has an engine of its own."""

from copy import deepcopy
from typing import Any

# What tasks may change, if it is sent to the grid with a function.
scratch: list[object] = []


def pack(task: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    return task, deepcopy((args, kwargs))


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
        args, kwargs = deepcopy(arguments)
        value = task.run(*args, **kwargs)
        if not isinstance(value, Call):
            return deepcopy(value)
        call = value.packed
