"""The results of one job that has a task for each of many rows."""

import json
import tempfile
import time
from collections.abc import Iterable, Iterator, Mapping, Sized
from concurrent.futures import CancelledError
from contextlib import contextmanager
from functools import partial
from itertools import repeat
from typing import Any

from . import _page, _upload, _values
from ._peer import FETCHING_S, Peer
from .errors import Busy, JobFailed, NoAnswer, NotFinal, Refused
from .job import READING, cancelled, heed_convicted

_PAGE_ROWS = 100_000
_IN_MEMORY_BYTES = 4 << 20
_FIRST_WAIT_S = 2
_LONGEST_WAIT_S = 15
_PAUSE_AFTER_SILENCE_S = 1


def _by_name(row: Any) -> object:
    """A named tuple, a record of NumPy or a labelled series of pandas becomes a dictionary."""
    if isinstance(row, Mapping):
        return row
    names = getattr(row, "_fields", None) or getattr(getattr(row, "dtype", None), "names", None)
    if not names and hasattr(row, "keys"):
        names = list(row.keys())
    if not names or not all(isinstance(name, str) for name in names):
        return row
    if len(set(names)) < len(names):
        raise Refused(f"a row has two fields of one name: {', '.join(names)}")
    return dict(zip(names, row, strict=True))


def _is_column(value: Any) -> bool:
    is_single = isinstance(value, str | bytes) or getattr(value, "ndim", 1) == 0
    return isinstance(value, Iterable) and not is_single


def zipped(rows: Iterable[object], args: tuple[Any, ...]) -> tuple[Iterable[Any], tuple[Any, ...]]:
    """The rows and the arguments for all of them, once several iterables have been paired."""
    if not any(map(_is_column, args)):
        return rows, args
    columns: list[Any] = [rows, *filter(_is_column, args)]
    for column in columns:
        if isinstance(column, Mapping | set | frozenset | str) or hasattr(column, "columns"):
            raise TypeError(f"a {type(column).__name__} has no row of items to pair: give a list")
    lengths = [len(column) for column in columns if isinstance(column, Sized)]
    if len(set(lengths)) > 1:
        raise ValueError(
            f"map pairs the items of its iterables, but their lengths are {lengths}."
            " To give all rows the same list, pass shared=[that_list]"
        )
    return zip(rows, *(arg if _is_column(arg) else repeat(arg) for arg in args), strict=False), ()


def calls(rows: Iterable[object], args: tuple[Any, ...]) -> Iterable[tuple[object, ...]]:
    """The arguments of a function's calls. An item is one argument, as with the built-in `map`."""
    paired, rest = zipped(rows, args)
    return paired if any(map(_is_column, args)) else ((row, *rest) for row in paired)


def table(rows: Iterable[object]) -> tuple[dict[str, object], bytes, int]:
    """The setting that names the rows' cells, the rows as JSON, and their number."""
    columns = None
    text = bytearray()
    count = 0
    if hasattr(rows, "columns") or isinstance(rows, Mapping):
        # Iterating over a data frame, or a dictionary of columns, gives its titles.
        raise TypeError(
            'rows must be a sequence of rows, such as frame.to_dict("records") or a list of keys'
        )
    setting = "fields"
    for count, given in enumerate(rows, 1):
        row = _by_name(given)
        names = list(row) if isinstance(row, Mapping) else None
        columns = names if count == 1 else columns
        if set(names or ()) != set(columns or ()):
            raise Refused(f"row {count - 1} has other names than row 0")
        if isinstance(given, Mapping) or names != columns:
            setting = "columns"  # Their order means nothing.
        if isinstance(row, Mapping):
            cells = [row[name] for name in columns or ()]
        else:
            plain = _upload.plain(row)
            cells = list(plain) if isinstance(plain, list | tuple) else [plain]
        try:
            words = [_upload.word(cell) for cell in cells]
        except (TypeError, Refused) as error:
            raise type(error)(f"row {count - 1}: {error}") from None
        text += b"," + json.dumps(words, separators=(",", ":")).encode()
    return {setting: columns}, bytes(text[1:]), count


