// Rank 0 sends, and then puts, a run of numbers that its datatype places 32 elements into the buffer.
#include <mpi.h>
#include <stdio.h>

enum { kCount = 4096, kOffset = 32 };
static double source[kOffset + kCount], got[kCount];

static int count_wrong(void) {
  int wrong = 0;
  for (int i = 0; i < kCount; i++) wrong += got[i] != source[kOffset + i], got[i] = 0;
  return wrong;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < kOffset + kCount; i++) source[i] = i + 1;
  MPI_Datatype run;
  MPI_Type_indexed(1, &(int){kCount}, &(int){kOffset}, MPI_DOUBLE, &run);
  MPI_Type_commit(&run);

  MPI_Request request;
  if (rank == 0) MPI_Send_init(source, 1, run, 1, 0, MPI_COMM_WORLD, &request);
  if (rank == 1) MPI_Recv_init(got, kCount, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD, &request);
  MPI_Start(&request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Request_free(&request);
  const int sent_wrong = count_wrong();

  MPI_Win window;
  MPI_Win_create(got, sizeof got, sizeof *got, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  if (rank == 0) MPI_Put(source, 1, run, 1, 0, kCount, MPI_DOUBLE, window);
  MPI_Win_fence(0, window);
  if (rank == 1) printf("persistent send: %d wrong, put: %d wrong\n", sent_wrong, count_wrong());
  MPI_Win_free(&window);
  return MPI_Finalize();
}
