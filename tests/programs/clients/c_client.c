/* A client of the C interface. It uses requests and a counter, and cancels receives at random. */
#include "record.h"
#include "sennit/sennit.h"

enum { kSlotsPerPeer = 2 * kWindow + 1 };

struct Slot {
  uint64_t id;
  uint64_t* words;
  size_t size;
};

static struct Arguments arguments;
static sennit_endpoint* endpoint;
static sennit_counter* counter;
static struct Slot slots[kMostRanks * kSlotsPerPeer];
static sennit_request* requests[kMostRanks * kSlotsPerPeer];
static uint64_t successes, errors;

static void require(int error) {
  if (error == SENNIT_OK) return;
  record("wrong %s", sennit_last_error());
  _exit(1);
}

static void post(int index) {
  struct Slot* slot = &slots[index];
  const int peer = arguments.peers[index / kSlotsPerPeer];
  const int use = index % kSlotsPerPeer;
  const sennit_options options = {.counter = counter, .request = &requests[index], .ignore = UINT64_MAX};
  int error = 0;
  if (use < kWindow) {
    slot->id = record_post("receive", peer, 0, 0);
    error = sennit_receive_with(endpoint, peer, 0, slot->words, arguments.largest, &options);
    if (error == SENNIT_OK && random() % 8 == 0) sennit_request_cancel(requests[index]);
  } else if (use < 2 * kWindow) {
    const uint64_t tag = next_tag(&arguments);
    slot->size = draw_size(arguments.largest);
    fill(slot->words, slot->size, tag);
    slot->id = record_post("send", peer, tag, slot->size);
    error = sennit_send_with(endpoint, peer, tag, slot->words, slot->size, &options);
  } else {
    const uint64_t one = 1;
    const sennit_remote target = {kRegionKey, 0};
    slot->id = record_post("atomic", peer, 0, 0);
    error = sennit_atomic_with(endpoint, peer, target, SENNIT_SUM, SENNIT_U64, 1, &one, NULL, slot->words, &options);
  }
  require(error);
}

/* Takes one request that has ended. Returns whether any is left to wait for. */
static int take(double timeout) {
  sennit_completion done;
  sennit_event event;
  int index = -1;
  const int error = sennit_request_wait_any(requests, arguments.peer_count * kSlotsPerPeer, &index, &done, timeout);
  if (index < 0) {
    while (sennit_next_event(endpoint, &event, 0) == SENNIT_OK) {
      record("event %d %s", event.peer, sennit_error_name(event.reason));
    }
    return error == SENNIT_TIMED_OUT;
  }
  struct Slot* slot = &slots[index];
  const int received = error == SENNIT_OK && done.operation == SENNIT_RECEIVE;
  const int intact = !received || holds(slot->words, done.size, done.tag);
  const uint64_t value = done.operation == SENNIT_ATOMIC ? slot->words[0] : done.tag;
  memset(slot->words, 0xba, slot->size);
  ++*(error == SENNIT_OK ? &successes : &errors);
  record_done(slot->id, sennit_error_name(error), done.outcome, value, done.size, intact);
  return 1;
}

int main(int count, char** words) {
  static uint64_t target;
  const uint64_t key = kRegionKey;
  sennit_region* region = NULL;
  arguments = begin(count, words);
  const int slot_count = arguments.peer_count * kSlotsPerPeer;
  target = arguments.incarnation << 32;
  require(sennit_open(&endpoint, arguments.addresses[arguments.rank], NULL));
  require(sennit_register_with(endpoint, &target, 8, SENNIT_READABLE | SENNIT_WRITABLE, &key, NULL, &region));
  require(sennit_counter_open(endpoint, &counter));
  for (int rank = 0; rank < arguments.ranks; ++rank) {
    sennit_address address;
    int peer = 0;
    require(sennit_parse_address(arguments.addresses[rank], &address));
    require(sennit_insert(endpoint, &address, &peer));
  }
  for (int i = 0; i < slot_count; ++i) slots[i].words = malloc(arguments.largest);
  record("open");
  /* It goes on receiving until its own sends have ended, or two that close together would wait for each other. */
  for (int sending = 1; sending;) {
    sending = !closing;
    for (int i = 0; i < slot_count; ++i) {
      const int receives = i % kSlotsPerPeer < kWindow;
      if (requests[i] == NULL && (receives || !closing)) post(i);
      sending |= requests[i] != NULL && !receives;
    }
    for (const double end = now() + kTickSeconds; now() < end;) {
      if (!take(0.005)) usleep(5000);
    }
  }
  /* Whatever has been counted has a request that has ended, and the other way round. */
  const uint64_t taken = successes;
  const uint64_t counted = sennit_counter_value(counter);
  for (int i = 0; i < slot_count; ++i) {
    if (requests[i] != NULL) sennit_request_cancel(requests[i]);
  }
  while (take(0.005)) {
  }
  if (counted < taken || counted > successes) record("wrong the counter is out of step with the requests");
  record("counter %" PRIu64 " %" PRIu64 " %" PRIu64 " %" PRIu64, sennit_counter_value(counter), successes,
         sennit_counter_errors(counter), errors);
  record_post("close", -1, 0, 0);
  sennit_close(endpoint);
  sennit_deregister(region);
  sennit_counter_close(counter);
  record("closed");
  return 0;
}
