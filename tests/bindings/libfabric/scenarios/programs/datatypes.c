// Rank 0 moves numbers to and from rank 1 by each call that takes a datatype, in several shapes and two sizes. MPI_Pack
// and MPI_Unpack say what is right. A call may be refused only where docs/libfabric.md says so.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { kSmall = 8, kLarge = 4096, kRoom = 4 * kLarge, kShapes = 6 };
enum Call { kPut, kGet, kAccumulate, kGetAccumulate };
static const char* const kNames[] = {"put", "get", "accumulate", "get_accumulate"};
static double source[kRoom], fetched[kRoom], exposed[kRoom], wanted[kRoom], packed[kRoom], addends[kRoom];
static int rank, wrong, refused;
static MPI_Win window;

// Each has `count` elements. Shapes 1 to 3 are one run at an offset, and in 2 and 3 that is not the lower bound.
static MPI_Datatype make(int shape, int count) {
  const int half = count / 2;
  MPI_Datatype type;
  if (shape == 0) MPI_Type_contiguous(count, MPI_DOUBLE, &type);
  if (shape == 1) MPI_Type_indexed(1, &count, &(int){32}, MPI_DOUBLE, &type);
  if (shape == 2) MPI_Type_create_subarray(1, &(int){3 * count}, &count, &count, MPI_ORDER_C, MPI_DOUBLE, &type);
  if (shape == 3)
    MPI_Type_create_subarray(2, (int[]){4, half}, (int[]){2, half}, (int[]){1, 0}, MPI_ORDER_C, MPI_DOUBLE, &type);
  if (shape == 4) MPI_Type_vector(count, 1, 2, MPI_DOUBLE, &type);
  if (shape == 5) MPI_Type_indexed(2, (int[]){half, half}, (int[]){half, 0}, MPI_DOUBLE, &type);
  MPI_Type_commit(&type);
  return type;
}

typedef struct {
  int count;
  MPI_Datatype type;
} Data;

static void fill(double* numbers, double first) {
  for (int i = 0; i < kRoom; i++) numbers[i] = first + i;
}
static void pack(const double* from, Data data, double* to) {
  MPI_Pack(from, data.count, data.type, to, sizeof packed, &(int){0}, MPI_COMM_WORLD);
}
static void unpack(double* to, Data data) {
  MPI_Unpack(packed, sizeof packed, &(int){0}, to, data.count, data.type, MPI_COMM_WORLD);
}
static void expect(const double* got, const char* call) {
  if (memcmp(got, wanted, sizeof wanted) != 0) wrong++, printf("wrong: %s\n", call);
}

static void send_persistently(__typeof__(MPI_Send_init) init, Data data) {
  MPI_Request request;
  int error = rank == 0 ? init(source, data.count, data.type, 1, 0, MPI_COMM_WORLD, &request) : 0;
  MPI_Bcast(&error, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (error) return (void)(refused += init != MPI_Bsend_init);
  for (int round = 0; round < 3; round++) {
    fill(source, 1e5 + round), fill(exposed, 0), fill(wanted, 0);
    if (rank == 0) MPI_Start(&request), MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Recv(exposed, data.count, data.type, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    pack(source, data, packed), unpack(wanted, data);
    if (rank == 1) expect(exposed, "persistent send");
  }
  if (rank == 0) MPI_Request_free(&request);
}

static int post(enum Call call, Data mine, Data its, MPI_Request* request) {
#define EITHER(plain, requested, ...) (request ? requested(__VA_ARGS__, window, request) : plain(__VA_ARGS__, window))
#define MINE mine.count, mine.type
#define ITS 1, 0, its.count, its.type
  if (call == kPut) return EITHER(MPI_Put, MPI_Rput, source, MINE, ITS);
  if (call == kGet) return EITHER(MPI_Get, MPI_Rget, fetched, MINE, ITS);
  if (call == kAccumulate) return EITHER(MPI_Accumulate, MPI_Raccumulate, source, MINE, ITS, MPI_SUM);
  return EITHER(MPI_Get_accumulate, MPI_Rget_accumulate, source, MINE, fetched, MINE, ITS, MPI_SUM);
}

static void access_window(enum Call call, int with_request, Data mine, Data its, int may_be_refused) {
  fill(source, 1e5), fill(exposed, 3e5), fill(fetched, 0);
  MPI_Barrier(MPI_COMM_WORLD);
  int error = 0;
  if (rank == 0) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
    error = post(call, mine, its, with_request ? &request : NULL);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Win_unlock(1, window);
  }
  MPI_Bcast(&error, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (error) return (void)(refused += !may_be_refused);
  fill(wanted, 3e5), pack(wanted, its, packed), pack(source, mine, addends);
  if (rank == 0 && (call == kGet || call == kGetAccumulate)) {
    fill(wanted, 0), unpack(wanted, mine);
    expect(fetched, kNames[call]);
  } else if (rank == 1 && call != kGet) {
    for (int i = 0; i < kLarge; i++) packed[i] = addends[i] + (call == kPut ? 0 : packed[i]);
    unpack(wanted, its);
    expect(exposed, kNames[call]);
  }
}

int main(int argc, char** argv) {
  static char attached[1 << 20];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Buffer_attach(attached, sizeof attached);
  MPI_Win_create(exposed, sizeof exposed, sizeof *exposed, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  const int has_room = argc > 1;  // Whether osc_pt2pt_buffer_size was raised.
  for (int count = kSmall; count <= kLarge; count *= kLarge / kSmall) {
    for (int shape = 0; shape < kShapes; shape++) {
      const Data plain = {count, MPI_DOUBLE}, derived = {1, make(shape, count)};
      send_persistently(MPI_Send_init, derived);
      send_persistently(MPI_Ssend_init, derived);
      send_persistently(MPI_Bsend_init, derived);
      for (int i = 0; i < 8; i++) {
        access_window(i / 2, i % 2, derived, plain, 0);
        access_window(i / 2, i % 2, plain, derived, i / 2 == kGetAccumulate && count == kLarge && !has_room);
      }
    }
  }
  MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("%d wrong, %d refused\n", wrong, refused);
  MPI_Win_free(&window);
  return MPI_Finalize();
}
