// Uses files in most ways that C has, and prints what it sees.
#include <dirent.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static void say(const char *what, int result) { printf("%s: %s\n", what, result ? "fails" : "works"); }
static void goodbye(void) { puts("goodbye"); }

int main(int argc, char **argv) {
  char line[99];
  atexit(goodbye);
  for (int i = 1; i < argc; i++) printf("[%s]\n", argv[i]);
  while (fgets(line, sizeof line, stdin)) printf("read %s", line);

  FILE *data = fopen("./data.txt", "r");
  fseek(data, -4, SEEK_END);
  printf("%ld ", ftell(data));
  fputs(fgets(line, sizeof line, data), stdout);
  say("a missing file", !fopen("missing.txt", "r") && errno == ENOENT);
  say("a folder as a file", !fopen(".", "w"));

  mkdir("out", 0777);
  say("making it again", mkdir("out", 0777));
  FILE *log = fopen("out/../out/log.tmp", "w");
  fputs("a long first draft\n", log);
  fclose(log);
  fputs("één\n", log = fopen("out/log.tmp", "w"));
  fclose(log);
  fputs("two\n", log = fopen("out/log.tmp", "a"));
  fclose(log);
  say("creating it again", !fopen("out/log.tmp", "wx"));
  say("renaming", rename("out/log.tmp", "out/log.txt"));
  say("removing a full folder", rmdir("out"));
  fclose(fopen("gone", "w"));
  say("removing", remove("gone"));

  FILE *holes = fopen("holes.txt", "w+");
  fputs("abcdef", holes);
  fflush(holes);
  say("cutting", ftruncate(fileno(holes), 2));
  fputc('z', holes);
  rewind(holes);
  for (int c; (c = fgetc(holes)) != EOF;) printf("%d ", c);

  FILE *scratch = tmpfile();
  for (int i = 0; i < 100000; i++) fprintf(scratch, "%d\n", i);
  rewind(scratch);
  long long sum = 0;
  for (int n; fscanf(scratch, "%d", &n) == 1;) sum += n;
  printf("%lld\n", sum);

  mkdir("many", 0777);
  for (int i = 0; i < 300; i++) sprintf(line, "many/file-%d", i), fclose(fopen(line, "w"));
  int count = 0;
  DIR *many = opendir("many");
  for (struct dirent *it; (it = readdir(many));) count += it->d_name[0] == 'f';
  struct stat status;
  stat("out/log.txt", &status);
  printf("%d files; %d bytes\n", count, (int)status.st_size);

  // What follows a mapped file in its page is zero.
  free(memset(malloc(9999), 'x', 9999));
  char *mapped = mmap(NULL, 15, PROT_READ, MAP_PRIVATE, fileno(data), 0);
  printf("%s%ld ticks\n", mapped, CLOCKS_PER_SEC);
  say("unmapping", munmap(mapped, 15));

  freopen("data.txt", "r", stdin);
  printf("again %s", fgets(line, sizeof line, stdin));
  fputs("nothing", fopen("/dev/null", "w"));
  fputs("left open", fopen("unclosed.txt", "w"));
  fputs("a warning\n", stderr);
  exit(259);
}
