// Fails a task that copies a pointer to its own stack or heap into a state or a value.
// PointerChecks.java appends check_site. This compiles as C and as C++.
#pragma clang diagnostic ignored "-Weverything"
#include <quarry.h>

// The linker lays out the stack, then static data from the first of these, then the heap.
extern char __global_base, __heap_base;

// What a task allocates lies above this address, and what constructors allocated lies below.
static uintptr_t task_heap = UINTPTR_MAX;

// Takes every gap that the other constructors left. It runs last, as this file is linked last.
__attribute__((constructor)) static void seal_heap(void) {
  uintptr_t end = __builtin_wasm_memory_size(0) << 16;
  volatile uintptr_t block;
  for (size_t size = 4096; size; size /= 8) {
    do {
      block = (uintptr_t)malloc(size);
      // The program has an allocator of its own, which must not be emptied.
      if (block < (uintptr_t)&__heap_base) return;
    } while (block < end);
  }
  task_heap = block;
}

typedef struct {
  const char *site, *bytes;
  size_t size;
} Copy;

static uintptr_t address_at(Copy copy, size_t offset) {
  uintptr_t address = 0;
  if (offset + sizeof address <= copy.size) memcpy(&address, copy.bytes + offset, sizeof address);
  return address;
}

static void refuse(Copy copy, const char *field, const char *fault) {
  const char *parts[] = {": ", field, fault,
                         ", which no other task can see. Copy the contents instead, or make it NULL"};
  char *message = (char *)quarry_allocate_(strlen(copy.site) + strlen(field) + 200);
  *strrchr(strcpy(message, copy.site), '#') = 0;
  for (int i = 0; i < 4; i++) strcat(message, parts[i]);
  quarry_fail(message);
}

__attribute__((noinline)) static void check_pointer(Copy copy, size_t offset, const char *field) {
  uintptr_t address = address_at(copy, offset);
  if (address >= (uintptr_t)__builtin_frame_address(0) && address < (uintptr_t)&__global_base)
    refuse(copy, field, " points into this task's stack");
  if (address > task_heap && address >> 16 < __builtin_wasm_memory_size(0))
    refuse(copy, field, " points into this task's heap (malloc, new or argv)");
}

static void check_handle(Copy copy, size_t offset, const char *field) {
  if (address_at(copy, offset)) refuse(copy, field, " is a handle of this task");
}

static void check_site(Copy copy);

quarry_value quarry_checked_bytes_(const char *site, const void *bytes, size_t size) {
  Copy copy = {site, (const char *)bytes, size};
  check_site(copy);
  return (quarry_bytes)(bytes, size);
}
