// Every rank makes random atomic calls on its own part of every window, and compares with a model.
// argv: the kind of epoch (all, lock, fence, post); the kinds of call, as a mask; rounds; calls a round; seed.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kPart = 4096, kMostRanks = 8, kScattered = 1500 };
enum Kind { kStore, kFetch, kSwap, kLongStore, kLongFetch, kScatter, kRequest, kKinds };
struct Call {
  long *given, *got, *wanted, compared;
  int results;
  MPI_Request request;
};
static long memory[kMostRanks][kPart], model[kMostRanks][kPart];
static int rank, places[kScattered];
static MPI_Datatype scattered;  // Its description does not fit into one of osc/pt2pt's fragments.
static MPI_Win window;

static void make(struct Call* call, enum Kind kind, int target) {
  const int is_long = kind == kLongStore || kind == kLongFetch;
  const int count = kind == kScatter ? kScattered : is_long ? 900 + rand() % 3000 : 1;
  const int fetches = kind == kFetch || kind == kSwap || kind == kLongFetch || kind == kRequest;
  const int at = rand() % 4, to = rank * kPart + at;
  const MPI_Op op = (MPI_Op[]){MPI_SUM, MPI_REPLACE, MPI_NO_OP}[rand() % (2 + fetches)];
  long* const given = malloc(3 * count * sizeof *given);
  *call = (struct Call){given,           given + count,   given + 2 * count, model[target][at] + rand() % 2,
                        fetches * count, MPI_REQUEST_NULL};
  for (int i = 0; i < count; ++i) {
    long* const word = &model[target][at + (kind == kScatter ? places[i] : i)];
    given[i] = rand(), call->got[i] = -1, call->wanted[i] = *word;
    if (kind == kSwap ? *word == call->compared : op == MPI_REPLACE) *word = given[i];
    if (kind != kSwap && op == MPI_SUM) *word += given[i];
  }
  const MPI_Datatype type = MPI_LONG;
  if (kind == kStore || kind == kLongStore) MPI_Accumulate(given, count, type, target, to, count, type, op, window);
  if (kind == kScatter) MPI_Accumulate(given, count, type, target, to, 1, scattered, op, window);
  if (kind == kFetch) MPI_Fetch_and_op(given, call->got, type, target, to, op, window);
  if (kind == kSwap) MPI_Compare_and_swap(given, &call->compared, call->got, type, target, to, window);
  if (kind == kLongFetch)
    MPI_Get_accumulate(given, count, type, call->got, count, type, target, to, count, type, op, window);
  if (kind == kRequest)
    MPI_Rget_accumulate(given, 1, type, call->got, 1, type, target, to, 1, type, op, window, &call->request);
}

int main(int argc, char** argv) {
  const char epoch = argv[1][0];
  const int is_passive = epoch == 'a' || epoch == 'l';
  const int kinds = atoi(argv[2]) & ~(is_passive ? 0 : 1 << kRequest), rounds = atoi(argv[3]), count = atoi(argv[4]);
  struct Call* const calls = calloc(count, sizeof *calls);
  int size, wrong = 0;
  MPI_Group all;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size), MPI_Comm_group(MPI_COMM_WORLD, &all);
  srand(atoi(argv[5]) * kMostRanks + rank + 1);
  for (int i = 0; i < kScattered; ++i) places[i] = 2 * i + rand() % 2;
  static int ones[kScattered];
  for (int i = 0; i < kScattered; ++i) ones[i] = 1;
  MPI_Type_indexed(kScattered, ones, places, MPI_LONG, &scattered), MPI_Type_commit(&scattered);
  MPI_Win_create(memory, sizeof memory, sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  for (int round = 0; round < rounds; ++round) {
    const int locked = rand() % size;
    if (epoch == 'a') MPI_Win_lock_all(0, window);
    if (epoch == 'l') MPI_Win_lock(rand() % 2 ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, locked, 0, window);
    if (epoch == 'f') MPI_Win_fence(0, window);
    if (epoch == 'p') MPI_Win_post(all, 0, window), MPI_Win_start(all, 0, window);
    for (int i = 0; i < count; ++i) {
      const int target = epoch == 'l' ? locked : rand() % size;
      enum Kind kind;
      do kind = rand() % kKinds;
      while (!(kinds >> kind & 1));
      make(&calls[i], kind, target);
      if (is_passive && rand() % 100 == 0) (rand() % 2 ? MPI_Win_flush : MPI_Win_flush_local)(target, window);
    }
    for (int i = 0; i < count; ++i) MPI_Wait(&calls[i].request, MPI_STATUS_IGNORE);
    if (epoch == 'a') MPI_Win_unlock_all(window);
    if (epoch == 'l') MPI_Win_unlock(locked, window);
    if (epoch == 'f') MPI_Win_fence(0, window);
    if (epoch == 'p') MPI_Win_complete(window), MPI_Win_wait(window);
    for (int i = 0; i < count; ++i) {
      wrong += memcmp(calls[i].got, calls[i].wanted, calls[i].results * sizeof(long)) != 0;
      free(calls[i].given);
    }
  }
  MPI_Win_free(&window);
  MPI_Alltoall(MPI_IN_PLACE, kPart, MPI_LONG, model, kPart, MPI_LONG, MPI_COMM_WORLD);
  wrong += memcmp(model, memory, sizeof memory) != 0;
  MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("%d wrong\n", wrong);
  return MPI_Finalize();
}
