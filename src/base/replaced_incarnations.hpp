// The incarnations that this process knows to have been replaced (P5).
//
// One that was only paused or cut off may come back, and call at any of our endpoints from any of its own. So the list
// belongs to the process. An incarnation is a random number, and needs no address beside it.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "sennit/address.hpp"

namespace sennit {

/// Whom an endpoint last met at an address.
struct Meeting {
  std::uint64_t incarnation = 0;
  bool is_named = false;  ///< Whether its own address vector gives this incarnation for the address.
};

class ReplacementListener {
 public:
  virtual ~ReplacementListener() = default;
  /// Must end every session with an incarnation for which `is_replaced` holds, before it returns.
  virtual void incarnations_replaced() = 0;
  virtual void report_meetings_at(const Address& address, std::vector<Meeting>& meetings) = 0;
};

void listen_for_replacements(std::weak_ptr<ReplacementListener> listener);
/// Adds to the list, where 0 stands for none, and calls every listener. The caller must hold no domain's lock.
void note_replaced(std::span<const std::uint64_t> incarnations);
/// Adds to the list under a domain's lock. It calls no listener, and raises `unannounced_replacements` instead.
/// Returns false if there was nothing to add.
bool note_replaced_unannounced(std::span<const std::uint64_t> incarnations);
/// A domain that finds this changed must end its sessions with replaced incarnations before it takes anything more in.
inline constinit std::atomic<std::uint32_t> unannounced_replacements = 0;
/// Lists an incarnation that the application has not identified, until `admit_identified`. That undoes no
/// `note_replaced`. Both may be called under a domain's lock, and call no listener.
void refuse_unidentified(std::uint64_t incarnation);
void admit_identified(std::uint64_t incarnation);
/// Calls every listener. The caller must hold no domain's lock.
void end_sessions_with_replaced();
/// Call for each peer of an endpoint that closes, since no listener can report those afterwards.
void remember_meeting(const Address& address, const Meeting& meeting);
/// Those that are remembered, and those that the listeners report. The caller must hold no domain's lock.
std::vector<Meeting> meetings_at(const Address& address);
bool is_replaced(std::uint64_t incarnation);

}  // namespace sennit
