#include "fabric/progress/transport_poller.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <array>

#include "base/clock.hpp"
#include "base/uncancelable.hpp"
#include "fabric/progress/spin_policy.hpp"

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
// So it is by a caller that spins for something else, as an MPI does with shared memory of its own
// (journal/quiet-sockets.md).
constexpr Duration kLongestSocketRest = 20us;
constexpr std::size_t kMostAlwaysPolled = 8;
constexpr int kSpinPolls = 16;
// Hundreds of small messages. The rest is left to the next call, or to the progress thread.
constexpr int kMostSlicesBeforeLeaving = 16;
constexpr int kMostWakesPerPass = 64;

}  // namespace

bool PollList::sleep_until(Time deadline) {
  const Uncancelable uncancelable;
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
  for (std::vector<PolledTransport*>* list : {&set.awake_, &set.plan_}) {
    if (list->capacity() <= set.by_descriptor_.size()) list->reserve(2 * set.by_descriptor_.size() + 1);
  }
  set.by_descriptor_[descriptor_] = this;
  noted();
}

PolledTransport::~PolledTransport() {
  noted();
  set_.by_descriptor_.erase(descriptor_);
  std::erase(set_.awake_, this);
  std::erase(set_.plan_, this);
}

TransportPoller::TransportPoller() : epoll_(own_or_throw(epoll_create1(EPOLL_CLOEXEC), "make an epoll descriptor")) {}

// A transport that throws has stopped halfway, so its endpoint is given up. The domain's others go on.
template <class Visit>
[[gnu::always_inline]] inline void TransportPoller::for_each_in(const std::vector<PolledTransport*>& transports,
                                                                Visit visit) {
  // A visit may add to the list, but never moves it.
  for (PolledTransport* const* at = transports.data(); at != std::to_address(transports.end());) {
    PolledTransport& polled = **at++;
    try {
      if (polled.broken_) throw std::bad_alloc();
      visit(polled);
    } catch (const std::exception&) {
      give_up(polled);
      at = transports.data();  // The list has changed: start again.
    }
  }
}

void TransportPoller::give_up(PolledTransport& polled) {
  Errc failure = Errc::system;
  try {
    throw;
  } catch (const std::bad_alloc&) {
    failure = Errc::out_of_resources;
  } catch (const Error& error) {
    failure = error.code();
  } catch (const std::exception&) {
  }
  const PolledTransport::OnFailure on_failure = polled.on_failure_;
  on_failure(failure);
}

void TransportPoller::plan(Time now) {
  const bool all_quiet = now > busy_until_;
  const bool full_pass = now >= next_full_pass_ || all_quiet;
  if (full_pass) {
    next_full_pass_ = now + kFullPassInterval;
    if (awake_.size() > kMostAlwaysPolled) park_quiet(now, kCheapQuietAfter);
    // An alarm outlives the parking for which it was set, and nobody can sleep while one is due.
    if (awake_.size() < by_descriptor_.size() || alarms_.next_deadline() <= now) unpark_ready(now);
  }
  const bool resting = now < sockets_rest_until_;
  const bool socket_busy = busy_until_ > now + kCheapQuietAfter;  // Then a look at memory hardly adds to a pass.
  const bool any_parked = awake_.size() < by_descriptor_.size();
  made_system_call_ = full_pass && any_parked;
  plan_.clear();
  for (PolledTransport* polled : awake_) {
    const bool cheap = polled->cost_ == PolledTransport::Cost::memory;
    const Duration quiet = now - polled->last_traffic_;
    const bool due =
        quiet < kQuietAfter || all_quiet || (cheap ? full_pass || socket_busy : full_pass && now >= polled->next_poll_);
    polled->planned_ = (due && (cheap || !resting)) || polled->noted_ || polled->holding_;
    if (!polled->planned_) continue;
    plan_.push_back(polled);
    if (cheap) continue;
    polled->next_poll_ = all_quiet ? now : now + std::min(quiet / kQuietPerPoll, kLongestPollGap);
    made_system_call_ = true;
  }
  plan_until_ = std::min({next_full_pass_, all_quiet ? kNever : busy_until_, resting ? sockets_rest_until_ : kNever});
  if (all_quiet ? any_parked : full_pass) drop_plan();  // It has what is due only once.
}

