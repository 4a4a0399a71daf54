"""The part of the package that a job has on the grid: `quarry.tasks`, and what runs it."""


class Client:
    """A module may import it, for code that runs only on its author's machine."""

    def __init__(self, *args: object, **kwargs: object) -> None:
        raise RuntimeError("a job cannot submit jobs: await a task of quarry.tasks")
