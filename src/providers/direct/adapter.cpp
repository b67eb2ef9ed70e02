#include "providers/direct/adapter.hpp"

#include <fmt/core.h>
#include <poll.h>

#include <array>

#include "base/clock.hpp"
#include "base/library_thread.hpp"
#include "sennit/status.hpp"

namespace sennit::direct {
namespace {

using namespace std::chrono_literals;

// Of the order that registration costs on real adapters.
constexpr Duration kRegistrationCost = 20us;
constexpr Duration kCostPerPage = 50ns;
constexpr std::size_t kPageBytes = 4096;

// See journal/direct-adapter.md.
constexpr Duration kSpinTime = 40us;
constexpr timespec kSendRetry{0, 50'000};  // A full port may never signal room: see udp::Outlet.
constexpr unsigned kMostSleepsBetweenSpins = 128;
constexpr int kArrivalsPerTurn = 16;

std::size_t checked_depth(std::size_t depth) {
  if (depth >= Adapter::kSmallestRing) return depth;
  throw Error(Errc::bad_setting, fmt::format("SENNIT_DIRECT_RING must be {} or more", Adapter::kSmallestRing));
}

}  // namespace

Adapter::Adapter(const Settings& settings)
    : port_(settings),
      sends_(port_, keys_, checked_depth(settings.direct_ring)),
      receives_(port_, keys_, settings.direct_ring),
      device_(start_library_thread("sennit-adapter", [this] { run_device(); })) {}

Adapter::~Adapter() {
  stopping_ = true;
  doorbell_.raise();
}

// The device would otherwise retake the lock again and again while the host is still waking. It sleeps at the gate,
// since a yield can last seconds on a crowded core.
std::unique_lock<std::mutex> Adapter::lock_keys_for_host() {
  const std::lock_guard shut(gate_);
  host_wants_keys_ = true;
  std::unique_lock held(keys_lock_);
  host_wants_keys_ = false;
  return held;
}

std::optional<MemoryKey> Adapter::register_memory(ConstBytes range) {
  const Time done = now() + kRegistrationCost + kCostPerPage * (range.size() / kPageBytes);
  while (now() < done) continue;
  const auto held = lock_keys_for_host();
  return keys_.add(range);
}

void Adapter::deregister_memory(MemoryKey key) {
  const auto held = lock_keys_for_host();
  keys_.remove(key);
}

bool Adapter::arm_interrupt() {
  interrupt_.arm();
  return !sends_.has_completion() && !receives_.has_completion();
}

void Adapter::run_device() {
  // A spin that finds nothing may have kept the very thread that it waited for off the core, so spins grow rare
  // until one succeeds.
  unsigned sleeps_between_spins = 0, sleeps_since_spin = 0;
  while (!stopping_) {
    if (work()) continue;
    if (sleeps_since_spin >= sleeps_between_spins) {
      sleeps_since_spin = 0;
      const bool found = spin_for_work();
      sleeps_between_spins = found ? 0 : std::min(2 * sleeps_between_spins + 1, kMostSleepsBetweenSpins);
      if (found) continue;
    }
    sleep();
    ++sleeps_since_spin;
  }
  while (sends_.has_work() && sends_.run()) continue;
}

bool Adapter::work() {
  if (host_wants_keys_) gate_.lock(), gate_.unlock();
  const std::lock_guard held(keys_lock_);
  const bool sent = sends_.run();
  if (sent) interrupt_.raise();
  int arrivals = 0;
  for (; arrivals < kArrivalsPerTurn; ++arrivals) {
    const ReceiveEngine::Outcome outcome = receives_.run();
    if (outcome == ReceiveEngine::Outcome::idle) break;
    if (outcome == ReceiveEngine::Outcome::completed) interrupt_.raise();
  }
  return sent || arrivals > 0;
}

bool Adapter::spin_for_work() {
  for (const Time end = now() + kSpinTime; now() < end;) {
    if (work()) return true;
  }
  return false;
}

void Adapter::sleep() {
  doorbell_.arm();
  std::array<pollfd, 2> watched{{{doorbell_.descriptor(), POLLIN, 0}, {port_.descriptor(), POLLIN, 0}}};
  if (!stopping_) ::ppoll(watched.data(), watched.size(), sends_.has_work() ? &kSendRetry : nullptr, nullptr);
  doorbell_.disarm();
}

}  // namespace sennit::direct
