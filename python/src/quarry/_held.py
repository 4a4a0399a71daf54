"""Finds what data holds that pickle alone would not notice."""

import gc
from types import FunctionType, ModuleType
from typing import Any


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
