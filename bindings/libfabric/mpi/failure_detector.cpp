#include "bindings/libfabric/mpi/failure_detector.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "bindings/libfabric/mpi/announcements.hpp"
#include "bindings/libfabric/mpi/ranks.hpp"
#include "bindings/libfabric/provider.hpp"
#include "fabric/objects/endpoint_state.hpp"

namespace sennit::plugin {
namespace {

constexpr Tag kTag = 0;
constexpr Duration kBetweenLooksInDoubt = std::chrono::milliseconds(1);

Peer peer_at(std::size_t index) { return static_cast<Peer>(index); }

bool proves_exit(Errc cause) {
  return cause == Errc::peer_exited || cause == Errc::peer_restarted || cause == Errc::peer_closed;
}

}  // namespace

bool is_survivable(Errc cause) { return proves_exit(cause) || is_outage(cause) || cause == Errc::written_off; }

FailureDetector::~FailureDetector() { end_roll_call(); }

void FailureDetector::watch(Peer peer) {
  if (peer != peer_at(members_.size())) return;
  const Address address = peers_.address_of(peer).value_or(Address{});
  members_.push_back({address, address == endpoint_.address() ? State::self : State::alive});
  watches_.emplace_back();
  listen_to(members_.size() - 1);
}

void FailureDetector::listen_to(std::size_t index) {
  Member& member = members_[index];
  if (member.state != State::alive) return;
  watches_[index] = endpoint_.async_receive(peer_at(index), kTag, {&member.verdict, sizeof member.verdict},
                                            {.outlasts_closing = true});
}

bool FailureDetector::has_failed(Peer peer) const {
  const auto index = static_cast<std::size_t>(peer);
  return index < members_.size() && members_[index].state > State::suspected;
}

std::optional<int> FailureDetector::rank_of(Peer peer) const {
  const auto index = static_cast<std::size_t>(peer);
  return index < members_.size() ? rank_at(members_[index].address) : std::nullopt;
}

void FailureDetector::note_failure(Peer peer, Errc cause) {
  if (proves_exit(cause)) return note_exit(peer, cause);
  const auto index = static_cast<std::size_t>(peer);
  if (index >= members_.size() || members_[index].state != State::alive) return;
  if (cause == Errc::written_off)
    leave_job(endpoint_.address(), "the other ranks have gone on without this one, which was paused or cut off");
  is_in_doubt_ |= cause == Errc::session_reset;
  make_suspect(index, cause);
}

bool FailureDetector::is_in_doubt() {
  if (pauses_.take_pause() && !members_.empty()) begin_doubt();
  return is_in_doubt_;
}

void FailureDetector::begin_doubt() {
  is_in_doubt_ = true;
  end_roll_call();  // Its answers may be older than the reason for the doubt.
}

// The library forgets a peer's silence as it gives the peer up, so that is asked for before the watch is looked at.
bool FailureDetector::is_out_of_touch(std::size_t index) {
  if (members_[index].state != State::alive) return members_[index].state == State::suspected;
  if (fabric::Access::state(endpoint_)->silence_of(peer_at(index), &Transport::unexcused_silence_of) > safe_silence_)
    return true;
  return watches_[index].test() && !proves_exit(watches_[index].wait().status.code());
}

bool FailureDetector::can_be_outvoted() const {
  std::vector<bool> others;
  for (const Member& member : members_)
    others.push_back(member.state == State::alive || member.state == State::suspected);
  return is_majority(others);
}

void FailureDetector::make_suspect(std::size_t index, Errc cause) {
  members_[index].cause = cause;
  members_[index].state = State::suspected;
  has_suspects_ = true;
  end_roll_call();  // Its answers may be older than the outage.
}

void FailureDetector::note_exit(Peer peer, Errc cause) {
  const auto index = static_cast<std::size_t>(peer);
  if (index >= members_.size() || members_[index].state == State::self || has_failed(peer)) return;
  if (cause != Errc::peer_closed) {
    for (std::size_t each = 0; each < members_.size() && !is_in_doubt_; ++each) {
      if (is_out_of_touch(each) && can_be_outvoted()) begin_doubt();
    }
    if (is_in_doubt()) return make_suspect(index, cause);
  }
  members_[index].cause = cause;
  declare_failed(index, State::exited);
}

std::vector<Peer> FailureDetector::poll(const std::vector<Peer>& exited) {
  read_watches();  // The MPI may have heard of a verdict on a silent rank sooner than we have read it.
  for (const Peer peer : exited) note_exit(peer, Errc::peer_exited);
  if (has_suspects_) call_roll();
  while (is_in_doubt()) {
    call_roll();
    if (is_in_doubt_) std::this_thread::sleep_for(kBetweenLooksInDoubt);
  }
  return std::exchange(newly_failed_, {});
}

void FailureDetector::read_watches() {
  while (const std::optional<std::size_t> index = wait_any(watches_, Duration::zero())) {
    if (members_[*index].state != State::alive) continue;
    const Completion end = watches_[*index].wait();
    const Errc cause = end.status.code();
    if (is_survivable(cause)) {
      note_failure(peer_at(*index), cause);
      continue;
    }
    if (cause != Errc::ok) end_mpi_job(end.describe(), cause, members_[*index].address);
    const auto named = std::ranges::find(members_, members_[*index].verdict, &Member::address);
    if (end.size != 0 && named != members_.end() &&
        (named->state == State::alive || named->state == State::suspected)) {
      named->cause = Errc::peer_unreachable;
      declare_failed(named - members_.begin(), State::written_off);
    }
    if (can_be_outvoted()) begin_doubt();  // Nothing has watched that peer since its verdict came.
    listen_to(*index);
  }
}

void FailureDetector::call_roll() {
  std::vector<bool> answered(members_.size()), may_answer(members_.size());
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (members_[index].state != State::alive) continue;
    std::optional<Request>& call = members_[index].roll_call;
    // The peer's library refuses this read by itself. A message would need a receive, and so a rank that calls MPI.
    if (!call) call = endpoint_.async_read(peer_at(index), RemoteAddress{}, Bytes());
    if (!call->test()) continue;
    const Errc outcome = call->wait().status.code();
    answered[index] = outcome == Errc::bad_key || outcome == Errc::ok;
    if (!answered[index]) call.reset();  // It may have been refused for want of room.
    if (is_survivable(outcome)) note_failure(peer_at(index), outcome);
  }
  read_watches();  // An answer does not count if it came in a new session, from a peer that had given this rank up.
  for (std::size_t index = 0; index < members_.size(); ++index) {
    const Member& member = members_[index];
    may_answer[index] = member.state <= State::alive;
    answered[index] = member.state == State::self || (answered[index] && may_answer[index] && member.roll_call);
  }
  if (!is_majority(may_answer)) {
    leave_job(endpoint_.address(),
              fmt::format("only {} of {} ranks can still be reached. {} The others may go on without them",
                          std::ranges::count(may_answer, true), members_.size(), kRemedyForOutage));
  }
  if (!is_majority(answered)) return;
  end_roll_call();
  has_suspects_ = is_in_doubt_ = false;
  for (std::size_t suspect = 0; suspect < members_.size(); ++suspect) {
    if (members_[suspect].state != State::suspected) continue;
    if (proves_exit(members_[suspect].cause)) {
      declare_failed(suspect, State::exited);
      continue;
    }
    for (std::size_t index = 0; index < members_.size(); ++index) {
      if (members_[index].state == State::alive)
        endpoint_
            .async_send(peer_at(index), kTag, {&members_[suspect].address, sizeof(Address)},
                        {.copy = true, .unlimited_copy = true})
            .detach();
    }
    declare_failed(suspect, State::written_off);
  }
}

