// A worker over the C interface. Every operation has a request and a counter.
#include <sennit/sennit.h>

#include "chaos/worker/worker.hpp"

namespace sennit::chaos {
namespace {

int number(Peer peer) { return peer == kAnyPeer ? SENNIT_ANY_PEER : static_cast<int>(peer); }
sennit_remote remote(RemoteAddress place) { return {static_cast<std::uint64_t>(place.key), place.offset}; }

Completion completion_of(const sennit_completion& done) {
  return {.context = done.context,
          .tag = done.tag,
          .data = done.data,
          .size = done.size,
          .buffer = static_cast<std::byte*>(done.buffer),
          .claim = Claim(done.claim),
          .peer = done.peer == SENNIT_ANY_PEER ? kAnyPeer : Peer(done.peer),
          .status = Status(Errc(done.error), Outcome(done.outcome)),
          .operation = Operation(done.operation),
          .has_data = (done.flags & SENNIT_HAS_DATA) != 0};
}

class CLibrary final : public Library {
 public:
  explicit CLibrary(const Seat& seat) {
    require(sennit_open(&endpoint_, seat.roster[seat.self].to_string().c_str(), nullptr));
    require(sennit_register(endpoint_, seat.region.data(), seat.region.size(), SENNIT_READABLE | SENNIT_WRITABLE,
                            &region_));
    require(sennit_counter_open(endpoint_, &counter_));
    for (const Address& address : seat.roster) {
      int peer = 0;
      require(sennit_parse_address(address.to_string().c_str(), &roster_.emplace_back()));
      const sennit_identity first{roster_.back(), {}, Identity::kFirst};
      require(sennit_insert_identity(endpoint_, &first, &peer));
    }
  }
  ~CLibrary() override {
    sennit_deregister(region_);
    sennit_counter_close(counter_);
  }

  Features features() const override {
    return {.every_atomic = true, .overlapping_receives = true, .events = true, .hears_of_restarts = true};
  }
  RegionKey key() const override { return RegionKey(sennit_region_remote(region_).key); }

  Status send(Peer to, Tag tag, ConstIoVec data, const SendOptions& options) override {
    return post(of(options), sennit_send_with, number(to), tag, start_of(data), data.size_bytes());
  }
  Status receive(Peer from, Tag tag, IoVec buffer, const ReceiveOptions& options) override {
    return post(of(options), sennit_receive_with, number(from), tag, start_of(buffer), buffer.size_bytes());
  }
  Status peek(Peer from, Tag tag, const ReceiveOptions& options) override {
    return post(of(options), sennit_peek, number(from), tag, SENNIT_CLAIM);
  }
  Status receive_claimed(Claim claim, IoVec buffer, const ReceiveOptions& options) override {
    return post(of(options), sennit_receive_claimed, std::uint64_t(claim), start_of(buffer), buffer.size_bytes());
  }
  Status discard(Claim claim, const ReceiveOptions& options) override {
    return post(of(options), sennit_discard, std::uint64_t(claim));
  }
  Status read(Peer from, RemoteAddress source, IoVec buffer, const SendOptions& options) override {
    return post(of(options), sennit_read_with, number(from), remote(source), start_of(buffer), buffer.size_bytes());
  }
  Status write(Peer to, RemoteAddress target, ConstIoVec data, const SendOptions& options) override {
    return post(of(options), sennit_write_with, number(to), remote(target), start_of(data), data.size_bytes());
  }
  Status atomic(Peer to, RemoteAddress target, const Atomic& atomic, const SendOptions& options) override {
    return post(of(options), sennit_atomic_with, number(to), remote(target), sennit_op(atomic.op),
                sennit_type(atomic.type), atomic.count, atomic.operand, atomic.compare, atomic.result);
  }
  void cancel(void* context) override {
    sennit_request_cancel(requests_.at(std::ranges::find(contexts_, context) - contexts_.begin()));
  }

  std::size_t wait(std::span<Completion> out, Duration timeout) override {
    std::size_t count = 0;
    sennit_completion done{};
    for (double seconds = std::chrono::duration<double>(timeout).count(); count < out.size(); seconds = 0) {
      int index = -1;
      sennit_request_wait_any(requests_.data(), static_cast<int>(requests_.size()), &index, &done, seconds);
      if (index >= 0) {
        requests_.erase(requests_.begin() + index);
        contexts_.erase(contexts_.begin() + index);
      } else if (endpoint_ == nullptr || sennit_wait(endpoint_, &done, 1, 0) == 0) {
        break;
      }
      out[count++] = completion_of(done);
    }
    return count;
  }

  bool restarted(Peer peer) override {
    return sennit_restarted(endpoint_, number(peer), &roster_[number(peer)]) == SENNIT_OK;
  }
  std::optional<PeerEvent> next_event() override {
    sennit_event event{};
    if (sennit_next_event(endpoint_, &event, 0) != SENNIT_OK) return std::nullopt;
    return PeerEvent{.reason = Errc(event.reason), .peer = Peer(event.peer)};
  }
  std::optional<Counts> counts() override {
    return Counts{sennit_counter_value(counter_), sennit_counter_errors(counter_)};
  }
  bool close() override { return sennit_close(std::exchange(endpoint_, nullptr)), false; }

 private:
  static void require(int error) {
    if (error != SENNIT_OK) throw std::runtime_error(sennit_last_error());
  }
  static sennit_options of(const ReceiveOptions& options) {
    return {.context = options.context, .ignore = options.ignore};
  }
  static sennit_options of(const SendOptions& options) {
    const unsigned flags =
        (options.data ? SENNIT_HAS_DATA : 0) | (options.copy ? SENNIT_COPY : 0) | (options.more ? SENNIT_MORE : 0);
    return {.context = options.context, .data = options.data.value_or(0), .flags = flags};
  }

  Status post(sennit_options options, auto call, auto... arguments) {
    sennit_request* request = nullptr;
    options.request = &request;
    options.counter = counter_;
    if (const int error = call(endpoint_, arguments..., &options); error != SENNIT_OK) return Errc(error);
    requests_.push_back(request);
    contexts_.push_back(options.context);
    return {};
  }

  sennit_endpoint* endpoint_ = nullptr;
  sennit_region* region_ = nullptr;
  sennit_counter* counter_ = nullptr;
  std::vector<sennit_address> roster_;
  std::vector<sennit_request*> requests_;
  std::vector<void*> contexts_;  ///< Of each request.
};

}  // namespace
}  // namespace sennit::chaos

int main(int argc, char** argv) { return sennit::chaos::worker_main<sennit::chaos::CLibrary>(argc, argv); }
