// A client of the C++ interface. It uses the completion queue, and overwrites each buffer as soon as it has it back.
// It mixes sends, fenced and buffered sends, injects with flushes, atomics, and writes that it reads back.
#include <atomic>
#include <deque>
#include <memory>
#include <thread>

#include "record.h"
#include "sennit/sennit.hpp"

namespace {

using namespace sennit;

constexpr std::uint64_t kScribble = 0xbad;

struct Slot {
  enum class Use { send, receive, atomic, memory } use;
  int peer;
  std::uint64_t* words;
  std::uint64_t id = 0;  ///< 0 while it is free.
  std::uint64_t tag = 0;
  std::size_t size = 0;
  bool written = false;  ///< The next access reads back what was written.
};

class Client {
 public:
  explicit Client(const Arguments& arguments)
      : arguments_(arguments),
        cell_bytes_(arguments.largest + 8),
        memory_(allocate(8 + cell_bytes_ * arguments.ranks)),
        region_(domain_, {memory_, 8 + cell_bytes_ * arguments.ranks}, {.key = RegionKey{kRegionKey}}),
        endpoint_(domain_, EndpointOptions{.address = Address::parse(arguments.addresses[arguments.rank])}) {
    memory_[0] = arguments.incarnation << 32;
    for (int rank = 0; rank < arguments.ranks; ++rank) {
      peers_.insert(Address::parse(arguments.addresses[rank]).value_or(Address{}));
      memory_[1 + rank * cell_bytes_ / 8] = arguments.incarnation;
    }
    for (const int peer : std::span(arguments.peers, arguments.peer_count)) {
      for (int i = 0; i < kWindow; ++i) {
        for (const auto use : {Slot::Use::send, Slot::Use::receive})
          slots_.push_back({use, peer, allocate(cell_bytes_)});
      }
      slots_.push_back({Slot::Use::atomic, peer, allocate(8)});
      slots_.push_back({Slot::Use::memory, peer, allocate(cell_bytes_)});
    }
    endpoint_.enable(peers_, {&queue_, &queue_});
  }

  void run() {
    record("open");
    std::jthread flusher([this](const std::stop_token& stop) { flush_until(stop); });
    std::jthread listener([this](const std::stop_token& stop) { follow_restarts(stop); });
    while (closing == 0) {
      for (Slot& slot : slots_) {
        if (slot.id == 0) post(slot);
      }
      for (const double end = now() + kTickSeconds; now() < end;) take(std::chrono::milliseconds(5));
    }
    flusher.request_stop();
    listener.request_stop();
    while (helpers_ > 0) {  // A peer that is closing too may be in a flush that waits for our receives.
      for (Slot& slot : slots_) {
        if (slot.id == 0 && slot.use == Slot::Use::receive) post(slot);
      }
      take(std::chrono::milliseconds(5));
    }
    const std::uint64_t id = record_post("close", -1, 0, 0);
    const CloseReport report = endpoint_.close();
    record_done(id, report.undelivered_injects == 0 ? "ok" : "undelivered", 0, 0, 0, 1);
    while (take(Duration::zero())) {
    }
    record("counter %" PRIu64 " %" PRIu64 " %" PRIu64 " %" PRIu64, counter_.value(), successes_, counter_.errors(),
           errors_);
    record("closed");
  }

 private:
  std::uint64_t* allocate(std::size_t size) {
    return allocations_.emplace_back(std::make_unique_for_overwrite<std::uint64_t[]>(size / 8)).get();
  }

  void post(Slot& slot) {
    const Peer peer{static_cast<std::uint32_t>(slot.peer)};
    const RemoteAddress cell{RegionKey{kRegionKey}, 8 + arguments_.rank * cell_bytes_};
    SendOptions options{.context = &slot, .counter = &counter_};
    Status status;
    if (slot.use == Slot::Use::receive) {
      if (!holds(slot.words, slot.size, kScribble)) record("wrong a receive buffer changed after its completion");
      if (random() % 4 == 0) return;  // So that some messages are unexpected.
      slot.id = record_post("receive", slot.peer, 0, 0);
      status = endpoint_.receive(peer, 0, {slot.words, arguments_.largest}, {.context = &slot, .ignore = ~Tag{0}});
    } else if (slot.use == Slot::Use::atomic) {
      slot.id = record_post("atomic", slot.peer, 0, 0);
      status = endpoint_.fetch_add<std::uint64_t>(peer, {cell.key, 0}, 1, slot.words[0], options);
    } else if (slot.written) {
      slot.id = record_post("read", slot.peer, slot.tag, slot.size);
      status = endpoint_.read(peer, cell, {slot.words, slot.size + 8}, options);
    } else if (slot.use == Slot::Use::memory) {
      if (!has_cells(slot.peer)) return;
      draw_payload(slot);
      slot.id = record_post("write", slot.peer, slot.tag, slot.size);
      status = endpoint_.write(peer, cell + 8, {slot.words, slot.size}, options);
    } else {
      if (random() % 3 == 0) return;  // Receives must keep up with buffered sends, which have no window.
      draw_payload(slot);
      const long draw = random() % 16;
      if (draw < 2 && slot.size <= Limits::inject_bytes) return post_copy(slot, draw == 0);
      options.fence = draw == 2;
      options.more = draw == 3;
      slot.id = record_post(options.fence ? "fenced" : "send", slot.peer, slot.tag, slot.size);
      status = endpoint_.send(peer, slot.tag, {slot.words, slot.size}, options);
    }
    if (status.ok()) return;
    record("refused %" PRIu64 " %s", std::exchange(slot.id, 0), name(status.code()).data());
  }

