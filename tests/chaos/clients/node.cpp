// node FOLDER NODE LIFE SEED PACE: one life of one node. It posts random operations to all other nodes, and records
// each, with what it then finds in its own memory and in its peer's. It draws no conclusion: judge_mesh.py does.
// PACE is `busy`, `sparse` (a few operations a second), `spoke` (only to the last node), `bulk` (few and large),
// `lean` (small messages, which the oldest receive for their sender takes), `flood` (sends only) or `sink` (is slow to
// receive). With $EXTRAS it also has threads that inject and flush, reads a counter between its atomics, sends messages
// that are too large for their receives, claims messages by peeks, forks, and injects a last burst as it closes.
#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <fstream>
#include <map>
#include <mutex>
#include <random>
#include <thread>
#include <utility>

#include WIRE

using namespace std::chrono_literals;
using sennit::Errc;
constexpr u64 kSecond = 1'000'000'000, kCrampedBytes = 64;

class Node {
 public:
  Node(std::string folder, u64 node, u64 life, u64 seed, std::string pace)
      : folder_(folder), node_(node), life_(life), pace_(pace), random_(seed) {
    fill(me_.exposed.windows[kNodes], kWindow, life);
    fill(cramped_buffer_ + kCrampedBytes, kCrampedBytes, 1);
    for (u64 slot = 0; slot < kSlots; ++slot) free_slots_.push_back({slot});
    board_.lives[life].ready = now();
    std::atomic_ref(board_.current[node]) = life;
    while (phase() == kStarting) usleep(1000);
    for (u64 n = 0; n < board_.nodes; ++n) {
      peers_[n].life = std::atomic_ref(board_.current[n]);
      wire_.insert(board_.lives[peers_[n].life], draw(2));
    }
    if (pace == "sink") lazy_until_ = now() + 25 * kSecond;
  }

  void run() {
    std::unique_lock lock(mutex_);
    std::vector<std::jthread> threads;
    while (extras_ && threads.size() < 3) threads.emplace_back(&Node::inject_and_flush, this);
    for (u64 awake = now(), measured = 0; phase() != kStopping && !order(); awake = note_absence(awake, 0)) {
      follow_restarts(awake);
      if (phase() == kRunning && !among(board_.mute)) post_operations(), be_moody(awake);
      if (among(board_.deaf))
        cancel_receives(kSlots);
      else if (phase() == kDraining || now() > lazy_until_)
        post_receives();
      else if (extras_ && draw(20) == 0)
        post_receives(true);
      flush();
      take(extras_ ? 0ms : 2ms);
      if (extras_) lock.unlock(), usleep(1000), lock.lock();
      if (now() - measured > kSecond) measured = now(), measure_memory();
    }
    if (order() == 'x') std::exit(0);  // with everything open
    for (u64 i = 0; extras_ && i < 8 * board_.nodes; ++i) inject(i % board_.nodes);
    Row& closing = add({.kind = kClose});
    closing.value = wire_.close();
    closing.done = now();
    while (closing.value && take(0ms)) {
    }
    closing.ends = 1, closed_ = true, lock.unlock();
  }

 private:
  struct Peer {
    u64 life = 0, pending = 0;
    bool writing = false;
    Row* written = nullptr;  // the last write, if it succeeded and no other has been posted since
  };
  struct FreeSlot {
    u64 slot, wiped = 0;
    Row* user = nullptr;
  };

  u64 draw(u64 bound) { return random_() % bound; }
  u64 draw_size(u64 most) { return std::min(most, 8 + draw(8ULL << draw(std::bit_width(most) - 3))); }
  u64 phase() { return std::atomic_ref(board_.phase); }
  bool among(u64& nodes) { return std::atomic_ref(nodes) >> node_ & 1; }
  u64 order() { return std::atomic_ref(board_.lives[life_].order); }
  u64 id_of(const Row& row) { return life_ << 32 | (&row - me_.rows); }
  Life& file_of(u64 life) {
    if (!files_[life]) files_[life] = map_file<Life>(folder_ + "/life-" + std::to_string(life));
    return *files_[life];
  }

  Row& add(Row row) {
    if (!row.posted) row.posted = now();
    me_.rows[me_.count] = row;
    return me_.rows[std::atomic_ref(me_.count)++];
  }

