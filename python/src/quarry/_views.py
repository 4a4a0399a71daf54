"""Lets arrays that share their memory here share it on the grid too."""

import itertools
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

from . import _library, _shipped
from ._copies import Step
from .errors import Refused

# Arrays that fill less of the memory between them get it only if they have an element in common.
_SPARSEST = 8
_WHOLES_TRIED = 8


class _Place(NamedTuple):
    """An array, whose first element is at that address and whose others lie in that range."""

    low: int
    high: int
    address: int
    array: Any

    @staticmethod
    def of(it: Any) -> "_Place":
        spans = [(count - 1) * step for count, step in zip(it.shape, it.strides, strict=True)]
        address = it.__array_interface__["data"][0]
        low = address + sum(min(span, 0) for span in spans)
        return _Place(low, low + sum(map(abs, spans)) + it.itemsize, address, it)


def _key(it: Any) -> tuple[Any, ...]:
    """Not its ID, since a record array is pickled by way of a new plain one."""
    return it.__array_interface__["data"][0], it.shape, it.strides, it.dtype


def _is_plain(it: Any) -> bool:
    is_sendable = not it.dtype.hasobject and it.dtype.char not in "gG"
    return type(it) is sys.modules["numpy"].ndarray and is_sendable


def _neighbours(places: list[_Place]) -> Iterator[list[_Place]]:
    """The groups whose ranges overlap."""
    group: list[_Place] = []
    high = 0
    for it in sorted(places, key=lambda it: it.low):
        if it.low >= high:
            yield group
            group = []
        group.append(it)
        high = max(high, it.high)
    yield group


class Views:
    def __init__(self, arrays: dict[int, Any]) -> None:
        # They must live, so that no other array gets their addresses.
        self._arrays = arrays
        self._recipes: dict[tuple[Any, ...], tuple[Any, ...]] = {}
        direct = (it for it in arrays.values() if it.size and not _library.goes_as_plain(it))
        for group in _neighbours(list(map(_Place.of, direct)) if len(arrays) > 1 else []):
            plain = [it for it in group if _is_plain(it.array)]
            if len(plain) < len(group):
                self._require_apart([it.array for it in group])
            if len(plain) > 1:
                self._share(plain)

    def __bool__(self) -> bool:
        return bool(self._recipes)

    def reduced(self, it: Any) -> tuple[Any, ...] | None:
        return self._recipes.get(_key(it)) if self._recipes and _is_plain(it) else None

    @staticmethod
    def _require_apart(arrays: list[Any]) -> None:
        for it in itertools.filterfalse(_is_plain, arrays):
            others = (each for each in arrays if each is not it)
            writable = (each for each in others if it.flags.writeable or each.flags.writeable)
            if any(sys.modules["numpy"].shares_memory(it, each) for each in writable):
                raise Refused(
                    f"a {type(it).__name__} of {it.dtype} shares its memory with another array,"
                    " and would not on the grid: copy() one of them, or make both read-only"
                )

    def _share(self, group: list[_Place]) -> None:
        """Only their own elements are sent, and the memory between them holds zeros."""
        low = min(it.low for it in group)
        size = max(it.high for it in group) - low
        pairs = itertools.combinations([it.array for it in group], 2)
        is_sparse = size > _SPARSEST * sum(it.array.nbytes for it in group)
        if is_sparse and not any(itertools.starmap(sys.modules["numpy"].shares_memory, pairs)):
            return
        wholes: list[_Place] = []
        parts = []
        for it in sorted(group, key=lambda it: (-it.array.nbytes, not it.array.flags.forc)):
            array = it.array
            if not any(w.low <= it.low and it.high <= w.high for w in wholes[:_WHOLES_TRIED]):
                parts.append((it.address - low, array.strides, _library.saved(array)))
                wholes += [it] if array.flags.forc and not array.dtype.names else []
        memory = Step(_shipped.memory, size, parts)
        for _, _, address, array in group:
            layout = address - low, array.shape, array.dtype, array.strides
            self._recipes[_key(array)] = _shipped.view, (memory, *layout)
