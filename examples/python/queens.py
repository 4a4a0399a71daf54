"""Counts the ways to place N queens that do not attack each other."""

from quarry.tasks import gather, task

# With so many rows left, a task counts by itself.
ROWS_ALONE = 10


def moves(n: int, columns: int, left: int, right: int):
    """The squares under attack once each free square of the next row has a queen."""
    free = ((1 << n) - 1) & ~(columns | left | right)
    while free:
        bit = free & -free
        free ^= bit
        yield columns | bit, (left | bit) << 1, (right | bit) >> 1


def count(n: int, columns: int, left: int, right: int) -> int:
    if columns.bit_count() == n:
        return 1
    return sum(count(n, *move) for move in moves(n, columns, left, right))


@task
async def place(n: int, columns: int, left: int, right: int) -> int:
    if n - columns.bit_count() <= ROWS_ALONE:
        return count(n, columns, left, right)
    return sum(await gather(place(n, *move) for move in moves(n, columns, left, right)))


@task
async def main(n: int) -> int:
    return await place(n, 0, 0, 0)
