/* Every collective through the C interface, on any number of ranks up to 16. It prints "ok RANK of SIZE". */
#include <sennit/group.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define REQUIRE(holds) ((holds) ? (void)0 : (printf("error: line %d: %s\n", __LINE__, sennit_last_error()), exit(1)))
#define OK(call) REQUIRE((call) == SENNIT_OK)

enum { kMostRanks = 16 };

/* Appends the right number's digits to the left one's, which is not commutative. */
typedef struct {
  uint64_t value, scale;
} Digits;

static void append(void* result, const void* left, const void* right, size_t count, void* context) {
  (void)context;
  for (size_t i = 0; i < count; ++i) {
    const Digits a = ((const Digits*)left)[i], b = ((const Digits*)right)[i];
    ((Digits*)result)[i] = (Digits){a.value * b.scale + b.value, a.scale * b.scale};
  }
}

static void even_blocks(sennit_group* group) {
  const int rank = sennit_group_rank(group), size = sennit_group_size(group), last = size - 1;
  int32_t one = rank, in[kMostRanks], out[kMostRanks];
  for (int i = 0; i < size; ++i) in[i] = 100 * rank + i;
  OK(sennit_group_barrier(group, NULL));
  OK(sennit_group_broadcast(group, &one, 1, SENNIT_I32, last, NULL));
  REQUIRE(one == last);
  OK(sennit_group_reduce(group, in, rank == 0 ? out : NULL, size, SENNIT_I32, SENNIT_MAX, 0, NULL));
  REQUIRE(rank != 0 || out[last] == 101 * last);
  OK(sennit_group_gather(group, in, rank == last ? out : NULL, 1, SENNIT_I32, last, NULL));
  REQUIRE(rank != last || out[last] == 100 * last);
  OK(sennit_group_scatter(group, rank == last ? in : NULL, &one, 1, SENNIT_I32, last, NULL));
  REQUIRE(one == 100 * last + rank);
  OK(sennit_group_reduce_scatter(group, in, &one, 1, SENNIT_I32, SENNIT_SUM, NULL));
  REQUIRE(one == 50 * size * last + size * rank);
  OK(sennit_group_all_to_all(group, in, out, 1, SENNIT_I32, NULL));
  for (int i = 0; i < size; ++i) REQUIRE(out[i] == 100 * i + rank);
}

static void counts_requests_and_own_operations(sennit_group* group) {
  const int rank = sennit_group_rank(group), size = sennit_group_size(group);
  size_t counts[kMostRanks];
  char mine[kMostRanks], all[kMostRanks * kMostRanks] = "";
  for (int i = 0; i < size; ++i) counts[i] = i;
  memset(mine, 'a' + rank, sizeof mine);
  Digits digits = {rank + 1, 10};
  sennit_request* requests[2];
  const sennit_collective_options uneven = {.request = &requests[0], .counts = counts};
  const sennit_collective_options ordered = {.request = &requests[1], .combine = append};
  OK(sennit_group_all_gather(group, mine, all, 0, SENNIT_U8, &uneven));
  OK(sennit_group_all_reduce(group, &digits, &digits, 1, SENNIT_OPAQUE(sizeof digits), SENNIT_SUM, &ordered));
  OK(sennit_request_wait_all(requests, 2, NULL, SENNIT_FOREVER));
  REQUIRE(size != 5 || (strcmp(all, "bccdddeeee") == 0 && digits.value == 12345));
}

static void halves_and_averages(sennit_group* group) {
  const int rank = sennit_group_rank(group), members[] = {1, 0};
  if (rank > 1) return;
  sennit_group* pair;
  OK(sennit_group_subgroup(group, members, 2, 1, &pair));
  REQUIRE(sennit_group_rank(pair) == 1 - rank);
  uint16_t half = rank == 0 ? 0x3c00 : 0x4200, brain = rank == 0 ? 0x3f80 : 0x4040; /* 1 and 3 */
  OK(sennit_group_all_reduce(pair, &half, &half, 1, SENNIT_F16, SENNIT_AVERAGE, NULL));
  OK(sennit_group_all_reduce(pair, &brain, &brain, 1, SENNIT_BF16, SENNIT_SUM, NULL));
  REQUIRE(half == 0x4000 && brain == 0x4080); /* 2 and 4 */
  sennit_group_free(pair);
}

