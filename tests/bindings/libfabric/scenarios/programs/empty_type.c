// empty_type scatter|scatterv [plain]: two ranks move nothing, and then a number. The root names nothing as one
// element of an empty datatype, unless it is plain. The other rank gives the count 0.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

static int move(const char* call, int count, MPI_Datatype type) {
  const int numbers[2] = {7, 7}, counts[2] = {count, count}, starts[2] = {0, 1};
  int got = 0;
  if (strcmp(call, "scatter") == 0) {
    MPI_Scatter(numbers, count, type, &got, count, type, 0, MPI_COMM_WORLD);
  } else {
    MPI_Scatterv(numbers, counts, starts, type, &got, count, type, 0, MPI_COMM_WORLD);
  }
  return got;
}

int main(int argc, char** argv) {
  int rank;
  MPI_Datatype empty;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Type_contiguous(0, MPI_INT, &empty);
  MPI_Type_commit(&empty);
  move(argv[1], argc == 2 && rank == 0, empty);
  const int got = move(argv[1], 1, MPI_INT);
  if (rank == 1) puts(got == 7 ? "RIGHT" : "WRONG");
  return MPI_Finalize();
}
