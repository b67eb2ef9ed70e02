#include "fabric/objects/endpoint_state.hpp"

#include <algorithm>
#include <mutex>

#include "base/library_epoch.hpp"
#include "base/on_wait.hpp"
#include "fabric/objects/thread_number.hpp"

namespace sennit::fabric {

EndpointState::EndpointState(std::shared_ptr<DomainState> owner, const EndpointOptions& options)
    : InDomain(std::move(owner)), port_(*domain().fabric, options) {}

EndpointState::EndpointState(const EndpointState& predecessor, std::uint32_t epoch)
    : InDomain(predecessor.shared_domain()), port_(*domain().fabric, predecessor.port_, epoch) {}

EndpointState::~EndpointState() { close(kForever); }

void EndpointState::enable(std::shared_ptr<AddressVectorState> peers, const Bindings& bindings) {
  const auto locked = lock();
  start(std::move(peers), bindings);
}

void EndpointState::start(std::shared_ptr<AddressVectorState> peers, const Bindings& bindings) {
  if (stack_ || closed_unused_) throw Error(Errc::invalid_argument, "the endpoint was enabled or closed before");
  if (&peers->domain() != &domain()) {
    throw Error(Errc::invalid_argument, "an endpoint's address vector must belong to its own domain");
  }
  stack_.emplace(port_, std::move(peers), bindings);
  progress().posted();
}

void EndpointState::count_remote_accesses(const Counter* reads, const Counter* writes) {
  const auto locked = lock();
  if (!stack_) throw Error(Errc::invalid_argument, "the endpoint is not enabled: give the counters to `enable`");
  stack_->reporter().count_remote_accesses(reads, writes);
}

void EndpointState::count_late_failures(const Counter* counter) {
  const auto locked = lock();
  if (!stack_) throw Error(Errc::invalid_argument, "the endpoint is not enabled");
  stack_->reporter().count_late_failures(counter);
}

Status EndpointState::put_back(const Completion& received, ConstBytes bytes, Tag ignore) {
  return post(ReceiveOptions{}, [&](messaging::Messenger&) { return stack_->put_back(received, bytes, ignore); });
}

bool EndpointState::is_overtaken(void* context, const Completion& received) {
  const auto locked = lock();
  return health() == Errc::ok && stack_->is_overtaken(context, received);
}

Status EndpointState::flush(Duration timeout, const OnWait& on_wait) {
  if (inherited()) return Errc::closed;
  std::unique_lock locked(progress());
  if (health() != Errc::ok) return health();
  messaging::Messenger& messenger = stack_->messenger();
  messaging::FlushMark mark = messenger.flush_mark(this_thread_number());
  mark.only_for_others = !this_thread_injects(options());
  const auto flushed = [&] { return messenger.flushed(mark); };
  if (messenger.take_transmit_due()) progress().posted();
  while (on_wait && timeout > kOnWaitPeriod && !flushed()) {
    const Time start = std::chrono::steady_clock::now();
    if (progress().wait(flushed, kOnWaitPeriod)) break;
    locked.unlock();
    InOnWait::call(on_wait);
    if (inherited()) return Errc::closed;
    locked.lock();
    timeout = std::max<Duration>(timeout - (std::chrono::steady_clock::now() - start), Duration::zero());
  }
  if (!flushed() && !progress().wait(flushed, timeout)) return Errc::timed_out;
  const Status result = messenger.flush_result(mark);
  // What a revocation or an abort has canceled fails with its reason, as the completions do.
  return result == Errc::canceled && health() != Errc::ok && health() != Errc::closed ? health() : result;
}

std::optional<PeerEvent> EndpointState::next_event(Duration timeout) {
  const auto locked = lock();
  if (!stack_) return std::nullopt;
  const auto over = [this] { return stack_->reporter().has_event() || health() != Errc::ok; };
  if (!over()) progress().wait(over, timeout, stack_->reporter().event_waiters());
  return stack_->reporter().take_event();
}

int EndpointState::event_descriptor() {
  const auto locked = lock();
  if (!stack_) throw Error(Errc::invalid_argument, "the endpoint is not enabled");
  return stack_->reporter().event_descriptor();
}

bool EndpointState::is_open() const {
  if (inherited()) return false;
  const auto locked = lock();
  return health() == Errc::ok;
}

void EndpointState::give_up(Peer peer) {
  const auto locked = lock();
  const std::optional<PeerIndex> index = health() == Errc::ok ? stack_->peers().index_of(peer) : std::nullopt;
  if (!index) return;
  stack_->give_up(*index);
  progress().posted();
}

std::optional<std::string> EndpointState::route(Peer peer) {
  const auto locked = lock();
  const std::optional<PeerIndex> index = health() == Errc::ok ? stack_->peers().index_of(peer) : std::nullopt;
  const Route route = index ? stack_->router().route_of(*index) : Route::none;
  if (route == Route::none) return std::nullopt;
  return route == Route::shm ? std::string(kShmName) : port_.provider_name();
}

PeerPath EndpointState::path(Peer peer) {
  const auto locked = lock();
  const std::optional<PeerIndex> index = health() == Errc::ok ? stack_->peers().index_of(peer) : std::nullopt;
  if (!index || stack_->datagrams() == nullptr) return {};
  return stack_->datagrams()->path_to(*index, progress().poller().read_clock()).path;
}

Duration EndpointState::silence_of(Peer peer, Stack::Silence measure) {
  const auto locked = lock();
  const std::optional<PeerIndex> index = health() == Errc::ok ? stack_->peers().index_of(peer) : std::nullopt;
  return index ? stack_->silence_of(*index, measure) : Duration::zero();
}

Duration EndpointState::press_machine_of(const Address& address) {
  const auto locked = lock();
  const std::optional<PeerIndex> index = health() == Errc::ok ? stack_->peers().table().find(address) : std::nullopt;
  return index ? stack_->press_machine_of(*index) : Duration::zero();
}

Time EndpointState::last_local_proof_of(const Address& address) {
  const auto locked = lock();
  const std::optional<PeerIndex> index = health() == Errc::ok ? stack_->peers().table().find(address) : std::nullopt;
  return index ? stack_->last_local_proof_of(*index) : Time{};
}

void EndpointState::leave_last_words(std::uint64_t words) {
  const auto locked = lock();
  if (health() == Errc::ok) stack_->leave_last_words(words);
}

std::optional<std::uint64_t> EndpointState::last_words_of(Peer peer) {
  const auto locked = lock();
  const std::optional<PeerIndex> index = health() == Errc::ok ? stack_->peers().index_of(peer) : std::nullopt;
  return index ? stack_->last_words_of(*index) : std::nullopt;
}

std::optional<std::uint64_t> EndpointState::words_left_at(const Address& address) {
  const auto locked = lock();
  return health() == Errc::ok ? stack_->words_left_at(address) : std::nullopt;
}

bool EndpointState::has_bounced(const Address& to, Time since) {
  const auto locked = lock();
  return std::ranges::any_of(domain().inspector.stacks(), [&](Stack* each) { return each->has_bounced(to, since); });
}

Statistics EndpointState::statistics() {
  const auto locked = lock();
  return stack_ ? stack_->statistics() : Statistics{};
}

Inspection EndpointState::inspect() {
  const auto locked = lock();
  return stack_ ? fabric::inspect(*stack_) : Inspection{.address = address()};
}

void EndpointState::disown_buffers() {
  if (inherited()) return;
  const auto locked = lock();
  domain().regions.close_lent_and_all_in({});
  if (health() == Errc::ok) stack_->disown({});
  progress().reconsider_hold();
  if (health() != Errc::ok) return;
  if (!try_allocating([&] { stack_->messenger().begin_close(); })) return stop(Errc::closed);
  progress().posted();
}

void EndpointState::abort(Status reason) {
  if (inherited()) return;
  const auto locked = lock();
  stop(reason);
}

void EndpointState::stop(Status reason) {
  if (stack_) return stack_->stop(reason);
  closed_unused_ = true;
  port_.release();
}

void EndpointState::end_epoch(Status reason) {
  if (inherited()) return;
  const auto locked = lock();
  leave_epoch(reason);
}

void EndpointState::revoke(Status reason) {
  if (inherited()) return;
  const auto locked = lock();
  const bool was_open = health() == Errc::ok;
  leave_epoch(reason);
  Completion news{.tag = ~Tag{0}, .status = reason, .operation = Operation::receive};
  if (was_open) stack_->reporter().completed(news, messaging::kAnySource, nullptr, true);
}

void EndpointState::leave_epoch(Status reason) {
  port_.keep_sockets();
  if (stack_) stack_->leave_epoch();
  stop(reason);
}

std::shared_ptr<EndpointState> EndpointState::successor(const std::shared_ptr<AddressVectorState>& peers,
                                                        const Bindings& bindings, std::uint32_t epoch) {
  if (epoch <= port_.epoch() && port_.epoch() != kWaitingEpoch)
    throw Error(Errc::invalid_argument, "an endpoint's successor needs a later epoch");
  end_epoch(Errc::revoked);
  auto next = make_process_bound<EndpointState>(*this, epoch);
  const auto locked = lock();
  next->port_.take_sockets(port_);
  try {
    next->start(peers, bindings);
  } catch (...) {
    port_.take_sockets(next->port_);  // For another try.
    throw;
  }
  port_.give_up_incarnation();
  return next;
}

bool EndpointState::hand_over(Sends which, Duration timeout) {
  if (inherited()) return true;
  const auto locked = lock();
  return !stack_ || stack_->hand_over(which, timeout);
}

CloseReport EndpointState::close(Duration linger) {
  if (inherited()) return {};
  const auto locked = lock();
  if (is_jobs_own() && health().ok()) domain().program.note_closing();
  if (stack_) {
    CloseReport report = stack_->close(linger);
    report.undelivered_injects += stack_->messenger().losses_reported_to_others(this_thread_number());
    return report;
  }
  closed_unused_ = true;
  port_.release();
  return {};
}

}  // namespace sennit::fabric
