/* What the clients in C and C++ share: their arguments, their payloads, and the record that judge.py reads.
 * Each line of the record goes to standard output in one system call, so a killed client loses none. */
#ifndef SENNIT_TESTS_CLIENTS_RECORD_H
#define SENNIT_TESTS_CLIENTS_RECORD_H

#include <inttypes.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kWindow = 4, kRegionKey = 7, kMostRanks = 512 };
static const double kTickSeconds = 0.02; /* Between two rounds of posts, which keeps the record short. */

/* FOLDER RANK INCARNATION LARGEST PEER,PEER,... ADDRESS... */
struct Arguments {
  const char* folder;
  int rank;
  uint64_t incarnation;
  size_t largest;
  int peers[kMostRanks];
  int peer_count;
  char** addresses;
  int ranks;
};

static volatile sig_atomic_t closing;

static inline double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

__attribute__((format(printf, 1, 2))) static inline void record(const char* format, ...) {
  char line[512];
  va_list values;
  int size = snprintf(line, sizeof line, "%.6f ", now());
  va_start(values, format);
  size += vsnprintf(line + size, sizeof line - (size_t)size - 1, format, values);
  va_end(values);
  if (size > (int)sizeof line - 2) size = (int)sizeof line - 2;
  line[size++] = '\n';
  if (write(STDOUT_FILENO, line, (size_t)size) != size) abort();
}

/* Returns the operation's number. Call it before posting. */
static inline uint64_t record_post(const char* kind, int peer, uint64_t tag, size_t size) {
  static uint64_t last;
  const uint64_t id = __atomic_add_fetch(&last, 1, __ATOMIC_RELAXED);
  record("post %" PRIu64 " %s %d %" PRIu64 " %zu", id, kind, peer, tag, size);
  return id;
}

/* `value` is the tag of a receive, or what an atomic fetched. `outcome` is as `sennit_outcome`. */
static inline void record_done(uint64_t id, const char* status, int outcome, uint64_t value, size_t size, int intact) {
  record("done %" PRIu64 " %s %d %" PRIu64 " %zu %d", id, status, outcome, value, size, intact);
}

/* Writes down when this process did not run, so that starvation is known and not guessed. */
static inline void* record_stalls(void* unused) {
  (void)unused;
  for (double before = now();;) {
    usleep(50000);
    const double after = now();
    if (after - before > 0.2) record("stall %.6f", before);
    before = after;
  }
  return NULL;
}

static inline void note_closing(int signal_number) { closing = signal_number; }

static inline struct Arguments begin(int count, char** words) {
  struct Arguments arguments;
  pthread_t watcher;
  if (count < 7) abort();
  memset(&arguments, 0, sizeof arguments);
  arguments.folder = words[1];
  arguments.rank = (int)strtol(words[2], NULL, 10);
  arguments.incarnation = strtoull(words[3], NULL, 10);
  arguments.largest = strtoull(words[4], NULL, 10);
  for (char* at = words[5]; *at != 0; at += *at == ',') {
    arguments.peers[arguments.peer_count++] = (int)strtol(at, &at, 10);
  }
  arguments.addresses = words + 6;
  arguments.ranks = count - 6;
  srandom((unsigned)(now() * 1e3) + (unsigned)arguments.rank);
  signal(SIGTERM, note_closing);
  pthread_create(&watcher, NULL, record_stalls, NULL);
  return arguments;
}

/* The latest incarnation of a rank that the trial has seen open its endpoint. */
static inline uint64_t announced_incarnation(const struct Arguments* arguments, int rank) {
  char path[512];
  char text[32] = {0};
  snprintf(path, sizeof path, "%s/%d.latest", arguments->folder, rank);
  return readlink(path, text, sizeof text - 1) > 0 ? strtoull(text, NULL, 10) : 0;
}

/* A tag names the sender, its incarnation and the message. */
static inline uint64_t next_tag(const struct Arguments* arguments) {
  static uint64_t last;
  return (uint64_t)arguments->rank << 48 | arguments->incarnation << 32 | ++last;
}

static inline size_t draw_size(size_t largest) {
  const long draw = random() % 400;
  const size_t most = draw == 0 ? largest : draw < 30 ? 600000 : draw < 120 ? 20000 : 200;
  return (size_t)random() % ((most < largest ? most : largest) / 8 + 1) * 8;
}

static inline void fill(uint64_t* words, size_t size, uint64_t tag) {
  for (size_t i = 0; i < size / 8; ++i) words[i] = tag * 0x9e3779b97f4a7c15ULL + i;
}

static inline int holds(const uint64_t* words, size_t size, uint64_t tag) {
  uint64_t differences = 0;
  for (size_t i = 0; i < size / 8; ++i) differences |= words[i] ^ (tag * 0x9e3779b97f4a7c15ULL + i);
  return differences == 0;
}

#endif
