// How the checks and the standard libraries fail a task or a program.
#include <stdarg.h>

#ifdef __cplusplus
extern "C" {
#endif

// The libraries call it for what they cannot do as Linux does.
void quarry_refuse_(const char *why) { quarry_fail(why); }

// The texts end with an empty one.
static void fail_at(const char *place, ...) {
  char *message = (char *)quarry_allocate_(2000);
  va_list parts;
  va_start(parts, place);
  strlcpy(message, place, 2000);
  for (const char *part; *(part = va_arg(parts, const char *));) strlcat(message, part, 2000);
  quarry_fail(message);
}

#ifdef __cplusplus
}
#endif
