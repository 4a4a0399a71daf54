"""Pickles a set in an order that follows from its items' values."""

import contextlib
import dataclasses
import enum
from datetime import date, time, timedelta
from decimal import Decimal
from fractions import Fraction
from pathlib import PurePath
from typing import Any

from ._copies import ATOMS, Step


class Sets:
    """A set's order differs from one process to the next, and a job with a key must not."""

    def __init__(self) -> None:
        self._steps: dict[int, tuple[Step | None, object]] = {}

    def step(self, it: set[Any] | frozenset[Any]) -> Step | None:
        """None if its order stays anyway, or if its items have no values to sort by."""
        if id(it) not in self._steps:
            step = None
            if not all(type(each) in (int, float) for each in it):
                with contextlib.suppress(TypeError):
                    step = Step(type(it), sorted(it, key=_spelt))
            self._steps[id(it)] = step, it
        return self._steps[id(it)][0]


def _spelt(it: Any) -> str:
    """Text that follows from the value alone."""
    kind = type(it)
    if kind in ATOMS:
        return hex(it) if kind is int else repr(it)
    if issubclass(kind, enum.Enum):
        return f"{kind.__qualname__}.{it._name_}"
    if issubclass(kind, PurePath | date | time | timedelta | Decimal | Fraction):
        return f"{kind.__name__} {it}"
    if issubclass(kind, frozenset):
        return f"{{{sorted(map(_spelt, frozenset.__iter__(it)))}}}"
    if issubclass(kind, tuple):
        return f"({list(map(_spelt, tuple.__iter__(it)))})"
    if (
        dataclasses.is_dataclass(kind)
        and it.__dataclass_params__.frozen
        and it.__dataclass_params__.eq
    ):
        return kind.__qualname__ + _spelt(
            tuple(getattr(it, each.name) for each in dataclasses.fields(it))
        )
    raise TypeError(kind)
