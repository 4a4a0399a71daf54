// Names, folders, listings and descriptors.
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "dice.h"

static const char *folders[] = {".", "d", "d/e", "a", "absent"};
static const char *names[] = {"a", "b", "d", "d/a", "d/e", "d/e/b", "./b", "d/../a", "a/", "d/", "d//b", "a/b",
                              "d/.", "a/.", "a/../b", "", "e\xcc\x81", "\xc3\xa9", "absent/a"};
static int open_files[] = {-1, -1, -1, -1};

static void say(const char *call, const char *name, long result) {
  static const int errors[] = {ENOENT, EEXIST, ENOTDIR, EISDIR, ENOTEMPTY, EBADF, EINVAL};
  int error = 0;
  while (result < 0 && error < COUNT(errors) && errors[error] != errno) error++;
  printf("%s %s: %ld, error %d\n", call, name, result, result < 0 ? error : -1);
}

static int is_folder(const char *name) {
  struct stat status;
  return !stat(name, &status) && S_ISDIR(status.st_mode);
}

// Quarry makes missing folders, as its manual says.
static int needs_a_folder(const char *name) {
  char parent[99];
  struct stat status;
  char *slash = strrchr(strcpy(parent, name), '/');
  if (!slash) return 0;
  *slash = 0;
  return stat(parent, &status) && errno == ENOENT;
}

static void describe(const char *name, int result, const struct stat *status) {
  say("stat", name, result);
  if (!result && !S_ISDIR(status->st_mode))
    printf("%ld bytes, %d links, readable %d\n", status->st_size, (int)status->st_nlink, !!(status->st_mode & S_IRUSR));
}

static void list(const char *folder) {
  struct dirent **entries;
  int count = scandir(folder, &entries, NULL, alphasort);
  say("scandir", folder, count);
  for (int i = 0; i < count; i++) printf("%s %d\n", entries[i]->d_name, entries[i]->d_type == DT_DIR);
}

// Each file that was there from the start is listed once, whatever happens to the others.
static void change_while_listing(void) {
  char name[300];
  int count = roll(400), removes = roll(2), sum = 0;
  mkdir("many", 0777);
  for (int i = 1; i <= count; i++) sprintf(name, "many/%d.dat", i), close(creat(name, 0666));
  for (int pass = 0; pass < 2; pass++) {
    DIR *many = opendir("many");
    for (struct dirent *it; (it = readdir(many));) {
      sprintf(name, "many/%s", it->d_name);
      if (pass || removes) unlink(name);
      if (pass || !strstr(name, ".dat")) continue;
      sum += atoi(it->d_name);
      sprintf(name, "many/%d.csv", atoi(it->d_name));
      if (!removes) close(creat(name, 0666));
    }
    closedir(many);
  }
  say("listed", "many", sum);
  say("rmdir", "many", rmdir("many"));
}

static void call_on_a_name(int *file) {
  static const int modes[] = {O_RDONLY, O_WRONLY, O_RDWR};
  static const int flags[] = {0, O_CREAT, O_CREAT, O_CREAT | O_EXCL, O_CREAT | O_TRUNC, O_APPEND, O_CREAT | O_APPEND};
  const char *name = ONE_OF(names), *other = ONE_OF(names);
  struct stat status, second;
  int how = ONE_OF(modes);
  how |= ONE_OF(flags);
  switch (roll(12)) {
    case 0: case 1: case 2: case 3:
      if (how & O_CREAT && (needs_a_folder(name) || strstr(name, "a/"))) break;
      close(*file);
      *file = open(name, how, 0666);
      say("open", name, *file < 0 ? -1 : 0);
      break;
    case 4: if (!needs_a_folder(name)) say("mkdir", name, mkdir(name, 0777)); break;
    case 5: say("rmdir", name, rmdir(name)); break;
    case 6: say("unlink", name, unlink(name)); break;
    // If both names are wrong, either error will do.
    case 7: if (!is_folder(name) && !needs_a_folder(other)) printf("rename %s %s: %d\n", name, other, rename(name, other)); break;
    case 8: describe(name, stat(name, &status), &status); break;
    case 9: printf("same: %d\n", !stat(name, &status) && !stat(other, &second) && status.st_ino == second.st_ino); break;
    case 10: say("access", name, access(name, R_OK | W_OK)); break;
    case 11: list(ONE_OF(folders)); break;
  }
}

static void call_on_a_descriptor(int file) {
  static const int origins[] = {SEEK_SET, SEEK_CUR, SEEK_END};
  char bytes[41] = {0};
  int size = roll(40), at = (int)roll(60) - 5;
  struct stat status;
  int described = fstat(file, &status);
  if (!described && S_ISDIR(status.st_mode)) return say("read", "a folder", read(file, bytes, 1));
  switch (roll(8)) {
    case 0: say("write", "", write(file, memset(bytes, 'a' + roll(26), size), size)); break;
    case 1: say("pwrite", "", pwrite(file, memset(bytes, 'A' + roll(26), size), size, abs(at))); break;
    case 2: say("read", "", read(file, bytes, size)); break;
    case 3: say("pread", "", pread(file, bytes, size, abs(at))); break;
    case 4: say("lseek", "", lseek(file, at, ONE_OF(origins))); break;
    case 5: say("ftruncate", "", ftruncate(file, size)); break;
    case 6: describe("a descriptor", described, &status); break;
    case 7: if (!described) printf("may write: %d\n", (fcntl(file, F_GETFL) & O_ACCMODE) != O_RDONLY); break;
  }
  for (int i = 0; i < size; i++) putchar(bytes[i] ? bytes[i] : '.');
  putchar('\n');
}

int main(int argc, char **argv) {
  dice = atoi(argv[1]);
  change_while_listing();
  for (int i = 0; i < 2000; i++) {
    int *file = &ONE_OF(open_files);
    if (roll(2)) call_on_a_name(file);
    else call_on_a_descriptor(*file);
  }
}
