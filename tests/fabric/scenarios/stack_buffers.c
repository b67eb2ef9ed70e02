/* Rank 1 has a region and a receive on the stack of `main`, and returns with its job open, as collectives.md allows.
   Its exit handler then works for a second on a local array of its own, and never touches Sennit or those buffers.
   Meanwhile rank 0 reads the region and sends to the receive. With the argument "control" there is no exit handler. */
#include <sennit/sennit.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void write_report(void) {
  volatile char report[256 << 10];
  for (size_t i = 0; i < sizeof report; ++i) report[i] = 'R';
  sleep(1);
  size_t changed = 0;
  for (size_t i = 0; i < sizeof report; ++i) changed += report[i] != 'R';
  if (changed) printf("WRONG: %zu bytes of the exit handler's own array were overwritten\n", changed);
}

int main(int count, char** arguments) {
  struct {
    char table[64], inbox[64];
    char room[64 << 10]; /* for the frames of `exit` itself, so that a fix has time to act */
  } locals;
  memset(&locals, 'T', sizeof locals);
  sennit_job* job;
  sennit_region* region;
  sennit_remote mine, remotes[2];
  if (sennit_join(&job, 20) || sennit_register(job, locals.table, sizeof locals.table, 3, &region)) return 2;
  mine = sennit_region_remote(region);
  if (sennit_rank(job) == 1 && sennit_receive(job, 0, 1, 0, locals.inbox, sizeof locals.inbox, NULL)) return 2;
  if (sennit_all_gather(job, &mine, sizeof mine, remotes)) return 2;
  if (sennit_rank(job) == 1) {
    if (count == 1 || strcmp(arguments[1], "control") != 0) atexit(write_report);
    return 0;
  }

  usleep(400000);
  char got[9] = "";
  const int read = !sennit_read(job, 1, remotes[1], got, 8, NULL) && !sennit_next(job, NULL, 15);
  const int sent = !sennit_send(job, 1, 1, locals.table, 64, NULL) && !sennit_next(job, NULL, 15);
  sleep(1);
  printf(
      "%s: 0.4 s after `main` had returned, a read %s with \"%s\" (the region held TTTTTTTT), and a send into its "
      "stack %s\n",
      (read && strcmp(got, "TTTTTTTT")) || sent ? "WRONG" : "right", read ? "succeeded" : "failed", got,
      sent ? "succeeded" : "failed");
  sennit_leave(job);
}
