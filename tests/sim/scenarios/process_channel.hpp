#pragma once

#include "job/collectives/engine.hpp"
#include "sim/world/process.hpp"

namespace sennit::sim {

/// The collectives' channel in a simulated process. Its program passes on completions as they come, and lets the engine
/// have them in its next turn, since the library may be called only from there.
class ProcessChannel final : public collectives::Channel {
 public:
  ProcessChannel(Process& process, const Topology& topology) : process_(process), topology_(topology) {}

  Status post(const collectives::Transfer& transfer) override;
  bool cancel(collectives::Listener& listener) override { return process_.messenger().cancel(&listener); }
  void give_up(const Address& peer) override { process_.give_up(process_.peer(topology_.node_at(peer))); }
  std::optional<Address> sender_of(const Completion& received) override { return received.address; }
  void leave_last_words(std::uint64_t words) override { process_.leave_last_words(words); }
  std::optional<std::uint64_t> last_words_of(const Address& peer) override {
    return process_.last_words_of(process_.peer(topology_.node_at(peer)));
  }
  Duration silence_of(const Address& peer) override {
    return process_.silence_of(process_.peer(topology_.node_at(peer)));
  }
  Duration press_machine_of(const Address& peer) override {
    return process_.press_machine_of(process_.peer(topology_.node_at(peer)));
  }

  void completed(const Completion& completion) { completions_.push_back(completion); }
  void deliver_to(collectives::Engine& engine);
  /// Has that buffered send, counted from 1, succeed and vanish. It stands for one whose failure is yet to be read.
  void lose_buffered_send(std::size_t ordinal) { buffered_sends_to_loss_ = ordinal; }

 private:
  Process& process_;
  const Topology& topology_;
  std::vector<Completion> completions_;
  std::size_t buffered_sends_to_loss_ = 0;
};

}  // namespace sennit::sim
