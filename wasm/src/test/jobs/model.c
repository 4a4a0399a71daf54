// The first argument names what the job does, and the second is a number for it.
#include <assert.h>
#include <math.h>
#include <quarry.h>
#include <time.h>
#include <unistd.h>

static _Thread_local int table[100];
static int *volatile nowhere = (int *)-16;
static _Thread_local volatile double zero;

__attribute__((constructor)) static void fill(void) { table[7] = 1000; }

static quarry_step number(int64_t n) { return quarry_done(quarry_int(n)); }

static quarry_step sum(quarry_value values) {
  int64_t total = 0;
  for (size_t i = 0; i < quarry_length(values); i++) total += quarry_as_int(quarry_at(values, i));
  return number(total);
}

// It spoils its thread-local data and its heap, and grows its memory. No other task may see that.
static quarry_step soil(const int *i) {
  volatile char *heap = malloc(*i % 1000 ? 100 : 3 << 20);
  return number(table[7]++ + heap[50]++ + *i);
}

// The first changes a global and fails. The second puts it back only after its memory has grown.
static volatile int shared;
static quarry_step borrow(const int *i) {
  int found = shared;
  shared = 1;
  if (*i == 0) quarry_fail("borrowed");
  char *volatile heap = malloc(*i == 1 ? 3 << 20 : 1);
  shared = found;
  return quarry_done(quarry_bool(*i == 2 && !found && heap));
}

static quarry_step is_seven(const int *i) {
  if (*i == 3) quarry_fail("three");
  return quarry_done(quarry_bool(*i == 7));
}

static quarry_step past_forty(const int *i) {
  if (*i == 60) quarry_fail("sixty");
  return quarry_done(*i > 40 ? quarry_int(*i) : quarry_none());
}

static quarry_step count_down(const int *i) {
  return *i ? quarry_forward(count_down, &(int){*i - 1}) : quarry_done(quarry_text("lift-off"));
}

static quarry_step halves(const int *count) {
  double *all = malloc(8 * *count);
  for (int i = 0; i < *count; i++) all[i] = i / 2.0;
  return quarry_done(quarry_reals(all, *count));
}

static quarry_step pick(quarry_value arrays, const int *index) {
  return quarry_done(quarry_real(((double *)quarry_contents(quarry_at(arrays, 1)))[*index]));
}

static quarry_step kinds(const int *unused) {
  quarry_value list[] = {quarry_none(), quarry_bool(true), quarry_real(0.5), quarry_text("é字")};
  quarry_value fields[] = {quarry_text("z"), quarry_list(list, 4),
                           quarry_text("a"), quarry_ints((int64_t[]){1, INT64_MIN}, 2),
                           quarry_text("m"), quarry_bytes("AB", 2)};
  return quarry_done(quarry_object(fields, 3));
}

static quarry_step with_field(quarry_value object) {
  return quarry_done(quarry_list((quarry_value[]){object, quarry_at(quarry_field(object, "m"), 1)}, 2));
}

static quarry_step read_at(const int *offset) {
  char *name = quarry_contents(quarry_at(quarry_input_names(), 0)), text[4] = {0};
  quarry_input_read(name, quarry_input_size(name) - *offset, text, 3);
  return quarry_done(quarry_text(text));
}

__attribute__((noinline)) static unsigned nest(unsigned n) { return n ? nest(n - 1) * 3 ^ n : 0; }
__attribute__((noinline)) static int peek(void) { return nowhere[8]; }
__attribute__((noinline)) static int share(int n) { return 12 / n; }

__attribute__((noinline)) static int stack_up(int n) {
  volatile char buffer[5000];
  buffer[n % 5000] = n;
  return stack_up(n + 1) + buffer[0];
}

static quarry_step stray(const int *i) { return number(*i ? peek() : 0); }

static int64_t bits(double x) { return *(int64_t *)memcpy(&(int64_t){0}, &x, 8); }

