// The files that nodes share with the driver and the judge. record.py has the same layout.
// All are mapped, so what a node wrote is there even after a SIGKILL.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>

using u64 = std::uint64_t;
constexpr u64 kNodes = 20, kLives = 96, kRows = 1 << 19, kAny = 255;
constexpr u64 kSlots = 48, kSmallSlots = 40, kSmall = 64 << 10, kLarge = 2 << 20, kWindow = 512 << 10;

enum Kind : u64 {
  kNone,
  kSend,
  kBuffered,
  kReceive,
  kWrite,
  kRead,
  kMark,
  kFetch,
  kGlance,
  kTold,
  kAway,
  kMemory,
  kClose,
  kGivenUp,
  kInject,
  kOversized,
  kCramped,
  kFork,
  kEvent
};
enum Flaw : u64 { kCorrupt = 1, kNotThere = 2, kMisreported = 4, kTouched = 8, kSpoiled = 16 };
constexpr u64 kClaims = 100;  // the `outcome` of a pending receive that begins as a peek
enum Phase : u64 { kStarting, kRunning, kDraining, kStopping };

/// One operation. It is written before the call that posts it, and completed when its completion is taken.
struct Row {
  u64 kind, peer, life;  // `life` is the one that the node believed its peer to be in
  u64 tag, ignore, size, slot, posted, done, ends, code, outcome;
  u64 value;  // of a receive, the id of its message; of a fetch or a glance, what the counter held
  u64 flaws;  // what the node saw when it looked at the bytes
};

/// What peers may access.
struct Exposed {
  std::uint8_t cells[kLives][kRows];       // one for each operation of each life: how often it took effect here
  u64 counters[512];                       // one for each life, and the last for all
  std::byte windows[kNodes + 1][kWindow];  // one for each writer, and the last is only read
};

/// One incarnation of one node.
struct Life {
  u64 count, padding[511];
  Row rows[kRows];
  Exposed exposed;
  std::byte slots[kSlots][kLarge];  // the receive buffers
};

/// How nodes learn addresses and keys, outside the library.
struct Board {
  u64 phase, nodes, mute, deaf,
      current[kNodes];  // `mute` and `deaf` are sets of nodes that post no sends, or no receives
  struct Entry {
    u64 ready, key, incarnation, port, order, only_receives;
    char name[64];
  } lives[kLives];
};

template <class T>
T* map_file(const std::string& path) {
  const int file = open(path.c_str(), O_RDWR);
  void* memory = mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (memory == MAP_FAILED) perror(path.c_str()), _exit(2);
  close(file);
  return static_cast<T*>(memory);
}

/// The driver's clock, even if the lab has shifted this process's by $CLOCK_SHIFT seconds.
inline u64 now() {
  static const long shift = getenv("CLOCK_SHIFT") ? std::atol(getenv("CLOCK_SHIFT")) : 0;
  timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (time.tv_sec - shift) * 1'000'000'000ULL + time.tv_nsec;
}

/// A payload is determined by its id, which is also its first word.
inline u64 word(u64 id, u64 index) { return id + index * 0x9e3779b97f4a7c15 * (2 * id + 1); }

inline void fill(void* data, u64 size, u64 id) {
  for (u64 i = 0; i < size / 8; ++i) static_cast<u64*>(data)[i] = word(id, i);
  const u64 last = word(id, size / 8);
  std::memcpy(static_cast<char*>(data) + size / 8 * 8, &last, size % 8);
}

inline bool holds(const void* data, u64 size, u64 id) {
  u64 difference = 0;
  for (u64 i = 0; i < size / 8; ++i) difference |= static_cast<const u64*>(data)[i] ^ word(id, i);
  const u64 last = word(id, size / 8);
  return !difference && !std::memcmp(static_cast<const char*>(data) + size / 8 * 8, &last, size % 8);
}
