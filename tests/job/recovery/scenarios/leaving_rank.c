// As `leaving_rank` in ends_programs.cpp. In the way `return` it closes all that it has opened, and in `open` nothing.
#include <sennit/checkpoint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static int is(const char* one, const char* other) { return strcmp(one, other) == 0; }

static void say(const char* text) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  dprintf(STDOUT_FILENO, "%s %ld.%09ld\n", text, time.tv_sec, time.tv_nsec);
}

static int await_failure(sennit_job* job, const sennit_remote* source) {
  int error = SENNIT_OK;
  static int value;
  while (error == SENNIT_OK) {
    error = source != NULL ? sennit_read(job, 1, *source, &value, sizeof value, NULL)
                           : sennit_receive(job, SENNIT_ANY_PEER, 0, 0, &value, sizeof value, NULL);
    if (error == SENNIT_OK) error = sennit_next(job, NULL, SENNIT_FOREVER);
  }
  say("told");
  return error;
}

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  const char *kind = argv[1], *way = argv[2];
  const int is_plain = is(kind, "plain"), is_early = is(argv[3], "before"), status = atoi(argv[4]);
  sennit_job* job = NULL;
  sennit_checkpoint* checkpoint = NULL;
  sennit_region* region = NULL;
  int error =
      is_plain ? sennit_join(&job, 60) : sennit_join_elastic(&job, 60, 4 * is(kind, "elastic"), 2 * is(kind, "teams"));
  if (error || sennit_checkpoint_open(job, 1, &checkpoint) || sennit_allocate(job, 64 << 20, SENNIT_READABLE, &region))
    return 2;
  const int leaves = sennit_own_team(job) == 0 && sennit_rank(job) == 1 && sennit_epoch(job) == 0;
  int saved = sennit_epoch(job) == 0 ? 7 : 0;
  const sennit_named_buffer buffer = {"saved", &saved, sizeof saved};
  do {
    const sennit_remote own = sennit_region_remote(region);
    sennit_remote all[4];
    sennit_restored restored;
    uint64_t version = 0;
    error = sennit_epoch(job) == 0 ? sennit_checkpoint_save(checkpoint, &buffer, 1, &version)
                                   : sennit_checkpoint_restore(checkpoint, &buffer, 1, &restored);
    if (!error) error = sennit_all_gather(job, &own, sizeof own, all);
    if (!error) error = sennit_barrier(job);
    if (leaves && is_early) break;
    if (!error && is_early && sennit_own_team(job) == 0 && sennit_epoch(job) == 0)
      error = await_failure(job, is_plain || is(kind, "surviving") ? &all[1] : NULL);
    if (!error) error = is_plain ? sennit_barrier(job) : sennit_finish(job);
    if (!error) say(saved == 7 ? "finished with 7" : "finished without it");
  } while (sennit_is_peer_failure(error) && sennit_recover(job, SENNIT_FOREVER, NULL, NULL) == SENNIT_OK);
  if (error) return say("has an error"), 1;
  if (leaves) usleep(200000), say("leaves");
  if (leaves && is(way, "exit")) exit(status);
  if (leaves && is(way, "_exit")) _exit(status);
  if (leaves && is(way, "open")) return status;
  sennit_deregister(region);
  sennit_checkpoint_close(checkpoint);
  sennit_leave(job);
  return leaves ? status : 0;
}
