#include "messaging/held_sends.hpp"

namespace sennit::messaging {

bool HeldSends::take(Link& link, const Hold& notice) {
  Request* request = requests_.find(link, notice.id);
  if (link.held || request == nullptr || request->stage != Stage::announced) return false;
  link.held = states_.take();
  if (link.held == nullptr) {
    commons_.links.abort(link.peer, Errc::out_of_resources);
    return true;
  }
  *link.held = {.id = link.held->id, .lent = true};
  link.lean = true;
  while (request) add(link, *std::exchange(request, RequestList::next(*request)));
  return true;
}

bool HeldSends::take(Link& link, const Kept& notice) {
  Request* request = requests_.find(link, notice.id);
  if (request == nullptr || request->stage != Stage::held) return false;
  remove(link, *request);
  return true;
}

bool HeldSends::take(Link& link, const Round& notice) {
  if (!link.held || link.held->answers_due() != 0 || notice.wants > kRoundWants) return false;
  HeldState& state = *link.held;
  state.wants.clear();
  state.answered = state.round_size = 0;
  if (++state.round == 0) state.round = 1;  // 0 is for messages that were never offered.
  if (try_allocating([&] { state.wants.reserve(notice.wants); })) {
    state.round_size = notice.wants;
  } else {
    commons_.links.abort(link.peer, Errc::out_of_resources);
  }
  return true;
}

bool HeldSends::take(Link& link, const Want& notice) {
  if (!link.held || link.held->wants.size() >= link.held->round_size) return false;
  link.held->wants.push_back(notice);
  commons_.links.request_send(link);
  return true;
}

bool HeldSends::take(Link& link, const Refill& notice) {
  if (!link.held || link.held->answers_due() != 0 || notice.count > kRefillMessages) return false;
  link.held->refill_left = notice.count;
  link.held->next_refill = link.requests[Stage::held].front();
  commons_.links.request_send(link);
  return true;
}

bool HeldSends::take(Link& link, const Release&) {
  if (!link.held) return false;
  end(link);
  return true;
}

void HeldSends::add(Link& link, Request& request) {
  request.offered_in = 0;
  Requests::move(link, request, Stage::held);
}

void HeldSends::remove(Link& link, Request& request) {
  if (link.held->next_refill == &request) link.held->next_refill = RequestList::next(request);
  index_.remove(request);
  Requests::move(link, request, Stage::announced);
}

Request* HeldSends::next_offer(Link& link) {
  HeldState& state = *link.held;
  if (state.refill_left != 0) {
    --state.refill_left;
    Request* request = state.next_refill;
    if (request) state.next_refill = RequestList::next(*request);
    return request;
  }
  const Want want = state.wants[state.answered++];
  Request* request =
      index_.earliest(link.requests[Stage::held], Pattern::of(link.peer, want.tag, want.ignore, want.untagged != 0),
                      [&](const Request& candidate) { return candidate.offered_in != state.round; });
  if (request && want.look == 0) request->offered_in = state.round;
  return request;
}

void HeldSends::end(Link& link) {
  if (!link.held) return;
  while (Request* request = link.requests[Stage::held].front()) remove(link, *request);
  states_.give_back(*std::exchange(link.held, nullptr));
}

}  // namespace sennit::messaging
