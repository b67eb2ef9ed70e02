#pragma once

#include "paths/client.hpp"
#include "paths/paths.hpp"
#include "sennit/peer_path.hpp"

namespace sennit::reliable {

struct SharedState;

/// Serves the paths layer below: sends its packets, and acts on a change of path.
class PathClient final : public paths::Client {
 public:
  explicit PathClient(SharedState& shared) : shared_(shared) {}

  /// The options of the paths layer, from the endpoint's settings and its provider.
  paths::Options options() const;

  void send(const paths::Departure& departure, ConstBytes body) override;
  bool owes_answer(const Address& peer) const override;
  std::optional<Nonces> session_with(const Address& peer) const override;
  void rerouted(const Address& peer, const paths::Path& path, Time now) override;

 private:
  SharedState& shared_;
};

PeerPath describe_path(const Address& peer, const paths::Path& path);

}  // namespace sennit::reliable
