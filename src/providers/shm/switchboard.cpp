#include "providers/shm/switchboard.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "providers/shm/background_close.hpp"

namespace sennit::shm {
namespace {

using namespace std::chrono_literals;

// In each direction. Together they stay well within an open-file limit of 1,024.
constexpr std::size_t kMostLines = 96;
// Connections that have shown no signature. A stranger can make us hold no more than this.
constexpr std::ptrdiff_t kMostStrangers = 16;
// When lines are short, one that has taken this long gives way, so that paused peers cannot hold them all.
constexpr Duration kPatience = 1s;
// The gap doubles while greetings are held up, or a thousand processes would spend their cores on trying.
constexpr Duration kShortestRetryGap = 4ms, kLongestRetryGap = 128ms;
// A peer that is running answers within this time.
constexpr Duration kPromptAnswer = 200us;
constexpr int kEventsAtOnce = 32;

bool set_events(const FileDescriptor& events, int operation, const FileDescriptor& socket, std::uint32_t wanted) {
  epoll_event event{.events = wanted, .data{.fd = socket.get()}};
  return epoll_ctl(events.get(), operation, socket.get(), &event) == 0;
}

}  // namespace

Switchboard::Switchboard(const Identity& self, FileDescriptor listener, const FileDescriptor& doorbell,
                         PeerTable& peers, Owner& owner)
    : self_(self),
      peers_(peers),
      owner_(owner),
      listener_(std::move(listener)),
      events_(own_or_throw(epoll_create1(EPOLL_CLOEXEC), "create an event set")),
      random_(static_cast<std::uint64_t>(self.incarnation)),
      retry_gap_(kShortestRetryGap) {
  allow_files(listener_, false);
  if (::listen(listener_.get(), SOMAXCONN) != 0 || !set_events(events_, EPOLL_CTL_ADD, listener_, EPOLLIN) ||
      !set_events(events_, EPOLL_CTL_ADD, doorbell, EPOLLIN)) {
    throw_system_error("listen on a unix socket");
  }
}

void Switchboard::call(PeerIndex peer) {
  if (!wanted_.emplace(peer, nullptr).second) return;
  queue_.push_back(peer);
  next_round_ = Time{};
}

void Switchboard::cancel(PeerIndex peer) {
  if (const auto call = wanted_.extract(peer); call && call.mapped() != nullptr) hang_up(*call.mapped());
}

void Switchboard::dial(Time now) {
  if (now < next_round_) return;
  next_round_ = kNever;
  if (muted_) mute_listener(false);
  const bool held_up = !resume(incoming_, now) || !resume(outgoing_, now);
  retry_gap_ = held_up ? std::min(2 * retry_gap_, kLongestRetryGap) : kShortestRetryGap;
  if (!queue_.empty() && outgoing_.size() == kMostLines && now - outgoing_.front().since > kPatience) {
    outgoing_.front().handshake.stop_listening();  // It now reads as broken, unless it was accepted just in time.
  }
  for (std::size_t turns = queue_.size(); turns > 0 && outgoing_.size() < kMostLines; --turns) {
    const PeerIndex peer = queue_.front();
    queue_.pop_front();
    const auto call = wanted_.find(peer);
    if (call != wanted_.end() && call->second == nullptr && !place_call(peer, now)) queue_.push_back(peer);
  }
  if (!queue_.empty()) schedule_round(now);
}

// Returns false if a line is still held up.
bool Switchboard::resume(Lines& lines, Time now) {
  for (auto line = lines.begin(); line != lines.end();) {
    Line& current = *line++;
    if (current.handshake.held_up() && !advance(current, now)) return false;
  }
  return true;
}

// Returns false if it is worth trying again.
bool Switchboard::place_call(PeerIndex peer, Time now) {
  const Address& address = peers_.address_of(peer);
  UntrustedSocket socket = connect_local_socket(SocketName::listener(address));
  if (!socket) {
    const bool nobody_there = errno == ECONNREFUSED;
    if (!nobody_there && (errno == EAGAIN || !outgoing_.empty())) return false;
    fail(peer, nobody_there ? Errc::no_route : Errc::out_of_resources);
    return true;
  }
  if (!set_events(events_, EPOLL_CTL_ADD, socket, EPOLLIN)) return false;
  add_line(outgoing_, {Handshake(self_, std::move(socket), address), now, peer}, now);
  wanted_[peer] = &outgoing_.back();
  return true;
}

bool Switchboard::listen(Time now) {
  std::array<epoll_event, kEventsAtOnce> ready;
  const int count = epoll_wait(events_.get(), ready.data(), kEventsAtOnce, 0);
  bool any = false;
  for (const epoll_event& event : std::span(ready).first(static_cast<std::size_t>(std::max(count, 0)))) {
    if (event.data.fd == listener_.get()) {
      take_calls(now);
      any = true;
    } else if (const auto line = by_socket_.find(event.data.fd); line != by_socket_.end()) {
      advance(*line->second, now);
      any = true;
    }
  }
  return any;
}

void Switchboard::take_calls(Time now) {
  for (int i = 0; i < kEventsAtOnce; ++i) {
    const bool has_line = free_incoming_line(now) && !background_close_is_backlogged();
    UntrustedSocket socket(
        FileDescriptor(has_line ? accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC) : -1));
    if (!socket) {
      if (has_line && errno == EAGAIN) return;
      mute_listener(true);
      return schedule_round(now);
    }
    if (!set_events(events_, EPOLL_CTL_ADD, socket, EPOLLIN)) continue;
    add_line(incoming_, {Handshake(self_, std::move(socket)), now, std::nullopt}, now);
    advance(incoming_.back(), now);
  }
}

