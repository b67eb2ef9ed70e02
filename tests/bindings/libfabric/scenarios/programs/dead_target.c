// window CALL SIGNAL: rank 1 raises the signal, unless that is 0. Once it is dead, rank 0 accesses its window.
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank, error = 0, unused;
  const int signal = atoi(argv[2]);
  long cell = 77, got = -1, one = 1;
  MPI_Win window;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(&cell, sizeof cell, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Win_lock_all(0, window);
  if (rank == 0) MPI_Get(&got, 1, MPI_LONG, 1, 0, 1, MPI_LONG, window), MPI_Win_flush(1, window), got = -1;
  const int life = open("life", O_CREAT | O_WRONLY, 0600);
  if (rank == 1 && signal) (void)!lockf(life, F_LOCK, 0);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1 && signal) usleep(200000), raise(signal);
  if (rank == 0) {
    sleep(1);
    (void)!lockf(life, F_LOCK, 0);
    if (!strcmp(argv[1], "get")) error = MPI_Get(&got, 1, MPI_LONG, 1, 0, 1, MPI_LONG, window);
    if (!strcmp(argv[1], "put")) error = MPI_Put(&one, 1, MPI_LONG, 1, 0, 1, MPI_LONG, window);
    if (!strcmp(argv[1], "add")) error = MPI_Fetch_and_op(&one, &got, MPI_LONG, 1, 0, MPI_SUM, window);
    MPI_Request request = MPI_REQUEST_NULL;
    if (!strcmp(argv[1], "request"))
      error = MPI_Rget_accumulate(&one, 1, MPI_LONG, &got, 1, MPI_LONG, 1, 0, 1, MPI_LONG, MPI_SUM, window, &request);
    if (!error) error = request != MPI_REQUEST_NULL ? MPI_Wait(&request, MPI_STATUS_IGNORE) : MPI_Win_flush(1, window);
    dprintf(1, "RESULT %s %s with %ld\n", argv[1], error ? "failed" : "succeeded", got);
    fclose(fopen("done", "w"));
  }
  while (access("done", F_OK)) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &unused, MPI_STATUS_IGNORE), usleep(1000);
  _exit(0);
}
