// All that a job in C or C++ needs of Quarry Commons. docs/c-and-rust.md is its manual.
//
// A task is a function and a copy of one struct. It starts from the memory that the program's
// constructors left, and must leave the globals so. The struct may point to those and to constants,
// but not to what a task allocated.
#ifndef QUARRY_H
#define QUARRY_H

#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#ifdef __cplusplus
extern "C" {
#endif

#define QUARRY_IMPORT(name) __attribute__((import_module("quarry"), import_name(#name)))
#define QUARRY_EXPORT(name) __attribute__((weak, export_name(#name)))

// Both are handles, which hold only within the task that got them, or in all tasks if a
// constructor did. Neither needs freeing.
typedef struct quarry_value_ *quarry_value;
typedef struct quarry_step_ *quarry_step;

// You write this, the root task. argv[1] is the first argument after `--`.
quarry_step quarry_main(int argc, char **argv);

// ---- Making values. Each copies what it is given, and prints as JSON.

QUARRY_IMPORT(none) quarry_value quarry_none(void);
QUARRY_IMPORT(bool) quarry_value quarry_bool(bool truth);
QUARRY_IMPORT(int) quarry_value quarry_int(int64_t number);
QUARRY_IMPORT(real) quarry_value quarry_real(double number);
// Text that is not UTF-8 fails the task.
QUARRY_IMPORT(text) quarry_value quarry_utf8(const char *text, size_t size);
QUARRY_IMPORT(bytes) quarry_value quarry_bytes(const void *bytes, size_t size);
QUARRY_IMPORT(ints) quarry_value quarry_ints(const int64_t *numbers, size_t count);
QUARRY_IMPORT(reals) quarry_value quarry_reals(const double *numbers, size_t count);
QUARRY_IMPORT(list) quarry_value quarry_list(const quarry_value *values, size_t count);
// `pairs` holds a text and a value for each field.
QUARRY_IMPORT(object) quarry_value quarry_object(const quarry_value *pairs, size_t fields);

static inline quarry_value quarry_text(const char *text) { return quarry_utf8(text, strlen(text)); }

// ---- Reading values. One of another kind fails the task.

QUARRY_IMPORT(is_none) bool quarry_is_none(quarry_value value);
QUARRY_IMPORT(is_list) bool quarry_is_list(quarry_value value);
QUARRY_IMPORT(as_bool) bool quarry_as_bool(quarry_value value);
QUARRY_IMPORT(as_int) int64_t quarry_as_int(quarry_value value);
QUARRY_IMPORT(as_real) double quarry_as_real(quarry_value value);
// These two take a list or an array.
QUARRY_IMPORT(length) size_t quarry_length(quarry_value list);
QUARRY_IMPORT(at) quarry_value quarry_at(quarry_value list, size_t index);
// Gives the size in bytes of a text or an array, and copies it if it fits in `room`.
QUARRY_IMPORT(copy) size_t quarry_copy(quarry_value value, void *to, size_t room);

// None if the object lacks the field.
QUARRY_IMPORT(field) quarry_value quarry_field_(quarry_value object, quarry_value name);
#define quarry_field(object, name) quarry_field_(object, quarry_text(name))

// ---- Steps. A task returns one.

QUARRY_IMPORT(done) quarry_step quarry_done(quarry_value value);

// Ends the task at once, from any function.
QUARRY_IMPORT(fail) __attribute__((noreturn)) void quarry_fail_(quarry_value message);
#ifndef QUARRY_PROGRAM_
#define quarry_fail(message) quarry_fail_(quarry_text(message))
#endif

// quarry_spawn(task, &state) adds `quarry_step task(const State *)` to the next of these joins.
#define quarry_spawn(task, ...) quarry_spawn_(QUARRY_CALL_(task, (__VA_ARGS__), __VA_ARGS__))
// The list of the tasks' values, or the leftmost failure.
QUARRY_IMPORT(all) quarry_step quarry_all(void);
// True as soon as one task gives true. Otherwise a failure, or else false.
QUARRY_IMPORT(any) quarry_step quarry_any(void);
// The leftmost outcome other than none, or else none.
QUARRY_IMPORT(first) quarry_step quarry_first(void);

// quarry_forward(task, &state) is the value of that one task.
#define quarry_forward(task, ...) quarry_forward_(QUARRY_CALL_(task, (__VA_ARGS__), __VA_ARGS__))

// Runs `quarry_step next(quarry_value)`, as a task of its own, once the step has its value.
#define quarry_then(step, next) \
  quarry_then_(step, QUARRY_CHECKED_(next, ((quarry_value)0)), quarry_none())
// The same for `quarry_step next(quarry_value, const State *)`.
#define quarry_then_with(step, next, ...) \
  quarry_then_(step, QUARRY_CALL_(next, ((quarry_value)0, __VA_ARGS__), __VA_ARGS__))

// What those macros call. For a state of any size, give one of them quarry_bytes(state, size).
typedef void (*quarry_function)(void);
QUARRY_IMPORT(spawn) void quarry_spawn_(quarry_function task, quarry_value state);
QUARRY_IMPORT(forward) quarry_step quarry_forward_(quarry_function task, quarry_value state);
QUARRY_IMPORT(then) quarry_step quarry_then_(quarry_step, quarry_function next, quarry_value state);

// ---- The files that were given with --input.

QUARRY_IMPORT(input_names) quarry_value quarry_input_names(void);
QUARRY_IMPORT(input_size) int64_t quarry_input_size_(quarry_value name);
QUARRY_IMPORT(input_read) void quarry_input_read_(quarry_value, int64_t, void *, size_t);
#define quarry_input_size(name) quarry_input_size_(quarry_text(name))
#define quarry_input_read(name, offset, to, size) \
  quarry_input_read_(quarry_text(name), offset, to, size)

static inline void *quarry_allocate_(size_t size) {
  void *block = malloc(size);
  if (!block) quarry_fail("a task has at most 1 GiB of memory");
  return block;
}

// The contents of a text or an array, in memory from malloc, with a zero byte after them.
static inline void *quarry_contents(quarry_value value) {
  size_t size = quarry_copy(value, NULL, 0);
  char *contents = (char *)quarry_allocate_(size + 1);
  contents[quarry_copy(value, contents, size)] = 0;
  return contents;
}

// ---- qsort, as a stable merge sort. The C library's own takes four times as long as glibc's.

static inline void quarry_sort_(char *all, char *spare, size_t count, size_t size,
                                int (*compare)(const void *, const void *)) {
  char *left = all, *middle = all + count / 2 * size, *right = middle, *end = all + count * size;
  if (count > 3) quarry_sort_(left, spare, count / 2, size, compare);
  if (count > 2) quarry_sort_(right, spare, count - count / 2, size, compare);
  char *to = spare;
  for (; left < middle && right < end; to += size) {
    bool takes_left = compare(left, right) <= 0;
    char *from = takes_left ? left : right;
    if (size == 4) memcpy(to, from, 4);
    else if (size == 8) memcpy(to, from, 8);
    else memcpy(to, from, size);
    if (takes_left) left += size;
    else right += size;
  }
  memmove(all + (to - spare), left, middle - left);
  memcpy(all, spare, to - spare);
}

__attribute__((weak)) void qsort(void *all, size_t count, size_t size,
                                 int (*compare)(const void *, const void *)) {
  char *spare = (char *)quarry_allocate_(count * size + 1);
  quarry_sort_((char *)all, spare, count, size, compare);
  free(spare);
}

// ---- The rest is how a worker enters the program.

// Does not compile for a struct that ends in an open array, which sizeof leaves out.
#define QUARRY_CLOSED_(type) \
  _Pragma("clang diagnostic push") \
  _Pragma("clang diagnostic error \"-Wgnu-variable-sized-type-not-at-end\"") \
  type give_this_state_its_size_with_quarry_bytes; \
  char unused; \
  _Pragma("clang diagnostic pop")

#ifdef __cplusplus
extern "C++" {
template <typename Pointee, typename Given> struct quarry_state_ { typedef Pointee type; };
template <typename Pointee, typename Element, size_t count>
struct quarry_state_<Pointee, Element[count]> { typedef Element type[count]; };

template <typename Pointee, typename Given> size_t quarry_size_() {
  static_assert(__is_trivially_copyable(Pointee), "a task's state is copied byte by byte");
  struct Closed { QUARRY_CLOSED_(Pointee) Closed(); };
  return sizeof(typename quarry_state_<Pointee, Given>::type);
}

// Where the base class that a task takes lies within its state.
template <typename Taken, typename State>
size_t quarry_offset_(quarry_step (*)(Taken *), State *state) {
  return (uintptr_t)(Taken *)state - (uintptr_t)state;
}
template <typename Taken, typename State>
size_t quarry_offset_(quarry_step (*)(quarry_value, Taken *), State *state) {
  return quarry_offset_((quarry_step(*)(Taken *))0, state);
}
}
// The compiler refuses that sizeof for an array parameter, which is only a pointer.
#define QUARRY_SIZE_(state) ((void)sizeof(state), quarry_size_<__typeof__(*state), __typeof__(state)>())
#define QUARRY_IS_ARRAY_(state) __is_array(__typeof__(state))
// Any address shows a base's offset, and this one does not evaluate the state again.
#define QUARRY_OFFSET_(function, state) quarry_offset_(function, (__typeof__(*state) *)4096)
#else
// The size of a variable-length array would evaluate the state again.
#define QUARRY_SIZE_(state) \
  (__extension__({ \
     _Static_assert(__builtin_constant_p(sizeof(state)), "a state must have a fixed size"); \
     typedef __typeof__(*state) quarry_type_; \
     (void)sizeof(struct { QUARRY_CLOSED_(quarry_type_) }); \
   }), \
   QUARRY_IS_ARRAY_(state) ? sizeof(state) : sizeof(*state))
#define QUARRY_IS_ARRAY_(state) !__builtin_types_compatible_p(__typeof__(state), __typeof__(&*state))
#define QUARRY_OFFSET_(function, state) 0
#endif

// The running task's state.
struct quarry_own_state_ {
  const void *start;
  size_t size;
  size_t passed_on;  // The size of the type as which it is being passed on, or 0.
  size_t tail;       // What follows the first element of the array that is being passed.
};
__attribute__((weak)) struct quarry_own_state_ quarry_own_ = {0, 0, 0, 0};

// A bare pointer may be an array's, of which only the first would be copied.
static inline void *quarry_sized_(const void *state, size_t size, bool is_array, size_t known_size,
                                  const char *source) {
  bool is_bare = !is_array && source[strspn(source, "( ")] != '&';
  quarry_own_.passed_on = is_bare && state == quarry_own_.start && size <= quarry_own_.size ? size : 0;
  const char *index = strrchr(source, '[');
  bool is_first = !is_bare && !is_array && index && !strstr(source, "&*") &&
                  !strncmp(index, "[0]", 3) && !index[3 + strspn(index + 3, ") ")];
  if (is_first && state == quarry_own_.start && size <= quarry_own_.size) quarry_own_.passed_on = size;
  quarry_own_.tail = is_first && known_size > size ? known_size - size : 0;
  bool is_open = is_bare || (is_first && !known_size);
  if (is_open && !quarry_own_.passed_on)
    quarry_fail("a state is a pointer to an unknown number of elements: put them in a struct, "
                "or write &*pointer if there is one");
  return (void *)state;
}

// Of the state that quarry_sized_ has just seen: clang evaluates arguments from the left.
static inline size_t quarry_extent_(size_t size) {
  return quarry_own_.passed_on ? quarry_own_.size : size + quarry_own_.tail;
}

// The whole state travels, since the task may cast its base class back.
static inline quarry_value quarry_at_offset_(quarry_value bytes, size_t offset) {
  if (!offset) return bytes;
  quarry_value both[] = {bytes, quarry_int(offset)};
  return quarry_list(both, 2);
}

#define QUARRY_CHECKED_(function, args) \
  ((void)sizeof((function)args == (quarry_step)0), (quarry_function)(function))
// The rest of a matrix, or else of the one array.
#define QUARRY_SIZED_(state) \
  ((__typeof__(*state) *)quarry_sized_(state, sizeof(*state), QUARRY_IS_ARRAY_(state), \
                                       strstr(#state, "][0]") ? __builtin_object_size(state, 2) \
                                                              : __builtin_object_size(state, 3), \
                                       #state))
#define QUARRY_CALL_(function, args, ...) \
  QUARRY_CHECKED_(function, args), \
      quarry_at_offset_(quarry_bytes(QUARRY_SIZED_((__VA_ARGS__)), \
                                     quarry_extent_((QUARRY_SIZE_((__VA_ARGS__))))), \
                        QUARRY_OFFSET_(function, (__VA_ARGS__)))

// Quarry's build reads the type that each quarry_bytes copies from that static. It links code that
// fails a task whose pointers no other task could follow.
quarry_value quarry_checked_bytes_(const char *site, const char *function, const void *bytes,
                                   size_t size);
#define QUARRY_QUOTE_(text) #text
#define QUARRY_SITE_(line, count) __FILE_NAME__ ":" QUARRY_QUOTE_(line) "#" QUARRY_QUOTE_(count)
#define QUARRY_BYTES_AT_(site, ...) \
  quarry_checked_bytes_(__extension__({ \
    __attribute__((unused, section("quarry:" site))) \
    static __typeof__(__builtin_choose_expr(1, __VA_ARGS__)) *quarry_argument_ = \
        (__typeof__(quarry_argument_))__PRETTY_FUNCTION__; \
    site; \
  }), __PRETTY_FUNCTION__, __VA_ARGS__)
#ifdef QUARRY_WITH_CHECKS_
#define quarry_bytes(...) QUARRY_BYTES_AT_(QUARRY_SITE_(__LINE__, __COUNTER__), __VA_ARGS__)
#endif

static inline quarry_step quarry_end_(quarry_step step) {
  fflush(NULL);
  return step;
}

static inline void *quarry_state_of_(quarry_value state) {
  if (quarry_is_list(state))
    return (char *)quarry_state_of_(quarry_at(state, 0)) + quarry_as_int(quarry_at(state, 1));
  // A type's alignment divides its size.
  size_t size = quarry_copy(state, NULL, 0), alignment = (size | 4096) & -(size | 4096);
  char *own = (char *)quarry_allocate_(size + alignment);
  own += -(uintptr_t)own & (alignment - 1);
  own[quarry_copy(state, own, size)] = 0;
  quarry_own_.start = own, quarry_own_.size = size;
  return own;
}

// The build links the rest of this file into a program with a main too.
#ifndef QUARRY_PROGRAM_
QUARRY_EXPORT(quarry_start) quarry_step quarry_start(quarry_value args) {
  int argc = 1 + (int)quarry_length(args);
  char **argv = (char **)calloc(argc + 1, sizeof *argv);
  argv[0] = (char *)"job";
  for (int i = 1; i < argc; i++) argv[i] = (char *)quarry_contents(quarry_at(args, i - 1));
  return quarry_end_(quarry_main(argc, argv));
}

QUARRY_EXPORT(quarry_run)
quarry_step quarry_run(quarry_function function, quarry_value state, quarry_value input) {
  void *own = quarry_is_none(state) ? NULL : quarry_state_of_(state);
  quarry_step step = !input ? ((quarry_step(*)(void *))function)(own)
                     : own  ? ((quarry_step(*)(quarry_value, void *))function)(input, own)
                            : ((quarry_step(*)(quarry_value))function)(input);
  return quarry_end_(step);
}
#endif

#ifdef __cplusplus
}
#endif
#endif
