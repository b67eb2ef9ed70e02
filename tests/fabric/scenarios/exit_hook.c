// A library that stands in for `exit`, as profilers do.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>

void exit(int status) {
  ((void (*)(int))dlsym(RTLD_NEXT, "exit"))(status);
  abort();
}
