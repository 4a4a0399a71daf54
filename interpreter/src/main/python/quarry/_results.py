"""A job's result as plain data, since no client reads a pickle."""

import base64
import dataclasses
import enum
import sys
from collections.abc import Callable, Mapping
from decimal import Decimal
from fractions import Fraction
from typing import Any

_PLAIN = frozenset({int, float, bool, type(None)})

# The client has the same. An object with this key stands for a value that JSON lacks.
TYPE = "python.type"


def _is_numpys(value: object) -> bool:
    numpy = sys.modules.get("numpy")
    return numpy is not None and isinstance(value, numpy.ndarray | numpy.generic)


def _common(value: Any, convert: Callable[[Any], Any]) -> Any:
    if type(value) in _PLAIN:
        return value
    if isinstance(value, enum.Enum):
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
    if _is_numpys(value) and not value.dtype.hasobject and type(value).__module__ == "numpy":
        numpy = sys.modules["numpy"]
        kind = "ndarray" if isinstance(value, numpy.ndarray) else "scalar"
        dtype = typed(numpy.lib.format.dtype_to_descr(value.dtype))
        if value.dtype.char not in "gG":
            return {TYPE: kind, "of": [dtype, list(value.shape), _text(value.tobytes())]}
    if isinstance(value, Mapping):
        if all(type(key) is str and key != TYPE for key in value):
            return {typed(key): typed(each) for key, each in value.items()}
        return {TYPE: "dict", "of": [[typed(key), typed(each)] for key, each in value.items()]}
    for collection in (tuple, set, frozenset):
        if isinstance(value, collection):
            return {TYPE: collection.__name__, "of": _common(list(value), typed)}
    if isinstance(value, bytes | bytearray):
        return {TYPE: "bytes", "of": _text(value)}
    if isinstance(value, complex):
        return {TYPE: "complex", "of": [float(value.real), float(value.imag)]}
    if isinstance(value, Fraction):
        return {TYPE: "Fraction", "of": [value.numerator, value.denominator]}
    if isinstance(value, Decimal):
        return {TYPE: "Decimal", "of": str(value)}
    return _common(value, typed)


def _text(data: bytes | bytearray) -> str:
    return base64.b64encode(data).decode()
