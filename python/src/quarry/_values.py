"""Gives a Python function's result its types again. It is plain data, and never a pickle."""

import base64
import functools
import importlib
from collections import Counter, OrderedDict, defaultdict, deque, namedtuple
from collections.abc import Callable
from decimal import Decimal
from fractions import Fraction
from typing import Any

# An object with this key stands for a value that JSON lacks.
_TYPE = "python.type"

_MAX_PLAIN_DIGITS = 600


def _array(parts: list[Any]) -> Any:
    numpy = importlib.import_module("numpy")
    description, shape, data, *order = parts
    dtype = importlib.import_module("numpy.lib.format").descr_to_dtype(description)
    if dtype.hasobject:
        raise ValueError("a result holds an array of addresses")
    return numpy.ndarray(
        shape, dtype, bytearray(base64.b64decode(data)), order="".join(order) or "C"
    )


@functools.lru_cache(256)
def _named_tuple(name: str, fields: tuple[str, ...]) -> Any:
    return namedtuple(name, fields, rename=True)


# Those that a defaultdict may have.
FACTORIES: dict[str, Any] = {
    "None": None,
    **{it.__name__: it for it in (bool, int, float, str, tuple, list, set, dict, Counter, deque)},
}

_MAKERS: dict[str, Callable[[Any], Any]] = {
    "result": lambda it: it,
    "dict": dict,
    "tuple": tuple,
    "named tuple": lambda it: _named_tuple(it[0], tuple(it[1]))(*it[2]),
    "Counter": lambda it: Counter(dict(it)),
    "OrderedDict": OrderedDict,
    "defaultdict": lambda it: defaultdict(FACTORIES[it[0]], it[1]),
    "deque": lambda it: deque(*it),
    "range": lambda it: range(*it),
    "bytearray": lambda it: bytearray(base64.b64decode(it)),
    "set": set,
    "frozenset": frozenset,
    "bytes": base64.b64decode,
    "complex": lambda it: complex(*it),
    "Fraction": lambda it: Fraction(*it),
    "Decimal": Decimal,
    "ndarray": _array,
    "scalar": lambda it: _array(it)[()],
}


def real(text: str) -> float | Decimal:
    """With numbers=typed, and in an input, only a BigDecimal is written with a small "e"."""
    return Decimal(text) if "e" in text else float(text)


def integer(digits: str) -> int:
    # int() refuses a long BigInteger, and Decimal holds up all threads for a quadratic time.
    if len(digits) <= _MAX_PLAIN_DIGITS:
        return int(digits)
    if digits[0] == "-":
        return -integer(digits[1:])
    low = len(digits) // 2
    fives: int = 5**low
    return (integer(digits[:-low]) * fives << low) + integer(digits[-low:])


def restored(value: Any) -> Any:
    """A sweep's rows are restored too. Any other job's value stays as it is."""
    if isinstance(value, list) and all(map(_is_row, value)):
        return [{**row, "value": restored(row["value"])} for row in value]
    return _made(value) if isinstance(value, dict) and value.get(_TYPE) == "result" else value


def _is_row(value: Any) -> bool:
    return isinstance(value, dict) and value.keys() == {"value", "error"}


def _made(value: Any) -> Any:
    if isinstance(value, list):
        return list(map(_made, value))
    if not isinstance(value, dict):
        return value
    if _TYPE in value:
        return _MAKERS[value[_TYPE]](_made(value["of"]))
    return {key: _made(each) for key, each in value.items()}
