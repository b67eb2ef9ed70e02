// MPI_Alltoall among four ranks, in a session that begins after another has ended.
#include <mpi.h>
#include <stdio.h>

enum { RANKS = 4 };

static void run_session(const char* name) {
  MPI_Session session;
  MPI_Group members;
  MPI_Comm group;
  int rank, out[RANKS], in[RANKS], wrong = 0;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &members);
  MPI_Comm_create_from_group(members, name, MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &group);
  MPI_Comm_rank(group, &rank);
  for (int to = 0; to < RANKS; ++to) out[to] = rank * RANKS + to + *name;
  MPI_Alltoall(out, 1, MPI_INT, in, 1, MPI_INT, group);
  for (int from = 0; from < RANKS; ++from) wrong += in[from] != from * RANKS + rank + *name;
  printf("%d wrong\n", wrong);
  MPI_Group_free(&members);
  MPI_Comm_free(&group);
  MPI_Session_finalize(&session);
}

int main(void) {
  run_session("first");
  run_session("second");
  return 0;
}
