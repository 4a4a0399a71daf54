"""What can go wrong."""

from collections.abc import Sequence
from typing import Any


class QuarryError(Exception):
    """The base of this package's errors."""


class Refused(QuarryError):
    """Asking again cannot help: the job does not compile, say, or an argument is wrong."""


class NotFound(Refused):
    """The grid has no such job."""


class Busy(QuarryError):
    """Nothing was saved. Submit again after `retry_after` seconds."""

    def __init__(self, message: str, retry_after: float = 0) -> None:
        super().__init__(message)
        self.retry_after = retry_after


class NoAnswer(QuarryError):
    """The request may or may not have taken effect.

    After a submission, submitting again with this `key` settles it.
    """

    key: str | None = None


class JobFailed(QuarryError):
    """The job's own code threw. `path` names the tasks from the root to the failure."""

    def __init__(self, message: str, path: Sequence[str] = ()) -> None:
        super().__init__(message)
        self.path = list(path)


class Convicted(QuarryError):
    """The result may rest on `members`, who were convicted of a wrong answer since.

    Submit the job again. With `accept_convicted=True` the result is given, with a warning.
    """

    def __init__(self, message: str, members: Sequence[str] = ()) -> None:
        super().__init__(message)
        self.members = list(members)


class NotFinal(QuarryError):
    """The job has a certified outcome, but its keepers cannot decide its end for now.

    `value` is the value, or `failure` says what the job threw. The job ends so when its keepers
    can decide, unless it was cancelled. `Client.job(id, final=True)` waits for that.
    """

    def __init__(self, message: str, value: Any = None, failure: JobFailed | None = None) -> None:
        super().__init__(message)
        self.value = value
        self.failure = failure
