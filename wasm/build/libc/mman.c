// A mapping is a private copy in the heap. One that would have to be more fails the job.
#define _WASI_EMULATED_MMAN
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE_BYTES = 4096 };

typedef struct Mapping {
  struct Mapping *next;
  char *start;
  size_t size;
} Mapping;

static Mapping *mappings;

static size_t in_pages(size_t length) { return (length + PAGE_BYTES - 1) & -PAGE_BYTES; }

void *mmap(void *wish, size_t length, int protection, int flags, int descriptor, off_t offset) {
  int is_file = !(flags & MAP_ANON);
  if (flags & MAP_FIXED) quarry_refuse_("a program cannot map memory at a fixed address");
  if (is_file && flags & MAP_SHARED && protection & PROT_WRITE)
    quarry_refuse_("a program cannot write a file through mmap: use write, or MAP_PRIVATE if it only reads");
  size_t size = in_pages(length);
  if (!size || offset % PAGE_BYTES || !(flags & (MAP_SHARED | MAP_PRIVATE))) {
    errno = EINVAL;
    return MAP_FAILED;
  }
  char *start = aligned_alloc(PAGE_BYTES, size);
  if (!start) return MAP_FAILED;
  size_t filled = 0;
  for (ssize_t count = is_file; count && filled < size; filled += count) {
    if ((count = pread(descriptor, start + filled, size - filled, offset + filled)) < 0) {
      free(start);
      return MAP_FAILED;
    }
  }
  memset(start + filled, 0, size - filled);
  Mapping *mapping = malloc(sizeof *mapping);
  *mapping = (Mapping){mappings, start, size};
  mappings = mapping;
  return start;
}

// A mapping of which only a part is given back keeps its memory.
int munmap(void *start, size_t length) {
  for (Mapping **link = &mappings, *it; (it = *link); link = &it->next) {
    if (it->start == start && it->size <= in_pages(length)) {
      *link = it->next;
      free(start);
      free(it);
      break;
    }
  }
  return 0;
}
