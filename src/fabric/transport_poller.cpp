#include "fabric/transport_poller.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <array>

#include "base/clock.hpp"
#include "fabric/spin_policy.hpp"

namespace sennit::fabric {
namespace {

using namespace std::chrono_literals;

// See journal/progress.md for these.
constexpr Duration kQuietAfter =
    2ms;  // A transport that needs system calls counts as busy this long after its last traffic,
constexpr Duration kCheapQuietAfter = 50us;  // and one in memory this long.
constexpr Duration kFullPassInterval = 20us;
// Beside a busy transport, one that needs system calls is polled less often the longer it has been quiet
// (journal/one-host.md).
constexpr int kQuietPerPoll = 256;
constexpr Duration kLongestPollGap = 200us;
constexpr std::size_t kMostAlwaysPolled = 8;
constexpr int kSpinPolls = 16;
// Hundreds of small messages. The rest is left to the next call, or to the progress thread.
constexpr int kMostSlicesBeforeLeaving = 16;
constexpr int kMostWakesPerPass = 64;

}  // namespace

bool PollList::sleep_until(Time deadline) {
  const timespec timeout = to_timespec(std::max(deadline - now(), Duration::zero()));
  ppoll(entries_.data(), size_, deadline == kNever ? nullptr : &timeout, nullptr);
  return entries_[0].revents != 0;
}

PolledTransport::PolledTransport(TransportPoller& set, Transport& transport, Cost cost, OnFailure on_failure)
    : set_(set),
      transport_(transport),
      on_failure_(std::move(on_failure)),
      descriptor_(transport.wait_descriptor()),
      cost_(cost) {
  if (set.awake_.capacity() <= set.by_descriptor_.size()) set.awake_.reserve(2 * set.by_descriptor_.size() + 1);
  set.by_descriptor_[descriptor_] = this;
  noted();
}

PolledTransport::~PolledTransport() {
  noted();
  set_.by_descriptor_.erase(descriptor_);
  std::erase(set_.awake_, this);
  if (set_.last_busy_ == this) set_.last_busy_ = nullptr;
}

TransportPoller::TransportPoller() : epoll_(own_or_throw(epoll_create1(EPOLL_CLOEXEC), "make an epoll descriptor")) {}

// A transport that throws has stopped halfway, so its endpoint is given up. The domain's others go on.
template <class Visit>
void TransportPoller::for_each_awake(Visit visit) {
  for (std::size_t at = 0; at < awake_.size(); ++at) {
    Errc failure = Errc::out_of_resources;
    try {
      if (!awake_[at]->broken_) [[likely]] {
        visit(*awake_[at]);
        continue;
      }
    } catch (const std::bad_alloc&) {
    } catch (const Error& error) {
      failure = error.code();
    } catch (const std::exception&) {
      failure = Errc::system;
    }
    const PolledTransport::OnFailure on_failure = awake_[at]->on_failure_;
    on_failure(failure);
    at = ~std::size_t{0};  // The list has changed: start again.
  }
}

bool TransportPoller::receive(Time now) {
  const bool all_quiet = now > busy_until_;
  const bool full_pass = now >= next_full_pass_ || all_quiet;
  if (full_pass) {
    next_full_pass_ = now + kFullPassInterval;
    if (awake_.size() > kMostAlwaysPolled) park_quiet(now, kCheapQuietAfter);
    // An alarm outlives the parking for which it was set, and nobody can sleep while one is due.
    if (awake_.size() < by_descriptor_.size() || alarms_.next_deadline() <= now) unpark_ready(now);
  }
  bool traffic = false;
  made_system_call_ = full_pass;
  for_each_awake([&](PolledTransport& polled) {
    const bool cheap = polled.cost_ == PolledTransport::Cost::memory;
    const Duration quiet = now - polled.last_traffic_;
    const bool due = quiet < kQuietAfter || all_quiet || (full_pass && now >= polled.next_poll_);
    polled.polled_ = cheap || (due && now >= sockets_rest_until_);
    if (polled.polled_ && !cheap) {
      polled.next_poll_ = all_quiet ? now : now + std::min(quiet / kQuietPerPoll, kLongestPollGap);
      made_system_call_ = true;
    }
    if (!polled.polled_ || !polled.transport_.receive(now)) return;
    traffic = true;
    last_busy_ = &polled;
    polled.last_traffic_ = now;
    busy_until_ = std::max(busy_until_, now + (cheap ? kCheapQuietAfter : kQuietAfter));
  });
  return traffic;
}

bool TransportPoller::spin_on_busiest(Time now) {
  if (now > busy_until_ || busy_until_ > now + kCheapQuietAfter) return false;
  bool traffic = false;
  for_each_awake([&](PolledTransport& polled) {
    polled.polled_ = &polled == last_busy_ && polled.cost_ == PolledTransport::Cost::memory;
    if (!polled.polled_) return;
    for (int polls = 0; polls < kSpinPolls && !traffic; ++polls) {
      SpinPolicy::pause();
      traffic = polled.transport_.receive(now);
    }
    if (!traffic) return;
    polled.last_traffic_ = now;
    busy_until_ = now + kCheapQuietAfter;
  });
  return traffic;
}

bool TransportPoller::transmit(Time now, Moment moment) {
  bool more = false;
  for_each_awake([&](PolledTransport& polled) {
    if (!std::exchange(polled.noted_, false) && !polled.polled_) return;
    // Datagrams carry timestamps, and taking in a batch of them takes a while.
    if (polled.cost_ == PolledTransport::Cost::system_call && polled.last_traffic_ >= clock_) now = read_clock();
    polled.polled_ = true;
    polled.holding_ = false;
    const bool leaving = moment != Moment::waiting && polled.cost_ == PolledTransport::Cost::system_call;
    if (!(leaving ? transmit_and_leave(polled, now, moment) : polled.transport_.transmit(now, moment))) return;
    more = polled.noted_ = true;
  });
  return more;
}

bool TransportPoller::transmit_and_leave(PolledTransport& polled, Time now, Moment moment) {
  bool more = true;
  for (int slices = 0; more && slices < kMostSlicesBeforeLeaving; ++slices) {
    more = polled.transport_.transmit(now, moment);
    now = read_clock();
  }
  polled.transport_.caller_left(now);
  polled.holding_ = polled.transport_.next_deadline() <= now;
  return more;
}

void TransportPoller::transmit_early() {
  for_each_awake([&](PolledTransport& polled) {
    const bool cheap = polled.cost_ == PolledTransport::Cost::memory;
    if (!polled.noted_ || (!cheap && posts_waiting_ != kPostsWorthASystemCall)) return;
    polled.transport_.transmit(cheap ? clock_ : read_clock(), Moment::posting);
  });
}

bool TransportPoller::transmit_posted() {
  posts_waiting_ = 0;
  bool left = false;
  for_each_awake([&](PolledTransport& polled) {
    // What a transport holds back for the caller's next step depends on every post, also on those to other transports.
    if (!std::exchange(polled.noted_, false) && !polled.holding_) return;
    const bool cheap = polled.cost_ == PolledTransport::Cost::memory;
    const Time now = cheap ? clock_ : read_clock();
    if (!cheap) polled.last_traffic_ = now;  // An answer is on its way.
    const bool more =
        cheap ? polled.transport_.transmit(now, Moment::posting) : transmit_and_leave(polled, now, Moment::posting);
    left |= more || polled.transport_.next_deadline() <= now;
  });
  return left;
}

bool TransportPoller::holding_back(Time now) const {
  return std::ranges::any_of(
      awake_, [&](PolledTransport* polled) { return polled->polled_ && polled->transport_.next_deadline() <= now; });
}

std::optional<Time> TransportPoller::prepare_to_sleep(Time now, PollList& watched) {
  next_full_pass_ = now;
  if (awake_.size() > kMostAlwaysPolled) park_quiet(now, Duration::zero());
  // Left awake are only those with work to do, or that epoll had no room for.
  if (awake_.size() + 3 > PollList::kCapacity) return std::nullopt;
  bool ready = true;
  Time deadline = alarms_.next_deadline();
  for_each_awake([&](PolledTransport& polled) {
    polled.next_poll_ = now;  // Whatever ends the sleep must be seen.
    deadline = std::min(deadline, polled.transport_.next_deadline());
    ready = ready && !polled.noted_ && deadline > now && polled.transport_.prepare_to_sleep();
  });
  if (!ready) return std::nullopt;
  if (awake_.size() < by_descriptor_.size()) watched.add(epoll_.get());
  for (const PolledTransport* polled : awake_) watched.add(polled->descriptor_);
  return deadline;
}

Time TransportPoller::read_clock() { return clock_ = sennit::now(); }

Time TransportPoller::recent_time() { return coarse_now() > clock_ ? read_clock() : clock_; }

void TransportPoller::wake(PolledTransport& polled) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, polled.descriptor_, nullptr);
  awake_.push_back(&polled);
  polled.awake_ = true;
}