  /// Records time in which no completion was taken. `tag` says whether the program chose that.
  u64 note_absence(u64 since, u64 chosen) {
    if (now() - since > kSecond / 10) add({.kind = kAway, .tag = chosen, .posted = since, .done = now()});
    return now();
  }

  void measure_memory() {
    std::ifstream status("/proc/self/status");
    u64 kib = 0;
    for (std::string name; status >> name && !(name == "RssAnon:" && status >> kib);) {
    }
    add({.kind = kMemory, .size = most_held_, .value = kib << 10});
  }

  /// At times it computes, is slow to receive, or changes its mind about a receive.
  void be_moody(u64& awake) {
    if (now() < next_mood_) return;
    next_mood_ = now() + draw(kSecond / 5);
    cancel_receives(1);
    if (extras_ && draw(30) == 0) fork_child();
    if (draw(60) == 0) lazy_until_ = std::max(lazy_until_, now() + draw(draw(4) ? 2 * kSecond : 12 * kSecond));
    if (draw(200) == 0) usleep(draw(draw(3) ? 1'000'000 : 11'000'000)), awake = note_absence(awake, 1);
  }

  /// The child tries the endpoint, and may outlive its parent.
  void fork_child() {
    Row& row = add({.kind = kFork, .peer = (node_ + 1) % board_.nodes, .size = 8});
    std::signal(SIGCHLD, SIG_IGN);
    if (fork() != 0) return;
    Row attempt{.kind = kInject, .peer = row.peer, .size = 8};
    row.code = u64(wire_.post(attempt, &row.value, 0)), row.done = now(), row.ends = 1;
    usleep(draw(2) * draw(12'000'000));
    std::exit(0);
  }

  Row* inject(u64 n) {
    if (n == node_) return nullptr;
    alignas(8) std::byte data[2048];
    return post({.kind = kInject, .peer = n, .tag = draw(2), .size = draw_size(sizeof data)}, data);
  }

