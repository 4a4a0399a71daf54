"""Finds a text that compiles to exactly a function's code."""

import __future__

import ast
import functools
import inspect
import linecache
import sys
from collections.abc import Iterator
from types import CodeType, FunctionType
from typing import Any

from ._shipped import Source
from .errors import Refused

_FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)
_PARTS = """co_name co_code co_exceptiontable co_names co_varnames co_freevars co_cellvars
co_argcount co_posonlyargcount co_kwonlyargcount""".split()
# These say only where it was defined.
_IDLE_FLAGS = inspect.CO_NESTED | getattr(inspect, "CO_METHOD", 0)

# A function's node, the class around it, and its statement at the top of the file.
_Place = tuple[Any, str, ast.stmt]


@functools.lru_cache(64)
def _parsed(text: str) -> tuple[ast.Module, dict[str, list[_Place]]]:
    try:
        tree = ast.parse(text)
    except (SyntaxError, ValueError):
        tree = ast.parse("")
    places: dict[str, list[_Place]] = {}
    left: list[_Place] = [(it, "_", it) for it in tree.body]
    while left:
        node, owner, top = place = left.pop()
        if isinstance(node, _FUNCTIONS):
            places.setdefault(getattr(node, "name", "<lambda>"), []).append(place)
        owner = node.name if isinstance(node, ast.ClassDef) else owner
        left += ((it, owner, top) for it in ast.iter_child_nodes(node))
    return tree, places


@functools.lru_cache(64)
def _imported(top: ast.AST) -> tuple[str, ...]:
    """The globals that it imports. A call of their attributes compiles to other instructions."""
    names, left = [], [top]
    while left:
        node = left.pop()
        if isinstance(node, ast.alias):
            names.append(node.asname or node.name.partition(".")[0])
        elif not isinstance(node, (*_FUNCTIONS, ast.ClassDef)):
            left += ast.iter_child_nodes(node)
    return tuple(name for name in names if name != "*")


def _first_line(node: Any) -> int:
    return int(min(it.lineno for it in (node, *getattr(node, "decorator_list", ()))))


def _text_of(node: Any, text: str) -> str:
    # Columns count bytes.
    part = [line.encode() for line in text.split("\n")[node.lineno - 1 : node.end_lineno]]
    part[-1] = part[-1][: node.end_col_offset]
    return b"\n".join(part)[node.col_offset :].decode()


def _whole(it: Any) -> object:
    """All that decides what code does. 1, 1.0 and True are equal, and so are 0.0 and -0.0."""
    if isinstance(it, CodeType):
        parts = [getattr(it, name, None) for name in _PARTS]
        return parts, it.co_flags & ~_IDLE_FLAGS, _whole(it.co_consts)
    if isinstance(it, tuple | frozenset):
        parts = list(map(_whole, it))
        return type(it), parts if isinstance(it, tuple) else sorted(parts, key=repr)
    if isinstance(it, str) and sys.version_info < (3, 11):
        # There the names of inner functions are constants, and code lacks its own.
        return ascii(it.rpartition(".<locals>.")[2])
    return hex(it) if type(it) is int else ascii(it)


def _texts(function: FunctionType) -> Iterator[str]:
    """What may hold it: its file as it was and is, and what a notebook gives a magic as %%time."""
    file = function.__code__.co_filename
    yield "".join(linecache.getlines(file, function.__globals__))
    if linecache.cache.get(file, (0, None))[1:2] != (None,):
        del linecache.cache[file]
        yield "".join(linecache.getlines(file, function.__globals__))
    shell = "IPython" in sys.modules and file[:1] == "<" and sys.modules["IPython"].get_ipython()
    cells = [it[2] for it in linecache.cache.values() if it[1:2] == (None,)] if shell else []  # type: ignore[misc]
    for cell in ("".join(lines) for lines in reversed(cells)):
        for node in ast.walk(_parsed(cell)[0]) if "get_ipython()" in cell else ():
            if isinstance(node, ast.Constant) and isinstance(node.value, str):
                yield shell.transform_cell(node.value)  # type: ignore[union-attr]


def of_function(function: FunctionType) -> Source:
    """Without its decorators."""
    code = function.__code__
    whole = _whole(code)
    for text in _texts(function):
        tree, places = _parsed(text)
        named = places.get(code.co_name, [])
        named.sort(key=lambda it: (abs(_first_line(it[0]) - code.co_firstlineno), it[0].col_offset))
        for node, owner, top in named:
            source = Source(
                file=code.co_filename,
                first_line=_first_line(node),
                line=node.lineno,
                column=node.col_offset,
                text=_text_of(node, text),
                name=getattr(code, "co_qualname", function.__qualname__),
                owner=owner,
                flags=code.co_flags & __future__.annotations.compiler_flag,
                optimize=sys.flags.optimize,
            )
            # A notebook compiles each statement by itself.
            for imported in dict.fromkeys([_imported(tree), _imported(top)]):
                if _whole(source.compile(code.co_freevars, imported)) == whole:
                    return source
    raise Refused(
        f"{function.__qualname__} goes to the grid as its source, which is missing or has changed"
        " since it was defined: define it in a file or a notebook's cell, and run or reload that"
    )


def called(source: Source) -> Iterator[str]:
    """The variables and attributes that it calls. `type(x)(...)` calls `__class__`."""
    text = source.text if source.text.startswith(("def", "async")) else f"({source.text})"
    tree = ast.parse(f"if 1:\n{' ' * source.column}{text}" if source.column else text)
    for callee in (it.func for it in ast.walk(tree) if isinstance(it, ast.Call)):
        if isinstance(callee, ast.Name):
            yield callee.id
        elif isinstance(callee, ast.Attribute):
            yield callee.attr
        elif isinstance(callee, ast.Call) and getattr(callee.func, "id", None) == "type":
            yield "__class__"
