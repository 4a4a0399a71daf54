// Fails a task that copies a pointer into a state or a value, unless the next task will find the
// same behind it. PointerChecks.java appends check_site and check_globals.
// This compiles as C and as C++.
#pragma clang diagnostic ignored "-Weverything"
#include <quarry.h>

// The linker lays out the stack, then constants from the first of these, then data, then data that
// starts as zeros, and then the heap.
extern char __global_base, __heap_base;

// The job's own data and zeros lie between these pairs, as its files are linked between two of ours.
extern char quarry_first_data_, quarry_first_zero_;
char quarry_last_data_ = 1, quarry_last_zero_ = 0;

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
  const char *site, *function, *bytes;
  size_t size;
} Copy;

// The first pointer to changeable memory that this task has copied.
static const char *lent_site, *lent_field;

static uintptr_t address_at(Copy copy, size_t offset) {
  uintptr_t address = 0;
  if (offset + sizeof address <= copy.size) memcpy(&address, copy.bytes + offset, sizeof address);
  return address;
}

static void refuse(const char *site, const char *field, const char *fault) {
  const char *parts[] = {": ", field, fault,
                         ", which no other task can see. Copy the contents instead, or make it NULL"};
  char *message = (char *)quarry_allocate_(strlen(site) + strlen(field) + 250);
  *strrchr(strcpy(message, site), '#') = 0;
  for (int i = 0; i < 4; i++) strcat(message, parts[i]);
  quarry_fail(message);
}

__attribute__((noinline)) static void check_pointer(Copy copy, size_t offset, const char *field) {
  uintptr_t address = address_at(copy, offset);
  if (address >> 16 >= __builtin_wasm_memory_size(0)) return;
  if (address >= (uintptr_t)__builtin_frame_address(0) && address < (uintptr_t)&__global_base)
    refuse(copy.site, field, " points into this task's stack");
  if (address > task_heap)
    refuse(copy.site, field, " points into this task's heap (malloc, new or argv)");
  // Each task changes some of the libraries' data, so only the start of such an object is compared.
  if (((address > (uintptr_t)&quarry_last_data_ && address < (uintptr_t)&quarry_first_zero_) ||
       (address > (uintptr_t)&quarry_last_zero_ && address < (uintptr_t)&__heap_base)) &&
      quarry_has_changed_((char *)address, (char *)address + 32))
    refuse(copy.site, field, " points into what a library has written for this task");
  if (address >= (uintptr_t)&quarry_first_data_ && !lent_site)
    lent_site = copy.site, lent_field = field;
}

// Even a constant may hold a pointer to data that can change.
static void check_link(Copy copy, size_t offset, const char *field) {
  check_pointer(copy, offset, field);
  uintptr_t address = address_at(copy, offset);
  if (address >= (uintptr_t)&__global_base && address < (uintptr_t)&__heap_base && !lent_site)
    lent_site = copy.site, lent_field = field;
}

static void check_handle(Copy copy, size_t offset, const char *field) {
  if (address_at(copy, offset)) refuse(copy.site, field, " is a handle of this task");
}

// For an object that has an address where its type has no pointer.
static void check_all(Copy copy) {
  for (size_t offset = 0; offset < copy.size; offset += sizeof(void *))
    check_pointer(copy, offset, "an address that was cast to another type");
}

static bool has_heap_changed(void) {
  return task_heap != UINTPTR_MAX && quarry_has_changed_(&__heap_base, (char *)task_heap);
}

static bool has_any_changed(void) {
  return quarry_has_changed_(&quarry_first_data_, &quarry_last_data_) ||
         quarry_has_changed_(&quarry_first_zero_, &quarry_last_zero_) || has_heap_changed();
}

// Fails if the task has changed a global that another only reads.
static void check_globals(void);

// Nothing says how far a pointer reaches, or where the pointers behind it lead. So all must be as
// the constructors left it.
void quarry_check_lent_(void) {
  check_globals();
  if (lent_site && has_any_changed())
    refuse(lent_site, lent_field, " points into global data, and this task has made changes there");
}

static void check_site(Copy copy);

quarry_value quarry_checked_bytes_(const char *site, const char *function, const void *bytes,
                                   size_t size) {
  // The elements after &all[0] may not have been set yet.
  Copy copy = {site, function, (const char *)bytes, size - quarry_own_.tail};
  // The type may be that of only the first member of the task's own state.
  if (bytes == quarry_own_.start && quarry_own_.passed_on && size % quarry_own_.passed_on)
    copy.size = quarry_own_.passed_on;
  check_site(copy);
  return (quarry_bytes)(bytes, size);
}
