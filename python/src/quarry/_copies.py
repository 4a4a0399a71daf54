"""Pickles an object of the user's as what it holds. The same file is part of the runtime.

Pickle's own way calls the class's constructor and methods again, and drops some attributes.
"""

import contextlib
import copyreg
import functools
import importlib
import math
import struct
import sys
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable
from types import (
    BuiltinFunctionType,
    MemberDescriptorType,
    MethodDescriptorType,
    WrapperDescriptorType,
)
from typing import Any, Generic

ATOMS = frozenset({int, float, complex, str, bytes, bool, type(None)})
HOOKS = ("__reduce__", "__reduce_ex__", "__getstate__", "__setstate__")

_IS_ON_THE_HEAP = 1 << 9
_UNCHANGING = (int, float, complex, str, bytes, tuple)
_MAPPINGS = (dict, OrderedDict, defaultdict)
_COLLECTIONS = (list, set, deque, bytearray)
# The members of the built-in classes that hold part of an object.
_WITH_MEMBERS = (BaseException, defaultdict)


class Step:
    """A call that is made as the pickle is read."""

    def __init__(self, function: Any, *args: Any) -> None:
        self._call = function, args

    def __reduce__(self) -> tuple[Any, ...]:
        return self._call


class NaNs:
    """A NaN is found in a list only as itself, and pickle would make a new one for each place."""

    def __init__(self) -> None:
        self._steps: dict[int, tuple[Step, float]] = {}

    def step(self, it: float) -> Step:
        homes = (name for name in ("math", "numpy") if name in sys.modules)
        if id(it) not in self._steps:
            home = next((name for name in homes if sys.modules[name].nan is it), None)
            self._steps[id(it)] = Step(nan, home or struct.pack("<d", it)), it
        return self._steps[id(it)][0]


def nan(home: str | bytes) -> Any:
    if isinstance(home, bytes):
        return struct.unpack("<d", home)[0]
    return importlib.import_module(home).nan


def is_nan(it: Any) -> bool:
    return type(it) is float and math.isnan(it)


def attributes_of(it: object) -> Any:
    """Its dictionary, if it has one. It runs none of its class's code."""
    try:
        return object.__getattribute__(it, "__dict__")
    except AttributeError:
        return None


def is_under_its_name(it: Any) -> bool:
    found: Any = sys.modules.get(getattr(it, "__module__", None) or "builtins")
    first, *rest = getattr(it, "__qualname__", "").split(".")
    found = getattr(found, "__dict__", {}).get(first)
    for name in rest:
        found = getattr(found, name, None)
    return found is it


@functools.lru_cache(1024)
def is_in_python(kind: type) -> bool:
    def is_in_c(it: Any) -> bool:
        if type(it) is BuiltinFunctionType:
            return it.__self__ is kind
        return type(it) in (MethodDescriptorType, WrapperDescriptorType) and it.__objclass__ is kind

    return bool(kind.__flags__ & _IS_ON_THE_HEAP) and not any(map(is_in_c, vars(kind).values()))


def solid_base(kind: Any) -> Any:
    """The class in C that holds its objects' contents."""
    while is_in_python(kind) or kind is Generic:
        kind = kind.__base__
    return kind


