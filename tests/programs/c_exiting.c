/* c_exiting CALL BYTES ROUNDS ENDING repeats a call, prints "ok RANK of SIZE", and never calls `sennit_leave`. */
#define _POSIX_C_SOURCE 200809L
#include <pthread.h>
#include <sennit/group.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define OK(call) \
  ((call) == SENNIT_OK ? (void)0 : (printf("error: %s\n", sennit_last_error()), fflush(stdout), _exit(1)))

enum { kMostBytes = 8 << 20, kNeverSent = 9 };

void call_when_finalized(void (*function)(void)); /* From late_finalizer.c. */

static sennit_job* job;
static sennit_region* region; /* It is left open, and a leak checker must still find it. */
static char in[kMostBytes], out[kMostBytes];

static int is(const char* word, const char* wanted) { return strcmp(word, wanted) == 0; }

static int pass_on(size_t bytes) {
  const int rank = sennit_rank(job), size = sennit_size(job);
  if (rank > 0) OK(sennit_receive(job, rank - 1, 0, 0, out, bytes, NULL));
  if (rank > 0) OK(sennit_next(job, NULL, -1));
  if (rank + 1 < size) OK(sennit_send(job, rank + 1, 0, in, bytes, NULL));
  return rank + 1 < size ? sennit_next(job, NULL, -1) : SENNIT_OK;
}

static int make(const char* call, size_t bytes) {
  sennit_group* const world = sennit_world(job);
  if (is(call, "job_all_gather")) return sennit_all_gather(job, in, bytes, out);
  if (is(call, "all_gather")) return sennit_group_all_gather(world, in, out, bytes, SENNIT_U8, NULL);
  if (is(call, "all_reduce")) return sennit_group_all_reduce(world, in, out, bytes, SENNIT_U8, SENNIT_SUM, NULL);
  if (is(call, "broadcast")) return sennit_group_broadcast(world, out, bytes, SENNIT_U8, 0, NULL);
  return pass_on(bytes);
}

static void last_barrier(void) { OK(sennit_group_barrier(sennit_world(job), NULL)); }

/* At exit, a thread's own objects are destroyed before any handler runs. */
static void fail_again(void) {
  char before[256];
  snprintf(before, sizeof before, "%s", sennit_last_error());
  if (sennit_revoke(job) == SENNIT_OK || !is(sennit_last_error(), before)) _exit(1);
}

static void exit_on_signal(int number) { exit(number == SIGALRM ? 0 : 1); }

/* Each rank waits in a group of its own label, which the others never enter. */
static void* wait_in_a_collective(void* unused) {
  const int members[] = {0, 1};
  sennit_group* group = NULL;
  OK(sennit_group_subgroup(sennit_world(job), members, 2, (uint64_t)sennit_rank(job), &group));
  const int error = sennit_group_barrier(group, NULL);
  if (!sennit_is_peer_failure(error)) OK(error);
  return unused;
}

static void* wait_for_a_message(void* unused) {
  OK(sennit_receive(job, sennit_rank(job), kNeverSent, 0, NULL, 0, NULL));
  OK(sennit_next(job, NULL, -1));
  return unused;
}

static void leave_waiting(void* (*wait)(void*)) {
  pthread_t thread;
  pthread_create(&thread, NULL, wait, NULL);
  nanosleep(&(struct timespec){.tv_nsec = 200000000}, NULL);
}

/* Rank 1 exits with a region open and a receive posted, and a message that nobody takes makes that slow. */
static void outlive_buffers(void) {
  const uint64_t key = 1;
  OK(sennit_register_with(job, in, 8, SENNIT_READABLE, &key, NULL, &region));
  if (sennit_rank(job) == 1) OK(sennit_receive(job, 0, 0, 0, out, 8, NULL));
  if (sennit_rank(job) == 1) OK(sennit_inject(job, 0, kNeverSent, "", 1));
  last_barrier();
  if (sennit_rank(job) == 1) return;
  /* This fails once rank 1 is past its `main`. */
  sennit_request* barrier = NULL;
  OK(sennit_group_barrier(sennit_world(job), &(sennit_collective_options){.request = &barrier}));
  if (sennit_request_wait(&barrier, NULL, 5) == SENNIT_OK) _exit(1);
  if (sennit_read(job, 1, (sennit_remote){key, 0}, out, 8, NULL) == SENNIT_OK &&
      sennit_next(job, NULL, -1) == SENNIT_OK)
    _exit(1);
  if (sennit_send(job, 1, 0, in, 8, NULL) == SENNIT_OK && sennit_next(job, NULL, -1) == SENNIT_OK) _exit(1);
}

/* Rank 1 exits right after an inject, while it may still lack the acknowledgement of what rank 0 has read from it. */
static void inject_after_a_read(void) {
  const uint64_t key = 1;
  OK(sennit_register_with(job, in, 4096, SENNIT_READABLE, &key, NULL, &region));
  last_barrier();
  if (sennit_rank(job) == 0) OK(sennit_read(job, 1, (sennit_remote){key, 0}, out, 4096, NULL));
  if (sennit_rank(job) == 0) OK(sennit_next(job, NULL, -1));
  last_barrier();
  if (sennit_rank(job) == 1) OK(sennit_inject(job, 0, 0, in, 8));
  if (sennit_rank(job) == 0) OK(sennit_receive(job, 1, 0, 0, out, 8, NULL));
  if (sennit_rank(job) == 0) OK(sennit_next(job, NULL, -1));
}

static void await_reply(void) {
  OK(sennit_inject(job, 1 - sennit_rank(job), 0, "hello", 6));
  OK(sennit_next(job, NULL, -1));
}

/* `exit` leaves its callers' frames alive, so a handler may still wait for a receive into one. */
static void exit_with_a_local_buffer(void) {
  char reply[6];
  OK(sennit_receive(job, 1 - sennit_rank(job), 0, 0, reply, sizeof reply, NULL));
  last_barrier();
  atexit(await_reply);
  exit(0);
}

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  const char* const ending = argv[4];
  if (is(ending, "own_handler")) atexit(last_barrier);
  if (is(ending, "other_library")) call_when_finalized(last_barrier);
  OK(sennit_join(&job, 60));
  if (is(ending, "after_child")) fork() == 0 ? exit(0) : (void)wait(NULL);
  for (int round = 0; round < atoi(argv[3]); ++round) OK(make(argv[1], strtoul(argv[2], NULL, 10)));
  if (is(ending, "failing_handler") && sennit_revoke(job) != SENNIT_OK) atexit(fail_again);
  if (is(ending, "open_buffers")) outlive_buffers();
  if (is(ending, "after_read")) inject_after_a_read();
  if (is(ending, "flush")) sennit_group_flush(sennit_world(job));
  printf("ok %d of %d\n", sennit_rank(job), sennit_size(job));
  fflush(stdout);

  if (is(ending, "abrupt") || is(ending, "flush")) _exit(0);
  if (is(ending, "live_frame")) exit_with_a_local_buffer();
  if (is(ending, "thread_in_collective")) leave_waiting(wait_in_a_collective);
  if (is(ending, "thread_in_receive")) leave_waiting(wait_for_a_message);
  if (is(ending, "signal")) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = exit_on_signal}, NULL);
    alarm(1);
    wait_for_a_message(NULL);
  }
  return 0;
}
