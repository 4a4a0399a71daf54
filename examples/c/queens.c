// Counts the ways to place N queens:  quarry run examples/c/queens.c -- 12
#include <quarry.h>

// Bit sets: the columns still free, and the next row's squares attacked along each diagonal.
typedef struct {
  uint32_t free, left, right;
} Board;

// With this few rows left, plain recursion is quicker than more tasks.
enum { ROWS_IN_ONE_TASK = 12 };

static int64_t count(uint32_t free, uint32_t left, uint32_t right) {
  int64_t ways = free == 0;
  for (uint32_t safe = free & ~(left | right); safe; safe &= safe - 1) {
    uint32_t queen = safe & -safe;
    ways += count(free ^ queen, (left | queen) << 1, (right | queen) >> 1);
  }
  return ways;
}

static quarry_step sum(quarry_value counts) {
  int64_t total = 0;
  for (size_t i = 0; i < quarry_length(counts); i++) total += quarry_as_int(quarry_at(counts, i));
  return quarry_done(quarry_int(total));
}

static quarry_step place(const Board *board) {
  if (__builtin_popcount(board->free) <= ROWS_IN_ONE_TASK)
    return quarry_done(quarry_int(count(board->free, board->left, board->right)));
  for (uint32_t safe = board->free & ~(board->left | board->right); safe; safe &= safe - 1) {
    uint32_t queen = safe & -safe;
    Board next = {board->free ^ queen, (board->left | queen) << 1, (board->right | queen) >> 1};
    quarry_spawn(place, &next);
  }
  return quarry_then(quarry_all(), sum);
}

quarry_step quarry_main(int argc, char **argv) {
  int n = argc == 2 ? atoi(argv[1]) : 0;
  if (n < 1 || n > 27) quarry_fail("give the size of the board, from 1 to 27");
  return quarry_forward(place, &(Board){.free = (1u << n) - 1});
}
