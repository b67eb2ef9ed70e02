// Makes each MPI_Send of a program an MPI_Isend and an MPI_Wait.
#include <mpi.h>

static inline int send_and_wait(const void* data, int count, MPI_Datatype type, int to, int tag, MPI_Comm group) {
  MPI_Request request;
  MPI_Isend(data, count, type, to, tag, group, &request);
  return MPI_Wait(&request, MPI_STATUS_IGNORE);
}
#define MPI_Send send_and_wait
