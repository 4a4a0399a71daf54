"""Requests to the peer that serves a profile."""

import http.client
import json
import math
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlsplit

from . import _values
from ._connection import connect
from .errors import Busy, NoAnswer, NotFound, QuarryError, Refused

# The peer hangs up on much longer ones, without a word.
_MAX_HEAD_CHARS = 16_000
_RETRY_PAUSE_S = 0.25
# The peer fetches a whole value before it sends a byte, and a new request starts that again.
FETCHING_S = math.inf


def default_profile() -> Path:
    config = os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config"
    return Path(os.environ.get("QUARRY_PROFILE") or Path(config) / "quarry")


DECODER = json.JSONDecoder(parse_int=_values.integer, parse_float=_values.real)


def _whole(response: http.client.HTTPResponse) -> dict[str, Any]:
    reply: dict[str, Any] = DECODER.decode(response.read().decode())
    return reply


def _broke_off(cause: BaseException | None) -> bool:
    """Whether a request may have reached a peer that then gave no reply."""
    return cause is not None and not isinstance(cause, ConnectionRefusedError | FileNotFoundError)


class UploadLost(NoAnswer):
    """The peer lacks bytes that it was sent, as when its folder was restored."""

    def __init__(self, message: str, is_signed: bool = False) -> None:
        super().__init__(message)
        self.is_signed = is_signed


@dataclass(frozen=True)
class Peer:
    _profile: Path
    _patience_s: float

    def call(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        key: str | None = None,
        work_s: float = 0,
        silent_s: float = 0,
    ) -> dict[str, Any]:
        """Every request is safe to repeat, so silence is met with another try.

        `silent_s` is how much of the patience has gone already.
        """
        deadline = time.monotonic() + self._patience_s - silent_s
        may_be_saved = False
        while True:
            try:
                return self.call_once(method, path, body, key, deadline, work_s)
            except Busy as busy:
                if not may_be_saved:
                    raise
                # The peer may have lost its folder since, and the key with it.
                unknown = NoAnswer(f"{busy}; an earlier try may have saved the job")
                unknown.key = key
                raise unknown from None
            except NoAnswer as silence:
                may_be_saved |= key is not None and _broke_off(silence.__cause__)
                if time.monotonic() >= deadline or isinstance(silence, UploadLost):
                    silence.key = key
                    raise
            time.sleep(_RETRY_PAUSE_S)

    def bears(self, silent_s: float) -> bool:
        return silent_s <= self._patience_s

    def call_once(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        key: str | None = None,
        deadline: float = math.inf,
        work_s: float = 0,
        read: Callable[[http.client.HTTPResponse], dict[str, Any]] = _whole,
    ) -> dict[str, Any]:
        """Only a peer that still shows life is waited for beyond the deadline."""
        if len(path) + len(quote(key or "")) > _MAX_HEAD_CHARS:
            raise Refused("a job's reference, a key or a campus cannot be that long")
        try:
            with self._send(method, path, body, key, deadline, work_s) as response:
                status = response.status
                reply = (read if status < 300 else _whole)(response)
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            raise NoAnswer(
                f"no peer answers for {self._profile}; `quarry peer` starts one ({error})"
            ) from error
        if status < 300:
            return reply
        message = reply["message"]
        if status == 503:
            raise Busy(message, reply["retry_after_s"])
        if status == 410 or (status == 400 and "size" in reply):
            raise UploadLost(message, "id" in reply)
        if reply.get("problem") == "key_reused":
            message += f": {reply['id']}"
        # A token is stale only while its peer restarts.
        kinds = {401: NoAnswer, 404: NotFound, 500: QuarryError, 504: NoAnswer}
        raise kinds.get(status, Refused)(message)

    @contextmanager
    def _send(
        self,
        method: str,
        path: str,
        body: bytes | None,
        key: str | None,
        deadline: float,
        work_s: float,
    ) -> Iterator[http.client.HTTPResponse]:
        # Read afresh, as a restart changes both; the token first, as the peer writes it last.
        token = (self._profile / "http-token").read_text().strip()
        address = urlsplit((self._profile / "http-url").read_text().strip()).netloc
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        if key is not None:
            headers["Idempotency-Key"] = quote(key)
        connection = connect(address, deadline, work_s)
        try:
            connection.request(method, f"/v1/{path}", body, headers)
            yield connection.getresponse()
        finally:
            connection.close()
