// Pauses of ranks, and ways to order them against other ranks' calls without MPI. They need ranks on one machine.
#pragma once

#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static inline void pause_self(int seconds) {
  char command[80];
  snprintf(command, sizeof command, "(sleep %d; kill -CONT %d) &", seconds, getpid());
  if (system(command) == 0) raise(SIGSTOP);
}

// The launcher's id tells jobs apart that run side by side.
static inline const char* mark_of_leaving(void) {
  static char name[32];
  snprintf(name, sizeof name, "left.%d", getppid());
  return name;
}

/// A rank that is still in a collective would answer a call that it is meant to leave unanswered.
static inline void say_left_mpi(void) { mkdir(mark_of_leaving(), 0700); }

static inline void await_left_mpi(void) {
  while (access(mark_of_leaving(), F_OK) != 0) usleep(10000);
}

static inline void await_stop_of(int process) {
  char command[120];
  snprintf(command, sizeof command, "until grep -q '^State:.T' /proc/%d/status; do sleep 0.05; done", process);
  if (system(command) != 0) exit(2);
}