class Copier:
    """For the objects of one class."""

    def __init__(self, kind: type, is_users: Callable[[type], bool]) -> None:
        own = list(filter(is_users, kind.__mro__))
        self.kind, self._solid = kind, solid_base(kind)
        self._base: Any = next(it for it in kind.__mro__ if self._is_base(it, own))
        # Those by which the user tells pickle what to do.
        hooks = ((name, vars(it)[name]) for it in own for name in HOOKS if name in vars(it))
        self.hooks = {name for name, it in hooks if getattr(it, "__module__", "") != "dataclasses"}
        self.hooks |= {"__setstate__"} if kind in copyreg.dispatch_table else set()
        # What a path holds differs between versions of Python.
        is_path = self._base.__module__.startswith("pathlib")
        kinds = (object, frozenset, *_UNCHANGING, *_MAPPINGS, *_COLLECTIONS)
        self.is_plain = not is_path and (self._solid in kinds or issubclass(kind, BaseException))
        self._has_own_hash = any(vars(it).get("__hash__") for it in own)
        self._slots = [
            (it, name)
            for it in (kind.__mro__ if self.is_plain else own)
            if is_in_python(it) or issubclass(it, _WITH_MEMBERS)
            for name, slot in vars(it).items()
            if type(slot) is MemberDescriptorType and (it, name) != (AttributeError, "obj")
        ]

    def _is_base(self, it: type, own: list[type]) -> bool:
        return it not in own and issubclass(it, self._solid)

    def reduced(self, it: Any) -> tuple[Any, ...]:
        """The state is its attributes, its slots, and the base and contents to fill it with."""
        names = attributes_of(it)
        slots = []
        for kind, name in self._slots:
            with contextlib.suppress(AttributeError):
                value = vars(kind)[name].__get__(it)
                slots += [(kind, name, value)] if value is not None or is_in_python(kind) else []
        make, args, contents = self._plainly(it) if self.is_plain else self._as_its_base(it)
        if self._has_own_hash and names:
            # In a cycle, a set may ask for its hash before it has its other attributes.
            first = {name: each for name, each in names.items() if type(each) in ATOMS}
            make, args = begun, (Step(make, *args), first)
        return make, args, (names, slots, contents), None, None, fill

    def _plainly(self, it: Any) -> tuple[Any, ...]:
        base = self._solid
        args: tuple[Any, ...] = ()
        contents: tuple[Any, Any] | None = None
        if base in _UNCHANGING:
            args = base.__getnewargs__(it)
        elif base is frozenset:
            args = (list(base.__iter__(it)),)
        elif base in _MAPPINGS:
            contents = base, [(key, dict.__getitem__(it, key)) for key in base.__iter__(it)]
        elif base in _COLLECTIONS:
            contents = base, (list(base.__iter__(it)), *([it.maxlen] if base is deque else []))
        elif issubclass(base, BaseException):
            args = base.__reduce__(it)[1]
            contents = BaseException, (it.args, it.__cause__, it.__context__)
        return blank, (self.kind, base, args, issubclass(base, BaseException)), contents

    def _as_its_base(self, it: Any) -> tuple[Any, ...]:
        parts: list[Any] = [*self._base.__reduce_ex__(it, 4), None]
        make, args, state, *items = parts
        if any(items) or getattr(make, "__self__", None) is self.kind:
            raise TypeError(f"a subclass of {self._base.__name__} cannot be copied")
        if make is self.kind:
            make, args = blank, (make, self._base, args, True)
        elif make is copyreg.__newobj__:  # type: ignore[attr-defined]
            make, args = blank, (self.kind, self._base, args[1:], False)
        has_state = state is not None and hasattr(self._base, "__setstate__")
        return make, args, (self._base, state) if has_state else None


def blank(kind: type, base: Any, args: tuple[Any, ...], is_initialised: bool) -> Any:
    it = base.__new__(kind, *args)
    if is_initialised and base.__init__ is not object.__init__:
        base.__init__(it, *args)
    return it


def begun(it: Any, first: dict[str, Any]) -> Any:
    object.__getattribute__(it, "__dict__").update(first)
    return it


def fill(it: Any, state: tuple[Any, ...]) -> None:
    names, slots, contents = state
    base, parts = contents or (None, ())
    if base in _MAPPINGS:
        for key, value in parts:
            base.__setitem__(it, key, value)
    elif base in _COLLECTIONS:
        base.__init__(it, *parts)
    elif base is BaseException:
        for name, value in zip(("args", "__cause__", "__context__"), parts, strict=True):
            object.__setattr__(it, name, value)
    elif base is not None:
        base.__setstate__(it, parts)
    if names is not None:
        object.__setattr__(it, "__dict__", names)
    for kind, name, value in slots:
        # An exception's constructor has set those that cannot be set again.
        with contextlib.suppress(AttributeError):
            vars(kind)[name].__set__(it, value)