void TransportPoller::begin_rest(Time now, Duration at_least) {
  Time last_traffic{};
  for (const PolledTransport* polled : awake_) {
    if (polled->cost_ != PolledTransport::Cost::memory) last_traffic = std::max(last_traffic, polled->last_traffic_);
  }
  // Beside a busy transport only full passes read a quiet socket, and a long rest could make it miss them all.
  const Duration quiet = now > busy_until_ ? now - last_traffic : Duration::zero();
  const Duration rest = quiet < kQuietAfter ? at_least : std::min(quiet / kQuietPerPoll, kLongestSocketRest);
  if (rest == Duration::zero()) return;
  sockets_rest_until_ = now + rest;
  drop_plan();
}

void TransportPoller::add_to_plan(PolledTransport& polled) {
  if (polled.cost_ != PolledTransport::Cost::memory) sockets_rest_until_ = Time{};
  if (!std::exchange(polled.awake_, true)) {
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, polled.descriptor_, nullptr);
    awake_.push_back(&polled);
  }
  plan_.push_back(&polled);
  polled.planned_ = true;
  drop_plan();
}

bool TransportPoller::receive(Time now, bool idle) {
  if (now >= plan_until_) plan(now);
  return idle && !made_system_call_ && now <= busy_until_ ? spin_on_planned(now) : receive_planned(now);
}

[[gnu::always_inline]] inline bool TransportPoller::receive_planned(Time now) {
  bool traffic = false;
  for_each_in(plan_, [&](PolledTransport& polled) {
    if (!polled.transport_.receive(now)) return;
    traffic = true;
    polled.last_traffic_ = now;
    if (now > busy_until_) drop_plan();
    const bool cheap = polled.cost_ == PolledTransport::Cost::memory;
    busy_until_ = std::max(busy_until_, now + (cheap ? kCheapQuietAfter : kQuietAfter));
  });
  return traffic;
}

bool TransportPoller::spin_on_planned(Time now) {
  for (int polls = 0; polls < kSpinPolls; ++polls) {
    SpinPolicy::pause();
    if (receive_planned(now)) return true;
  }
  return false;
}

bool TransportPoller::transmit(Time now, Moment moment) {
  bool more = false;
  any_unsent_ = false;
  for_each_in(plan_, [&](PolledTransport& polled) {
    polled.noted_ = false;
    const bool cheap = polled.cost_ == PolledTransport::Cost::memory;
    if (cheap ? polled.transport_.transmit(now, moment) : transmit_on_socket(polled, now, moment)) {
      more = polled.noted_ = any_unsent_ = true;
    }
  });
  return more;
}

bool TransportPoller::transmit_on_socket(PolledTransport& polled, Time& now, Moment moment) {
  // Datagrams carry timestamps, and taking in a batch of them takes a while.
  if (polled.last_traffic_ >= clock_) now = read_clock();
  polled.holding_ = false;
  return moment == Moment::waiting ? polled.transport_.transmit(now, moment) : transmit_and_leave(polled, now, moment);
}

bool TransportPoller::transmit_and_leave(PolledTransport& polled, Time now, Moment moment) {
  bool more = true;
  for (int slices = 0; more && slices < kMostSlicesBeforeLeaving; ++slices) {
    more = polled.transport_.transmit(now, moment);
    now = read_clock();
  }
  polled.transport_.caller_left(now);
  polled.holding_ = polled.transport_.next_deadline() <= now;
  any_unsent_ |= polled.holding_;
  return more;
}