// Hashes the bits of what arithmetic and the maths library make of ordinary and odd numbers.
static uint64_t floats(int rounds) {
  uint64_t hash = 1;
  double odd[] = {zero / zero, -(zero / zero), 1 / zero, -1 / zero, -zero, 5e-324, nan("7")};
  for (int i = 0; i < rounds; i++) {
    double x = i % 3 ? (int64_t)hash * 0x1p-60 : odd[i % 7], y = i % 5 ? i - 9.5 : odd[i / 7 % 7];
    double all[] = {x + y,  x * y,  x / y,     sqrt(x),     fmin(x, y),    (float)x * (float)y,
                    sin(x), log(x), pow(x, y), atan2(x, y), copysign(1, x - y), floor(x * y)};
    for (int k = 0; k < 12; k++) hash = (hash ^ bits(all[k])) * 0x9e3779b97f4a7c15u + (hash >> 29);
  }
  return hash;
}

static int by_first_byte(const void *a, const void *b) { return *(char *)a - *(char *)b; }

// Whether elements of a key and a serial number come out in the order of both, for every count.
static bool sorts(int size) {
  srand(size);
  for (int count = 0; count < 100; count++) {
    char *all = calloc(count + 1, size);
    for (int i = 0; i < count; i++) all[i * size] = rand() % 9, all[i * size + size - 1] = i;
    qsort(all, count, size, by_first_byte);
    for (int i = 1; i < count; i++)
      if (memcmp(all + (i - 1) * size, all + i * size, size) >= 0) return false;
  }
  return true;
}

quarry_step quarry_main(int argc, char **argv) {
  int n = argc > 2 ? atoi(argv[2]) : 0;
#define IS(name) !strcmp(argv[1], name)
#define SPAWN(task) for (int i = 0; i < n; i++) quarry_spawn(task, &i)
  if (IS("all")) { SPAWN(soil); return quarry_then(quarry_all(), sum); }
  if (IS("any")) { SPAWN(is_seven); return quarry_any(); }
  if (IS("borrow")) { SPAWN(borrow); return quarry_any(); }
  if (IS("first")) { SPAWN(past_forty); return quarry_first(); }
  if (IS("stray")) { SPAWN(stray); return quarry_all(); }
  if (IS("unjoined")) { SPAWN(soil); return number(0); }
  if (IS("mistyped")) { SPAWN(is_seven); return quarry_then(quarry_all(), sum); }
  if (IS("large")) {
    quarry_spawn(halves, &n);
    quarry_spawn(halves, &n);
    return quarry_then_with(quarry_all(), pick, &(int){n - 1});
  }
  if (IS("forward")) return quarry_forward(count_down, &n);
  if (IS("kinds")) return quarry_then(quarry_forward(kinds, &n), with_field);
  if (IS("input")) return quarry_forward(read_at, &n);
  if (IS("print")) return number(printf("%d is\n%.1f", n, 1.0 * n));
  if (IS("floats")) return number(floats(n));
  if (IS("sort")) return number(sorts(3) + sorts(4) + sorts(8) + sorts(24));
  if (IS("nest")) return number(nest(n));
  if (IS("stack")) return number(stack_up(0));
  if (IS("divide")) return number(share(n));
  if (IS("clock")) return number(time(NULL));
  if (IS("random")) return number(getentropy(&n, sizeof n));
  if (IS("file")) return number(!fopen("data.txt", "r"));
  if (IS("stdin")) return number(getchar());
  if (IS("exit")) exit(n);
  if (IS("handle")) return quarry_done((quarry_value)n);
  if (IS("overread")) return quarry_done(quarry_reals(NULL, n));
  if (IS("spin")) for (;;) zero++;
  if (IS("hoard")) for (;;) quarry_bytes(NULL, 1 << 20);
  if (IS("grow")) return number((int)__builtin_wasm_memory_grow(0, n) < 0);
  assert(!"the first argument is known");
}
