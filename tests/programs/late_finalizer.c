/* A library that knows nothing of Sennit. It is linked after it, and so finalized after it. */
#include <stddef.h>

static void (*clean_up)(void);

__attribute__((visibility("default"))) void call_when_finalized(void (*function)(void)) { clean_up = function; }

__attribute__((destructor)) static void finalize(void) {
  if (clean_up != NULL) clean_up();
}