  /// What one thread injects ends with that thread's own flush, whichever others flush meanwhile.
  void inject_and_flush() {
    for (std::unique_lock lock(mutex_); !closed_;) {
      std::vector<Row*> batch;
      const bool posts = phase() == kRunning && !among(board_.mute) && me_.count < kRows / 2;
      for (u64 left = posts ? 1 + draw(4) : 0, n = draw(board_.nodes); left > 0; --left)
        if (Row* row = inject(n)) batch.push_back(row);
      const u64 work = draw(draw(8) ? 20'000 : 1'000'000);
      lock.unlock(), usleep(work);
      const sennit::Status status = batch.empty() ? sennit::Status{} : wire_.flush(sennit::kForever);
      lock.lock();
      for (Row* row : batch) end_flushed(*row, status);
    }
  }

  /// A peer on another port must be reported to the library. One on its old port is, half of the time.
  void follow_restarts(u64& awake) {
    for (u64 n = 0; n < board_.nodes; ++n) {
      const u64 life = std::atomic_ref(board_.current[n]), old = peers_[n].life;
      if (life == old || n == node_) continue;
      const bool moved = board_.lives[life].port != board_.lives[old].port;
      const bool report = (moved || draw(2)) && wire_.restarted(n, board_.lives[life], !moved);
      note_absence(awake, 1);  // now, since it may be killed while it takes what has ended meanwhile
      while (take(0ms)) {
      }
      add({.kind = kTold,
           .peer = n,
           .life = life,
           .tag = report && (Wire::kFollowsMoves || !moved),
           .slot = old,
           .done = now(),
           .value = std::atomic_ref(me_.exposed.counters[old])});
      peers_[n].life = life, peers_[n].written = nullptr;
      awake = note_absence(awake, 1);
    }
  }

  Row* post(Row wanted, void* data) {
    wanted.life = wanted.peer == kAny ? 0 : peers_[wanted.peer].life;
    Row& row = add(wanted);
    if (row.kind == kMark) row.tag = offsetof(Exposed, cells) + life_ * kRows + (&row - me_.rows);
    if (row.kind == kSend || row.kind == kBuffered || row.kind == kInject || row.kind == kWrite)
      fill(data, row.size, id_of(row));
    row.code = u64(wire_.post(row, data, board_.lives[row.life].key));
    if (!row.code) return &row;
    row.outcome = u64(sennit::Outcome::did_not_happen), row.done = now(), row.ends = 1;
    return nullptr;
  }

  void post_operations() {
    if (pace_ == "sink" || now() < next_post_ || me_.count > (pace_ == "flood" ? 50'000 : kRows / 2)) return;
    if (pace_ == "spoke") return post_to_hub();
    const bool flood = pace_ == "flood", sparse = pace_ == "sparse";
    next_post_ = now() + draw(kSecond / (sparse ? 4 : pace_ == "bulk" ? 20 : 100));
    for (u64 left = flood ? 40 : sparse ? 1 : 1 + draw(16), n = draw(board_.nodes); left > 0; --left) {
      if (draw(2)) n = draw(board_.nodes);
      if (flood) n = 0;
      if (n == node_ || peers_[n].pending >= (flood ? 30'000 : 64) || held_ > (flood ? 160U : 24U) << 20) continue;
      Row row = draw_operation(n, flood);
      if (lean_ && draw(50) != 0) row.size = std::min(row.size, draw_size(256));
      if (shapes_ && row.size > 16) row.size &= ~0ULL << draw(std::bit_width(row.size));  // so that it has divisors
      post_operation(row);
    }
  }

  /// All spokes post at the same moments, and mostly what fits one packet.
  void post_to_hub() {
    constexpr u64 kPeriod = kSecond / 50;
    next_post_ = (now() / kPeriod + 1) * kPeriod;
    const u64 hub = board_.nodes - 1;
    if (peers_[hub].pending >= 64) return;
    Row row = draw_operation(hub, false);
    if (draw(20) != 0) row.size = std::min(row.size, 8 + draw(1000));
    post_operation(row);
  }

  void post_operation(const Row& row) {
    Peer& peer = peers_[row.peer];
    if (row.kind == kWrite) look_again(peer);
    void* data = std::malloc(row.size);
    Row* posted = post(row, data);
    if (!posted) return std::free(data);
    if (row.kind == kWrite) peer.writing = true;
    if (row.kind == kBuffered) batch_.push_back(posted);
    buffers_[posted] = data, most_held_ = std::max(most_held_, held_ += row.size), ++peer.pending;
    if (row.kind == kBuffered && row.size % 2 && row.size <= sennit::Limits::inject_bytes) release(*posted);
  }

  /// Tags 0 and 1 are for small messages, 2 for large ones, and 4 for those that are too large for their receives.
  Row draw_operation(u64 n, bool flood) {
    const u64 dice = draw(board_.lives[peers_[n].life].only_receives ? 50 : 100);
    const u64 windows = offsetof(Exposed, windows), counter = draw(2) ? life_ : 511;
    if (!lean_ && draw(flood ? 2000 : pace_ == "bulk" ? 3 : 150) == 0)
      return {.kind = kSend, .peer = n, .tag = 2, .size = 8 + draw(kLarge - 8)};
    if (flood) return {.kind = kSend, .peer = n, .tag = draw(2), .size = 4096};
    if (extras_ && draw(100) == 0)
      return {.kind = kOversized, .peer = n, .tag = 4, .size = kCrampedBytes + draw_size(kWindow)};
    if (extras_ && draw(4) == 0)
      return {.kind = kGlance, .peer = n, .tag = offsetof(Exposed, counters) + 8 * 511, .size = 8, .slot = 511};
    const bool may_buffer = Wire::kHasFlush && !extras_ && !flushing_ && (batch_.empty() || batch_[0]->peer == n);
    if (dice < 50)
      return {
          .kind = may_buffer && dice < 25 ? kBuffered : kSend, .peer = n, .tag = draw(2), .size = draw_size(kSmall)};
    if (dice < 60 && !peers_[n].writing)
      return {.kind = kWrite, .peer = n, .tag = windows + node_ * kWindow, .size = draw_size(kWindow)};
    if (dice < 68) return {.kind = kRead, .peer = n, .tag = windows + kNodes * kWindow, .size = draw_size(kWindow)};
    if (dice < 84) return {.kind = kMark, .peer = n, .size = 1};
    return {.kind = kFetch, .peer = n, .tag = offsetof(Exposed, counters) + 8 * counter, .size = 8, .slot = counter};
  }

  struct Pattern {
    u64 from;
    bool masked;
  };

  /// The last slot of each size takes any message, so that none waits for ever.
  Pattern draw_pattern(u64 slot) {
    const bool open = slot % 8 == 7, masked = open || draw(2);
    return {open || draw(8) == 0 ? kAny : (node_ + 1 + draw(board_.nodes - 1)) % board_.nodes, masked};
  }

  /// Each slot keeps to one peer and takes both tags. A few do not, and no shortcut may pass them over.
  Pattern draw_lean_pattern(u64 slot) {
    const u64 from = draw(100) == 0 ? kAny : (node_ + 1 + slot % (board_.nodes - 1)) % board_.nodes;
    return {from, slot >= kSmallSlots || draw(50) != 0};
  }

  /// A receive that `claims` begins as a peek.
  void post_receives(bool claims = false) {
    if (extras_ && (!cramped_ || cramped_->ends))
      cramped_ = post({.kind = kCramped, .peer = kAny, .tag = 4, .size = kCrampedBytes}, cramped_buffer_);
    for (u64 left = std::min(free_slots_.size(), claims ? 2 : kSlots); left > 0; --left) {
      const FreeSlot free = free_slots_.front();
      free_slots_.pop_front();
      std::byte* buffer = me_.slots[free.slot];
      if (free.wiped && (buffer[0] != std::byte{} || std::memcmp(buffer, buffer + 1, free.wiped - 1)))
        free.user->flaws |= kTouched;
      const bool large = free.slot >= kSmallSlots;
      const auto [from, masked] = lean_ ? draw_lean_pattern(free.slot) : draw_pattern(free.slot);
      receives_[free.slot] = post({.kind = kReceive,
                                   .peer = from,
                                   .tag = large ? 2 : draw(2),
                                   .ignore = masked ? large ? 3U : 1U : 0U,
                                   .size = large ? kLarge : kSmall,
                                   .slot = free.slot,
                                   .outcome = claims ? kClaims : 0},
                                  buffer);
      if (!receives_[free.slot]) free_slots_.push_back({free.slot});
    }
  }

  void cancel_receives(u64 count) {
    for (u64 i = 0, first = draw(kSlots); i < count; ++i)
      if (Row* row = receives_[(first + i) % kSlots]) wire_.cancel(*row);
  }

  /// Buffered sends go to one peer at a time, and end with the flush that follows them.
  void flush() {
    if (batch_.empty() || !(flushing_ = flushing_ || draw(20) == 0)) return;
    if (std::ranges::any_of(batch_, [&](Row* row) { return buffers_.contains(row); })) return;
    const sennit::Status status = wire_.flush();
    if (status == Errc::timed_out) return;
    for (Row* row : batch_) {
      // One that found no room for its copy was an ordinary send, and has had a completion of its own.
      if (row->kind != kBuffered) continue;
      row->slot = batch_[0]->posted, end_flushed(*row, status);
    }
    batch_.clear(), flushing_ = false;
  }

  void end_flushed(Row& row, sennit::Status status) {
    if (status.ok()) look_for_message(row);
    row.outcome = u64(status.ok() ? sennit::Outcome::happened : sennit::Outcome::may_have_happened);
    row.code = u64(status.code()), row.done = now(), row.ends = 1;
  }

  bool take(sennit::Duration timeout) {
    const auto taken = wire_.take(timeout);
    for (const sennit::Completion& done : taken) {
      if (!done.context) continue;  // a buffered send has failed, which the flush says too
      Row& row = *static_cast<Row*>(done.context);
      if (done.operation == sennit::Operation::peek && done.status.ok()) {
        wire_.receive_claimed(done.claim, row, me_.slots[row.slot]);
        continue;
      }
      if (done.operation == sennit::Operation::peek && done.status == Errc::no_message) {
        free_slots_.push_back({row.slot}), receives_[row.slot] = nullptr, row.kind = kNone, row.ends = 1;
        continue;
      }
      if (row.kind == kBuffered && done.buffered && done.status.ok()) {
        release(row);
        continue;
      }
      if (row.kind == kBuffered) row.kind = kSend;
      if (!row.ends) row.kind == kReceive ? end_receive(row, done) : end_operation(row, done.status.ok());
      const bool named = done.peer != sennit::kAnyPeer && done.peer != sennit::kUnlistedPeer;
      if (named && row.peer != kAny && u64(done.peer) != row.peer) row.flaws |= kMisreported;
      row.code = u64(done.status.code()), row.outcome = u64(done.status.outcome()), row.done = now();
      ++std::atomic_ref(row.ends);
    }
    while (const auto event = wire_.next_event())
      add({.kind = kEvent, .peer = u64(event->peer), .tag = u64(event->kind), .code = u64(event->reason)});
    return !taken.empty();
  }

  void end_receive(Row& row, const sennit::Completion& done) {
    std::byte* buffer = me_.slots[row.slot];
    if (done.status.ok()) {
      std::memcpy(&row.value, buffer, 8);
      row.size = done.size;
      if (!holds(buffer, done.size, row.value) || row.value >> 32 >= kLives)
        row.flaws |= kCorrupt;
      else
        ++std::atomic_ref(me_.exposed.cells[row.value >> 32][row.value % kRows]);
    }
    std::memset(buffer, 0, row.size);
    free_slots_.push_back({row.slot, row.size, &row}), receives_[row.slot] = nullptr;
  }

  void end_operation(Row& row, bool ok) {
    if (row.kind == kCramped) {
      if (!holds(cramped_buffer_ + kCrampedBytes, kCrampedBytes, 1)) row.flaws |= kTouched;
      return;
    }
    if (row.kind == kWrite) peers_[row.peer].writing = false;
    if (ok && row.kind == kSend) look_for_message(row);
    if (ok && row.kind == kRead && !holds(buffers_[&row], row.size, row.life)) row.flaws |= kCorrupt;
    if (ok && row.kind == kMark && !file_of(row.life).exposed.cells[life_][id_of(row) % kRows]) row.flaws |= kNotThere;
    if (ok && row.kind == kWrite) {
      if (!is_in_window(row)) row.flaws |= kNotThere;
      peers_[row.peer].written = &row;
    }
    release(row);
  }

  /// No late copy of an earlier write, from this life or a former one, may have landed on the last.
  void look_again(Peer& peer) {
    Row* row = std::exchange(peer.written, nullptr);
    if (row && !is_in_window(*row)) row->flaws |= kSpoiled;
  }

  /// A life that has been replaced shares the window with its successor. So it can judge only what it posts afterwards,
  /// which promise 56 does.
  bool is_in_window(const Row& write) {
    return holds(file_of(write.life).exposed.windows[node_], write.size, id_of(write)) ||
           std::atomic_ref(board_.current[node_]) != life_;
  }

  /// At the instant of success, the message must be in a buffer of the peer, or have been taken from one.
  void look_for_message(Row& row) {
    const u64 id = id_of(row);
    for (u64 life = row.life; life < kLives; ++life) {
      if (life > row.life && !(board_.lives[life].ready && board_.lives[life].port % 100 == row.peer)) continue;
      if (board_.lives[life].only_receives) return;  // Python's buffers are its own
      Life& peer = file_of(life);
      const std::atomic_ref taken(peer.exposed.cells[life_][id % kRows]);
      if (taken) return;
      for (const auto& slot : peer.slots)
        if (holds(slot, 8, id) && holds(slot, row.size, id)) return;
      if (taken) return;
    }
    row.flaws |= kNotThere;
  }

  /// Overwrites the buffer, so that a late read of it by the library shows at the peer.
  void release(Row& row) {
    void* data = buffers_.extract(&row).mapped();
    explicit_bzero(data, row.size), std::free(data);
    held_ -= row.size, --peers_[row.peer].pending;
  }

  const std::string folder_;
  const u64 node_, life_;
  const std::string pace_;
  const bool lean_ = pace_ == "lean";
  std::mt19937_64 random_;
  Life* files_[kLives]{};
  Board& board_ = *map_file<Board>(folder_ + "/board");
  Life& me_ = file_of(life_);
  Wire wire_{me_.exposed, board_.lives[life_]};
  Peer peers_[kNodes];
  std::deque<FreeSlot> free_slots_;
  Row* receives_[kSlots]{};
  std::map<Row*, void*> buffers_;
  std::vector<Row*> batch_;
  const bool extras_ = getenv("EXTRAS") != nullptr, shapes_ = getenv("SHAPES") != nullptr;
  std::mutex mutex_;  // of all else here, for the threads
  Row* cramped_ = nullptr;
  alignas(8) std::byte cramped_buffer_[2 * kCrampedBytes];  // the second half must stay as it is
  bool flushing_ = false, closed_ = false;
  u64 held_ = 0, most_held_ = 0, lazy_until_ = 0, next_post_ = 0, next_mood_ = 0;
};

int main(int, char** argv) {
  (new Node(argv[1], std::stoul(argv[2]), std::stoul(argv[3]), std::stoul(argv[4]), argv[5]))->run();
}
