// Preloaded into a peer. While the link $BAD_DISK exists, its text "ERRNO r|w PREFIX" has the
// reads or the writes of the files under that prefix fail. With ERRNO 0 they hang.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(int fd, char kind) {
  for (const char *order = getenv("BAD_DISK"); order; usleep(20000)) {
    char text[4200] = "", link[40], path[4096] = "", which;
    int error, at, before = errno;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    int hit = readlink(order, text, sizeof text - 1) > 0 &&
              sscanf(text, "%d %c %n", &error, &which, &at) == 2 && which == kind &&
              readlink(link, path, sizeof path - 1) > 0 &&
              !strncmp(path, text + at, strlen(text + at));
    errno = hit ? error : before;
    if (!hit || error) return hit;
  }
  return 0;
}

int fsync(int fd) { return fails(fd, 'w') ? -1 : syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return fails(fd, 'w') ? -1 : syscall(SYS_fdatasync, fd); }
ssize_t write(int fd, const void *from, size_t size) {
  return fails(fd, 'w') ? -1 : syscall(SYS_write, fd, from, size);
}
ssize_t pwrite64(int fd, const void *from, size_t size, off64_t at) {
  return fails(fd, 'w') ? -1 : syscall(SYS_pwrite64, fd, from, size, at);
}
ssize_t read(int fd, void *to, size_t size) {
  return fails(fd, 'r') ? -1 : syscall(SYS_read, fd, to, size);
}
ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
  return fails(fd, 'r') ? -1 : syscall(SYS_pread64, fd, to, size, at);
}
