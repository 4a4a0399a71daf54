"""A job's inputs: small ones go in its submission, and large ones are streamed ahead of it."""

import base64
import hashlib
import os
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, wait
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from stat import S_ISREG
from threading import Thread
from typing import Any

from . import _arrays, _folders
from ._folders import StrPath
from ._peer import Peer, UploadLost
from .errors import Busy, NoAnswer, QuarryError, Refused

Inputs = StrPath | Iterable[StrPath] | Mapping[str, object]
Progress = Callable[[str, int, int], None]
# Makes a submission from the members that describe its inputs.
Body = Callable[[Mapping[str, object]], bytes]

_MAX_BYTES = 8 << 30
_MAX_FILES = 100_000
_INLINE_BYTES = 1 << 20
_PART_BYTES = 16 << 20
_POLL_S = 0.5
_BAR_WIDTH = 24
_MAX_LOSSES = 8
# Longer than the peer lets one request take to arrive.
_LONGEST_TURN_S = 130
# The peer gives up on keepers that take less.
_SLOWEST_BYTES_PER_S = 256_000


@dataclass(frozen=True)
class Result:
    """Another job's value, as an input."""

    job_id: str


@dataclass(frozen=True)
class _File:
    name: str
    content: bytes | Path
    size: int
    # Changes whenever the content does.
    stamp: str
    # The dtype and shape, if the content is an array's elements.
    array: dict[str, object] | None = None

    def blocks(self, start: int) -> Iterator[bytes]:
        if isinstance(self.content, bytes):
            for at in range(start, self.size, _PART_BYTES):
                yield self.content[at : at + _PART_BYTES]
            return
        with self.content.open("rb") as file:
            file.seek(start)
            for at in range(start, self.size, _PART_BYTES):
                block = file.read(min(_PART_BYTES, self.size - at))
                if _stamp(os.fstat(file.fileno())) != self.stamp:
                    raise Refused(f"the input {self.content} changed while it was read")
                yield block


