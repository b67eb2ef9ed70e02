/* The C interface: each rank passes a message round a ring, takes a ticket from a counter at rank 0, and writes its
 * rank into that ticket's place there.   sennit run -n 4 -- ring */
#include <sennit/sennit.h>
#include <stdio.h>
#include <stdlib.h>

enum { kTag = 1 };

static void check(int error) {
  if (error == SENNIT_OK) return;
  fprintf(stderr, "%s\n", sennit_last_error());
  exit(1);
}

static int64_t pass_round(sennit_job* job) {
  const int64_t mine = sennit_rank(job);
  int64_t theirs = -1;
  check(sennit_receive(job, SENNIT_ANY_PEER, kTag, 0, &theirs, sizeof theirs, NULL));
  check(sennit_send(job, (sennit_rank(job) + 1) % sennit_size(job), kTag, &mine, sizeof mine, NULL));
  check(sennit_next(job, NULL, SENNIT_FOREVER));
  check(sennit_next(job, NULL, SENNIT_FOREVER));
  return theirs;
}

/* The board is a counter, and then a place for each rank. Returns what is read back from ours. */
static int64_t sign(sennit_job* job, sennit_remote board) {
  const int64_t one = 1, mine = sennit_rank(job);
  int64_t ticket = 0, signature = -1;
  check(sennit_atomic(job, 0, board, SENNIT_SUM, SENNIT_I64, 1, &one, NULL, &ticket, NULL));
  check(sennit_next(job, NULL, SENNIT_FOREVER));
  board.offset += (1 + ticket) * sizeof mine;
  check(sennit_write(job, 0, board, &mine, sizeof mine, NULL));
  check(sennit_read(job, 0, board, &signature, sizeof signature, NULL));
  check(sennit_next(job, NULL, SENNIT_FOREVER));
  check(sennit_next(job, NULL, SENNIT_FOREVER));
  return signature;
}

int main(void) {
  sennit_job* job;
  check(sennit_join(&job, 120));
  const int size = sennit_size(job);

  sennit_remote* boards = calloc(size, sizeof *boards);
  sennit_region* region;
  check(sennit_allocate(job, (1 + size) * sizeof(int64_t), SENNIT_READABLE | SENNIT_WRITABLE, &region));
  const int64_t* board = sennit_region_memory(region);
  const sennit_remote mine = sennit_region_remote(region);
  check(sennit_all_gather(job, &mine, sizeof mine, boards));

  const long neighbour = pass_round(job);
  printf("rank %d heard from %ld and signed as %ld\n", sennit_rank(job), neighbour, (long)sign(job, boards[0]));
  check(sennit_barrier(job));
  if (sennit_rank(job) == 0) printf("%ld tickets were taken\n", (long)board[0]);

  sennit_deregister(region);
  sennit_leave(job);
  free(boards);
  return 0;
}
