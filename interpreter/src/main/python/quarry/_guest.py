"""Takes the host's orders: see quarry.python.Guest. host.c calls the public functions."""

import gc
import importlib
import importlib.util
import marshal
import os
import random
import sys
from collections.abc import Iterator
from importlib.machinery import BuiltinImporter, ModuleSpec, SourceFileLoader
from types import FrameType, ModuleType
from typing import Any

from _quarry import ask

from . import _engine, _failures, _forbidden, _numpy, _pickling, _results, _script, _watch
from ._arguments import BadArgument, Parameters
from ._function_job import FunctionRoot
from .tasks import Call, Join, Task

# They start with the interpreter, since importing one takes longer than copying it for each task.
_COMMON = """array bisect copy csv datetime hashlib heapq itertools json math operator statistics
string struct time""".split()

# The objects that looking for the line of a change may hash, in all.
_SEARCH_BUDGET = 200_000_000
_COST_OF_A_LINE = 1_000

# Python's usual one, and the runtime's own calls below a task.
_RECURSION_LIMIT = 1000 + _script.SPARE_CALLS

_has_still_clock = False
_root: Task[..., Any]
_parameters: Parameters


class _LinkedIn:
    """CPython looks for a linked extension only outside packages."""

    @staticmethod
    def find_spec(name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        return BuiltinImporter.find_spec(name)


def on_entropy(*_: object) -> None:
    if _failures.is_librarys_own(sys._getframe()):
        return
    _failures.fail_here(
        "this needs a generator that the task has seeded, or every task would get the same numbers."
        " Give the task a seed as an argument, for random.Random(seed),"
        " numpy.random.default_rng(seed), random.seed or numpy.random.seed"
    )


def on_clock() -> None:
    if not _has_still_clock and not _failures.is_librarys_own(sys._getframe()):
        _failures.fail_here(
            "a job cannot read a clock. With --still-clock it can, and the clock never moves"
        )


def on_local_time() -> None:
    is_utc = _has_still_clock or _script.facts.get("is_in_utc", True)
    if not is_utc and not _failures.is_librarys_own(sys._getframe()):
        _failures.fail_here(
            "your computer's time zone is not sent to the grid: give one, such as timezone.utc"
        )


def on_error(kind: type, value: object) -> None:
    _forbidden.on_error(kind, value, sys._getframe().f_back or sys._getframe())


def serve() -> None:
    verb, *parts = ask(("order",))
    try:
        ask(("reply", _ORDERS[verb](*parts)))
    except BadArgument as error:
        _failures.fail("mistake", str(error), [])
    except BaseException as error:
        _failures.fail_with(error)


def _prepare(with_numpy: bool) -> None:
    """Runs as the runtime is built: first without NumPy, and then with it."""
    if with_numpy:
        importlib.import_module("numpy")
    else:
        sys.meta_path += _LinkedIn, _forbidden.LastFinder
        sys.setrecursionlimit(_RECURSION_LIMIT)
        _forbidden.adapt_library()
        os.chdir("/inputs")
        os.dup = lambda descriptor: ask(("dup", descriptor))
        for name in _COMMON:
            importlib.import_module(name)
        _hook_imports()
    gc.collect()
    gc.freeze()


def _hook_imports() -> None:
    loader = SourceFileLoader.__mro__[-2]  # It has exec_module, for compiled files too.
    execute = loader.exec_module  # type: ignore[attr-defined]

    # The modules that are being imported, each with those of its parts that have been.
    importing: dict[str, list[ModuleType]] = {}

    def exec_module(self: object, module: ModuleType) -> None:
        name = module.__name__
        importing[name] = [module]
        try:
            execute(self, module)
        except ImportError:
            if name in sys.stdlib_module_names:
                _forbidden.on_missing_module(name)
            raise
        finally:
            imported = importing.pop(name, [])
        if name == "numpy":
            _numpy.adapt(module, on_entropy)
        # A package may set up its parts, since no task gets one of them without the other.
        package = next((it for it in importing if name.startswith(f"{it}.")), None)
        if package:
            importing[package] += imported
        elif _engine.first_settings is not None:
            _watch.add_modules(imported)

    loader.exec_module = exec_module  # type: ignore[attr-defined]


def _hashes_of_sources() -> Iterator[int]:
    for folder, _, names in os.walk("/job"):
        for name in (it for it in names if it.endswith(".py")):
            with open(f"{folder}/{name}", "rb") as file:
                yield hash((folder, name, file.read()))


def _load(file: str, has_still_clock: bool, per_task: list[str]) -> list[Any]:
    """Gives the root task's parameters."""
    global _has_still_clock, _root, _parameters
    _has_still_clock = has_still_clock
    _watch.exempt.update(per_task)
    _pickling.edition = hash((has_still_clock, *per_task, *_hashes_of_sources()))
    sys.path.insert(0, "/job")
    sys.argv = [file]
    # As in a new process, a module of the job's hides the library's of that name.
    own = {name.removesuffix(".py") for name in os.listdir("/job")} - {"quarry", "numpy"}
    for name in [it for it in sys.modules if it.partition(".")[0] in own]:
        del sys.modules[name]
    name = file.removesuffix(".py").replace(".", "_")
    # Code under `if __name__ == "__main__":` is for the author's own machine.
    name = "job" if name in ("__main__", "quarry", "numpy") else name
    spec = importlib.util.spec_from_file_location(name, f"/job/{file}")
    assert spec and spec.loader
    module = sys.modules[name] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    main = getattr(module, "main", None)
    if not callable(main):
        raise BadArgument("it has no task `main`, which a job starts with")
    _root = main if isinstance(main, Task) else Task(main)
    _parameters = Parameters(_root.__wrapped__)
    _watch.add_job()
    _engine.first_settings = _watch.settings()
    gc.collect()
    gc.freeze()
    return _parameters.described()


def _bind(names: list[str], words: list[str]) -> list[str]:
    return _parameters.bind(names, words)


def _run(state: bytes | list[str], sought: str | None) -> None:
    if isinstance(state, list):
        use, task, args, kwargs = _engine.RESULT, _root, (), _parameters.parse(state)
    else:
        # Only the root goes on from what the import has seeded.
        random.seed()
        _numpy.unseed()
        use, _engine.is_caught, recursion_limit, edition, packed = marshal.loads(state)
        if edition != _pickling.edition:
            # It is replayed with a fix, and its value is for the user.
            use, _engine.is_caught = _engine.RESULT, False
        sys.setrecursionlimit(recursion_limit)
        task, args, kwargs = _pickling.loads(packed)
        _watch.add_arrived()
    if sought:
        _look_for_change(sought)
    try:
        value = task.run(*args, **kwargs)
    except Exception as error:
        if not _engine.is_caught:
            raise
        _finish(use, task, _pickling.dump_exception(error))
    if isinstance(value, Call):
        _engine.check_globals(has_successors=True)
        ask(("forward", _engine.order(value.packed, use, _engine.is_caught)))
    try:
        if isinstance(value, Join):
            raise TypeError("a task returns a join: await it")
        elif use == _engine.RESULT:
            if not isinstance(_root, FunctionRoot):
                # No task comes after this one, so it may have changed what it likes.
                ask(("done", _results.plain(value)))
            value = {_results.TYPE: "result", "of": _results.typed(value)}
        elif use == _engine.ANY:
            value = bool(value)
        elif value is not None or use == _engine.ALL:
            value = _pickling.dumps((value,))
    except Exception as error:
        _failures.fail_with(_failures.keep_lines(error, _definition_of(task)))
    _finish(use, task, value)


def _finish(use: str, task: Task[..., Any], value: object) -> None:
    if _engine.sought:
        _engine.fail_for_change(_engine.sought, _definition_of(task))
    _engine.check_globals(has_successors=False)
    ask(("found" if use == _engine.FIRST and value is not None else "done", value))


def _definition_of(task: Task[..., Any]) -> list[str]:
    code = getattr(task.__wrapped__, "__code__", None)
    if code is None or not _failures.is_jobs(code):
        return []
    return [_failures.line_of(code.co_filename, code.co_firstlineno, code.co_name)]


def _look_for_change(name: str) -> None:
    """Fails the task after the first of the job's lines that changes it, if that is soon enough."""
    _engine.sought = name
    lines_left = _SEARCH_BUDGET // (_COST_OF_A_LINE + _watch.cost())
    last: tuple[FrameType, int] | None = None

    def trace(frame: FrameType, event: str, arg: object) -> Any:
        nonlocal lines_left, last
        if not _failures.is_jobs(frame.f_code):
            return None
        if last and _watch.change(among=name):
            code = last[0].f_code
            line = _failures.line_of(code.co_filename, last[1], code.co_name)
            _engine.fail_for_change(name, [*_failures.lines_at(last[0].f_back), line])
        lines_left -= 1
        if lines_left < 0:
            sys.settrace(None)
        # After a return, the rest of the caller's line runs.
        running: FrameType | None = frame.f_back if event == "return" else frame
        while running and not _failures.is_jobs(running.f_code):
            running = running.f_back
        last = (running, running.f_lineno) if running else None
        return trace

    sys.settrace(trace)


_ORDERS: dict[str, Any] = {"prepare": _prepare, "load": _load, "bind": _bind, "run": _run}
