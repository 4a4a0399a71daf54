// What a job's checks need while it runs. The build appends check_site and quarry_places_.
// This compiles as C and as C++.
#pragma clang diagnostic ignored "-Weverything"
#define _BSD_SOURCE 1
#include <quarry.h>

#include "quarry-failures.h"

// The linker lays out the stack, then constants and data from the first of these, and then the heap.
extern char __global_base, __heap_base;

#ifdef __cplusplus
extern "C" {
#endif

// The job sets it before each call that may fail here.
int quarry_place_;
extern const char *const quarry_places_[];

// Fails each task that leaves that memory changed.
QUARRY_IMPORT(freeze) void quarry_freeze_(const void *from, uintptr_t to);
QUARRY_IMPORT(is_frozen) bool quarry_is_frozen_(uintptr_t address);

// What a task allocates lies above this address, and what constructors allocated lies below.
static uintptr_t quarry_heap_ = UINTPTR_MAX;

// The generators that may be drawn from: all while constructors run, and none as a task begins.
static unsigned quarry_seeded_ = ~0u;
enum { RAND_ = 1, RANDOM_ = 2, RAND48_ = 4, ENGINE_ = 8 };

// Takes every gap that the other constructors left. It runs last, as this file is linked last.
__attribute__((constructor)) static void seal_heap(void) {
  quarry_seeded_ = quarry_place_ = 0;
  uintptr_t end = __builtin_wasm_memory_size(0) << 16;
  volatile uintptr_t block;
  for (size_t size = 4096; size; size /= 8) {
    do {
      block = (uintptr_t)malloc(size);
      // The program has an allocator of its own, which must not be emptied.
      if (block < (uintptr_t)&__heap_base) return;
    } while (block < end);
  }
  quarry_freeze_(&__heap_base, quarry_heap_ = block);
}

// No task's thread ever ends, so the destructor of a thread_local never runs.
int __cxa_thread_atexit(void (*destructor)(void *), void *object, void *module) { return 0; }

// ---- Pointers in states and values, behind which the next task must find the same.

typedef struct {
  const char *site, *function, *bytes;
  size_t size;
} Copy;

static uintptr_t address_at(Copy copy, size_t offset) {
  uintptr_t address = 0;
  if (offset + sizeof address <= copy.size) memcpy(&address, copy.bytes + offset, sizeof address);
  return address;
}

static void refuse(const char *site, const char *field, const char *fault) {
  fail_at(strndup(site, strrchr(site, '#') - site), ": ", field, fault,
          ", which no other task can see. Copy the contents instead, or make it NULL", "");
}

__attribute__((noinline)) static void check_address(Copy copy, uintptr_t address, const char *field) {
  if (address >> 16 >= __builtin_wasm_memory_size(0)) return;
  if (address >= (uintptr_t)__builtin_frame_address(0) && address < (uintptr_t)&__global_base)
    refuse(copy.site, field, " points into this task's stack");
  if (address > quarry_heap_)
    refuse(copy.site, field, " points into this task's heap (malloc, new or argv)");
  if (address >= (uintptr_t)&__global_base && address < (uintptr_t)&__heap_base &&
      !quarry_is_frozen_(address))
    refuse(copy.site, field, " points into thread_local data or a library's");
}

static void check_pointer(Copy copy, size_t offset, const char *field) {
  check_address(copy, address_at(copy, offset), field);
}

static void check_handle(Copy copy, size_t offset, const char *field) {
  if (address_at(copy, offset)) refuse(copy.site, field, " is a handle of this task");
}

// For an object that has an address where its type has no pointer. Any address fits in 32 bits.
static void check_all(Copy copy) {
  uint32_t word;
  for (size_t offset = 0; offset + sizeof word <= copy.size; offset += sizeof word) {
    memcpy(&word, copy.bytes + offset, sizeof word);
    check_address(copy, word, "an address that was cast to another type");
  }
}

// ---- Random numbers, which without a seed would be the same in every task.

static void need_seed(unsigned generator, const char *name, const char *seeder) {
  if (!(quarry_seeded_ & generator))
    fail_at(quarry_places_[quarry_place_], name, " would give every task the same numbers. Call ",
            seeder, " in this task first, with a seed from its state", "");
}

#define WRAP_(type, name, parameters, body) \
  type __real_##name parameters; \
  type __wrap_##name parameters { return body; }
#define SEEDS_(generator, type, name, parameters, args) \
  WRAP_(type, name, parameters, (quarry_seeded_ |= generator, __real_##name args))
#define DRAWS_(generator, type, name, seeder) \
  WRAP_(type, name, (void), (need_seed(generator, #name, seeder), __real_##name()))

SEEDS_(RAND_, void, srand, (unsigned seed), (seed))
SEEDS_(RANDOM_, void, srandom, (unsigned seed), (seed))
SEEDS_(RANDOM_, char *, initstate, (unsigned seed, char *state, size_t size), (seed, state, size))
SEEDS_(RAND48_, void, srand48, (long seed), (seed))
SEEDS_(RAND48_, unsigned short *, seed48, (unsigned short *seed), (seed))
SEEDS_(RAND48_, void, lcong48, (unsigned short *seed), (seed))
DRAWS_(RAND_, int, rand, "srand")
DRAWS_(RANDOM_, long, random, "srandom")
DRAWS_(RAND48_, double, drand48, "srand48")
DRAWS_(RAND48_, long, lrand48, "srand48")
DRAWS_(RAND48_, long, mrand48, "srand48")

// The generator of std::random_shuffle, which has no seed.
void __wrap__ZNSt3__28__rs_getEv(void *generator) {
  fail_at(quarry_places_[quarry_place_], "random_shuffle would give every task the same order. "
          "Call std::shuffle, with an engine that has a seed from the task's state", "");
}

// The engines among the globals that this task has seeded.
static const char **quarry_engines_;
static size_t quarry_engine_count_;

// A local engine starts anew in a sequential program too.
static bool lacks_seed(const char *engine) {
  if (engine < &__global_base || engine >= &__heap_base || quarry_seeded_ & ENGINE_) return false;
  for (size_t i = quarry_engine_count_; i--;)
    if (quarry_engines_[i] == engine) return false;
  return true;
}

void quarry_seeds_engine_(const char *engine) {
  if (!lacks_seed(engine)) return;
  quarry_engines_ = (const char **)realloc(quarry_engines_, ++quarry_engine_count_ * sizeof engine);
  quarry_engines_[quarry_engine_count_ - 1] = engine;
}

void quarry_draws_from_(const char *engine) {
  if (lacks_seed(engine)) need_seed(ENGINE_, "a global or thread_local engine", "its seed()");
}

#ifdef __cplusplus
}
#endif

static void check_site(Copy copy);

quarry_value quarry_checked_bytes_(const char *site, const char *function, const void *bytes,
                                   size_t size) {
  Copy copy = {site, function, (const char *)bytes, size};
  // The type may be that of only the first member of the task's own state.
  if (bytes == quarry_own_.start && quarry_own_.passed_on && size % quarry_own_.passed_on)
    copy.size = quarry_own_.passed_on;
  check_site(copy);
  return (quarry_bytes)(bytes, size);
}

