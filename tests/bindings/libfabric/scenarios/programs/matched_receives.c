// Rank 1 takes whole, short and empty messages by MPI_Mrecv and MPI_Imrecv, into several shapes. MPI_Recv says what is
// right. Only an MPI_Imrecv of data that is not contiguous may be refused, and its message must then still be there.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { kSmall = 8, kLarge = 16384, kRoom = 8 * kLarge, kShapes = 4 };
static double source[kRoom], got[kRoom], wanted[kRoom];
static int rank, wrong, refused;

// Each has `length` elements. Shape 1 is one run with gaps around it, and 3 has no gaps but is out of order.
static MPI_Datatype make(int shape, int length) {
  const int half = length / 2;
  MPI_Datatype type;
  if (shape == 0) MPI_Type_indexed(1, &length, &(int){32}, MPI_DOUBLE, &type);
  if (shape == 1) MPI_Type_create_subarray(1, &(int){3 * length}, &length, &length, MPI_ORDER_C, MPI_DOUBLE, &type);
  if (shape == 2) MPI_Type_vector(length, 1, 2, MPI_DOUBLE, &type);
  if (shape == 3) MPI_Type_indexed(2, (int[]){half, half}, (int[]){half, 0}, MPI_DOUBLE, &type);
  MPI_Type_commit(&type);
  return type;
}

static void receive(int count, MPI_Datatype type, int sent, int at_once, int is_contiguous) {
  MPI_Message message;
  MPI_Request request;
  MPI_Status status;
  memset(got, 0, sizeof got), memset(wanted, 0, sizeof wanted);
  MPI_Recv(wanted, count, type, 0, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Mprobe(0, 7, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
  if (at_once) {
    wrong += MPI_Mrecv(got, count, type, &message, &status) != 0;
    int elements = 0;
    MPI_Get_elements(&status, type, &elements);
    wrong += elements != sent || status.MPI_SOURCE != 0 || status.MPI_TAG != 7;
  } else if (MPI_Imrecv(got, count, type, &message, &request) == 0) {
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  } else {
    refused += is_contiguous;
    wrong += MPI_Mrecv(got, count, type, &message, MPI_STATUS_IGNORE) != 0;
  }
  wrong += memcmp(got, wanted, sizeof got) != 0;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (int i = 0; i < kRoom; i++) source[i] = 1 + i;
  for (int length = kSmall; length <= kLarge; length *= kLarge / kSmall) {
    for (int shape = 0; shape < kShapes; shape++) {
      const MPI_Datatype type = make(shape, length);
      for (int i = 0; i < 12; i++) {
        const int at_once = i % 2, count = 1 + i / 2 % 2, sent = (int[]){count * length, count * length - 3, 0}[i / 4];
        for (int copy = 0; rank == 0 && copy < 2; copy++) MPI_Send(source, sent, MPI_DOUBLE, 1, 7, MPI_COMM_WORLD);
        if (rank == 1) receive(count, type, sent, at_once, shape == 0 || (shape == 1 && count == 1));
      }
    }
  }
  if (rank == 1) printf("%d wrong, %d refused\n", wrong, refused);
  return MPI_Finalize();
}
