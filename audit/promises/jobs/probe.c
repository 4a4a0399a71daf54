// Some of Probe.java's kinds, in C. Its arguments are the kind, a seed, a size and a leaf's time.
#include <quarry.h>

typedef struct {
  uint64_t seed;
  int size, index, ms;
} Part;

// Each leaf changes it, and must find it as it was at first.
static _Thread_local volatile uint64_t leaves_seen;

static uint64_t mix(uint64_t a, uint64_t b) {
  uint64_t x = (a * 1000003 + b + 1) * 0x2545F4914F6CDD1Du & INT64_MAX;
  return x ^ (x >> 31);
}

// Takes about the part's time, and gives the value.
static uint64_t after_work(const Part *part, uint64_t value) {
  uint64_t x = part->seed;
  for (int64_t i = 0; i < part->ms * 300000LL; i++) x = mix(x, i);
  volatile uint64_t kept = x;
  return value + leaves_seen++ + (kept - x);
}

static Part child(const Part *part, int index, int size) {
  return (Part){mix(part->seed, index), size, index, part->ms};
}

static void spawn(quarry_step task(const Part *), const Part *part, int count, int size) {
  for (int i = 0; i < count; i++) quarry_spawn(task, (Part[]){child(part, i, size)});
}

static uint64_t folded(quarry_value values) {
  uint64_t sum = 7;
  for (size_t i = 0; i < quarry_length(values); i++)
    sum = mix(sum, quarry_as_int(quarry_at(values, i)));
  return sum;
}

static quarry_step number(uint64_t value) { return quarry_done(quarry_int(value)); }
static quarry_step fold(quarry_value values) { return number(folded(values)); }
static quarry_step leaf(const Part *part) { return number(after_work(part, part->seed)); }

static quarry_step tree(const Part *part) {
  if (part->size == 1) return leaf(part);
  int left = 1 + part->seed % (part->size - 1);
  quarry_spawn(tree, (Part[]){child(part, 0, left)});
  quarry_spawn(tree, (Part[]){child(part, 1, part->size - left)});
  return quarry_then(quarry_all(), fold);
}

static quarry_step chain(const Part *part);

static quarry_step next_round(quarry_value values, const Part *part) {
  return quarry_forward(chain, &(Part){folded(values), part->size - 1, 0, part->ms});
}

static quarry_step chain(const Part *part) {
  if (part->size == 0) return number(part->seed);
  spawn(leaf, part, 3, 1);
  return quarry_then_with(quarry_all(), next_round, &*part);
}

static quarry_step negate(quarry_value wins) {
  return quarry_done(quarry_bool(!quarry_as_bool(wins)));
}

static quarry_step loses(const Part *part) {
  if (part->size == 0) return quarry_done(quarry_bool(after_work(part, part->seed) % 3 == 0));
  spawn(loses, part, 3, part->size - 1);
  return quarry_then(quarry_any(), negate);
}

static quarry_step score(quarry_value lost) { return number(!quarry_as_bool(lost)); }
static quarry_step game(const Part *part) { return quarry_then(loses(part), score); }

static quarry_step candidate(const Part *part) {
  uint64_t value = after_work(part, part->seed);
  if (value % (3 * part->size) == 1) {
    char message[20];
    sprintf(message, "at %d", part->index);
    quarry_fail(message);
  }
  return value % part->size ? quarry_done(quarry_none()) : number(value);
}

static quarry_step or_minus_one(quarry_value found) {
  return quarry_is_none(found) ? number(-1) : quarry_done(found);
}

static quarry_step stripe(const Part *part) {
  size_t size = quarry_input_size("data.bin");
  unsigned char *data = malloc(size);
  quarry_input_read("data.bin", 0, data, size);
  uint64_t sum = 0;
  for (size_t i = part->index; i < size; i += part->size) sum += data[i];
  return number(after_work(part, sum));
}

quarry_step quarry_main(int argc, char **argv) {
  const char *kind = argv[1];
  Part all = {atoll(argv[2]), atoi(argv[3]), 0, atoi(argv[4])};
  if (!strcmp(kind, "c-tree")) return tree(&all);
  if (!strcmp(kind, "c-chain")) return chain(&all);
  if (!strcmp(kind, "c-first")) {
    spawn(candidate, &all, 8 * all.size, all.size);
    return quarry_then(quarry_first(), or_minus_one);
  }
  if (!strcmp(kind, "c-game")) spawn(game, &all, all.size, 3);
  if (!strcmp(kind, "c-input")) spawn(stripe, &all, all.size, all.size);
  return quarry_then(quarry_all(), fold);
}
