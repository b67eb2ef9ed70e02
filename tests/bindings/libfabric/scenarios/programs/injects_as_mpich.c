// What MPICH's ch4:ofi does for a safe program in which two ranks each start argv[1] MPI_Isends of argv[2] bytes, then
// as many MPI_Irecvs, and then wait: it injects whatever fits `inject_size`, and repeats a post that gets -FI_EAGAIN.
#include "side.h"

static int completions;

static void progress(void) {
  struct fi_cq_tagged_entry entries[16];
  ssize_t count = fi_cq_read(cq, entries, 16);
  if (count != -FI_EAGAIN) MUST(completions += count);
}

int main(int argc, char** argv) {
  const size_t count = atoi(argv[1]), size = atoi(argv[2]);
  pid_t child = split();
  open_side(FI_TAGGED, FI_ORDER_SAS);
  meet();
  const int injects = size <= info->tx_attr->inject_size;
  char *out = calloc(count, size), *in = calloc(count, size);
  const double end = now() + 12;
  for (size_t i = 0; i < count; i++) {
    ssize_t result;
    while ((result = injects ? fi_tinject(ep, out + i * size, size, peer, 1)
                             : fi_tsend(ep, out + i * size, size, NULL, peer, 1, NULL)) == -FI_EAGAIN) {
      progress();
      if (child && now() > end)
        printf("send %zu of %zu (%zu bytes) was refused for 12 s\n", i, count, size), fflush(stdout), _exit(1);
    }
    MUST(result);
  }
  for (size_t i = 0; i < count; i++) POST(fi_trecv(ep, in + i * size, size, NULL, peer, 1, 0, NULL));
  while (completions < (injects ? count : 2 * count)) progress();
  fi_close(&ep->fid);
  if (child) waitpid(child, NULL, 0), puts("the exchange finished");
}
