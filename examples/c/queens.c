// Counts the ways to place N queens:  quarry run examples/c/queens.c -- 12
#include <quarry.h>

// The masks hold the columns of the next row that are attacked in each direction.
typedef struct {
  int rows_left;
  uint32_t all, columns, left, right;
} Board;

// A search of so many rows takes about a millisecond, which is enough for a task.
enum { SMALL = 12 };

static uint32_t free_columns(Board board) {
  return board.all & ~(board.columns | board.left | board.right);
}

static Board with_queen(Board board, uint32_t column) {
  return (Board){board.rows_left - 1, board.all, board.columns | column,
                 (board.left | column) << 1, (board.right | column) >> 1};
}

static int64_t count(uint32_t all, uint32_t columns, uint32_t left, uint32_t right) {
  if (columns == all) return 1;
  int64_t ways = 0;
  for (uint32_t open = all & ~(columns | left | right); open; open &= open - 1) {
    uint32_t column = open & -open;
    ways += count(all, columns | column, (left | column) << 1, (right | column) >> 1);
  }
  return ways;
}

static quarry_step sum(quarry_value counts) {
  int64_t total = 0;
  for (size_t i = 0; i < quarry_length(counts); i++) total += quarry_as_int(quarry_at(counts, i));
  return quarry_done(quarry_int(total));
}

static quarry_step place(const Board *board) {
  if (board->rows_left <= SMALL)
    return quarry_done(quarry_int(count(board->all, board->columns, board->left, board->right)));
  for (uint32_t open = free_columns(*board); open; open &= open - 1) {
    Board next = with_queen(*board, open & -open);
    quarry_spawn(place, &next);
  }
  return quarry_then(quarry_all(), sum);
}

quarry_step quarry_main(int argc, char **argv) {
  int n = argc == 2 ? atoi(argv[1]) : 0;
  if (n < 1 || n > 31) quarry_fail("give the size of the board, from 1 to 31");
  return place(&(Board){.rows_left = n, .all = (1u << n) - 1});
}
