// getopt and getopt_long as Linux has them: an option may follow the other arguments.
#define _GNU_SOURCE
#include <getopt.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

// Many programs bring some of these along.
#define WEAK __attribute__((__weak__))

WEAK char *optarg;
WEAK int optind = 1, opterr = 1, optopt = '?';

typedef struct {
  int argc;
  char **argv;
  const char *letters;
  const struct option *longs;
  int *index;
  bool has_one_dash;
} Call;

// The letters that are left of the current word.
static char *rest;

// The words from the first of these up to the second are no options, and were passed over.
static int passed_from = 1, passed_to = 1;

static bool is_option(const char *word) { return word[0] == '-' && word[1]; }

// Moves the options that were read since in front of those words.
static void gather(char **argv) {
  for (; passed_to < optind; passed_to++) {
    char *option = argv[passed_to];
    memmove(argv + passed_from + 1, argv + passed_from, (passed_to - passed_from) * sizeof *argv);
    argv[passed_from++] = option;
  }
}

static bool is_loud(Call call) { return opterr && *call.letters != ':'; }
#define COMPLAIN(format, ...) \
  (is_loud(call) ? fprintf(stderr, "%s: " format, call.argv[0], __VA_ARGS__) : 0)

static int lacks_argument(Call call, int option) {
  optopt = option;
  return *call.letters == ':' ? ':' : '?';
}

static int read_letter(Call call) {
  char letter = *rest++;
  const char *known = letter == ':' || letter == ';' ? NULL : strchr(call.letters, letter);
  if (!*rest) optind++;
  if (!known) {
    COMPLAIN("invalid option -- '%c'\n", letter);
    optopt = letter;
    return '?';
  }
  if (known[1] != ':') return letter;
  if (*rest) {
    optarg = rest;
    rest = NULL;
    optind++;
  } else if (known[2] != ':' && optind < call.argc) {
    optarg = call.argv[optind++];
  } else if (known[2] != ':') {
    COMPLAIN("option requires an argument -- '%c'\n", letter);
    return lacks_argument(call, letter);
  }
  return letter;
}

static bool is_alias(const struct option *a, const struct option *b) {
  return a->has_arg == b->has_arg && a->flag == b->flag && a->val == b->val;
}

static int take_long(Call call, const struct option *option, const char *dashes, char *value) {
  if (value && !option->has_arg) {
    COMPLAIN("option '%s%s' doesn't allow an argument\n", dashes, option->name);
    optopt = option->val;
    return '?';
  }
  if (!value && option->has_arg == required_argument) {
    if (optind == call.argc) {
      COMPLAIN("option '%s%s' requires an argument\n", dashes, option->name);
      return lacks_argument(call, option->val);
    }
    value = call.argv[optind++];
  }
  optarg = value;
  if (call.index) *call.index = option - call.longs;
  if (!option->flag) return option->val;
  *option->flag = option->val;
  return 0;
}

// The word may be the beginning of one option's name.
static int read_long(Call call, const char *dashes) {
  char *word = call.argv[optind] + strlen(dashes);
  size_t length = strcspn(word, "=");
  const struct option *found = NULL;
  bool is_ambiguous = false;
  for (const struct option *it = call.longs; it->name; it++) {
    if (strncmp(it->name, word, length)) continue;
    if (!it->name[length]) {
      found = it, is_ambiguous = false;
      break;
    }
    if (!found) found = it;
    else is_ambiguous |= call.has_one_dash || !is_alias(it, found);
  }
  if (!found && !dashes[1] && strchr(call.letters, *word)) {
    rest = word;
    return read_letter(call);
  }
  optind++;
  if (found && !is_ambiguous) return take_long(call, found, dashes, word[length] ? word + length + 1 : NULL);
  if (!found) {
    COMPLAIN("unrecognized option '%s%s'\n", dashes, word);
  } else if (COMPLAIN("option '%s%s' is ambiguous; possibilities:", dashes, word)) {
    for (; found->name; found++)
      if (!strncmp(found->name, word, length)) fprintf(stderr, " '%s%s'", dashes, found->name);
    fputc('\n', stderr);
  }
  optopt = 0;
  return '?';
}

static int next(Call call) {
  char order = *call.letters == '+' || *call.letters == '-' ? *call.letters++
               : getenv("POSIXLY_CORRECT")                  ? '+'
                                                            : 0;
  optarg = NULL;
  if (!optind) optind = 1, rest = NULL;
  if (rest && *rest) return read_letter(call);
  if (optind > call.argc) return -1;

  // The program may have set optind back.
  if (passed_to > optind) passed_to = optind;
  if (passed_from >= passed_to) passed_from = passed_to = optind;
  gather(call.argv);
  while (!order && optind < call.argc && !is_option(call.argv[optind])) passed_to = ++optind;
  if (optind < call.argc && !strcmp(call.argv[optind], "--")) {
    optind++;
    gather(call.argv);
    passed_to = optind = call.argc;
  }
  if (optind == call.argc) {
    optind = passed_from;
    return -1;
  }

  char *word = call.argv[optind];
  if (!is_option(word)) {
    if (order == '+') return -1;
    optarg = call.argv[optind++];
    return 1;
  }
  if (call.longs && word[1] == '-') return read_long(call, "--");
  if (call.longs && call.has_one_dash && (word[2] || !strchr(call.letters, word[1])))
    return read_long(call, "-");
  rest = word + 1;
  return read_letter(call);
}

WEAK int getopt(int argc, char *const *argv, const char *letters) {
  return next((Call){argc, (char **)argv, letters});
}

WEAK int getopt_long(int argc, char *const *argv, const char *letters, const struct option *longs, int *index) {
  return next((Call){argc, (char **)argv, letters, longs, index});
}

WEAK int getopt_long_only(int argc, char *const *argv, const char *letters, const struct option *longs, int *index) {
  return next((Call){argc, (char **)argv, letters, longs, index, true});
}
