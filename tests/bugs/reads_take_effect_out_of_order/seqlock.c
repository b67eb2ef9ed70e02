// A sequence lock, read remotely over an endpoint that was granted FI_ORDER_RAR.
// The owner makes the version odd, fills the record with one number, and makes the version even again.
// The reader posts three reads at once: version, record, version. If the versions are equal and even, the record
// must be that version's. argv[1]: "read" or "atomic" is how the version is read; "fence" adds FI_FENCE, as a control.
#include <stdatomic.h>

#include "side.h"

enum { kWords = 512, kKey = 1 };
static struct {
  _Atomic uint64_t version, record[kWords];
} shared;

static void read_version(const char* how, uint64_t* into) {
  if (!strcmp(how, "atomic")) {
    POST(fi_fetch_atomic(ep, NULL, 1, NULL, into, NULL, peer, 0, kKey, FI_UINT64, FI_ATOMIC_READ, NULL));
  } else {
    struct fi_msg_rma message = {&(struct iovec){into, 8}, NULL, 1, peer, &(struct fi_rma_iov){0, 8, kKey}, 1};
    POST(fi_readmsg(ep, &message, FI_COMPLETION | (!strcmp(how, "fence") ? FI_FENCE : 0)));
  }
}

int main(int argc, char** argv) {
  pid_t owner = split();
  open_side(FI_RMA | FI_ATOMIC, FI_ORDER_RAR);
  struct fid_mr* region;
  MUST(fi_mr_reg(domain, &shared, sizeof shared, FI_REMOTE_READ, 0, kKey, 0, &region, NULL));
  meet();
  while (owner == 0) {
    uint64_t next = ++shared.version + 1;
    for (int i = 0; i < kWords; i++) shared.record[i] = next;
    ++shared.version;
    usleep(100);
  }
  long accepted = 0, wrong = 0, torn = 0;
  for (double end = now() + 5; now() < end;) {
    uint64_t before, after, record[kWords];
    struct fi_cq_tagged_entry entry;
    read_version(argv[1], &before);
    POST(fi_read(ep, record, sizeof record, NULL, peer, 8, kKey, NULL));
    read_version(argv[1], &after);
    for (int i = 0; i < 3; i++) MUST(fi_cq_sread(cq, &entry, 1, NULL, 15000));
    if (before != after || before % 2) continue;
    int others = 0;
    for (int i = 0; i < kWords; i++) others += record[i] != before;
    accepted++, wrong += others != 0, torn += others != 0 && others != kWords;
  }
  printf("%s: %ld records passed the version check; %ld were of a later version, %ld of them torn\n", argv[1], accepted,
         wrong, torn);
  fflush(stdout), _exit(accepted < 100 ? 2 : wrong != 0);
}
