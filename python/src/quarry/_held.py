"""Finds what data holds that pickle alone would not notice."""

import gc
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any

from . import _shipped


class HeldClasses:
    """The classes that code can get, other than by asking an object for its own."""

    def __init__(self) -> None:
        # With their bases, by their IDs.
        self.found: dict[int, type] = {}

    def search(self, *values: object) -> None:
        seen: set[int] = set()
        left: list[Any] = list(filter(gc.is_tracked, values))
        while left:
            it = left.pop()
            if issubclass(type(it), type):
                self.found.update((id(each), each) for each in it.__mro__)
            elif id(it) not in seen and not issubclass(type(it), FunctionType | ModuleType):
                seen.add(id(it))
                parts = filter(gc.is_tracked, gc.get_referents(it))
                left += (each for each in parts if each is not type(it))


def views(arrays: dict[int, Any]) -> Iterator[tuple[int, tuple[Any, ...]]]:
    """By its ID, how to make each array that is a part of another of them."""
    wholes: dict[int, list[Any]] = {}
    for it in sorted(arrays.values(), key=lambda it: (-it.nbytes, not it.flags.forc)):
        others = wholes.setdefault(id(it if it.base is None else it.base), [])
        spans = [(count - 1) * step for count, step in zip(it.shape, it.strides, strict=True)]
        before = sum(min(span, 0) for span in spans)
        after = sum(max(span, 0) for span in spans) + it.itemsize
        start = it.__array_interface__["data"][0]
        # Only the largest few are tried, since a row may have thousands of slices of one array.
        for whole, first in others[:8] if it.size else ():
            if first <= start + before and start + after <= first + whole.nbytes:
                yield (
                    id(it),
                    (_shipped.view, (whole, start - first, it.shape, it.dtype, it.strides)),
                )
                break
        else:
            others += [(it, start)] if it.flags.forc and not it.dtype.names else []
