"""A job's result as plain data, since no client reads a pickle."""

import base64
import dataclasses
import enum
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from decimal import Decimal
from fractions import Fraction
from types import FunctionType
from typing import Any

from . import _failures, _values

_PLAIN = frozenset({int, float, bool, type(None)})
_KEYS = _PLAIN | {str, bytes}

# The client has the same. An object with this key stands for a value that JSON lacks.
TYPE = "python.type"


def _is_numpys(value: object) -> bool:
    numpy = sys.modules.get("numpy")
    return numpy is not None and isinstance(value, numpy.ndarray | numpy.generic)


def _common(value: Any, convert: Callable[[Any], Any]) -> Any:
    if type(value) in _PLAIN:
        return value
    if isinstance(value, enum.Enum):
        if value.name is None:
            raise TypeError(
                f"an enum comes back as its name, and {value!r} has none: use its value"
            )
        return value.name
    if isinstance(value, str):
        # This raises for half of a surrogate pair, which no other language's text can hold.
        return value.encode().decode()
    if isinstance(value, int | float):
        return int(value) if isinstance(value, int) else float(value)
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        return {it.name: convert(getattr(value, it.name)) for it in dataclasses.fields(value)}
    if isinstance(value, list | tuple | range):
        return list(value if _PLAIN.issuperset(map(type, value)) else map(convert, value))
    advice = "await it" if type(value).__name__ in ("Call", "Join") else "return plain data"
    raise TypeError(f"a job's result cannot hold a {type(value).__name__}: {advice}")


def plain(value: Any) -> Any:
    """In the shapes of JSON."""
    if _is_numpys(value):
        listed = value.tolist()
        return str(listed) if _is_numpys(listed) else plain(listed)
    if isinstance(value, tuple) and hasattr(value, "_asdict"):
        return plain(value._asdict())
    if isinstance(value, Mapping):
        pairs = [[plain(key), plain(each)] for key, each in value.items()]
        named = {str(key): each for key, each in pairs if type(key) in (str, int)}
        return named if len(named) == len(pairs) else pairs
    if isinstance(value, set | frozenset):
        return plain(sorted(value) if {int, float}.issuperset(map(type, value)) else list(value))
    if isinstance(value, complex):
        return {"real": value.real, "imag": value.imag}
    if isinstance(value, bytes | bytearray):
        return list(value)
    if isinstance(value, Fraction | Decimal | BaseException):
        return repr(value) if isinstance(value, BaseException) else str(value)
    return _common(value, plain)


def typed(value: Any) -> Any:
    """The same, with marks from which the Python client makes the types again."""
    kind = type(value)
    if kind in _PLAIN or kind in (str, list) or isinstance(value, enum.Enum):
        return _common(value, typed)
    if kind is dict and all(type(key) is str and key != TYPE for key in value):
        return {typed(key): typed(each) for key, each in value.items()}
    if marked := _MARKS.get(kind):
        return {TYPE: kind.__name__, "of": marked(value)}
    if _is_numpys(value):
        return _array(value)
    if isinstance(value, tuple) and _is_only_named(kind):
        fields = list(kind._fields)
        return {TYPE: "named tuple", "of": [kind.__name__, fields, typed(list(value))]}
    if dataclasses.is_dataclass(kind) or kind.__name__ in ("Call", "Join"):
        return _common(value, typed)
    base = next(
        (it.__name__ for it in (*_MARKS, int, float, str, list) if issubclass(kind, it)), ""
    )
    advice = f"return {base}(it)" if base else "return plain data"
    raise TypeError(f"a job's result cannot hold a {kind.__name__}: {advice}")


def _is_only_named(kind: type) -> bool:
    """A named tuple comes back without its methods, so none may replace a tuple's own."""
    own = (it for each in kind.__mro__[:-2] for it in vars(each).items())
    written = (
        name for name, it in own if type(it) is FunctionType and _failures.is_jobs(it.__code__)
    )
    replaced = {*written} & {*dir(tuple), "__bool__"} - {
        "__new__",
        "__init__",
        "__repr__",
        "__str__",
    }
    return hasattr(kind, "_fields") and not replaced


def _array(value: Any) -> Any:
    numpy = sys.modules["numpy"]
    is_scalar = type(value) is value.dtype.type
    if (
        not (is_scalar or type(value) is numpy.ndarray)
        or value.dtype.hasobject
        or value.dtype.char in "gG"
    ):
        raise TypeError(
            f"a job's result cannot hold a {type(value).__name__} of {value.dtype}: return a plain"
            " array of numbers, or a list"
        )
    order = "F" if numpy.isfortran(numpy.asarray(value)) else "C"
    dtype = typed(numpy.lib.format.dtype_to_descr(value.dtype))
    parts = [dtype, list(value.shape), _text(numpy.asarray(value).tobytes(order)), order]
    return {TYPE: "scalar" if is_scalar else "ndarray", "of": parts}


def _distinct(items: Iterable[Any]) -> list[Any]:
    """Of a set, or of a dictionary's keys."""
    listed = list(items)
    sent = _common(listed, typed)
    if not _KEYS.issuperset(map(type, listed)):
        try:
            is_whole = len(set(_values.restored({TYPE: "result", "of": sent}))) == len(listed)
        except TypeError:
            is_whole = False
        if not is_whole:
            raise TypeError(
                "an enum comes back as its name and a dataclass as a dictionary, so these keys"
                " would not stay distinct: use strings or tuples"
            )
    return sent  # type: ignore[no-any-return]


def _pairs(value: dict[Any, Any]) -> list[Any]:
    return [[key, typed(it)] for key, it in zip(_distinct(value), value.values(), strict=True)]


def _with_factory(value: defaultdict[Any, Any]) -> list[Any]:
    names = (name for name, it in _values.FACTORIES.items() if it is value.default_factory)
    if name := next(names, None):
        return [name, _pairs(value)]
    raise TypeError("a job's result cannot hold a defaultdict with this factory: return dict(it)")


def _text(data: bytes | bytearray) -> str:
    return base64.b64encode(data).decode()


_MARKS: dict[type, Callable[[Any], Any]] = {
    dict: _pairs,
    Counter: _pairs,
    OrderedDict: _pairs,
    defaultdict: _with_factory,
    tuple: lambda it: _common(it, typed),
    deque: lambda it: [typed(list(it)), it.maxlen],
    set: _distinct,
    frozenset: _distinct,
    range: lambda it: [it.start, it.stop, it.step],
    bytes: _text,
    bytearray: _text,
    complex: lambda it: [it.real, it.imag],
    Fraction: lambda it: [it.numerator, it.denominator],
    Decimal: str,
}