void TransportPoller::transmit_early() {
  for_each_in(plan_, [&](PolledTransport& polled) {
    const bool cheap = polled.cost_ == PolledTransport::Cost::memory;
    if (!polled.noted_ || (!cheap && posts_waiting_ != kPostsWorthASystemCall)) return;
    polled.transport_.transmit(cheap ? clock_ : read_clock(), Moment::posting);
  });
}

void TransportPoller::transmit_unsent() {
  any_unsent_ = false;
  for_each_in(plan_, [&](PolledTransport& polled) {
    // What a transport holds back for the caller's next step depends on every post, also on those to other transports.
    if (!std::exchange(polled.noted_, false) && !polled.holding_) return;
    const bool cheap = polled.cost_ == PolledTransport::Cost::memory;
    const Time now = cheap ? clock_ : read_clock();
    polled.last_traffic_ = now;  // An answer is on its way.
    if (cheap) {
      polled.transport_.transmit(now, Moment::posting);
    } else {
      transmit_and_leave(polled, now, Moment::posting);
    }
  });
}

std::optional<Time> TransportPoller::prepare_to_sleep(Time now, PollList& watched) {
  next_full_pass_ = sockets_rest_until_ = now;
  drop_plan();
  if (awake_.size() > kMostAlwaysPolled) park_quiet(now, Duration::zero());
  // Left awake are only those with work to do, or that epoll had no room for.
  if (awake_.size() + 3 > PollList::kCapacity) return std::nullopt;
  bool ready = true;
  Time deadline = alarms_.next_deadline();
  for_each_in(awake_, [&](PolledTransport& polled) {
    polled.next_poll_ = now;  // Whatever ends the sleep must be seen.
    ready = ready && !polled.noted_ && std::min(deadline, polled.transport_.next_deadline()) > now &&
            polled.transport_.prepare_to_sleep();
    deadline = std::min(deadline, polled.transport_.next_deadline());  // Preparing may have put it off.
  });
  if (!ready) return std::nullopt;
  if (awake_.size() < by_descriptor_.size()) watched.add(epoll_.get());
  for (const PolledTransport* polled : awake_) watched.add(polled->descriptor_);
  return deadline;
}

Time TransportPoller::read_clock() { return clock_ = sennit::now(); }

Time TransportPoller::recent_time() { return coarse_now() > clock_ ? read_clock() : clock_; }

void TransportPoller::unpark_ready(Time now) {
  const auto call = [&](int descriptor) {
    const auto found = by_descriptor_.find(descriptor);
    if (found == by_descriptor_.end()) return;
    if (found->second->alarm_ <= now) found->second->alarm_ = kNever;
    found->second->noted();
  };
  std::array<epoll_event, kMostWakesPerPass> events;
  const Uncancelable uncancelable;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  for (int i = 0; i < count; ++i) call(events[i].data.fd);
  for (int i = 0; i < kMostWakesPerPass; ++i) {
    const auto due = alarms_.pop_due(now);
    if (!due) break;
    call(*due);
  }
}

void TransportPoller::park_quiet(Time now, Duration quiet_for) {
  for_each_in(awake_, [&](PolledTransport& polled) {
    if (polled.noted_ || now < polled.last_traffic_ + quiet_for) return;
    const Time deadline = polled.transport_.next_deadline();
    if (deadline <= now || !polled.transport_.prepare_to_sleep()) return;
    if (deadline < polled.alarm_) alarms_.schedule(polled.alarm_ = deadline, polled.descriptor_);
    epoll_event interest{.events = EPOLLIN, .data = {.fd = polled.descriptor_}};
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, polled.descriptor_, &interest) == 0)
      polled.awake_ = polled.planned_ = false;
  });
  for (std::vector<PolledTransport*>* list : {&awake_, &plan_}) {
    std::erase_if(*list, [](PolledTransport* polled) { return !polled->awake_; });
  }
}

}  // namespace sennit::fabric
