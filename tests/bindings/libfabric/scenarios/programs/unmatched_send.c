// Rank 0 sends argv[2] bytes for which no receive is posted yet. argv[1] says what rank 1 does.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kRoomOfMrecv = 8 };

static char data[1 << 16];

int main(int argc, char** argv) {
  const char* const way = argv[1];
  const int bytes = atoi(argv[2]);
  int rank;
  MPI_Request request;
  MPI_Message message;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    fputs("sending\n", stderr);
    if (!strcmp(way, "barrier")) {
      MPI_Isend(data, bytes, MPI_CHAR, 1, 0, MPI_COMM_WORLD, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
      MPI_Barrier(MPI_COMM_WORLD);
    } else if (!strcmp(way, "mrecv")) {
      MPI_Ssend(data, bytes, MPI_CHAR, 1, 0, MPI_COMM_WORLD);
    } else if ((strcmp(way, "ssend") ? MPI_Send : MPI_Ssend)(data, bytes, MPI_CHAR, 1, 0, MPI_COMM_WORLD) ==
               MPI_SUCCESS) {
      fputs("succeeded\n", stderr);
    }
    fputs("returned\n", stderr);
  } else if (!strcmp(way, "barrier")) {
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Recv(data, bytes, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else if (!strcmp(way, "mrecv")) {
    MPI_Mprobe(0, 0, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
    MPI_Mrecv(data, kRoomOfMrecv, MPI_CHAR, &message, MPI_STATUS_IGNORE);
  } else {
    sleep(2);
    _exit(1);
  }
  return MPI_Finalize();
}
