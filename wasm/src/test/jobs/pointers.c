// The argument names what a state or a value points to.
#include <quarry.h>

typedef const char *Text;
typedef struct __attribute__((packed)) {
  char flag : 1;
  Text text;
  struct { int n; Text names[2][3]; } rows[4];
  union { Text unused; uintptr_t number; };
  uintptr_t plain;
  size_t (*measure)(Text);
  quarry_value handle;
} State;

static char *table;

// It leaves a gap below the table, which malloc would give to a task.
__attribute__((constructor)) static void fill(void) {
  void *volatile gap = malloc(500);
  table = strcpy(malloc(300000), "table");
  free(gap);
}

static quarry_step length(const State *it) { return quarry_done(quarry_int(it->measure(it->text))); }
static quarry_step bare(const Text *text) { return quarry_done(quarry_text(*text)); }
static quarry_step relay(const State *it) { return quarry_forward(length, it); }

quarry_step quarry_main(int argc, char **argv) {
  char local[] = "local", *heap = strdup("heap");
  State state = {.text = "literal", .measure = strlen};
#define IS(name) !strcmp(argv[1], name)
  if (IS("table")) state.text = table, state.rows[0].names[0][0] = table + 300000;
  if (IS("numbers")) state.number = 7, state.rows[0].n = (int)(uintptr_t)heap;
  if (IS("sentinels")) state.rows[0].names[0][0] = (Text)-1, state.rows[0].names[0][1] = (Text)42;
  if (IS("heap")) state.text = heap;
  if (IS("grown")) state.text = strcpy(malloc(5 << 20) + (4 << 20), "grown");
  if (IS("argv")) state.text = argv[1];
  if (IS("stack")) state.text = local;
  if (IS("nested")) state.rows[3].names[1][2] = heap;
  if (IS("handle")) state.handle = quarry_int(1);
  if (IS("bare")) return quarry_forward(bare, &(Text){local});
  if (IS("value")) return quarry_done(quarry_bytes(&(State){0, heap}, sizeof state));
  if (IS("part")) return quarry_done(quarry_int(quarry_length(quarry_bytes(&(State){0, heap}, 1))));
  return quarry_forward(relay, &state);
}
