#include "bench/peer_group.hpp"

#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/clock.hpp"
#include "machines.hpp"
#include "night/process/usage.hpp"

namespace sennit::tool::bench {
namespace {

constexpr int kFanOut = 16;
constexpr Tag kSignalTag = 0;

void allow_most_descriptors() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

}  // namespace

PeerGroup::PeerGroup(const char* name) : bytes_before_joining_(night::peak_resident_bytes()), job_(Job::join()) {
  if (size() < 2) {
    throw Error(Errc::invalid_argument, fmt::format("this needs more ranks: sennit run -n 8 -- sennit bench {}", name));
  }
  allow_most_descriptors();
  const std::vector<int> machine_of = machine_of_each_rank(job_);
  machines_.resize(std::ranges::max(machine_of) + 1);
  for (int rank = 0; rank < size(); ++rank) machines_[machine_of[rank]].push_back(rank);
}

std::vector<int> PeerGroup::ranks_across_machines(std::size_t first_machine) const {
  std::vector<int> ranks;
  for (std::size_t place = 0;; ++place) {
    const std::size_t before = ranks.size();
    for (const std::vector<int>& machine : std::span(machines_).subspan(first_machine)) {
      if (place < machine.size()) ranks.push_back(machine[place]);
    }
    if (ranks.size() == before) return ranks;
  }
}

Time PeerGroup::start() {
  total({});
  return release();
}

Time PeerGroup::release() {
  // Only the parent can have spoken. Naming it would have it probed, and rank 0 may be showing what idleness costs.
  if (!leads()) await(kAnyPeer, {});
  const Time released = now();
  for (const Peer child : children()) job_.endpoint().inject(child, kSignalTag, {}).check();
  return released;
}

void PeerGroup::await_few(std::span<const int> ranks) {
  for (const int other : ranks) {
    if (other == 0) continue;
    if (leads()) await(Peer(other), {});
    if (other == rank()) job_.endpoint().inject(Peer(0), kSignalTag, {}).check();
  }
}

Tally PeerGroup::total(Tally mine) {
  for (const Peer child : children()) {
    Tally theirs;
    await(child, bytes_of(theirs));
    mine.merge(theirs);
  }
  if (!leads()) job_.endpoint().inject(parent(), kSignalTag, bytes_of(mine)).check();
  clean_ = clean_ && mine.clean();
  return mine;
}

void PeerGroup::note_memory(Tally& tally, bool at_centre, std::size_t buffer_bytes) const {
  const std::uint64_t peak = night::peak_resident_bytes();
  const std::uint64_t bytes = peak - std::min(peak, bytes_before_joining_ + buffer_bytes);
  (at_centre ? tally.centre_bytes : tally.others_bytes) = bytes;
  if (at_centre) tally.centre_own_bytes = bytes - std::min(bytes, night::others_resident_bytes());
}

void PeerGroup::finish() {
  job_.barrier();
  if (leads() && !clean_) throw std::runtime_error("operations failed, data was wrong or a live peer was given up");
}

std::vector<Peer> PeerGroup::children() const {
  std::vector<Peer> found;
  for (int child = rank() * kFanOut + 1; child <= (rank() + 1) * kFanOut && child < size(); ++child) {
    found.push_back(Peer(child));
  }
  return found;
}

Peer PeerGroup::parent() const { return Peer((rank() - 1) / kFanOut); }

void PeerGroup::await(Peer from, Bytes signal) {
  job_.endpoint().receive(from, kSignalTag, signal).check();
  job_.queue().next()->check();
}

}  // namespace sennit::tool::bench
