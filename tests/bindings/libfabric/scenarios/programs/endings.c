// endings HOW: the ranks sum until the file "go" exists, and under ULFM go on past failures. HOW may be:
//
//     abort, exit    what rank 0 does in place of finishing
//     giveup         the survivors of a failure abort
//     recv           rank 0 waits in MPI_Recv for rank 1
//     save           the same, but after the error it takes four seconds to save its work, and finalizes
//     nap            rank 2 stops itself between two calls, and when woken lets the launcher's news arrive first
//     quick          the ranks redirect their errors, fork a child that stays, and end by `_exit`
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#if OMPI_MAJOR_VERSION >= 5
#include <mpi-ext.h>
#endif

static const char* how;
static int has_woken;
static int is(const char* word) { return strcmp(how, word) == 0; }

static int all_go(MPI_Comm* group) {
  int size, sums[2] = {1, access("go", F_OK) == 0};
  MPI_Comm_size(*group, &size);
  int ok = MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_INT, MPI_SUM, *group) == MPI_SUCCESS;
  if (ok && sums[0] != size) printf("WRONG: %d ranks have the sum %d\n", size, sums[0]);
#if OMPI_MAJOR_VERSION >= 5
  if (*group != MPI_COMM_WORLD) {
    if (!ok) MPIX_Comm_revoke(*group);
    if (MPIX_Comm_agree(*group, &ok) != MPI_SUCCESS || !ok) {
      if (is("giveup")) MPI_Abort(MPI_COMM_WORLD, 5);
      MPIX_Comm_shrink(*group, group);
      puts(has_woken ? "WRONG: the rank that was given up has gone on" : "shrunk");
      return 0;
    }
  }
#endif
  return sums[1] == size;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  setvbuf(stdout, NULL, _IOLBF, 0);
  how = argv[1];
  int rank;
  MPI_Comm group = MPI_COMM_WORLD;
  MPI_Comm_rank(group, &rank);
  if (argc > 2 || is("save")) MPI_Comm_set_errhandler(group, MPI_ERRORS_RETURN);
  if (argc > 2) MPI_Comm_dup(MPI_COMM_WORLD, &group);  // A further argument says that the job uses ULFM.
  all_go(&group);
  dprintf(STDOUT_FILENO, "started\n");
  has_woken = rank == 2 && is("nap") && raise(SIGSTOP) == 0;
  if (has_woken) usleep(300000);
  if (is("recv") || is("save")) {
    while (rank != 0) pause();
    MPI_Recv(NULL, 0, MPI_INT, 1, 0, group, MPI_STATUS_IGNORE);
    sleep(4);
    puts("saved");
  } else {
    while (!all_go(&group)) usleep(2000);
  }
  if (rank == 0 && is("abort")) MPI_Abort(MPI_COMM_WORLD, 5);
  if (rank == 0 && is("exit")) exit(5);
  if (is("abort") || is("exit")) all_go(&group);
  MPI_Finalize();
  dprintf(STDOUT_FILENO, "finished\n");
  if (is("quick") && freopen("/dev/null", "w", stderr) && freopen("/dev/null", "w", stdout)) {
#ifndef MPICH  // Its launcher waits for such a child, on any transport.
    if (fork() == 0) sleep(60);
#endif
    _exit(0);
  }
}
