#include "base/replaced_incarnations.hpp"

#include <algorithm>
#include <set>
#include <vector>

#include "base/fork.hpp"

namespace sennit {
namespace {

struct Listening {
  std::weak_ptr<ReplacementListener> listener;
  OwningProcess owner{};
};

struct Registry {
  std::set<std::uint64_t> replaced, presumed;
  std::vector<Listening> listeners;
};

// It is never destroyed, since progress threads outlive `main`. `ForksHeldOff` is its lock, so a child finds it whole.
constinit Registry* registry = nullptr;

Registry& open_registry(const ForksHeldOff& /*locked*/) {
  if (registry == nullptr) registry = new Registry;
  return *registry;
}

void for_each_listener(const auto& call) {
  std::vector<Listening> listeners;
  {
    const ForksHeldOff locked;
    listeners = open_registry(locked).listeners;
  }
  for (const auto& each : listeners) {
    if (const auto listener = each.listener.lock()) call(*listener);
  }
}

}  // namespace

void listen_for_replacements(std::weak_ptr<ReplacementListener> listener) {
  const ForksHeldOff locked;
  auto& listeners = open_registry(locked).listeners;
  // A forked child frees nothing of its parent's, so what it dropped here would leak.
  std::erase_if(listeners, [](const Listening& each) { return !each.owner.inherited() && each.listener.expired(); });
  listeners.push_back({std::move(listener)});
}

void note_replaced(std::span<const std::uint64_t> incarnations) {
  if (std::ranges::all_of(incarnations, [](std::uint64_t each) { return each == 0; })) return;
  {
    const ForksHeldOff locked;
    Registry& known = open_registry(locked);
    for (const std::uint64_t incarnation : incarnations) {
      if (incarnation != 0) known.replaced.insert(incarnation);
    }
  }
  end_sessions_with_replaced();
}

void presume_replaced(std::uint64_t incarnation) {
  const ForksHeldOff locked;
  open_registry(locked).presumed.insert(incarnation);
}

void withdraw_presumption(std::uint64_t incarnation) {
  const ForksHeldOff locked;
  open_registry(locked).presumed.erase(incarnation);
}

void end_sessions_with_replaced() {
  for_each_listener([](ReplacementListener& listener) { listener.incarnations_replaced(); });
}

std::vector<Meeting> meetings_at(const Address& address) {
  std::vector<Meeting> meetings;
  for_each_listener([&](ReplacementListener& listener) { listener.report_meetings_at(address, meetings); });
  return meetings;
}

bool is_replaced(std::uint64_t incarnation) {
  const ForksHeldOff locked;
  return registry != nullptr && (registry->replaced.contains(incarnation) || registry->presumed.contains(incarnation));
}

}  // namespace sennit
