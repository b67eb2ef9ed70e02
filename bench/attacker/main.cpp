// Floods endpoints of your own until it is told to stop, and then prints the rate that it reached.
//   attacker junk|hellos|sessions|rebuffs|forged PACKETS_PER_SECOND ADDRESS...
// `forged` is hellos from a hundred unused addresses of the victim's own subnet.
#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "attacker.hpp"
#include "base/clock.hpp"

using namespace sennit;
using bench::Attacker;

namespace {

constexpr std::array<std::string_view, 4> kTricks{"junk", "hellos", "sessions", "rebuffs"};
volatile std::sig_atomic_t stopped = 0;

std::vector<Attacker> attackers_for(std::span<char*> victims, bool forged) {
  std::vector<Attacker> attackers;
  for (const char* text : victims) {
    const Address victim = Address::parse(text).value();
    if (!forged) attackers.emplace_back(victim);
    for (int offset = 100; forged && offset < 200; ++offset) {
      Address source{victim.ip};
      source.ip.back() += offset;
      attackers.emplace_back(victim, source);
    }
  }
  return attackers;
}

}  // namespace

int main(int count, char** arguments) {
  const std::string_view name = count > 3 ? arguments[1] : "";
  const auto trick = std::ranges::find(kTricks, name == "forged" ? "hellos" : name);
  if (trick == kTricks.end()) {
    fmt::print(stderr, "usage: attacker junk|hellos|sessions|rebuffs|forged PACKETS_PER_SECOND ADDRESS...\n");
    return 2;
  }
  const double rate = std::stod(arguments[2]);
  std::vector<Attacker> attackers = attackers_for({arguments + 3, arguments + count}, name == "forged");
  std::signal(SIGTERM, [](int) { stopped = 1; });
  const auto seconds = [start = now()] { return to_seconds(now() - start); };
  std::size_t sent = 0;
  while (stopped == 0) {
    for (const auto due = static_cast<std::size_t>(seconds() * rate); sent < due && stopped == 0; ++sent) {
      attackers[sent % attackers.size()].send(Attacker::Trick(trick - kTricks.begin()));
    }
    std::this_thread::sleep_for(std::chrono::microseconds(20));
  }
  fmt::print("{:.0f}\n", static_cast<double>(sent) / seconds());
}
