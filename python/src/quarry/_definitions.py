"""Finds the source of a function, and the globals that it uses."""

import __future__

import ast
import dis
import functools
import linecache
from collections.abc import Iterator
from types import CodeType, FunctionType
from typing import Any

from ._shipped import Source
from .errors import Refused

# Whether a compiler emits these depends on what else the file has.
_VARYING = {"PUSH_NULL", "EXTENDED_ARG", "NOP"}
_LOADS = {"LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS"}


@functools.lru_cache(16)
def _definitions_in(text: str) -> list[ast.AST]:
    """The outer ones come first."""
    kinds = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda | ast.ClassDef
    try:
        return [it for it in ast.walk(ast.parse(text)) if isinstance(it, kinds)]
    except (SyntaxError, ValueError):
        return []


def _first_line(node: Any) -> int:
    return min(it.lineno for it in (node, *getattr(node, "decorator_list", ())))  # type: ignore[no-any-return]


def _source(file: str, node: Any, lines: list[str], flags: int, owner: str) -> Source:
    # Columns count bytes.
    part = [line.encode() for line in lines[node.lineno - 1 : node.end_lineno]]
    part[-1] = part[-1][: node.end_col_offset]
    text = b"".join(part)[node.col_offset :].decode()
    return Source(file, node.lineno, node.col_offset, text, flags, owner)


def _spelled(constant: object) -> object:
    """1, 1.0 and True are equal, and so are 0.0 and -0.0."""
    return set(map(repr, constant)) if isinstance(constant, frozenset) else repr(constant)


def _instructions(code: CodeType) -> list[object]:
    def argument(it: dis.Instruction) -> object:
        if isinstance(it.argval, CodeType):
            return _instructions(it.argval)
        is_place = it.opcode in dis.hasjrel or it.opcode in dis.hasjabs
        return None if is_place or "<locals>" in str(it.argval) else _spelled(it.argval)

    return [
        (it.opname.replace("LOAD_METHOD", "LOAD_ATTR"), argument(it))
        for it in dis.get_instructions(code)
        if it.opname not in _VARYING
    ]


def of_function(function: FunctionType) -> Source:
    """Without its decorators. It compiles to the function's code, so it is not stale."""
    code = function.__code__
    flags = code.co_flags & __future__.annotations.compiler_flag
    lines = linecache.getlines(code.co_filename, function.__globals__)
    owner = "_"
    for node in _definitions_in("".join(lines)):
        if isinstance(node, ast.ClassDef):
            is_around = node.lineno <= code.co_firstlineno <= (node.end_lineno or 0)
            owner = node.name if is_around else owner
        elif _first_line(node) == code.co_firstlineno:
            source = _source(code.co_filename, node, lines, flags, owner)
            if _instructions(source.compile(code.co_freevars)) == _instructions(code):
                return source
    raise Refused(
        f"{function.__qualname__} goes to the grid as its source, which is missing or has changed"
        " since it was defined: define it in a file or a notebook's cell, and run that again"
    )


def all_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for each in code.co_consts:
        if isinstance(each, CodeType):
            yield from all_code(each)


def globals_used(code: CodeType, names: dict[str, Any]) -> dict[str, Any]:
    return {
        it.argval: names[it.argval]
        for each in all_code(code)
        for it in dis.get_instructions(each)
        if it.opname in _LOADS and it.argval in names and not it.argval.startswith("__")
    }


def imports(code: CodeType) -> Iterator[str]:
    """The packages that it imports as it runs."""
    for each in all_code(code):
        for it in dis.get_instructions(each):
            if it.opname == "IMPORT_NAME" and it.argval:
                yield it.argval.partition(".")[0]
