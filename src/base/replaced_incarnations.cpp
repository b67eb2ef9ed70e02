#include "base/replaced_incarnations.hpp"

#include <algorithm>
#include <map>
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
  std::set<std::uint64_t> replaced, unidentified;
  std::multimap<Address, Meeting> meetings;  ///< Those of closed endpoints.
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

/// Returns false if there was nothing to add.
bool add_to_list(std::span<const std::uint64_t> incarnations) {
  if (std::ranges::all_of(incarnations, [](std::uint64_t each) { return each == 0; })) return false;
  const ForksHeldOff locked;
  Registry& known = open_registry(locked);
  for (const std::uint64_t incarnation : incarnations) {
    if (incarnation != 0) known.replaced.insert(incarnation);
  }
  return true;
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
  if (add_to_list(incarnations)) end_sessions_with_replaced();
}

bool note_replaced_unannounced(std::span<const std::uint64_t> incarnations) {
  if (!add_to_list(incarnations)) return false;
  ++unannounced_replacements;
  return true;
}

void refuse_unidentified(std::uint64_t incarnation) {
  const ForksHeldOff locked;
  open_registry(locked).unidentified.insert(incarnation);
}

void admit_identified(std::uint64_t incarnation) {
  const ForksHeldOff locked;
  open_registry(locked).unidentified.erase(incarnation);
}

void end_sessions_with_replaced() {
  for_each_listener([](ReplacementListener& listener) { listener.incarnations_replaced(); });
}

void remember_meeting(const Address& address, const Meeting& meeting) {
  const ForksHeldOff locked;
  auto& meetings = open_registry(locked).meetings;
  const auto [first, end] = meetings.equal_range(address);
  if (std::none_of(first, end, [&](const auto& each) { return each.second.incarnation == meeting.incarnation; }))
    meetings.emplace_hint(end, address, meeting);
}

// The listeners come first, since an endpoint may close meanwhile.
std::vector<Meeting> meetings_at(const Address& address) {
  std::vector<Meeting> meetings;
  for_each_listener([&](ReplacementListener& listener) { listener.report_meetings_at(address, meetings); });
  const ForksHeldOff locked;
  for (auto [each, end] = open_registry(locked).meetings.equal_range(address); each != end; ++each)
    meetings.push_back(each->second);
  return meetings;
}

bool is_replaced(std::uint64_t incarnation) {
  const ForksHeldOff locked;
  return registry != nullptr &&
         (registry->replaced.contains(incarnation) || registry->unidentified.contains(incarnation));
}

}  // namespace sennit
