#pragma once

#include "collectives/engine.hpp"
#include "world/process.hpp"

namespace sennit::sim {

/// The collectives' channel in a simulated process. Its program passes on completions as they come, and lets the engine
/// have them in its next turn, since the library may be called only from there.
class ProcessChannel final : public collectives::Channel {
 public:
  ProcessChannel(Process& process, const Topology& topology) : process_(process), topology_(topology) {}

  Status post(const collectives::Transfer& transfer) override;
  bool cancel(collectives::Listener& listener) override { return process_.messenger().cancel(&listener); }

  void completed(const Completion& completion) { completions_.push_back(completion); }
  void deliver_to(collectives::Engine& engine);

 private:
  Process& process_;
  const Topology& topology_;
  std::vector<Completion> completions_;
};

}  // namespace sennit::sim