class Sweep:
    """A saved sweep. Iterating gives each row's value in order, as soon as it is certified.

    A row that failed raises `JobFailed`, or with `return_exceptions` gives it as its value.
    Each iteration starts from the first row, and holds one value at a time.
    """

    def __init__(
        self,
        peer: Peer,
        job_id: str,
        rows: int,
        return_exceptions: bool,
        final: bool,
        accept_convicted: bool = False,
    ) -> None:
        self.id = job_id
        self._peer = peer
        self._rows = rows
        self._return_exceptions = return_exceptions
        self._final = final
        self._accepts_convicted = accept_convicted

    def __repr__(self) -> str:
        return f"<Sweep {self.id[:12]} of {self._rows} rows>"

    def __len__(self) -> int:
        return self._rows

    def __iter__(self) -> Iterator[Any]:
        return (value for _, value in self._values(in_order=True))

    def as_completed(self) -> Iterator[tuple[int, Any]]:
        """Each row's index and value, as they finish."""
        return self._values(in_order=False)

    def cancel(self) -> bool:
        """False if it had already finished. `map(..., resume=sweep.id)` goes on with it."""
        if not self._rows:
            return False
        state = self._peer.call("POST", f"jobs/{self.id}/cancel", work_s=FETCHING_S)["state"]
        if state == "running":
            raise NoAnswer("the keepers have not yet decided on the cancellation")
        return bool(state == "cancelled")

    def _values(self, in_order: bool) -> Iterator[tuple[int, Any]]:
        given = bytearray(self._rows)
        began = time.monotonic()
        reply: dict[str, Any] = {}
        start = 0
        waits = True
        while (offset := given.find(0, start)) >= 0 or 0 in given:
            if offset < 0:
                self._require_running(reply)
                start, waits = 0, True
                continue
            wait_s = min(_FIRST_WAIT_S + (time.monotonic() - began) / 10, _LONGEST_WAIT_S)
            with self._page(offset, wait_s if waits else 0) as page:
                # The first page of a pass says whether a later pass can find more.
                reply = page if start == 0 else reply
                heed_convicted(self.id, page.get("convicted", []), self._accepts_convicted)
                start, waits = offset + _PAGE_ROWS, False
                for expected, part in enumerate(page.pop("parts"), offset):
                    index = part["index"]
                    if in_order and index != expected:
                        break
                    if not given[index]:
                        given[index] = 1
                        yield index, self._value(index, part["value"])
            if in_order and 0 <= given.find(0, offset) < start:
                start = self._rows
        if reply.get("not_final"):
            raise NotFinal(
                f"the values of sweep {self.id} are certified but not final,"
                " since its keepers cannot decide its end for now"
            )

    @contextmanager
    def _page(self, offset: int, wait_s: float) -> Iterator[dict[str, Any]]:
        """A saved job outlasts any silence, and so does this."""
        query = f"offset={offset}&limit={_PAGE_ROWS}&wait={wait_s:.1f}&{READING}"
        query += "&not_final=false" if self._final else ""
        path = f"jobs/{self.id}/partial?{query}"
        with tempfile.SpooledTemporaryFile(_IN_MEMORY_BYTES) as file:
            while True:
                try:
                    read = partial(_page.read, file=file)
                    page = self._peer.call_once("GET", path, work_s=FETCHING_S, read=read)
                    break
                except (Busy, NoAnswer):
                    time.sleep(_PAUSE_AFTER_SILENCE_S)
            try:
                yield page
            except json.JSONDecodeError:
                time.sleep(_PAUSE_AFTER_SILENCE_S)  # It was cut short. A later pass gets the rest.

    def _require_running(self, reply: dict[str, Any]) -> None:
        if reply["state"] == "cancelled":
            raise CancelledError(f"the sweep {self.id} was {cancelled(reply)}")
        if reply["state"] == "failed":
            raise JobFailed(reply["error"], reply["path"])
        if reply.get("not_final"):
            raise NotFinal(f"the sweep {self.id} has failed as a whole, but that is not final")

    def _value(self, index: int, attempt: dict[str, Any]) -> Any:
        if attempt["error"] is None:
            return _values.restored(attempt["value"])
        failure = JobFailed(attempt["error"], [f"row {index}"])
        if self._return_exceptions:
            return failure
        raise failure
