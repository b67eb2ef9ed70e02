#include "fabric/stack/stack.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/clock.hpp"
#include "base/library_epoch.hpp"
#include "base/naming.hpp"
#include "base/replaced_incarnations.hpp"
#include "base/try_allocating.hpp"
#include "base/uncancelable.hpp"
#include "link/inboxes.hpp"
#include "link/machine_state.hpp"
#include "paths/machine_notes.hpp"
#include "reliable/reliable_transport.hpp"

namespace sennit::fabric {
namespace {

using namespace std::chrono_literals;

// Closing waits for operations until just after a silent peer would be given up, and then for the answers to its FINs.
// The rest of the promised 10 s is for taking everything apart, in which a busy machine has taken 0.4 s.
constexpr Duration kLongestSettling = 8700ms, kTimeForFins = 500ms;
constexpr Duration kPromisedBound = 10s;

/// The kernel's interface for each of several adapters, or nothing if there is only one or the kernel lacks any.
std::vector<Interface> interfaces_of(const std::vector<Address>& adapters) {
  if (adapters.size() < 2) return {};
  const std::vector<Interface> all = list_interfaces();
  std::vector<Interface> found;
  for (const Address& adapter : adapters) {
    const auto interface = std::ranges::find(all, Address{adapter.ip}, &Interface::address);
    if (interface == all.end()) return {};
    found.push_back(*interface);
  }
  return found;
}

}  // namespace

Stack::Stack(Port& port, std::shared_ptr<AddressVectorState> peers, const Bindings& bindings)
    : port_(port),
      peers_(std::move(peers)),
      observer_(port.settings(), port.address(), [this](PeerIndex peer) { return name_of(peer); }),
      reporter_(*peers_, bindings, Log(port.settings())),
      messenger_(port.settings(), statistics_, peers_->domain().regions, reporter_),
      router_(
          messenger_, peers_->table(), port.address(), observer_,
          [this](PeerIndex peer, Router::Met met) { session_opened(peer, met); },
          [this](PeerIndex peer) { keep_acquaintance(peer); }) {
  messenger_.attach(router_);
  messenger_.restarts().on_replacements([this](PeerIndex peer) {
    const bool is_ended = serves_replaced(peer);
    end_sessions_with_replaced();
    return is_ended;
  });
  messenger_.apply(port.options());
  messenger_.observe(peers_->progress().poller().clock(), observer_.trace());
  if (port.allows_shm()) open_shm();
  if (port.provider() != nullptr) open_datagrams();
  router_.attach(shm_ ? &*polled_shm_ : nullptr, shm_.get(), datagrams_ ? &*polled_datagrams_ : nullptr);
  // The sockets may be older than this stack, and hold what an incarnation sent that is already known to be gone.
  for (const PeerIndex peer : peers_->restarts()) router_.void_handshakes(peer, now());
  peers_->domain().inspector.add(*this);
  log_state("open");
}

const Statistics& Stack::statistics() {
  count_drops();
  return statistics_;
}

void Stack::log_state(std::string_view state) const noexcept try {
  if (!reporter_.log().shows(LogLevel::info)) return;
  reporter_.log().write(LogLevel::info, "endpoint {} over {}: {}", port_.address().to_string(),
                        port_.settings().providers, state);
} catch (const std::bad_alloc&) {
  // Only the line in the log is lost.
}

void Stack::count_drops() {
  if (!datagrams_) return;
  const ProviderDrops drops = port_.drops();
  statistics_.dropped_by_kernel = drops.by_kernel;
  statistics_.dropped_by_adapter = drops.by_adapter;
}

std::string Stack::name_of(PeerIndex peer) const {
  if (peer == messaging::kAnySource) return sennit::name_of(kAnyPeer, {});
  // The library's own endpoints number their peers as they meet them, which a reader would take for ranks.
  const Peer number = port_.epoch() == kLibraryEpoch ? kUnlistedPeer : peers_->number_of(peer);
  return sennit::name_of(number, peers_->table().address_of(peer));
}

bool Stack::admits(std::optional<PeerIndex> peer, const Credentials& shown) const {
  const std::uint64_t only = peer && port_.options().only_named_incarnations ? peers_->incarnation_of(*peer) : 0;
  return only != 0 ? shown.incarnation == only : peers_->admits(peer, shown);
}

void Stack::open_shm() {
  if (const shm::Listener* listener = port_.listener()) {
    const shm::Door door{[this] { return peers_->own_seat(); },
                         [this](const Address& address, const Credentials& shown) {
                           return admits(peers_->table().find(address), shown);
                         },
                         [this] { return now() - port_.born() + port_.time_suspended(); }};
    shm_ = shm::make_transport(*listener, router_.gate(Route::shm), peers_->table(), statistics_, port_.settings(),
                               port_.key(), port_.epoch(), port_.incarnation(), door);
    return join(polled_shm_, *shm_, PolledTransport::Cost::memory);
  }
  if (port_.provider() != nullptr) return;  // Whoever sits on the name costs us speed, and no more.
  throw Error(Errc::system, fmt::format("another process listens in shared memory as {}; choose another port",
                                        port_.address().to_string()));
}

void Stack::open_datagrams() {
  const auto on_reroute = [this](PeerIndex peer, const PeerPath& path) {
    PeerEvent event{.kind = PeerEvent::Kind::rerouted, .path = path};
    if (port_.settings().path_events) reporter_.peer_changed(event, peer);
  };
  const auto on_meeting = [this](const Address& peer) {
    if (registration_) registration_->met(peer);
  };
  const auto on_bounce = [this](const Address& peer, std::uint64_t incarnation) {
    last_bounce_ = {peer, now()};
    if (registration_ && peer.ip == port_.address().ip) registration_->neighbourhood().suspect(peer, incarnation);
  };
  const reliable::Options options{
      .settings = port_.settings(),
      .job_key = port_.key(),
      .incarnation = port_.incarnation(),
      .born = port_.born(),
      .named_incarnation =
          [this](PeerIndex peer) { return peers_->is_outdated(peer) ? 0 : peers_->incarnation_of(peer); },
      .named_by = [this] { return peers_->named_by(); },
      .milestones = [this] { return peers_->milestones(); },
      .is_replaced = is_replaced,
      .seat = [this] { return peers_->own_seat(); },
      .admits = std::bind_front(&Stack::admits, this),
      .time_suspended = [this] { return port_.time_suspended(); },
      .time_reached = coarse_now,
      .peers_have_started = port_.peers_have_started(),
      .epoch = port_.epoch(),
      .job_size = static_cast<std::uint32_t>(peers_->job_size()),
      .machine_memory = open_machine_state(),
      .open_path_notes = [this] { return open_path_notes(); },
      .open_inboxes = [this] { return open_inboxes(); },
      .crew = &peers_->domain().crew,
      .observer = &observer_,
      .directory = peers_.get(),
      .interfaces = interfaces_of(port_.provider()->adapters()),
      .on_reroute = on_reroute,
      .witness_key = peers_->domain().fabric->key(),
      .on_meeting = on_meeting,
      .on_obstacle = [this](const Address& peer, Obstacle obstacle) { met_obstacle(peer, obstacle); },
      .on_bounce = on_bounce,
      .on_survey = std::bind_front(&Surveyor::take, &surveyor_)};
  datagrams_ =
      reliable::make_transport(*port_.provider(), router_.gate(Route::datagram), peers_->table(), statistics_, options);
  register_with_witnesses();
  join(polled_datagrams_, *datagrams_, PolledTransport::Cost::system_call);
}

// Not every error names its peer's address, so the first obstacle is also logged. Joining reports its own.
void Stack::met_obstacle(const Address& peer, Obstacle obstacle) {
  note_obstacle(port_.address(), peer, obstacle);
  const bool is_librarys_own = port_.options().buffers_outlast_exit;
  if (logged_obstacle_ || is_librarys_own) return;
  if (obstacle != Obstacle::never_answered && !is_cut_off_by_nat(peer)) return;
  try_allocating([&] {
    const std::string cause = describe_obstacle(peer);
    logged_obstacle_ = !cause.empty();
    if (logged_obstacle_) reporter_.log().write(LogLevel::warn, "cannot reach {}: {}", peer.to_string(), cause);
  });
}

void Stack::register_with_witnesses() {
  if (registration_ || !port_.binds_kernel_port()) return;
  registration_.emplace(peers_->domain().fabric->neighbourhood(), port_.address(),
                        datagrams_ ? datagrams_->incarnation() : 0, port_.peers_have_started());
}

std::optional<PeerIndex> Stack::sender_of(const Completion& received) {
  if (received.address != Address{}) return peers_->table().find(received.address);
  const auto since = renumbered_.find(received.peer);
  if (since != renumbered_.end() && received.claim < since->second.at) return std::nullopt;
  return peers_->index_of(received.peer);
}

Status Stack::put_back(const Completion& received, ConstBytes bytes, Tag ignore) {
  std::optional<PeerIndex> from = sender_of(received);
  if (const auto last = renumbered_.find(received.peer); last != renumbered_.end() && last->second.is_restart) {
    const bool has_moved = from ? last->second.restarted_from.contains(*from) : received.claim >= last->second.previous;
    if (has_moved) from = peers_->index_of(received.peer);
  }
  return from ? messenger_.put_back(*from, received, bytes, ignore) : Errc::unknown_peer;
}

bool Stack::is_overtaken(void* context, const Completion& received) {
  const std::optional<PeerIndex> from = sender_of(received);
  return from && messenger_.is_overtaken(context, *from, received.claim);
}

void Stack::leave_last_words(std::uint64_t words) {
  register_with_witnesses();
  if (registration_) registration_->leave_last_words(words);
}

std::optional<std::uint64_t> Stack::last_words_of(PeerIndex peer) {
  const Address& address = peers_->table().address_of(peer);
  if (address.ip == port_.address().ip && port_.binds_kernel_port()) {
    if (const auto words = peers_->domain().fabric->neighbourhood().last_words_at(address)) return words;
  }
  return datagrams_ ? datagrams_->last_words_of(peer, now()) : std::nullopt;
}

std::optional<std::uint64_t> Stack::words_left_at(const Address& address) const {
  return datagrams_ ? datagrams_->words_left_at(address) : std::nullopt;
}

Duration Stack::silence_of(PeerIndex peer, Silence measure) {
  const auto over = [&](const auto& transport) { return transport ? (*transport.*measure)(peer, now()) : Duration(); };
  return std::max(over(datagrams_), over(shm_));
}

Duration Stack::press_machine_of(PeerIndex peer) {
  return datagrams_ ? datagrams_->press_machine_of(peer, now()) : Duration::zero();
}

std::span<std::uint64_t> Stack::open_path_notes() {
  const std::uint64_t topic = peers_->domain().fabric->key().derive("path notes 1", {bytes_of(port_.address().ip)});
  return path_notes_.emplace(topic, paths::MachineNotes::kSharedWords).words();
}

// An endpoint cannot answer for one that another provider serves.
std::uint64_t Stack::machine_topic() const {
  return MachineMemory::topic_of(port_.key(), port_.address(), port_.settings().peer_timeout) ^
         port_.key().derive(port_.provider_name());
}

std::span<std::uint64_t> Stack::open_machine_state() {
  machine_state_ = peers_->domain().fabric->machine_memory(machine_topic(), link::MachineState::words());
  return machine_state_->words();
}

// The library's own endpoints send too little to gain. Over `tcp` a bundle would need connections to the neighbours.
std::span<std::uint64_t> Stack::open_inboxes() {
  if (port_.epoch() == kLibraryEpoch || (port_.provider_name() != "udp" && port_.provider_name() != "direct"))
    return {};
  if (!inboxes_) inboxes_.emplace(machine_topic() ^ port_.key().derive("inboxes 1"), link::Inboxes::words());
  return inboxes_->words();
}

void Stack::join(std::optional<PolledTransport>& polled, Transport& transport, PolledTransport::Cost cost) {
  polled.emplace(peers_->progress().poller(), transport, cost, [this](Errc cause) { stop(cause); });
}

std::array<Acquaintance, 2> Stack::acquaintances_at(PeerIndex peer) const {
  return {shm_ ? shm_->acquaintance_at(peer) : Acquaintance{},
          datagrams_ ? datagrams_->acquaintance_at(peer) : Acquaintance{}};
}

std::uint64_t Stack::last_met_at(PeerIndex peer) const {
  const Route route = router_.last_opened(peer);
  if (route == Route::none) return 0;
  return (route == Route::shm ? shm_->acquaintance_at(peer) : datagrams_->acquaintance_at(peer)).incarnation;
}

std::optional<Acquaintance> Stack::present_at(PeerIndex peer) const {
  const std::array acquaintances = acquaintances_at(peer);
  const auto met = std::ranges::find_if(acquaintances, &Acquaintance::in_session);
  return met != acquaintances.end() ? std::optional(*met) : std::nullopt;
}

void Stack::add_meetings_at(PeerIndex peer, std::vector<Meeting>& meetings) const {
  const std::uint64_t first = peers_->first_met_at(peer), named = peers_->incarnation_of(peer);
  if (first != 0) meetings.push_back({first, first == named});
  for (const Acquaintance& met : acquaintances_at(peer)) {
    if (met.incarnation != 0 && met.incarnation != first)
      meetings.push_back({met.incarnation, met.incarnation == named});
  }
}

Errc Stack::refusal_after_restart(PeerIndex peer) const {
  const std::optional<Acquaintance> present = present_at(peer);
  const std::uint64_t meant = peers_->keys_meant_at(peer);
  const bool is_another = present && meant != 0 && present->incarnation != meant;
  return is_another || !peers_->is_identified(peer) ? Errc::peer_restarted : Errc::ok;
}

void Stack::bequeath_acquaintances() {
  std::vector<Meeting> meetings;
  for (std::uint32_t index = 0; index < peers_->table().size(); ++index) {
    const PeerIndex peer{index};
    if (!router_.has_met(peer)) continue;
    keep_acquaintance(peer);
    meetings.clear();
    add_meetings_at(peer, meetings);
    for (const Meeting& meeting : meetings) remember_meeting(peers_->table().address_of(peer), meeting);
  }
}

void Stack::session_opened(PeerIndex peer, Router::Met met) {
  const std::optional<Acquaintance> present = present_at(peer);
  const bool is_first_since_naming = renamed_.erase(peer) != 0 || met == Router::Met::first;
  if (!present) return;
  const bool was_outdated = peers_->is_outdated(peer);
  peers_->note_met(peer, present->incarnation);
  messenger_.restarts().incarnation_met(peer, present->incarnation, peers_->keys_meant_at(peer));
  if (is_first_since_naming && peers_->meant_at(peer) != present->incarnation) {
    // Only once, or a program that opens a new endpoint after each failure would never reach the successor.
    if (!was_outdated) messenger_.restarts().fail_waiting_accesses(peer);
    if (met != Router::Met::successor) messenger_.restarts().report(peer);
  }
  const auto sought = successors_.find(peer);
  if (sought != successors_.end() && (sought->second == 0 || sought->second == present->incarnation))
    messenger_.restarts().successor_found(peer);
}

void Stack::keep_acquaintance(PeerIndex peer) {
  if (!router_.has_met(peer)) return;
  for (const Acquaintance& each : acquaintances_at(peer)) peers_->keep_first_met(peer, each.incarnation);
}

void Stack::pin_accesses(PeerIndex peer) {
  if (router_.in_contact(peer) && !present_at(peer))
    messenger_.restarts().pin_accesses(peer, peers_->keys_meant_at(peer));
}

void Stack::renamed(PeerIndex peer) {
  const std::optional<Acquaintance> present = present_at(peer);
  if (!router_.has_met(peer) || (present && present->incarnation == peers_->meant_at(peer))) return;
  if (present) messenger_.restarts().report(peer);
  renamed_.insert(peer);
}

void Stack::relisted(PeerIndex peer) {
  if (router_.has_met(peer) && !present_at(peer)) renamed_.insert(peer);
}

bool Stack::serves_replaced(PeerIndex peer) const {
  const auto is_with_replaced = [](const Acquaintance& met) { return met.in_session && is_replaced(met.incarnation); };
  return router_.in_contact(peer) && std::ranges::any_of(acquaintances_at(peer), is_with_replaced);
}

bool Stack::end_sessions_with_replaced() {
  bool any = false;
  for (std::uint32_t index = 0; index < peers_->table().size(); ++index) {
    const PeerIndex peer{index};
    if (!serves_replaced(peer)) continue;
    router_.abort(peer, Errc::peer_restarted);
    any = true;
  }
  return any;
}

LastMet Stack::judge_last_met(const Restart& restart) const {
  const std::uint64_t met = last_met_at(restart.now_at);
  if (restart.is_only_suspected || met == 0 || is_replaced(met)) return LastMet::unknown;
  if (restart.successor != 0) return met == restart.successor ? LastMet::successor : LastMet::unknown;
  if (met == restart.predecessor) return LastMet::unknown;
  return restart.moves() ? LastMet::successor : LastMet::unidentified;
}

bool Stack::keeps_ambiguous_messages(const Restart& restart) const {
  return restart.successor == 0 && judge_last_met(restart) != LastMet::unknown &&
         messenger_.keeps_messages_of(restart.now_at);
}

// The session at `now_at` cannot simply be ended: the new incarnation may have opened it, and sent messages in it.
void Stack::fence_old_incarnation(const Restart& restart) {
  const PeerIndex was_at = restart.was_at, now_at = restart.now_at;
  // Only messages whose fate depends on the answer are worth a call at an address that may be vacant.
  LastMet last_met = judge_last_met(restart);
  const bool calls = keeps_ambiguous_messages(restart);
  const bool pings = calls || router_.in_contact(now_at);
  if (last_met == LastMet::unidentified && !pings) last_met = LastMet::unknown;
  successors_.erase(now_at);
  if (!restart.is_only_suspected) successors_.emplace(now_at, restart.successor);
  if (was_at != now_at) {
    Renumbering& last = renumbered_[peers_->number_of(now_at)];
    last.is_restart = true;
    last.restarted_from.insert(was_at);
    router_.abort(was_at, Errc::peer_restarted);
    messenger_.move_returned_messages(was_at, now_at);
  }
  if (!calls) router_.forget_close(now_at);
  for (const PeerIndex peer : {was_at, now_at}) {
    if (!router_.in_contact(peer)) router_.void_handshakes(peer, now());
    if (peer != now_at || (last_met != LastMet::successor && !pings)) messenger_.restarts().messages_precede(peer);
    if (restart.is_only_suspected) {
      messenger_.restarts().suspected(peer);
    } else {
      messenger_.restarts().told(peer, peer != now_at ? LastMet::old : last_met);
    }
  }
  if (calls && present_at(now_at)) messenger_.restarts().ping_beyond_session(now_at);
  if (pings && messenger_.ping(now_at) == Errc::out_of_resources) throw std::bad_alloc();
}

bool Stack::hand_over(Sends which, Duration timeout) {
  if (!running()) return true;
  Progress& progress = peers_->progress();
  try {
    messenger_.begin_hand_over(which);
    progress.posted();
    const Time began = now();
    const bool done = progress.wait([this] { return messenger_.handed_over(); }, timeout);
    handing_over_ += now() - began;
    return done;
  } catch (const std::bad_alloc&) {
    stop(Errc::out_of_resources);
    return true;
  }
}

CloseReport Stack::close(Duration linger) {
  Progress& progress = peers_->progress();
  const auto stopped = [this] { return health_ != Errc::ok; };
  if (std::exchange(closing_, true) && !stopped()) progress.wait(stopped, kForever);
  if (stopped()) return report_;

  // A hand-over is part of the 10 s, unless a live receiver has made it wait for longer than that.
  const Duration spent = handing_over_ < kPromisedBound ? handing_over_ : Duration::zero();
  linger = std::max(std::min(linger, kLongestSettling + kTimeForFins - spent), Duration::zero());
  const Duration time_for_fins = std::min({(spent + linger) / 10, kTimeForFins, linger});
  const Time deadline = now() + linger;
  try {
    messenger_.begin_close();
    progress.posted();
    // A send that is never matched must leave time for the FINs.
    progress.wait([&] { return stopped() || messenger_.settled(); }, linger - time_for_fins);
    if (polled_shm_) polled_shm_->noted().begin_close();
    if (polled_datagrams_) polled_datagrams_->noted().begin_close();
    progress.posted();
    progress.wait([&] { return lingering_peers() == 0; }, deadline - now());
    if (polled_datagrams_) polled_datagrams_->noted().cut_close_short(now());
  } catch (const std::bad_alloc&) {
    stop(Errc::out_of_resources);
  }
  if (registration_) registration_->note_orderly_close();
  closed_in_order_ = true;
  stop(Errc::closed);
  return report_;
}

// While the program has memory left, it also has exit handlers to run, which may wait for what ends here.
void Stack::disown(AddressRange gone) {
  if (gone.is_everything()) reporter_.fall_silent();
  if (!try_allocating([&] { messenger_.disown(gone); })) stop(Errc::closed);
}

void Stack::suspend() {
  reporter_.suspend();
  if (!try_allocating([&] { messenger_.suspend(); })) stop(Errc::closed);
}

void Stack::resume() {
  reporter_.resume();
  if (!try_allocating([&] { messenger_.resume(); })) stop(Errc::closed);
}

void Stack::disown_and_close() {
  if (!try_allocating([&] { messenger_.disown({}), messenger_.begin_close(); })) stop(Errc::closed);
}

std::size_t Stack::lingering_peers() const {
  return (shm_ ? shm_->lingering_peers() : 0) + (datagrams_ ? datagrams_->lingering_peers() : 0);
}

void Stack::stop(Status cause) {
  const Uncancelable uncancelable;
  if (health_ != Errc::ok) return;
  health_ = cause;
  reporter_.event_waiters().changed();
  reporter_.resume();  // Nothing else would, once this stack has left the domain's list.
  log_state(name(cause.code()));
  const std::size_t unconfirmed = cause == Errc::closed ? lingering_peers() : 0;
  static_cast<void>(try_allocating([this] { bequeath_acquaintances(); }));
  peers_->domain().inspector.remove(*this);
  count_drops();
  peers_->progress().recall_watchers();
  polled_shm_.reset();
  polled_datagrams_.reset();
  if (shm_ && !closed_in_order_) shm_->leave_as_if_crashed();
  shm_.reset();
  if (datagrams_) datagrams_->close_lanes();
  // A device may still be reading the transport's buffers. Deregistering them stops it, and otherwise only its own end.
  if (datagrams_ && !port_.provider()->limits().needs_registration) port_.release();
  datagrams_.reset();
  port_.release();
  registration_.reset();
  if (cause != Errc::closed) {
    reporter_.blame(cause);
    reporter_.end_events();
  }
  report_ = messenger_.abandon();
  report_.unconfirmed_peers += unconfirmed;
  if (const observe::Trace* trace = observer_.trace()) trace->write();
}

}  // namespace sennit::fabric
