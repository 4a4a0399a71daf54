"""A client for a Quarry Commons grid, through the HTTP API of a peer on this machine."""

from .client import Client
from .errors import Busy, Convicted, JobFailed, NoAnswer, NotFinal, NotFound, QuarryError, Refused
from .job import Job
from .sweep import Sweep

__all__ = [
    "Busy",
    "Client",
    "Convicted",
    "Job",
    "JobFailed",
    "NoAnswer",
    "NotFinal",
    "NotFound",
    "QuarryError",
    "Refused",
    "Sweep",
]
