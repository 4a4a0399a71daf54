"""Runs one task on the grid, for quarry.tasks.

A join asks the host for its answer. If the host has none yet, it ends the run there. Once it has,
it starts the task again from the same memory, and that run comes to the same join.
"""

import dis
import marshal
import sys
from types import FrameType
from typing import Any

from _quarry import ask

from . import _failures, _pickling, _watch
from ._watch import let_change as let_change

# What the value of a call is for: the job's result, or a join of that kind.
RESULT, ALL, ANY, FIRST = "result", "all", "any", "first"

_MAX_SHOWN_CHARS = 20

# Whether a task above this one may catch its exception, which then travels as a value.
is_caught = False

# None while the job is imported.
first_settings: dict[str, object] | None = None

# What an earlier run of this task was found to change, while this one looks for the line.
sought: str | None = None


def pack(task: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[str, bytes]:
    title = f"{task.__name__}({', '.join(map(_shown, args[:8]))})"
    packed, names_a_global = _pickling.dump_call((task, args, kwargs))
    if names_a_global:
        check_globals(has_successors=False)
    return title, packed


def _shown(value: Any) -> str:
    kind = type(value)
    is_short = (
        kind in (float, bool)
        or (kind is int and value.bit_length() <= 64)
        or (kind is str and len(value) <= _MAX_SHOWN_CHARS)
    )
    return ascii(value) if is_short else "..."


def order(call: tuple[str, bytes], use: str, catches: bool) -> tuple[str, bytes]:
    """The call as the host takes it."""
    return call[0], marshal.dumps(
        (use, catches, sys.getrecursionlimit(), _pickling.edition, call[1]), 2
    )


def join(kind: str, calls: list[tuple[str, bytes]], returns_exceptions: bool) -> Any:
    check_globals(has_successors=True)
    if not calls:
        return [] if kind == ALL else False if kind == ANY else None
    catches = kind != ANY and (is_caught or returns_exceptions or _has_handler(sys._getframe()))
    mark = hash((kind, *(packed for _, packed in calls))).to_bytes(8, signed=True)
    answered, answer = ask((kind, [("", mark), *(order(call, kind, catches) for call in calls)]))
    if answered != mark:
        _failures.fail_for_other_code("it has the values of other calls than it now waits for here")
    if kind == ALL:
        values = [_value(each, returns_exceptions) for each in answer]
    else:
        values = answer if kind == ANY or answer is None else _value(answer, False)
    _watch.arrived.clear()
    return values


def _value(packed: bytes, returns_exception: bool) -> Any:
    outcome = _pickling.loads(packed)
    if type(outcome) is tuple:
        return outcome[0]
    error = _pickling.load_exception(outcome)
    if returns_exception:
        return error
    raise error


def _has_handler(frame: FrameType | None) -> bool:
    """Whether an exception here would meet a try or a with, other than the runtime's own."""
    while frame:
        code = frame.f_code
        if code.co_exceptiontable and not code.co_filename.startswith("/lib/quarry/"):
            for entry in dis._parse_exception_table(code):  # type: ignore[attr-defined]
                if entry.start <= frame.f_lasti < entry.end:
                    return True
        frame = frame.f_back
    return False


def check_globals(has_successors: bool) -> None:
    if first_settings is None:
        _failures.fail_here(
            'only a task can wait for tasks: put this under `if __name__ == "__main__":`'
        )
    changed = _watch.change()
    if changed and sought:
        fail_for_change(changed, _failures.lines_at(sys._getframe()), " before it comes here")
    elif changed:
        ask(("changed", changed))
    if has_successors:
        for name, value in _watch.settings().items():
            if value != first_settings[name]:
                _failures.fail_here(
                    f"this task has changed {name}, and the tasks that it starts here would not see"
                    " that. Set it at the top of the module, or in each task"
                )


def fail_for_change(name: str, lines: list[str], when: str = "") -> None:
    _failures.fail(
        "mistake",
        f"a task changes {name}{when}, and no other task would see that. Pass it as an argument or a"
        " value. If it is a cache or scratch data, make it with per_task(...), or name it or its"
        " package with --per-task",
        lines,
    )
