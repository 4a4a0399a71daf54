// What the checks of longs need while a job or a program runs. The build appends quarry_places_.
#include <limits.h>
#include <stdarg.h>

#ifdef __cplusplus
extern "C" {
#endif

// The job sets it before each call that may fail here.
int quarry_place_;
extern const char *const quarry_places_[];

// The texts end with an empty one.
static void fail_at(const char *place, ...) {
  char *message = (char *)quarry_allocate_(2000);
  va_list parts;
  va_start(parts, place);
  strlcpy(message, place, 2000);
  for (const char *part; *(part = va_arg(parts, const char *));) strlcat(message, part, 2000);
  quarry_fail(message);
}

#define WRAP_(type, name, parameters, body) \
  type __real_##name parameters; \
  type __wrap_##name parameters { return body; }

void quarry_overflows_(int place) {
  fail_at(quarry_places_[place], "a long overflows. It has 32 bits in a job, as size_t has: "
          "use int64_t or uint64_t, or uint32_t to wrap around", "");
}

static long fitted(long long number, bool is_signed) {
  if (is_signed ? number != (long)number : number != (unsigned long)number)
    quarry_overflows_(quarry_place_);
  return number;
}

WRAP_(long, atol, (const char *text), fitted(atoll(text), true))
WRAP_(long, strtol, (const char *text, char **end, int base), fitted(strtoll(text, end, base), true))
WRAP_(long, strtoul, (const char *text, char **end, int base), fitted(strtoull(text, end, base), false))
WRAP_(long, lround, (double x), fitted(__builtin_llround(x), true))
WRAP_(long, lroundf, (float x), fitted(__builtin_llroundf(x), true))
WRAP_(long, lrint, (double x), fitted(__builtin_llrint(x), true))
WRAP_(long, lrintf, (float x), fitted(__builtin_llrintf(x), true))

// A C++ stream gives the nearest number that fits.
void quarry_has_read_(const long *number, long most) {
  if (*number == most || (most > 0 && *number == LONG_MIN)) quarry_overflows_(quarry_place_);
}

// What is left of the running scanf's format. It calls __intscan for each integer there.
static const char *quarry_format_;
int __real_vfscanf(FILE *, const char *, va_list);
int __wrap_vfscanf(FILE *file, const char *format, va_list targets) {
  quarry_format_ = format;
  int count = __real_vfscanf(file, format, targets);
  quarry_format_ = NULL;
  return count;
}

static long long scanned(long long number) {
  for (const char *at; quarry_format_ && (at = strchr(quarry_format_, '%'));) {
    const char *kind = at + 1 + strspn(at + 1, "*$0123456789hljztLm");
    quarry_format_ = kind + 1;
    if (!strchr("diouxXp", *kind)) continue;
    if (at[1] != '*' && strchr("lzt", kind[-1]) && kind[-2] != 'l') fitted(number, strchr("di", *kind));
    break;
  }
  return number;
}
WRAP_(long long, __intscan, (FILE *file, unsigned base, int prefix, long long most),
     scanned(__real___intscan(file, base, prefix, most)))

// No task's thread ever ends, so the destructor of a thread_local never runs.
int __cxa_thread_atexit(void (*destructor)(void *), void *object, void *module) { return 0; }

#ifdef __cplusplus
}
#endif