/* Counts whose sizes in bytes wrap around, as those of negative numbers do. Each fails a group of its own. */
static void absurd_counts(sennit_group* world) {
  double in[kMostRanks] = {0}, out[kMostRanks] = {0};
  for (int trial = 0; trial < 4; ++trial) {
    sennit_group* group;
    OK(sennit_group_split(world, sennit_group_rank(world) / 2, 0, &group));
    int error;
    if (trial == 0) {
      error = sennit_group_all_reduce(group, in, in, SIZE_MAX, SENNIT_F64, SENNIT_SUM, NULL);
    } else if (trial == 1) {
      error = sennit_group_all_reduce(group, in, out, SIZE_MAX / 8 + 2, SENNIT_F64, SENNIT_SUM, NULL);
    } else if (trial == 2) {
      error = sennit_group_all_gather(group, in, out, SIZE_MAX, SENNIT_U8, NULL);
    } else {
      error = sennit_group_all_to_all(group, in, out, SIZE_MAX / 2 + 2, SENNIT_U8, NULL);
    }
    REQUIRE(error == SENNIT_INVALID_ARGUMENT);
    sennit_group_free(group);
  }
}

/* The number of an opaque type has that of another type in its lowest byte. */
static void opaque_atomic(sennit_job* job) {
  const sennit_remote target = {1, 0};
  const uint64_t one = 1;
  const enum sennit_type type = (enum sennit_type)SENNIT_OPAQUE(sizeof one);
  REQUIRE(sennit_atomic_with(job, 0, target, SENNIT_SUM, type, 1, &one, NULL, NULL, NULL) == SENNIT_INVALID_ARGUMENT);
}

/* No list can hold what rank 0 asks for. Its second call must not be taken for the others' first. */
static int absurd_size(sennit_job* job) {
  const int rank = sennit_rank(job);
  int all[kMostRanks];
  REQUIRE(sennit_all_gather(job, &rank, rank == 0 ? SIZE_MAX : sizeof rank, all) != SENNIT_OK);
  REQUIRE(sennit_all_gather(job, &rank, sizeof rank, all) != SENNIT_OK);
  printf("ok %d of %d\n", rank, sennit_size(job));
  sennit_leave(job);
  return 0;
}

int main(int argc, char** argv) {
  sennit_job* job;
  sennit_group* half;
  OK(sennit_join(&job, 120));
  if (argc > 1 && strcmp(argv[1], "absurd-size") == 0) return absurd_size(job);
  const int rank = sennit_rank(job);
  even_blocks(sennit_world(job));
  counts_requests_and_own_operations(sennit_world(job));
  halves_and_averages(sennit_world(job));

  OK(sennit_group_split(sennit_world(job), rank % 2, 0, &half));
  REQUIRE(sennit_group_job_rank(half, rank / 2) == rank);
  even_blocks(half);
  double value = 1;
  const int type = rank < 2 ? SENNIT_F64 : SENNIT_I64;
  REQUIRE(sennit_group_all_reduce(half, &value, &value, 1, type, SENNIT_SUM, NULL) == SENNIT_INVALID_ARGUMENT);
  REQUIRE(sennit_group_check(half) == SENNIT_INVALID_ARGUMENT && strstr(sennit_last_error(), "different types"));
  REQUIRE(!sennit_is_peer_failure(SENNIT_INVALID_ARGUMENT) && sennit_last_failed_rank() == -1);
  sennit_group_free(half);

  absurd_counts(sennit_world(job));
  opaque_atomic(job);
  OK(sennit_barrier(job));
  printf("ok %d of %d\n", rank, sennit_size(job));
  sennit_leave(job);
  return 0;
}
