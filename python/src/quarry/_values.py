"""Gives a Python function's result its types again. It is plain data, and never a pickle."""

import base64
import importlib
from collections.abc import Callable
from decimal import Decimal
from fractions import Fraction
from typing import Any

# An object with this key stands for a value that JSON lacks.
_TYPE = "python.type"


def _array(parts: list[Any]) -> Any:
    numpy = importlib.import_module("numpy")
    description, shape, data = parts
    dtype = importlib.import_module("numpy.lib.format").descr_to_dtype(description)
    if dtype.hasobject:
        raise ValueError("a result holds an array of addresses")
    return numpy.ndarray(shape, dtype, bytearray(base64.b64decode(data)))


_MAKERS: dict[str, Callable[[Any], Any]] = {
    "result": lambda it: it,
    "dict": dict,
    "tuple": tuple,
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
