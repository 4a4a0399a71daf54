"""A connection that tells a peer at work from one that is frozen."""

import socket
import time
from collections.abc import Callable
from contextlib import closing
from functools import partial
from http.client import HTTPConnection, HTTPException
from typing import Any

# Longer than the peer's own limits on compiling, starting and saving a job together.
_LONGEST_SILENCE_S = 180
_CHECK_AFTER_S = 3
_SHORTEST_CHECK_S = 3


def connect(address: str, deadline: float, work_s: float) -> HTTPConnection:
    """Its calls raise `TimeoutError` once the peer has shown no life up to the deadline.

    `work_s` is how much longer than usual a live peer may take.
    """
    # Not urllib, which would hand the token to any proxy that the environment names.
    connection = HTTPConnection(address, timeout=_left_s(deadline))
    connection.connect()
    connection.sock = _Watched(connection.sock, partial(_require_life, address, deadline), work_s)
    return connection


def _left_s(deadline: float) -> float:
    return min(max(deadline - time.monotonic(), _SHORTEST_CHECK_S), _LONGEST_SILENCE_S)


def _require_life(address: str, deadline: float) -> None:
    with closing(HTTPConnection(address, timeout=_left_s(deadline))) as check:
        try:
            check.request("HEAD", "/")
            check.getresponse()
        except (ConnectionError, HTTPException):
            # A peer with too many connections hangs up. A dead one breaks the other one too.
            return


class _Watched(socket.socket):
    """Runs a check after every few seconds in which no byte has moved."""

    def __init__(self, connected: socket.socket, check: Callable[[], None], work_s: float) -> None:
        super().__init__(fileno=connected.detach())
        self.settimeout(_CHECK_AFTER_S)
        self._check = check
        self._work_s = work_s

    def recv_into(self, *args: Any, **options: Any) -> int:
        return self._patiently(partial(super().recv_into, *args, **options))

    def sendall(self, data: Any, flags: int = 0, /) -> None:
        rest = memoryview(data)
        while rest:
            rest = rest[self._patiently(partial(self.send, rest, flags)) :]

    def _patiently(self, move: Callable[[], int]) -> int:
        limit = time.monotonic() + _LONGEST_SILENCE_S + self._work_s
        while True:
            try:
                return move()
            except TimeoutError:
                if time.monotonic() >= limit:
                    raise
            self._check()
