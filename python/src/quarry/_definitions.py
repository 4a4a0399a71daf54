"""Finds the source of a function or a class, and the globals that it uses."""

import __future__

import ast
import dis
import linecache
import sys
from collections.abc import Iterator
from types import CodeType, FunctionType
from typing import Any

from ._shipped import Source
from .errors import Refused

# Whether a compiler emits these depends on what else the file has.
_VARYING = {"PUSH_NULL", "EXTENDED_ARG", "NOP"}
_LOADS = {"LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS"}


def _nodes(file: str, names: dict[str, Any]) -> Iterator[tuple[Any, list[str]]]:
    lines = linecache.getlines(file, names)
    try:
        yield from ((node, lines) for node in ast.walk(ast.parse("".join(lines))))
    except (SyntaxError, ValueError):
        return


def _first_line(node: Any) -> int:
    return min(it.lineno for it in (node, *getattr(node, "decorator_list", ())))  # type: ignore[no-any-return]


def _source(file: str, node: Any, lines: list[str], first: int, flags: int) -> Source:
    # Columns count bytes.
    part = [line.encode() for line in lines[first - 1 : node.end_lineno]]
    part[-1] = part[-1][: node.end_col_offset]
    return Source(file, first, node.col_offset, b"".join(part)[node.col_offset :].decode(), flags)


def _instructions(code: CodeType) -> list[object]:
    def argument(it: dis.Instruction) -> object:
        if isinstance(it.argval, CodeType):
            return _instructions(it.argval)
        is_place = it.opcode in dis.hasjrel or it.opcode in dis.hasjabs
        return None if is_place or "<locals>" in str(it.argval) else it.argval

    return [
        (it.opname.replace("LOAD_METHOD", "LOAD_ATTR"), argument(it))
        for it in dis.get_instructions(code)
        if it.opname not in _VARYING
    ]


def of_function(function: FunctionType) -> Source:
    """Without its decorators. It compiles to the function's code, so it is not stale."""
    code = function.__code__
    flags = code.co_flags & __future__.annotations.compiler_flag
    for node, lines in _nodes(code.co_filename, function.__globals__):
        is_function = isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda)
        if is_function and _first_line(node) == code.co_firstlineno:
            source = _source(code.co_filename, node, lines, node.lineno, flags)
            if _instructions(source.compile(code.co_freevars)) == _instructions(code):
                return source
    raise _lacks_source(function.__qualname__)


def of_class(kind: type) -> Source:
    """The one that has its methods, or else the last of that name in its file or notebook."""
    names = vars(sys.modules[kind.__module__])
    is_lazy = names.get("annotations") is __future__.annotations
    methods = {
        (it.__code__.co_filename, it.__code__.co_firstlineno)
        for it in vars(kind).values()
        if isinstance(it, FunctionType)
        and it.__globals__ is names
        and it.__code__.co_filename != "<string>"
    }
    files = [file for file, _ in methods]
    if "__file__" in names:
        files.append(names["__file__"])
    else:
        files += (
            it for it in reversed(list(linecache.cache)) if "ipykernel" in it or it[:1] == "<"
        )
    for file in files:
        found = [
            (
                any(node.lineno <= line <= (node.end_lineno or 0) for _, line in methods),
                node.lineno,
                node,
                lines,
            )
            for node, lines in _nodes(file, names)
            if isinstance(node, ast.ClassDef) and node.name == kind.__name__
        ]
        if found:
            *_, node, lines = max(found, key=lambda it: it[:2])
            flags = __future__.annotations.compiler_flag if is_lazy else 0
            return _source(file, node, lines, _first_line(node), flags)
    raise _lacks_source(kind.__qualname__)


def _lacks_source(name: str) -> Refused:
    return Refused(
        f"{name} goes to the grid as its source, which is missing or has changed since it was"
        " defined: define it in a file or a notebook's cell, and run that again"
    )


def all_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for each in code.co_consts:
        if isinstance(each, CodeType):
            yield from all_code(each)


def globals_used(code: CodeType, names: dict[str, Any], at_once: bool = False) -> dict[str, Any]:
    """With `at_once`, only those that a class needs as it is defined."""
    return {
        it.argval: names[it.argval]
        for each in all_code(code)
        for it in dis.get_instructions(each)
        if it.opname in _LOADS and it.argval in names and not it.argval.startswith("__")
        if not at_once or it.opname != "LOAD_GLOBAL" or each.co_name == "__annotate__"
    }


def imports(code: CodeType) -> Iterator[str]:
    """The packages that it imports as it runs."""
    for each in all_code(code):
        for it in dis.get_instructions(each):
            if it.opname == "IMPORT_NAME" and it.argval:
                yield it.argval.partition(".")[0]
