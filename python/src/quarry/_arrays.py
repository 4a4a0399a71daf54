"""Inputs that are given as objects: bytes, or arrays such as NumPy's."""

import mmap
import re
import sys
from typing import Any

# The letters of the struct module, by NumPy's letter for their kind.
_KINDS = {"b": "?", "i": "bhilqn", "u": "BHILQNc", "f": "efd"}
_ONE_NUMBER = re.compile(f"([@=<>!]?)([{''.join(_KINDS.values())}])")


def contents(name: str, content: Any) -> tuple[bytes, dict[str, object] | None]:
    """The bytes to send, row by row, and for an array its dtype and shape."""
    if isinstance(content, bytes):
        return content, None
    if isinstance(content, str):
        raise TypeError(f"the input {name} is a str: give Path(it) for a file, or it.encode()")
    try:
        view = memoryview(content)
    except TypeError:
        raise TypeError(
            f"the input {name} is a {type(content).__name__}: give bytes, a Path, a job, or an"
            " array of numbers such as numpy.asarray(it, dtype=float)"
        ) from None
    except ValueError as error:
        raise TypeError(f"the input {name} is no array of plain numbers: {error}") from None
    number = _ONE_NUMBER.fullmatch(view.format)
    # One of NumPy's dates passes for an array of eight bytes.
    if not number or getattr(content, "itemsize", view.itemsize) != view.itemsize:
        raise TypeError(
            f"the input {name} is an array of {getattr(content, 'dtype', view.format)}, and not"
            " of plain numbers: convert it, as with astype(float)"
        )
    if hasattr(content, "mask") and content.mask.any():
        raise TypeError(f"the input {name} has masked elements: give it.filled(value)")
    if view.format == "B" and isinstance(view.obj, bytes | bytearray | mmap.mmap):
        return view.tobytes(), None
    order, letter = number.groups()
    is_big = order in (">", "!") or (order != "<" and sys.byteorder == "big")
    kind = next(kind for kind, letters in _KINDS.items() if letter in letters)
    dtype = f"{'|' if view.itemsize == 1 else '>' if is_big else '<'}{kind}{view.itemsize}"
    return view.tobytes(), {"dtype": dtype, "shape": view.shape}
