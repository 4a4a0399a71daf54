"""Parses the root task's arguments by the annotations of its parameters."""

import enum
import functools
import inspect
import math
import typing
from collections.abc import Callable
from decimal import Decimal
from fractions import Fraction
from pathlib import Path
from types import NoneType, UnionType
from typing import Any

_TEXTS = (str, Path)
_FRACTIONS = (float, complex, Decimal, Fraction)
# With this many digits, 1.152921504606847e18 is more likely a float that was cut in print.
_PRINTED_DOUBLE_DIGITS = 13
_TYPES = "int, float, str, bool, Fraction, Decimal, Path, an enum, a Literal, or a list of one"


class BadArgument(Exception):
    """Its message is all that the user needs."""


def _whole(word: str) -> int:
    try:
        return int(word)
    except ValueError:
        number = Fraction(word)
        if number.denominator != 1:
            raise
    _, digits, exponent = Decimal(number.numerator if "/" in word else word).as_tuple()
    if len(digits) >= _PRINTED_DOUBLE_DIGITS and int(exponent) > 0 and float(word) != number:
        raise BadArgument(f"write {word} in full, as {number} or {int(float(word))}")
    return number.numerator


def _real(word: str) -> float:
    number = float(word)
    if (number == 0 or math.isinf(number)) and Decimal(word) != Decimal(number):
        raise OverflowError
    return number


def _optional(kind: Any) -> Any:
    """X, if the type is X | None."""
    parts = typing.get_args(kind)
    is_union = typing.get_origin(kind) in (typing.Union, UnionType)
    return (
        parts[parts[0] is NoneType] if is_union and len(parts) == 2 and NoneType in parts else None
    )


def _item(kind: Any) -> Any:
    """X, if the type is list[X] or tuple[X, ...]."""
    origin, parts = typing.get_origin(kind), typing.get_args(kind)
    return (
        parts[0]
        if parts and (origin is list or (origin is tuple and parts[1:] == (...,)))
        else None
    )


def _parser(kind: Any) -> Callable[[str], Any]:
    origin, parts = typing.get_origin(kind), typing.get_args(kind)
    choices: dict[str, Any]
    if kind is int:
        return _whole
    elif kind is float:
        return _real
    elif kind in _TEXTS + _FRACTIONS:
        return typing.cast(Callable[[str], Any], kind)
    elif kind is bool:
        return lambda word: {"true": True, "false": False}[word.strip().lower()]
    elif isinstance(kind, enum.EnumType):
        choices = dict(kind.__members__)
    elif origin is typing.Literal:
        choices = {str(each): each for each in parts}
    elif _optional(kind):
        some = _parser(_optional(kind))
        return lambda word: some(word) if word else None
    elif _item(kind):
        item = _parser(_item(kind))
        return lambda word: origin(item(it.strip()) for it in word.split(",") if word)
    else:
        raise BadArgument(f"the root task's parameters can be {_TYPES}, and not {_name(kind)}")
    return lambda word: choices[word.strip()]


def _name(kind: Any) -> str:
    if isinstance(kind, enum.EnumType):
        return "one of " + ", ".join(kind.__members__)
    return kind.__name__ if type(kind) is type else str(kind).removeprefix("typing.")


class Parameters:
    """Those of the root task."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._all = inspect.signature(function).parameters
        self._types = {}
        for name, it in self._all.items():
            kind = type(it.default) if it.annotation is it.empty else it.annotation
            if it.kind in (it.VAR_POSITIONAL, it.VAR_KEYWORD, it.POSITIONAL_ONLY):
                raise BadArgument(f"main's parameter {it} must be one that can be given by name")
            elif it.annotation is it.empty and it.default is it.empty:
                raise BadArgument(f"main's parameter {name} needs a type, as in {name}: int")
            elif isinstance(kind, str):
                kind = eval(kind, inspect.unwrap(function).__globals__)
            self._types[name] = kind
        # One with a default may be of any type, as long as nobody gives it.
        self._parser_of = functools.cache(lambda name: _parser(self._types[name]))

    def described(self) -> list[tuple[str, str, bool, bool, bool]]:
        """Each as Java's Parameter has it, by which tables are read in every language."""
        described = []
        for name, whole in self._types.items():
            some = _optional(whole) or whole
            item = _item(some) or some
            item = _optional(item) or item
            kind = "WHOLE" if item is int else "FRACTION" if item in _FRACTIONS else "CHOICE"
            kind = "TEXT" if item in _TEXTS else kind
            has_default = self._all[name].default is not inspect.Parameter.empty
            described.append((name, kind, bool(_item(some)), some is not whole, has_default))
        return described

    def bind(self, names: list[str], words: list[str]) -> list[str]:
        """Each as NAME=WORD. If there are no names, the words go in order."""
        names = names or list(self._all)
        given = dict(zip(names, words, strict=False))
        missing = [
            name for name, it in self._all.items() if name not in given and it.default is it.empty
        ]
        if missing:
            raise BadArgument(f"{self._usage()} lacks a value for {', '.join(missing)}")
        if len(words) > len(names):
            raise BadArgument(f"{self._usage()} has no parameter for {words[len(names)]!r}")
        bound = [f"{name}={given[name]}" for name in self._all if name in given]
        self.parse(bound)
        return bound

    def parse(self, bound: list[str]) -> dict[str, Any]:
        values = {}
        for name, _, word in (it.partition("=") for it in bound):
            try:
                values[name] = self._parser_of(name)(word)
            except (ValueError, KeyError, ArithmeticError):
                wanted = _name(self._types[name])
                raise BadArgument(f"{name} must be {wanted}, and not {word[:80]!r}") from None
        return values

    def _usage(self) -> str:
        return f"main({', '.join(f'{name}: {_name(kind)}' for name, kind in self._types.items())})"