def show_bar(activity: str, done: int, total: int) -> None:
    """The default progress: a live line, if standard error is a terminal."""
    if sys.stderr is not None and sys.stderr.isatty():
        bar = ("#" * (_BAR_WIDTH * done // total)).ljust(_BAR_WIDTH, "-")
        line = f"{activity} [{bar}] {done // 10**6} of {total // 10**6} MB"
        print("\r\033[K" + (line if done < total else ""), end="", file=sys.stderr, flush=True)


def submit(peer: Peer, body: Body, inputs: Inputs, key: str, progress: Progress) -> str:
    """Sends the inputs again if the peer has lost them, or another try has deleted them."""
    if isinstance(inputs, Iterator):
        inputs = list(inputs)
    for _ in range(_MAX_LOSSES):
        with suppress(UploadLost):
            return _submit_once(peer, body, inputs, key, progress)
    return _submit_once(peer, body, inputs, key, progress)


def _submit_once(peer: Peer, body: Body, inputs: Inputs, key: str, progress: Progress) -> str:
    """Saves the job, and returns its ID."""
    files, listed = _sorted_out(inputs)
    arrays = {file.name: file.array for file in files if file.array}
    described: dict[str, object] = {"inputs": listed, **({"arrays": arrays} if arrays else {})}
    total = sum(file.size for file in files)
    if total <= _INLINE_BYTES:
        for file in files:
            listed[file.name] = base64.b64encode(b"".join(file.blocks(0))).decode()
        return str(peer.call("POST", "jobs", body(described), key)["id"])
    # A later try with the same key and files has the same upload, and goes on where this stopped.
    stamps = "\n".join([ascii(key), *(file.stamp for file in files)])
    upload, offset = hashlib.sha256(stamps.encode()).hexdigest()[:32], 0
    for file in files:
        listed[file.name] = {"upload": upload, "offset": offset, "size": file.size}
        offset += file.size
    submission = body(described)
    try:
        saved = _stream_and_save(peer, upload, files, submission, key, progress)
    except NoAnswer as silence:
        silence.key = key
        raise
    except BaseException:
        _delete(peer, upload)
        raise
    _delete(peer, upload)
    return saved


def _stream_and_save(
    peer: Peer, upload: str, files: list[_File], body: bytes, key: str, progress: Progress
) -> str:
    """Submits even if the upload has failed, since another try may have saved the job."""
    total = sum(file.size for file in files)
    no_room = None
    try:
        _stream(peer, upload, files, lambda done: progress("Reading", done, total))
    except UploadLost:
        pass
    except Busy as busy:
        no_room = busy
    try:
        return _save(peer, upload, body, key, total, progress)
    except UploadLost as lost:
        if no_room is None:
            raise
        raise (NoAnswer(str(no_room)) if lost.is_signed else no_room) from None


def _delete(peer: Peer, upload: str) -> None:
    """If this fails, the peer deletes it after a day."""
    with suppress(QuarryError):
        peer.call_once("DELETE", f"uploads/{upload}", deadline=0)


def _sorted_out(inputs: Inputs) -> tuple[list[_File], dict[str, object]]:
    """The files in the order of their names, and what the submission says of the results."""
    files: dict[str, _File] = {}
    results: dict[str, object] = {}
    total = 0
    for name, content in inputs.items() if isinstance(inputs, Mapping) else _folders.named(inputs):
        if name in files:
            raise Refused("two inputs have the same file name, and a job finds them by that")
        if isinstance(content, Result):
            results[name] = {"result": content.job_id}
        else:
            files[name] = _file(name, content)
            total += files[name].size
        if len(files) + len(results) > _MAX_FILES or total > _MAX_BYTES:
            raise Refused("a job's inputs take at most 8 GiB, in at most 100,000 files")
    return [files[name] for name in sorted(files)], results


def _file(name: str, content: object) -> _File:
    if not isinstance(content, os.PathLike):
        data, array = _arrays.contents(name, content)
        return _File(name, data, len(data), hashlib.sha256(data).hexdigest(), array)
    status = os.stat(content)
    if not S_ISREG(status.st_mode):
        raise Refused(f"the input {content} is not a file")
    if status.st_size == 0:
        with open(content, "rb") as file:
            if file.read(1):
                raise Refused(f"the input {content} does not say its size; give a copy of it")
    return _File(name, Path(content), status.st_size, _stamp(status))


def _stamp(status: os.stat_result) -> str:
    changed = status.st_ctime_ns if os.name == "posix" else 0
    return f"{status.st_dev} {status.st_ino} {status.st_size} {status.st_mtime_ns} {changed}"


def _stream(peer: Peer, upload: str, files: list[_File], sent: Callable[[int], None]) -> None:
    offset = peer.call("GET", f"uploads/{upload}")["size"]
    for part in _parts(files, offset):
        _put(peer, f"uploads/{upload}?offset={offset}", part)
        offset += len(part)
        sent(offset)


def _put(peer: Peer, path: str, part: bytes) -> None:
    """Waits for its turn, if another try with the same key is sending too."""
    deadline = time.monotonic() + _LONGEST_TURN_S
    while True:
        try:
            peer.call("PUT", path, part)
            return
        except Busy as busy:
            if busy.retry_after > 1 or time.monotonic() > deadline:
                raise
        time.sleep(_POLL_S)


def _parts(files: list[_File], start: int) -> Iterator[bytes]:
    """The files' bytes in a row, from that offset."""
    blocks: list[bytes] = []
    size = 0
    for file in files:
        for block in file.blocks(start) if start < file.size else ():
            blocks.append(block)
            size += len(block)
            if size >= _PART_BYTES:
                yield b"".join(blocks)
                blocks, size = [], 0
        start = max(0, start - file.size)
    if blocks:
        yield b"".join(blocks)


def _save(peer: Peer, upload: str, body: bytes, key: str, total: int, progress: Progress) -> str:
    """Tries again while each try gets more of the inputs to the keepers.

    The patience counts from the peer's last sign of life.
    """
    placed, silent_s = 0, 0.0
    while True:
        reply: Future[dict[str, Any]] = Future()
        post = partial(peer.call, "POST", "jobs", body, key, total / _SLOWEST_BYTES_PER_S, silent_s)
        Thread(target=_settle, args=(reply, post), daemon=True).start()
        before, alive, is_silent = placed, time.monotonic(), False
        while not wait([reply], _POLL_S).done:
            try:
                share = peer.call_once("GET", f"uploads/{upload}", deadline=0)["placed"]
            except QuarryError as error:
                is_silent = isinstance(error, NoAnswer)
                continue
            placed, alive, is_silent = max(placed, int(share * total)), time.monotonic(), False
            progress("Sending", min(placed, total - 1), total)
        silent_s = time.monotonic() - alive if is_silent else 0
        if (
            placed == before
            or not isinstance(reply.exception(), NoAnswer)
            or not peer.bears(silent_s)
        ):
            progress("Sending", total, total)
            return str(reply.result()["id"])


def _settle(reply: "Future[dict[str, Any]]", call: Callable[[], dict[str, Any]]) -> None:
    try:
        reply.set_result(call())
    except Exception as error:  # noqa: BLE001 - The waiting thread raises it.
        reply.set_exception(error)
