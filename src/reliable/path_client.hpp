#pragma once

#include <utility>
#include <vector>

#include "paths/client.hpp"
#include "paths/paths.hpp"
#include "sennit/peer_path.hpp"
#include "transport/peer_table.hpp"

namespace sennit::reliable {

struct SharedState;

/// Serves the paths layer below: sends its packets, and acts on a change of path.
class PathClient final : public paths::Client {
 public:
  explicit PathClient(SharedState& shared) : shared_(shared) {}

  /// The options of the paths layer, from the endpoint's settings and its provider.
  paths::Options options() const;

  void send(const paths::Departure& departure, ConstBytes body) override;
  Duration time_against(const Address& peer, Time now) override;
  void probe(const Address& peer) override;
  std::optional<Nonces> session_with(const Address& peer) const override;
  void rerouted(const Address& peer, const paths::Path& path, Time now) override;

  /// The peers that `probe` has named since the last call.
  std::vector<PeerIndex> take_probes() { return std::exchange(to_probe_, {}); }
  bool wants_probes() const { return !to_probe_.empty(); }

 private:
  SharedState& shared_;
  std::vector<PeerIndex> to_probe_;
};

PeerPath describe_path(const Address& peer, const paths::Path& path);

}  // namespace sennit::reliable
