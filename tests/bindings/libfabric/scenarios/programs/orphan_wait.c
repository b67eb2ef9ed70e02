// waiting CASE. A rank has a receive posted for a process that finalizes without sending. That one is spawned, since
// Open MPI's MPI_Finalize waits for the other ranks of its own world.
//
// early, late  MPI_Wait begins before that process exits, or after. It must not last.
// all          Nor must MPI_Waitall.
// others       The receive is in an MPI_Waitany, then beside an MPI_Wait for another, and is then canceled.
// threads      MPI_Wait is for the receive, which another thread cancels.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define IS(name) (strcmp(argv[1], name) == 0)

static void* cancel_later(void* request) { return sleep(4), MPI_Cancel(request), NULL; }

int main(int argc, char** argv) {
  int level, value = 0, index, canceled = 0;
  MPI_Init_thread(&argc, &argv, IS("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
  MPI_Comm other, slow;
  MPI_Comm_get_parent(&other);
  if (other != MPI_COMM_NULL) {
    MPI_Barrier(other);
    for (int i = 0; i < 2 && IS("slow"); ++i) sleep(2), MPI_Send(&value, 1, MPI_INT, 0, 0, other);
    return sleep(1), MPI_Finalize();
  }
  MPI_Comm_spawn(argv[0], argv + 1, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
  if (IS("others"))
    MPI_Comm_spawn(argv[0], (char*[]){"slow", NULL}, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &slow, MPI_ERRCODES_IGNORE);
  MPI_Request requests[2];
  MPI_Status status;
  MPI_Irecv(&value, 1, MPI_INT, 0, 9, other, &requests[0]);
  MPI_Barrier(other);
  if (!IS("early")) sleep(2);
  puts("waiting"), fflush(stdout);

  pthread_t thread;
  MPI_Request copy = requests[0];
  if (IS("threads")) pthread_create(&thread, NULL, cancel_later, &copy);
  if (IS("all")) {
    MPI_Irecv(&value, 1, MPI_INT, MPI_PROC_NULL, 9, other, &requests[1]);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  } else if (IS("others")) {
    MPI_Barrier(slow);
    for (int i = 0; i < 2; ++i) {
      MPI_Irecv(&value, 1, MPI_INT, 0, 0, slow, &requests[1]);
      i == 0 ? MPI_Waitany(2, requests, &index, &status) : MPI_Wait(&requests[1], &status);
    }
    MPI_Cancel(&requests[0]);
  }
  MPI_Wait(&requests[0], &status);
  MPI_Test_cancelled(&status, &canceled);
  if (IS("threads")) pthread_join(thread, NULL);
  puts(canceled ? "canceled" : "received");
  return MPI_Finalize();
}
