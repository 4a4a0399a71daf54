// Preloaded by DiskFaults: fails the calls of the C library on the files under one folder.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// In the order of DiskFaults.Spell.
enum { ONCE, FOR_A_FEW_CALLS, FOR_GOOD, FOR_GOOD_ON_THAT_CALL };
enum { FEW = 4, SHORT_READ = 0, HANG = -1, BAD_SECTOR = -2, ZEROS = -3, PAGE_BYTES = 4096, EVERY_PAGE = -1 };

static char folder[4096];
static atomic_int armed, calls, first, spell, error;
static const char *_Atomic first_name;
static _Atomic ino_t bad_file;

static ino_t inode_of(int fd, const char *path) {
  struct stat status = {0};
  syscall(SYS_newfstatat, fd, path, &status, AT_EMPTY_PATH);
  return status.st_ino;
}

void faults_arm(const char *under, int call, int how, int code) {
  snprintf(folder, sizeof folder, "%s", under);
  calls = 0, first = call, spell = how, error = code, first_name = "";
  bad_file = inode_of(AT_FDCWD, under);
  armed = 1;
}

// Gives the number of calls that could have failed.
int faults_disarm(void) {
  armed = 0;
  return calls;
}

static int is_ours(const char *path) { return armed && !strncmp(path, folder, strlen(folder)); }

static int is_our_fd(int fd) {
  char link[40], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return armed && readlink(link, path, sizeof path - 1) > 0 && is_ours(path);
}

// The fault's "folder" is then a file, and its "call" the number of a page.
static int meets_bad_sector(int fd, long bytes, long at) {
  if (!armed || error > BAD_SECTOR || inode_of(fd, "") != bad_file ||
      (first != EVERY_PAGE && (at / PAGE_BYTES > first || (at + bytes - 1) / PAGE_BYTES < first)))
    return 0;
  errno = EIO;
  return 1;
}

static int fails(const char *name, int by_path) {
  if (error <= BAD_SECTOR) return 0;
  // A folder that is gone leaves open files as they are.
  if ((error == ENOENT && !by_path) || (error == SHORT_READ && strcmp(name, "read") && strcmp(name, "pread64")))
    return 0;
  int since = calls++ - first;
  if (since == 0) first_name = name;
  int hit = since == 0 || (since > 0 && (spell == FOR_GOOD || (spell == FOR_A_FEW_CALLS && since < FEW) ||
                                         (spell == FOR_GOOD_ON_THAT_CALL && !strcmp(name, first_name))));
  if (hit && error == HANG) {
    while (armed) poll(NULL, 0, 1);
    return 0;
  }
  if (hit) errno = error;
  return hit;
}

#define REAL(name) \
  static long (*real)(); \
  if (!real) real = (long (*)()) dlsym(RTLD_NEXT, #name)
#define FAILED (error == SHORT_READ ? 0 : -1)
// Every argument travels in a register, so one shape fits all. The label keeps headers out of it.
#define WRAP(name, ours, by_path, failed) \
  long wrapped_##name(long a, long b, long c, long d, long e) __asm__(#name); \
  long wrapped_##name(long a, long b, long c, long d, long e) { \
    REAL(name); \
    if (!strcmp(#name, "pread64") && meets_bad_sector(a, c, d)) \
      return error == ZEROS ? (memset((void *) b, 0, c), c) : -1; \
    if (!strcmp(#name, "read") && error == ZEROS && spell == FOR_GOOD && meets_bad_sector(a, c, lseek(a, 0, SEEK_CUR))) \
      return d = real(a, b, c), memset((void *) b, 0, c), d; \
    return (ours) && fails(#name, by_path) ? failed : real(a, b, c, d, e); \
  }
#define WRAP_SLEEP(name) \
  long wrapped_##name(long a, long b) __asm__(#name); \
  long wrapped_##name(long a, long b) { \
    REAL(name); \
    return armed ? 0 : real(a, b); \
  }
#define BY_PATH(name, path) WRAP(name, path && is_ours((char *) path), 1, -1)
#define BY_FD(name, fd) WRAP(name, is_our_fd(fd), 0, FAILED)

BY_PATH(open64, a) BY_PATH(access, a) BY_PATH(unlink, a) BY_PATH(rename, a) BY_PATH(mkdir, a)
BY_PATH(stat64, a) BY_PATH(lstat64, a) BY_PATH(__xstat64, b) BY_PATH(__lxstat64, b)
BY_PATH(statvfs64, a) BY_PATH(utimensat, b) BY_PATH(chmod, a)
BY_FD(read, a) BY_FD(pread64, a) BY_FD(write, a) BY_FD(pwrite64, a) BY_FD(ftruncate64, a)
BY_FD(fstat64, a) BY_FD(__fxstat64, b) BY_FD(fcntl, a) BY_FD(futimens, a)
WRAP(statx, b && (*(char *) b ? is_ours((char *) b) : is_our_fd(a)), *(char *) b, -1)
WRAP(opendir, is_ours((char *) a), 1, 0)
WRAP(readdir64, armed && is_our_fd(dirfd((DIR *) a)), 0, 0)

// No power is cut here, and real syncs would take most of the time.
int fsync(int fd) { return is_our_fd(fd) && fails("fsync", 0) ? -1 : 0; }
int fdatasync(int fd) { return fsync(fd); }

// SQLite takes a lock that fails for one that is held, and would sleep for seconds in each case.
WRAP_SLEEP(usleep) WRAP_SLEEP(nanosleep)