bool Switchboard::free_incoming_line(Time now) {
  const auto strange = [](const Line& line) { return !line.handshake.credible(); };
  if (std::ranges::count_if(incoming_, strange) >= kMostStrangers) hang_up(*std::ranges::find_if(incoming_, strange));
  if (incoming_.size() == kMostLines && now - incoming_.front().since > kPatience) hang_up(incoming_.front());
  return incoming_.size() < kMostLines;
}

// Callers wait in the listener's backlog meanwhile.
void Switchboard::mute_listener(bool muted) {
  muted_ = muted;
  set_events(events_, EPOLL_CTL_MOD, listener_, muted ? 0 : std::uint32_t{EPOLLIN});
}

void Switchboard::add_line(Lines& lines, Line line, Time now) {
  const int socket = line.handshake.socket().get();
  by_socket_[socket] = lines.insert(lines.end(), std::move(line));
  expecting_until_ = now + kPromptAnswer;
}

// Returns false if the line is held up.
bool Switchboard::advance(Line& line, Time now) {
  const std::optional<PeerIndex> callee = line.callee;
  Handshake::Step step = Handshake::Step::refused;
  Errc reason = Errc::peer_refused;
  try {
    step = line.handshake.advance();
  } catch (const Error& error) {
    reason = error.code();
  }
  if (step == Handshake::Step::offered) step = consider_offer(line, now);
  if (step == Handshake::Step::waiting) {
    expecting_until_ = now + kPromptAnswer;
  } else if (step == Handshake::Step::held_up) {
    schedule_round(now);
  } else if (step == Handshake::Step::accepted) {
    connect_through(line, now);
  } else if (!callee) {
    hang_up(line);
  } else if (step == Handshake::Step::broken) {
    call_again(*callee, now);
  } else {
    fail(*callee, reason);
  }
  return step != Handshake::Step::held_up;
}

// When two endpoints call each other at once, the call from the lower address wins. The other hangs up its own call
// before it accepts, so an offer that it had already made can no longer be accepted.
Handshake::Step Switchboard::consider_offer(Line& line, Time now) {
  const Address caller = line.handshake.introduction().address;
  const std::optional<PeerIndex> known = peers_.find(caller);
  const bool crossed = known && calling(*known);
  const bool welcome = crossed ? caller < self_.address : caller != self_.address && owner_.admits(caller);
  if (welcome && crossed) call_again(*known, now);
  return welcome ? line.handshake.accept() : Handshake::Step::broken;
}

void Switchboard::connect_through(Line& line, Time now) {
  Introduction introduction = std::move(line.handshake.introduction());
  const PeerIndex peer = line.callee ? *line.callee : peers_.intern(introduction.address);
  if (!line.callee) hang_up(line);
  cancel(peer);
  owner_.introduced(peer, std::move(introduction), now);
}

void Switchboard::hang_up(Line& line) {
  // A forked child may hold the socket too, and then closing it would not take it out of the event set.
  set_events(events_, EPOLL_CTL_DEL, line.handshake.socket(), 0);
  (line.callee ? outgoing_ : incoming_).erase(by_socket_.extract(line.handshake.socket().get()).mapped());
}

void Switchboard::call_again(PeerIndex peer, Time now) {
  Line* line = std::exchange(wanted_[peer], nullptr);
  if (line == nullptr) return;
  hang_up(*line);
  queue_.push_back(peer);
  schedule_round(now);
}

void Switchboard::fail(PeerIndex peer, Errc reason) {
  cancel(peer);
  owner_.call_failed(peer, reason);
}

void Switchboard::schedule_round(Time now) {
  next_round_ = std::min(next_round_, now + random_.between(retry_gap_ / 2, retry_gap_));
}

}  // namespace sennit::shm