void TransportPoller::unpark_ready(Time now) {
  const auto call = [&](int descriptor) {
    const auto found = by_descriptor_.find(descriptor);
    if (found == by_descriptor_.end()) return;
    if (found->second->alarm_ <= now) found->second->alarm_ = kNever;
    found->second->noted();
  };
  std::array<epoll_event, kMostWakesPerPass> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  for (int i = 0; i < count; ++i) call(events[i].data.fd);
  for (int i = 0; i < kMostWakesPerPass; ++i) {
    const auto due = alarms_.pop_due(now);
    if (!due) break;
    call(*due);
  }
}

void TransportPoller::park_quiet(Time now, Duration quiet_for) {
  for_each_awake([&](PolledTransport& polled) {
    if (polled.noted_ || now < polled.last_traffic_ + quiet_for) return;
    const Time deadline = polled.transport_.next_deadline();
    if (deadline <= now || !polled.transport_.prepare_to_sleep()) return;
    if (deadline < polled.alarm_) alarms_.schedule(polled.alarm_ = deadline, polled.descriptor_);
    epoll_event interest{.events = EPOLLIN, .data = {.fd = polled.descriptor_}};
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, polled.descriptor_, &interest) == 0)
      polled.awake_ = polled.polled_ = false;
  });
  std::erase_if(awake_, [](PolledTransport* polled) { return !polled->awake_; });
}

}  // namespace sennit::fabric
