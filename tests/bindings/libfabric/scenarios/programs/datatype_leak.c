// Rank 0 makes a datatype for each MPI_Send of argv[1] ints, and frees it. An attribute tells when it is really gone.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static int deleted;

static int count_deletion(MPI_Datatype type, int key, void* value, void* state) { return ++deleted, MPI_SUCCESS; }

int main(int argc, char** argv) {
  static int data[1 << 15];
  const int ints = atoi(argv[1]);
  int rank, key;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Type_create_keyval(MPI_TYPE_NULL_COPY_FN, count_deletion, &key, NULL);
  for (int round = 0; round < 100; ++round) {
    MPI_Datatype type;
    MPI_Type_vector(ints, 1, 2, MPI_INT, &type);
    MPI_Type_commit(&type);
    MPI_Type_set_attr(type, key, NULL);
    if (rank == 0) MPI_Send(data, 1, type, 1, 0, MPI_COMM_WORLD);
    if (rank == 1) MPI_Recv(data, ints, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Type_free(&type);
  }
  if (rank == 0) printf("%d of 100 datatypes were freed\n", deleted);
  return MPI_Finalize();
}
