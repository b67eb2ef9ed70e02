/* A client of libfabric, for the plug-in. It fences some sends, and calls fi_av_insert again when a peer has restarted.
 */
#include <arpa/inet.h>
#include <rdma/fabric.h>
#include <rdma/fi_atomic.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_errno.h>
#include <rdma/fi_tagged.h>

#include "record.h"

enum { kSlotsPerPeer = 2 * kWindow + 1 };

struct Slot {
  uint64_t id; /* 0 while it is free. */
  uint64_t* words;
  size_t size;
};

static struct Arguments arguments;
static struct fid_av* peers;
static struct fid_cq* queue;
static struct fid_ep* endpoint;
static struct Slot slots[kMostRanks * kSlotsPerPeer];

static void require(long result) {
  if (result >= 0) return;
  record("wrong %s", fi_strerror((int)-result));
  _exit(1);
}

static struct sockaddr_in address_of(int rank) {
  struct sockaddr_in address = {.sin_family = AF_INET};
  char host[32];
  snprintf(host, sizeof host, "%s", arguments.addresses[rank]);
  char* colon = strchr(host, ':');
  *colon = 0;
  inet_pton(AF_INET, host, &address.sin_addr);
  address.sin_port = htons((uint16_t)strtol(colon + 1, NULL, 10));
  return address;
}

static void insert(int rank) {
  const struct sockaddr_in address = address_of(rank);
  fi_addr_t number = FI_ADDR_NOTAVAIL;
  require(fi_av_insert(peers, &address, 1, &number, 0, NULL));
  if (number != (fi_addr_t)rank) record("wrong fi_av_insert renumbered a peer");
}

static void open_endpoint(void) {
  static uint64_t target;
  const struct sockaddr_in own = address_of(arguments.rank);
  struct fi_info* hints = fi_allocinfo();
  struct fi_info* info = NULL;
  struct fid_fabric* fabric = NULL;
  struct fid_domain* domain = NULL;
  struct fid_mr* region = NULL;
  struct fi_av_attr table = {.type = FI_AV_TABLE};
  struct fi_cq_attr tagged = {.format = FI_CQ_FORMAT_TAGGED, .wait_obj = FI_WAIT_UNSPEC};
  hints->caps = FI_TAGGED | FI_ATOMIC | FI_DIRECTED_RECV | FI_FENCE;
  hints->ep_attr->type = FI_EP_RDM;
  hints->addr_format = FI_SOCKADDR_IN;
  hints->src_addr = memcpy(malloc(sizeof own), &own, sizeof own);
  hints->src_addrlen = sizeof own;
  hints->fabric_attr->prov_name = strdup("sennit");
  target = arguments.incarnation << 32;
  require(fi_getinfo(FI_VERSION(1, 17), NULL, NULL, 0, hints, &info));
  require(fi_fabric(info->fabric_attr, &fabric, NULL));
  require(fi_domain(fabric, info, &domain, NULL));
  require(fi_mr_reg(domain, &target, 8, FI_REMOTE_READ | FI_REMOTE_WRITE, 0, kRegionKey, 0, &region, NULL));
  require(fi_av_open(domain, &table, &peers, NULL));
  require(fi_cq_open(domain, &tagged, &queue, NULL));
  require(fi_endpoint(domain, info, &endpoint, NULL));
  require(fi_ep_bind(endpoint, &peers->fid, 0));
  require(fi_ep_bind(endpoint, &queue->fid, FI_TRANSMIT | FI_RECV));
  for (int rank = 0; rank < arguments.ranks; ++rank) insert(rank);
  require(fi_enable(endpoint));
}

static void* follow_restarts(void* unused) {
  static uint64_t known[kMostRanks];
  for (; !closing; usleep(50000)) {
    for (int i = 0; i < arguments.peer_count; ++i) {
      const int rank = arguments.peers[i];
      const uint64_t latest = announced_incarnation(&arguments, rank);
      if (latest == known[rank]) continue;
      known[rank] = latest;
      insert(rank);
      record("told %d %" PRIu64, rank, latest);
    }
  }
  return unused;
}

static void post(int index) {
  static const uint64_t one = 1;
  struct Slot* slot = &slots[index];
  const int peer = arguments.peers[index / kSlotsPerPeer];
  const int use = index % kSlotsPerPeer;
  if (use < kWindow) {
    slot->id = record_post("receive", peer, 0, 0);
    require(fi_trecv(endpoint, slot->words, arguments.largest, NULL, (fi_addr_t)peer, 0, UINT64_MAX, slot));
  } else if (use < 2 * kWindow) {
    const int fenced = random() % 16 == 0;
    slot->size = draw_size(arguments.largest);
    const struct iovec data = {slot->words, slot->size};
    const struct fi_msg_tagged message = {
        .msg_iov = &data, .iov_count = 1, .addr = (fi_addr_t)peer, .tag = next_tag(&arguments), .context = slot};
    fill(slot->words, slot->size, message.tag);
    slot->id = record_post(fenced ? "fenced" : "send", peer, message.tag, slot->size);
    require(fi_tsendmsg(endpoint, &message, FI_COMPLETION | (fenced ? FI_FENCE : 0)));
  } else {
    slot->id = record_post("atomic", peer, 0, 0);
    require(fi_fetch_atomic(endpoint, &one, 1, NULL, slot->words, NULL, (fi_addr_t)peer, 0, kRegionKey, FI_UINT64,
                            FI_SUM, slot));
  }
}

static int take(int milliseconds) {
  struct fi_cq_tagged_entry entry;
  struct fi_cq_err_entry failure = {0};
  const ssize_t result = fi_cq_sread(queue, &entry, 1, NULL, milliseconds);
  struct Slot* slot = NULL;
  if (result == 1) {
    slot = entry.op_context;
    const int received = (entry.flags & FI_RECV) != 0;
    record_done(slot->id, "ok", 0, received ? entry.tag : slot->words[0], entry.len,
                !received || holds(slot->words, entry.len, entry.tag));
  } else if (result == -FI_EAVAIL && fi_cq_readerr(queue, &failure, 0) == 1) {
    const char* text = fi_cq_strerror(queue, failure.prov_errno, failure.err_data, NULL, 0);
    const char* status = failure.err == FI_ECANCELED      ? "canceled"
                         : failure.err == FI_EKEYREJECTED ? "bad_key"
                                                          : "failed";
    slot = failure.op_context;
    record_done(slot->id, status, strstr(text, "did not happen") != NULL ? 1 : 2, 0, 0, 1);
  } else {
    return 0;
  }
  memset(slot->words, 0xba, slot->size);
  slot->id = 0;
  return 1;
}

int main(int count, char** words) {
  pthread_t listener;
  arguments = begin(count, words);
  const int slot_count = arguments.peer_count * kSlotsPerPeer;
  open_endpoint();
  signal(SIGTERM, note_closing); /* Libraries that libfabric loads may have taken it. */
  for (int i = 0; i < slot_count; ++i) slots[i].words = calloc(1, arguments.largest);
  record("open");
  pthread_create(&listener, NULL, follow_restarts, NULL);
  while (!closing) {
    for (int i = 0; i < slot_count; ++i) {
      if (slots[i].id == 0) post(i);
    }
    for (const double end = now() + kTickSeconds; now() < end;) take(5);
  }
  pthread_join(listener, NULL);
  record_post("close", -1, 0, 0);
  require(fi_close(&endpoint->fid));
  while (take(0)) {
  }
  record("ended"); /* libfabric lets fi_close drop what is pending without a completion. */
  return 0;
}