  /// Only clients of this kind have a cell for each rank.
  bool has_cells(int rank) const {
    return access((std::string(arguments_.folder) + "/" + std::to_string(rank) + ".cpp").c_str(), F_OK) == 0;
  }

  void draw_payload(Slot& slot) {
    slot.tag = next_tag(&arguments_);
    slot.size = draw_size(arguments_.largest);
    fill(slot.words, slot.size, slot.tag);
  }

  void post_copy(Slot& slot, bool inject) {
    const Peer peer{static_cast<std::uint32_t>(slot.peer)};
    const std::uint64_t id = record_post(inject ? "inject" : "buffered", slot.peer, slot.tag, slot.size);
    if (!inject) slot.id = id;
    const Status status =
        inject ? endpoint_.inject(peer, slot.tag, {slot.words, slot.size})
               : endpoint_.send(peer, slot.tag, {slot.words, slot.size}, {.context = &slot, .buffered = true});
    if (!status.ok()) {
      record("refused %" PRIu64 " %s", id, name(status.code()).data());
      slot.id = 0;
    } else if (inject) {
      fill(slot.words, slot.size, kScribble);
      record_done(id, "ok", 0, 0, 0, 1);
    }
    uncounted_.push_back(id);
    if (inject || !status.ok()) uncounted_.pop_back();
  }

  bool take(Duration timeout) {
    while (const auto event = endpoint_.is_open() ? endpoint_.next_event() : std::nullopt) {
      record("event %d %s", static_cast<int>(event->peer), name(event->reason).data());
    }
    std::array<Completion, 64> completions;
    const std::size_t count = queue_.wait(completions, timeout);
    for (const Completion& completion : std::span(completions.data(), count)) {
      if (completion.context != nullptr) finish(*static_cast<Slot*>(completion.context), completion);
    }
    return count > 0;
  }

  void finish(Slot& slot, const Completion& completion) {
    const bool ok = completion.status.ok();
    std::uint64_t value = 0;
    bool intact = true;
    if (slot.use == Slot::Use::receive) {
      value = completion.tag;
      slot.size = ok ? completion.size : std::min<std::size_t>(arguments_.largest, 1 << 20);
      intact = !ok || holds(slot.words, slot.size, value);
    } else if (slot.use == Slot::Use::atomic && ok) {
      value = slot.words[0];
    } else if (slot.written && ok) {
      value = slot.words[0];
      intact = holds(slot.words + 1, slot.size, slot.tag);
    }
    fill(slot.words, slot.size, kScribble);
    if (slot.use != Slot::Use::receive && std::erase(uncounted_, slot.id) == 0) ++(ok ? successes_ : errors_);
    slot.written = ok && completion.operation == Operation::write;
    record_done(std::exchange(slot.id, 0), name(completion.status.code()).data(),
                static_cast<int>(completion.status.outcome()), value, completion.size, intact ? 1 : 0);
  }

  void flush_until(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const std::uint64_t id = record_post("flush", -1, 0, 0);
      record_done(id, name(endpoint_.flush().code()).data(), 0, 0, 0, 1);
      usleep(100000);
    }
    --helpers_;
  }

  void follow_restarts(const std::stop_token& stop) {
    std::vector<std::uint64_t> known(arguments_.ranks);
    for (; !stop.stop_requested(); usleep(50000)) {
      for (const int rank : std::span(arguments_.peers, arguments_.peer_count)) {
        const std::uint64_t latest = announced_incarnation(&arguments_, rank);
        if (std::exchange(known[rank], latest) == latest) continue;
        const Peer peer{static_cast<std::uint32_t>(rank)};
        if (peers_.restarted(peer, peers_.address_of(peer).value_or(Address{})).ok())
          record("told %d %" PRIu64, rank, latest);
      }
    }
    --helpers_;
  }

  const Arguments& arguments_;
  std::vector<std::unique_ptr<std::uint64_t[]>> allocations_;
  std::deque<Slot> slots_;
  Fabric fabric_;
  Domain domain_{fabric_};
  AddressVector peers_{domain_};
  CompletionQueue queue_{domain_};
  Counter counter_{domain_};
  std::size_t cell_bytes_;
  std::uint64_t* memory_;  ///< The target of atomics, and then for each rank our incarnation and room for its write.
  MemoryRegion region_;
  Endpoint endpoint_;
  std::vector<std::uint64_t> uncounted_;
  std::uint64_t successes_ = 0;
  std::uint64_t errors_ = 0;
  std::atomic<int> helpers_ = 2;
};

}  // namespace

int main(int count, char** words) {
  const Arguments arguments = begin(count, words);
  Client(arguments).run();
}