void FailureDetector::end_roll_call() {
  for (Member& member : members_) {
    if (member.roll_call) member.roll_call->detach();
    member.roll_call.reset();
  }
}

bool FailureDetector::is_majority(const std::vector<bool>& marked) const {
  int lead = 0;
  std::optional<std::pair<int, Address>> lowest;
  bool has_lowest = false;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (members_[index].state == State::exited) continue;
    lead += marked[index] ? 1 : -1;
    const std::pair place(rank_at(members_[index].address).value_or(INT_MAX), members_[index].address);
    if (lowest && *lowest < place) continue;
    lowest = place;
    has_lowest = marked[index];
  }
  return lead > 0 || (lead == 0 && has_lowest);
}

void FailureDetector::declare_failed(std::size_t index, State state) {
  Member& member = members_[index];
  member.state = state;
  newly_failed_.push_back(peer_at(index));
  const std::string text =
      fmt::format("{} has failed: {}.{}{}", name_rank_at(member.address), explain(member.cause),
                  state == State::written_off ? " " : "", state == State::written_off ? kRemedyForOutage : "");
  log(FI_LOG_WARN, text);
  if (member.cause == Errc::peer_closed) return;
  announce_failure(member.address, text);
  // What was posted since its session ended would wait for a new session, and hold MPI_Finalize up.
  endpoint_.give_up(peer_at(index));
  // The library refuses for good an incarnation that has been replaced elsewhere. Nothing is sent to that address.
  peers_.restarted(peer_at(index), Address::ipv4(static_cast<std::uint32_t>(index) + 1, 0)).check();
}

}  // namespace sennit::plugin
