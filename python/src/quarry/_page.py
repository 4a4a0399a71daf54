"""A reply with a job's parts, which waits on disk and is decoded one part at a time."""

import codecs
import json
import re
import shutil
from collections.abc import Iterator
from http.client import HTTPResponse
from typing import IO, Any

from ._peer import DECODER

_PARTS = re.compile(r',\s*"parts":\s*\[')
_FIRST_READ_CHARS = 1 << 16


def read(response: HTTPResponse, file: IO[bytes]) -> dict[str, Any]:
    """The reply, whose "parts" can be iterated over while that file is open."""
    file.seek(0)
    file.truncate()
    shutil.copyfileobj(response, file)
    file.seek(0)
    text = codecs.getreader("utf-8")(file)
    window = text.read(_FIRST_READ_CHARS)
    # The parts come last, and no string has a bare quote.
    while not (parts := _PARTS.search(window)):
        window = _widened(window, text)
    reply: dict[str, Any] = DECODER.decode(window[: parts.start()] + "}")
    return {**reply, "parts": _parts(window, parts.end(), text)}


def _parts(window: str, at: int, text: codecs.StreamReader) -> Iterator[Any]:
    while not window.startswith("]", at):
        if window.startswith((",", " "), at):
            at += 1
            continue
        try:
            part, at = DECODER.raw_decode(window, at)
        except json.JSONDecodeError:
            window, at = _widened(window[at:], text), 0
        else:
            yield part


def _widened(window: str, text: codecs.StreamReader) -> str:
    """A part does not say its size. Doubling keeps the reads that fall short in proportion."""
    more = text.read(max(_FIRST_READ_CHARS, len(window)))
    if not more:
        raise json.JSONDecodeError("the reply is cut short", window, len(window))
    return window + more
