"""What a job in Python imports. The same file runs on the grid and in your own Python.

Calling a task runs nothing: it takes copies of the arguments, and gives something to await. Outside
the grid, awaiting runs the tasks one after another, and `main(8).result()` runs a whole job.
"""

from collections.abc import Callable, Coroutine, Generator, Iterable, Sized
from functools import update_wrapper
from types import CoroutineType
from typing import Any, Generic, ParamSpec, TypeVar, overload

from . import _engine

__all__ = [
    "Call",
    "Join",
    "Task",
    "any_of",
    "first_of",
    "gather",
    "input_result",
    "per_task",
    "task",
]

P = ParamSpec("P")
T = TypeVar("T")


class Join(Generic[T]):
    """Calls that run side by side once this is awaited."""

    def __init__(self, kind: str, calls: Iterable[Any], returns_exceptions: bool = False) -> None:
        self._kind = kind
        self._calls = list(calls)
        self._returns_exceptions = returns_exceptions
        if len(self._calls) == 1 and isinstance(self._calls[0], Iterable):
            self._calls = list(self._calls[0])
        for call in self._calls:
            if not isinstance(call, Call):
                raise TypeError(
                    f"only calls of a @task can run side by side, and this is a {type(call).__name__}"
                )

    def result(self) -> T:
        """Waits for the value, in a function that is not async."""
        packed = [call.packed for call in self._calls]
        value: T = _engine.join(self._kind, packed, self._returns_exceptions)
        return value

    def __await__(self) -> Generator[None, None, T]:
        yield from ()
        return self.result()


class Call(Generic[T]):
    """A task with its arguments. A task that returns one hands over to it, as a tail call."""

    def __init__(self, task: "Task[..., T]", args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        self.packed = _engine.pack(task, args, kwargs)

    def result(self) -> T:
        """Waits for the value, in a function that is not async."""
        return gather(self).result()[0]

    def __await__(self) -> Generator[None, None, T]:
        yield from ()
        return self.result()

    def __bool__(self) -> bool:
        raise TypeError("a call of a task has no value until it is awaited")

    def __eq__(self, other: object) -> bool:
        return bool(self)

    __hash__ = object.__hash__


class Task(Generic[P, T]):
    """A function that `task` has marked."""

    __wrapped__: Callable[P, Any]
    __name__: str

    def __init__(self, function: Callable[P, Any]) -> None:
        self.__name__ = type(function).__name__
        update_wrapper(self, function, updated=())

    def __call__(self, *args: P.args, **kwargs: P.kwargs) -> Call[T]:
        return Call(self, args, kwargs)

    def map(self, *columns: Iterable[Any]) -> Join[list[T]]:
        """A call for each item, or for each row of several iterables of one length."""
        lengths = [len(it) for it in columns if isinstance(it, Sized)]
        if len(set(lengths)) > 1:
            raise ValueError(f"map pairs the items of its iterables, whose lengths are {lengths}")
        return gather([Call(self, row, {}) for row in zip(*columns, strict=False)])

    def run(self, *args: P.args, **kwargs: P.kwargs) -> Any:
        """The function's own result, here and now."""
        result = self.__wrapped__(*args, **kwargs)
        if not isinstance(result, CoroutineType):
            return result
        try:
            result.send(None)
            result.throw(TypeError("a task can await only other tasks, and nothing of asyncio's"))
        except StopIteration as end:
            return end.value
        raise TypeError("a task can await only other tasks")

    def __reduce__(self) -> tuple[Any, ...]:
        own = {name: it for name, it in vars(self).items() if not name.startswith("__")}
        return Task, (self.__wrapped__,), own

    def __deepcopy__(self, memo: object) -> "Task[P, T]":
        return self


@overload
def task(function: Callable[P, Coroutine[Any, Any, T | Call[T]]]) -> Task[P, T]: ...
@overload
def task(function: Callable[P, T]) -> Task[P, T]: ...
def task(function: Callable[P, Any]) -> Task[P, Any]:
    """Marks a function, plain or async, whose calls may run on other machines."""
    return Task(function)


def gather(*calls: Call[T] | Iterable[Call[T]], return_exceptions: bool = False) -> Join[list[T]]:
    """The values in the order of the calls, or the leftmost exception.

    With `return_exceptions`, each exception stands in the list in place of a value.
    """
    return Join("all", calls, return_exceptions)


def any_of(*calls: Call[Any] | Iterable[Call[Any]]) -> Join[bool]:
    """True as soon as one value is true, even if another call fails. The rest are cancelled."""
    return Join("any", calls)


def first_of(*calls: Call[T | None] | Iterable[Call[T | None]]) -> Join[T | None]:
    """The leftmost value that is not None, or the exception of a call to the left of it."""
    return Join("first", calls)


def per_task(scratch: T) -> T:
    """Lets tasks change a global, such as a cache. Each task finds it as the import left it."""
    _engine.let_change(scratch)
    return scratch


def input_result(name: str) -> Any:
    """The value of the job that is this job's input of that name, as the client would give it."""
    import json  # Most jobs never need these, and each run copies what has been imported.

    from . import _values

    with open(name, "rb") as file:
        return _values.restored(
            json.load(file, parse_float=_values.real, parse_int=_values.integer)
        )
