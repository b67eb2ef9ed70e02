/* Preloaded into a receiver. Once the file $STOP_FILE exists, the process stops just before it next reads a socket. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static long (*real_syscall)(long, ...);

long syscall(long number, ...) {
  if (real_syscall == NULL) real_syscall = (long (*)(long, ...))dlsym(RTLD_NEXT, "syscall");
  if ((number == SYS_recvmmsg || number == SYS_recvmsg) && unlink(getenv("STOP_FILE")) == 0) raise(SIGSTOP);
  long words[6];
  va_list arguments;
  va_start(arguments, number);
  for (int i = 0; i < 6; ++i) words[i] = va_arg(arguments, long);
  va_end(arguments);
  return real_syscall(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}
