#include "reliable/lifecycle/reset_repeater.hpp"

namespace sennit::reliable {

void ResetRepeater::add(PeerIndex peer, Time now) {
  const Session& session = *sessions_.find(peer);
  resets_[peer] = {sessions_.ids_of(session).incoming, session.peer_incarnation, link_.interval() / 8, now};
}

void ResetRepeater::run(Time now) {
  for (auto each = resets_.begin(); each != resets_.end();)
    each = now < each->second.due || repeat(each->first, each->second, now) ? std::next(each) : resets_.erase(each);
}

bool ResetRepeater::repeat(PeerIndex peer, Reset& reset, Time now) {
  if (sessions_.find(peer)->state == Session::State::open) return false;
  const Address& address = sessions_.address_of(peer);
  const auto report = link_.report_on(address, reset.incarnation, now);
  if (report && report->exited) return false;
  // Only one that has run since, within reach, can have been misled.
  if (report && report->alive_at >= reset.due && hellos_.reset(address, reset.session_id, now))
    reset.due = now + (reset.gap *= 2);
  return true;
}

}  // namespace sennit::reliable
