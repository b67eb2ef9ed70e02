// Who may open a session at an address that a job has listed. Ports pass from process to process, and all jobs of a
// user may have one key, so neither shows who is there. Each endpoint of a job therefore signs its *seat* into its
// handshakes: a number that stands for the job, the rank and the endpoint's purpose, and that a restart keeps.
#pragma once

#include <cstdint>
#include <set>

#include "sennit/address.hpp"

namespace sennit::fabric {

struct Admission {
  /// Who counts as a listed peer, besides the incarnation that is named for it.
  enum class Rule : std::uint8_t {
    anyone,        ///< Whoever has its address. That is all that an endpoint without a job can know.
    same_rank,     ///< The holder of `first_seat` plus the peer's number.
    same_seat,     ///< An endpoint with our own seat, for vectors whose numbers are not ranks.
    nobody,        ///< Nobody, since a restart is listed anew.
    only_members,  ///< Nobody, and a caller that is not listed must wait until it is.
  };

  /// `named` is the incarnation that the vector gives for the peer, or 0. The last two are from the handshake.
  bool admits(Peer peer, std::uint64_t named, std::uint64_t incarnation, std::uint64_t seat) const {
    if (peer == kUnlistedPeer) return rule != Rule::only_members;
    if (rule == Rule::anyone || incarnation == named || reassigned.contains(peer)) return true;
    const auto rank = static_cast<std::uint32_t>(peer);
    if (rule == Rule::same_rank) return rank >= ranks || seat == first_seat + rank;
    if (rule == Rule::nobody && rank >= ranks) return true;
    return named == 0 || (rule == Rule::same_seat && seat == own_seat);
  }

  /// Whether the vector is one of those that list a job's ranks, or with teams those of our own.
  bool lists_ranks() const { return rule != Rule::anyone && rule != Rule::only_members; }
  bool is_rank(Peer peer) const {
    return rule == Rule::same_seat || (static_cast<std::uint32_t>(peer) < ranks && !reassigned.contains(peer));
  }

  Rule rule = Rule::anyone;
  std::uint32_t ranks = 0;  ///< For `same_rank` and `nobody`. Higher numbers are peers that the application has added.
  std::uint64_t own_seat = 0, first_seat = 0;
  std::set<Peer> reassigned{};  ///< The numbers that the application has removed or replaced. They stand for no rank.
};

}  // namespace sennit::fabric
