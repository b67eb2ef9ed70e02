#include "base/obstacles.hpp"

#include <fmt/core.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <system_error>

#include "base/byte_order.hpp"
#include "base/clock.hpp"
#include "base/fork.hpp"
#include "base/interface.hpp"
#include "base/random.hpp"

namespace sennit {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRememberedFor = 30s;
// Some NAT rewrites only the source, and answers still arrive. They need no longer than this to do so.
constexpr Duration kWaitForAnswerThroughNat = 2s;

struct Findings {
  Address own, peer;
  Time noted_at{};
  Time first_translated{}, last_translated{};
  int send_error = 0, rejection = 0;
  bool never_answered = false;
};

// `ForksHeldOff` is its lock, so a child finds it whole.
constinit std::array<Findings, 512> table;
constinit std::atomic<bool> table_is_used = false;

Findings& place_for(const Address& peer) {
  return table[mix(load<std::uint64_t>(&peer.ip[8]) + peer.port) % table.size()];
}

bool is_about(const Findings& findings, const Address& peer) {
  return findings.peer == peer && now() - findings.noted_at < kRememberedFor;
}

void update(const Address& own, const Address& peer, auto change) {
  if (peer.ip == own.ip || is_loopback(peer)) return;  // No network lies between.
  const ForksHeldOff locked;
  table_is_used = true;
  Findings& findings = place_for(peer);
  if (!is_about(findings, peer) || findings.own != own) findings = {.own = own, .peer = peer};
  findings.noted_at = now();
  change(findings);
}

Findings findings_about(const Address& peer) {
  if (!table_is_used) return {};
  const ForksHeldOff locked;
  return is_about(place_for(peer), peer) ? place_for(peer) : Findings{};
}

bool shows_nat(const Findings& findings) {
  return findings.last_translated - findings.first_translated >= kWaitForAnswerThroughNat ||
         (findings.never_answered && findings.last_translated != Time{});
}

}  // namespace

void note_obstacle(const Address& own, const Address& peer, Obstacle obstacle) noexcept {
  if (obstacle == Obstacle::none && findings_about(peer).peer != peer) return;
  update(own, peer, [&](Findings& findings) {
    if (obstacle == Obstacle::none) findings = {};
    if (obstacle == Obstacle::never_answered) findings.never_answered = true;
    if (obstacle != Obstacle::translated) return;
    findings.last_translated = findings.noted_at;
    if (findings.first_translated == Time{}) findings.first_translated = findings.noted_at;
  });
}

void note_send_error(const Address& own, const Address& peer, int error) noexcept {
  update(own, peer, [&](Findings& findings) { findings.send_error = error; });
}

void note_rejection(const Address& own, const Address& peer, int error) noexcept {
  update(own, peer, [&](Findings& findings) { findings.rejection = error; });
}

bool is_cut_off_by_nat(const Address& peer) { return shows_nat(findings_about(peer)); }

std::string_view remedy_for_send_error(int error) {
  if (error == EPERM)
    return "a firewall rule here forbids it: open the ports of SENNIT_PORT, or avoid UDP with SENNIT_PROVIDERS=shm,tcp";
  if (error == ENOBUFS) return "the table of neighbours may be full: see `sennit doctor`";
  if (error == EMFILE) return "raise `ulimit -n`, or lower SENNIT_TCP_CONNECTIONS";
  return "check `ip route`, or name another adapter in SENNIT_INTERFACE";
}

std::string describe_obstacle(const Address& peer) {
  constexpr std::string_view kRemedies =
      "set SENNIT_INTERFACE if another network joins the machines, SENNIT_PORT to the range that a firewall opens, or "
      "SENNIT_PROVIDERS=shm,tcp if it blocks UDP";
  const Findings findings = findings_about(peer);
  const std::string own = findings.own.to_string();
  if (findings.send_error != 0) {
    return fmt::format("this machine refuses to send there from {}: {}; {}", own,
                       std::generic_category().message(findings.send_error),
                       remedy_for_send_error(findings.send_error));
  }
  if (shows_nat(findings)) {
    return fmt::format(
        "packets from {} get there through NAT, and no answer comes back; every rank needs an address that the others "
        "can reach, so use the host's network in a container, or name a common overlay in SENNIT_INTERFACE",
        own);
  }
  if (findings.rejection != 0) {
    return fmt::format("the network returns packets from {}: {}; {}", own,
                       std::generic_category().message(findings.rejection), kRemedies);
  }
  return findings.never_answered ? fmt::format("it has never answered {}; {}", own, kRemedies) : "";
}

}  // namespace sennit
