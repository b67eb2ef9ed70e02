// MPI_Alltoall among four ranks, in a session that begins after another has ended.
#include <mpi.h>
#include <netinet/in.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { RANKS = 4 };

// The first session's connection to the launcher stays open. The launcher can take its end for a crash, and then leaves
// the rank out of the second session's fences.
int shutdown(int descriptor, int how) {
  int protocol = 0;
  getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &(socklen_t){sizeof protocol});
  if (protocol != IPPROTO_TCP) return (int)syscall(SYS_shutdown, descriptor, how);
  return dup(descriptor) < 0 ? -1 : 0;
}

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
