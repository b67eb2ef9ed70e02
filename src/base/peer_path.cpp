#include "sennit/peer_path.hpp"

namespace sennit {

std::string PeerPath::describe() const {
  switch (kind) {
    case Kind::direct:
      break;
    case Kind::other_flow:
      return "another flow, because the first stopped answering";
    case Kind::other_adapter:
      return "another adapter, to " + next_hop.to_string() + ", because the first stopped answering";
    case Kind::detour:
      return "a detour by way of " + next_hop.to_string() + ", because no direct path answered";
  }
  return "the direct path";
}

}  // namespace sennit
