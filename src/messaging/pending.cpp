#include "messaging/pending.hpp"

#include <algorithm>
#include <span>

#include "messaging/mechanisms.hpp"

namespace sennit::messaging {
namespace {

std::string_view waits_for(const Request& request) {
  if (request.answered) return "the transport still has its buffer";
  switch (request.stage) {
    case Stage::fenced:
      return "a fence: earlier operations to the peer have not completed";
    case Stage::queued:
    case Stage::rma:
      return "its turn to be sent";
    case Stage::announced:
      return "no matching receive";
    case Stage::held:
      return "no matching receive, and the peer has no room for more unexpected messages";
    case Stage::rendezvous_small:
    case Stage::rendezvous_large:
      return "matched; its bytes are being sent";
    default:
      return "the peer's answer";
  }
}

std::string_view waits_for(const Receive& receive) {
  if (!receive.accepting) return "matched; its bytes are arriving";
  if (receive.role == Role::watch) return "the peer's end";
  return receive.is_peek() ? "word from peers that hold messages back" : "no matching message";
}

std::string_view waits_for(const UnexpectedMessage& unexpected) {
  return unexpected.claim == Claim{} ? "no matching receive" : "claimed, and not yet received or discarded";
}

bool is_under_way(const Request& request) {
  return request.is_rma() ? request.stage != Stage::fenced
                          : request.stage == Stage::rendezvous_small || request.stage == Stage::rendezvous_large;
}

}  // namespace

std::vector<Pending> list_pending(Mechanisms& mechanisms, std::size_t limit) {
  std::vector<Pending> list;
  std::size_t kind_begins = 0;
  const auto add = [&](const auto& item, std::uint32_t since, Pending pending) {
    pending.age = (mechanisms.completions.stamp() - since) * kAgeUnit;
    pending.waits_for = waits_for(item);
    const auto same_kind = std::span(list).subspan(kind_begins);
    const auto place = std::ranges::upper_bound(same_kind, pending.age, std::greater{}, &Pending::age);
    list.insert(list.end() - (same_kind.end() - place), pending);
    if (list.size() - kind_begins > limit) list.pop_back();
  };
  mechanisms.requests.all().for_each([&](const Request& request) {
    add(request, request.posted_at,
        {.operation = request.operation,
         .peer = request.peer,
         .tag = request.is_rma() ? 0 : request.tag,
         .size = request.size(),
         .context = request.context,
         .untagged = request.untagged,
         .is_under_way = is_under_way(request)});
  });
  kind_begins = list.size();
  mechanisms.matcher.receives().all().for_each([&](const Receive& receive) {
    add(receive, receive.posted_at,
        {.operation = receive.operation(),
         .peer = receive.pattern.source,
         .tag = receive.pattern.tag,
         .ignore = receive.pattern.ignore,
         .size = receive.buffer.size,
         .context = receive.context,
         .untagged = receive.pattern.untagged,
         .is_under_way = !receive.accepting});
  });
  kind_begins = list.size();
  mechanisms.matcher.unexpected().all().for_each([&](const UnexpectedMessage& unexpected) {
    const Envelope& envelope = unexpected.envelope();
    add(unexpected, unexpected.arrived_at,
        {.peer = envelope.peer,
         .tag = envelope.tag,
         .size = unexpected.message.size,
         .untagged = envelope.untagged,
         .unexpected = true});
  });
  return list;
}

}  // namespace sennit::messaging
