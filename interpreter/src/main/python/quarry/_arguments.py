"""Parses the root task's arguments by the annotations of its parameters."""

import enum
import functools
import inspect
import re
import typing
from collections.abc import Callable
from decimal import Decimal
from fractions import Fraction
from pathlib import Path
from types import NoneType, UnionType
from typing import Any

_FROM_TEXT = (str, float, complex, Decimal, Fraction, Path)
_TYPES = "int, float, str, bool, Fraction, Decimal, Path, an enum, a Literal, or a list of one"


class BadArgument(Exception):
    """Its message is all that the user needs."""


def _loosely(name: str) -> str:
    return re.sub(r"[\s_-]+", "", name.lower())


def _whole(word: str) -> int:
    try:
        return int(word)
    except ValueError:
        number = Fraction(word)
        if number.denominator != 1:
            raise
        return number.numerator


def _parser(kind: Any) -> Callable[[str], Any]:
    origin, parts = typing.get_origin(kind), typing.get_args(kind)
    choices: dict[str, Any]
    if kind is int:
        return _whole
    elif kind in _FROM_TEXT:
        return typing.cast(Callable[[str], Any], kind)
    elif kind is bool:
        return lambda word: {"true": True, "false": False}[word.strip().lower()]
    elif isinstance(kind, enum.EnumType):
        choices = dict(kind.__members__)
    elif origin is typing.Literal:
        choices = {str(each): each for each in parts}
    elif origin in (typing.Union, UnionType) and len(parts) == 2 and NoneType in parts:
        some = _parser(parts[parts[0] is NoneType])
        return lambda word: some(word) if word else None
    elif origin is list or (origin is tuple and parts[1:] == (...,)):
        item = _parser(parts[0])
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

    def bind(self, columns: list[str], words: list[str]) -> list[str]:
        """Each as NAME=WORD. The first words are cells, which go by their columns' titles."""
        given = {}
        for name in self._all:
            found = [i for i, title in enumerate(columns) if title.strip() == name]
            if not found and sum(_loosely(it) == _loosely(name) for it in self._all) == 1:
                found = [i for i, title in enumerate(columns) if _loosely(title) == _loosely(name)]
            if len(found) > 1:
                raise BadArgument(f"the table has two columns for {name}")
            if found:
                given[name] = words[found[0]]
        if columns and not given:
            raise BadArgument(f"the table has no column for any of {self._usage()}")
        rest, others = words[len(columns) :], [name for name in self._all if name not in given]
        given.update(zip(others, rest, strict=False))
        missing = [
            it for it in others[len(rest) :] if self._all[it].default is inspect.Parameter.empty
        ]
        if missing:
            raise BadArgument(f"{self._usage()} lacks a value for {', '.join(missing)}")
        if len(rest) > len(others):
            raise BadArgument(f"{self._usage()} has no parameter for {rest[len(others)]!r}")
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
