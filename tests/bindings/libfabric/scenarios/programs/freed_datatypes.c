// Rank 0 sends in every way that makes a request, and frees each datatype as soon as it may. argv[1]: "multiple" or
// "single".
#include <mpi.h>
#include <stdio.h>

enum { kIsend, kIssend, kAbandoned, kPersistent, kNeverStarted, kIbsend, kBsend, kWays };
enum { kMost = 20000 };

static int data[2 * kMost], kept, wrong;

static int count_deletion(MPI_Datatype type, int key, void* value, void* state) {
  (void)type, (void)key, (void)value, (void)state;
  return --kept, MPI_SUCCESS;
}

static void send(int way, int ints, int stride, int key) {
  MPI_Datatype type;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Type_vector(ints, 1, stride, MPI_INT, &type);
  MPI_Type_commit(&type);
  MPI_Type_set_attr(type, key, NULL);
  ++kept;
  if (way == kIsend || way == kAbandoned) MPI_Isend(data, 1, type, 1, 0, MPI_COMM_WORLD, &request);
  if (way == kIssend) MPI_Issend(data, 1, type, 1, 0, MPI_COMM_WORLD, &request);
  if (way == kPersistent || way == kNeverStarted) MPI_Send_init(data, 1, type, 1, 0, MPI_COMM_WORLD, &request);
  if (way == kIbsend) MPI_Ibsend(data, 1, type, 1, 0, MPI_COMM_WORLD, &request);
  if (way == kBsend) MPI_Bsend(data, 1, type, 1, 0, MPI_COMM_WORLD);
  MPI_Type_free(&type);
  for (int round = 0; way == kPersistent && round < 2; ++round) {
    wrong += kept == 0;
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  if (way != kAbandoned) MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
}

static void receive(int way, int ints, int stride) {
  const int rounds = (way != kNeverStarted) + (way == kPersistent);
  for (int round = 0; round < rounds; ++round) {
    for (int i = 0; i < ints; ++i) data[i] = -1;
    MPI_Recv(data, ints, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int i = 0; i < ints; ++i) wrong += data[i] != i * stride;
  }
}

int main(int argc, char** argv) {
  static char room[8 * sizeof data];
  int level, rank, key;
  MPI_Init_thread(&argc, &argv, argv[1][0] == 'm' ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Buffer_attach(room, sizeof room);
  MPI_Type_create_keyval(MPI_TYPE_NULL_COPY_FN, count_deletion, &key, NULL);
  for (int i = 0; i < 2 * kMost; ++i) data[i] = i;
  for (int step = 0; step < 8 * kWays; ++step) {
    const int way = step / 4 % kWays, ints = step & 1 ? kMost : 8, stride = step & 2 ? 2 : 1;
    if (rank == 0) send(way, ints, stride, key);
    if (rank == 1) receive(way, ints, stride);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  void* detached;
  MPI_Buffer_detach((void*)&detached, &level);
  printf("%d wrong, %d kept\n", wrong, kept);
  return MPI_Finalize();
}
