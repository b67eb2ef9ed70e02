#include "link/machine_link.hpp"

#include <utility>

#include "wire/cursor.hpp"

namespace sennit::link {
namespace {

using std::chrono::milliseconds;
using Listed = wire::Heartbeat::Process;

constexpr std::uint64_t kStampMask = wire::kMostIn<wire::Heartbeat::kStampBytes>;
constexpr int kArrivalBits = 64 - 8 * wire::Heartbeat::kStampBytes;
constexpr std::uint64_t kArrivalMask = (1U << kArrivalBits) - 1;
constexpr std::uint64_t kMostLeadMs = 1000;  // A neighbour may have read the clock after we did.
// A stamp that seems older still is new, or is of another machine at that address.
constexpr Duration kLongestReplay = std::chrono::hours(1);
// A proof is a round trip old when it comes, and a path may have to be found before the next question is answered.
constexpr int kRoundTripsToBeHeard = 4;

// In `RemoteProcess::report`.
constexpr std::uint64_t kBehind = 1 << 16, kExited = 1 << 17;
constexpr int kTimeShift = 18;

std::uint64_t ms_of(Time time) { return std::chrono::floor<milliseconds>(time.time_since_epoch()).count(); }
std::uint16_t low_bits(std::uint64_t number) { return static_cast<std::uint16_t>(number); }

milliseconds since_heard(std::uint64_t heard, Time now) {
  const std::uint64_t held = (ms_of(now) - heard) & kArrivalMask;
  return milliseconds(held < kArrivalMask - kMostLeadMs ? held : 0);
}

}  // namespace

MachineLink::MachineLink(MachineState& state, Client& client, const Options& options)
    : state_(state), client_(client), options_(options), random_(options.incarnation + options.own.port) {
  std::uint64_t none = 0;
  state_.identity.compare_exchange_strong(none, random_.next() | 1);
  state_.roster.put(own_mark(Roster::State::asleep, {}));
}

MachineLink::~MachineLink() { state_.roster.remove(options_.own.port, low_bits(options_.incarnation)); }

// Asking.

Time MachineLink::watch(const Address& peer, bool urgent, Time now) {
  state_.watched_at.raise(now);
  stay_awake(now);
  RemoteMachine& machine = state_.machine_at(peer, now);
  urgent = urgent || is_pressed(peer, now);
  const Time asked = machine.asked_at.get();
  if (pace_.next_question(machine, asked, urgent) <= now && machine.asked_at.replace(asked, now)) {
    const bool is_retry = machine.has_left_unanswered(asked) && now - asked < options_.timeout;
    const Address to = choose_receiver(machine, peer, is_retry);
    machine.asker = options_.own.port;
    machine.retried = is_retry;
    unanswered_ = {to, now};
    const bool searches = is_retry && to == peer && now - machine.echoed_at.get() > 2 * interval() &&
                          machine.search_turn.take_turn(2 * interval(), now);
    ask(machine, to, Purpose::question, searches, now);
    wake_neighbours(to, now);  // Our questions do for theirs.
  }
  const Time next =
      pace_.next_question(machine, machine.asked_at.get(), urgent) + random_.between({}, pace_.fastest() / 4);
  return std::min(next, ask_if_unlisted(machine, peer, urgent, now));
}

Duration MachineLink::press(const Address& peer, Time now) {
  RemoteMachine& machine = state_.machine_at(peer, now);
  machine.pressed_at.raise(now);
  if (now - machine.asked_at.get() >= interval()) return Duration::zero();
  const Duration round_trip = machine.min_rtt.get() + Duration(machine.queueing_delay);
  const Time heard = std::max(machine.echoed_at.get(), machine.questioned_at.get());
  return std::max(now - heard - kRoundTripsToBeHeard * round_trip, Duration::zero());
}

// The speaker and the deputy may have stopped, and only the peer is sure to have a path.
Address MachineLink::choose_receiver(const RemoteMachine& machine, const Address& peer, bool is_retry) {
  const std::array<std::uint16_t, 4> ports{machine.speaker, machine.deputy, peer.port, peer.port};
  if (const std::uint16_t port = ports[is_retry ? random_.below(ports.size()) : 0]) return {peer.ip, port};
  if (!is_retry || machine.speaker != 0) return peer;
  return draw_among([&](const Address& each) { return each.ip == peer.ip; }).value_or(peer);
}

std::optional<Address> MachineLink::draw_among(const std::function<bool(const Address&)>& fits) {
  std::optional<Address> chosen;
  if (options_.directory == nullptr) return chosen;
  std::uint64_t found = 0;
  options_.directory->for_each([&](const Address& address) {
    if (fits(address) && random_.below(++found) == 0) chosen = address;
  });
  return chosen;
}

// Processes that share an address but no memory, as containers may, are machines of their own.
Time MachineLink::ask_if_unlisted(const RemoteMachine& machine, const Address& peer, bool urgent, Time now) {
  if (now - machine.echoed_at.get() > 3 * interval()) return kNever;
  RemoteProcess& process = state_.process_at(peer, now);
  if (process.listed_by == machine.identity) return kNever;
  const bool is_retry = process.report >> kTimeShift < ms_of(process.asked_at.get());
  const Duration gap = pace_.retry_gap(machine, urgent);
  if (process.asked_at.take_turn(is_retry ? gap : interval(), now))
    ask(machine, peer, Purpose::question, is_retry, now);
  return now + gap;
}

void MachineLink::ask(const RemoteMachine& machine, const Address& to, Purpose purpose, bool is_overdue, Time now) {
  wire::Heartbeat heartbeat = compose(purpose, now);
  const std::uint64_t heard = machine.heard;
  heartbeat.echo = heard >> kArrivalBits;
  heartbeat.held_ms = static_cast<std::uint32_t>(since_heard(heard, now).count());
  send_with_roster(std::move(heartbeat), to, is_overdue, now);
}

// The identity keeps the stamps of two machines with one address apart.
wire::Heartbeat MachineLink::compose(Purpose purpose, Time now) const {
  return {.purpose = purpose,
          .machine = state_.identity,
          .from = options_.own,
          .stamp = (ms_of(now) + state_.identity) & kStampMask,
          .machines = low_bits(std::min<std::uint64_t>(pace_.machines(), wire::kMostIn<2>)),
          .age_unit_ms = static_cast<std::uint32_t>(std::chrono::ceil<milliseconds>(options_.timeout / 100).count())};
}

std::optional<Time> MachineLink::time_of(std::uint64_t stamp, Duration oldest, Time now) const {
  const milliseconds age((ms_of(now) + state_.identity - stamp) & kStampMask);
  if (age >= oldest) return std::nullopt;
  return std::chrono::floor<milliseconds>(now) - age;
}

void MachineLink::send_with_roster(wire::Heartbeat heartbeat, const Address& to, bool is_overdue, Time now) {
  std::vector<Roster::Mark> marks = state_.roster.list(2 * options_.timeout, now);
  std::erase_if(marks, [&](const Roster::Mark& mark) { return mark.port == options_.own.port; });
  marks.insert(marks.begin(), own_mark(waking_state(), now));
  const milliseconds unit(heartbeat.age_unit_ms);
  for (const Roster::Mark& mark : marks) {
    const Duration age = std::max(now - mark.at, Duration::zero());
    const bool has_run = mark.state == Roster::State::awake || mark.state == Roster::State::behind;
    const auto units = std::min<Duration::rep>((age + unit - Duration(1)) / unit, Listed::kUnknownAge);
    const bool behind = mark.state == Roster::State::behind && age < options_.timeout / 2;
    heartbeat.processes.push_back(
        {mark.port, mark.incarnation, has_run ? static_cast<std::uint8_t>(units) : Listed::kUnknownAge, behind});
    if (heartbeat.processes.size() < options_.processes_in_packet && &mark != &marks.back()) continue;
    client_.send(heartbeat, to, is_overdue, now);
    heartbeat.processes.clear();
  }
}

// Listening.

void MachineLink::take(const wire::Heartbeat& heartbeat, Time arrived, Time now) {
  const Purpose purpose = heartbeat.purpose;
  const Address& from = heartbeat.from;
  if (purpose == Purpose::wake) {
    own_port_.on_contact(from);
    return stay_awake(now);
  }
  wire::Heartbeat answer = compose(purpose == Purpose::ping ? Purpose::pong : Purpose::answer, now);
  answer.echo = heartbeat.stamp;
  answer.held_ms = static_cast<std::uint32_t>((now - arrived) / milliseconds(1));
  // However late, since the asker's lease may depend on it.
  if (purpose == Purpose::ping) return client_.send(answer, from, false, now);
  // A process that is far behind would never catch up if it answered what has been asked again since.
  const bool is_stale = now - arrived > interval();

  RemoteMachine& machine = state_.machine_at(from, now);
  // The port is judged as of what has been read, so a pong counts however long it has lain here.
  const Duration oldest = options_.timeout + (purpose == Purpose::pong ? now - arrived : Duration::zero());
  const std::optional<Time> echo = time_of(heartbeat.echo, oldest, now);
  if (echo && own_port_.is_outside(from)) state_.echoed_at.raise(*echo);
  if (echo && own_port_.is_remote(from)) state_.echoed_remotely_at.raise(*echo);
  if (purpose == Purpose::pong) {
    if (!echo) return;
    pace_.take_machines(from, heartbeat.machines, now);
    if (machine.ponged_at.raise(*echo)) {
      machine.ponged_port = from.port;
      pace_.measure_queue(machine, arrived - *echo - milliseconds(heartbeat.held_ms));
    }
    return take_echo(from, *echo);
  }

  own_port_.on_contact(from);
  const std::optional<Time> proof = echo && purpose != Purpose::answer ? proved_unasked(machine, *echo, now) : echo;
  // The echo of a stamp that was overtaken would prove less, and would seem to have waited in a queue.
  const milliseconds overtaken_by(((machine.heard >> kArrivalBits) - heartbeat.stamp) & kStampMask);
  if (overtaken_by >= kLongestReplay)
    machine.heard = heartbeat.stamp << kArrivalBits | ((ms_of(arrived) + 1) & kArrivalMask);
  if (proof && *proof > machine.echoed_at.get())
    pace_.measure_queue(machine, arrived - *echo - milliseconds(heartbeat.held_ms));
  if (echo && purpose == Purpose::answer) take_answer(machine, heartbeat, *echo);
  if (proof) take_list(machine, heartbeat, *proof, now);
  // A long list takes several packets. The first begins with its sender.
  if (purpose == Purpose::answer || heartbeat.processes.empty() || heartbeat.processes.front().port != from.port)
    return;
  if (purpose == Purpose::question) {
    machine.questioned_at.raise(arrived);
    begin_marking(from, now);
  }
  if (!is_stale || machine.questioned_at.get() <= arrived) send_with_roster(std::move(answer), from, false, now);
}

// If our stamp left while we heard nothing, one way may have worked then, and only the other since. So until something
// that we have sent in reply is echoed, it counts for as much of that silence as P4 allows.
Time MachineLink::proved_unasked(RemoteMachine& machine, Time echo, Time now) const {
  if (const Time most = now - since_heard(machine.heard, now) + 2 * interval(); echo > most) {
    machine.proof_while_deaf.set(most);
    machine.deaf_until.set(now);
  }
  return echo + kStampTick <= machine.deaf_until.get() ? std::min(echo, machine.proof_while_deaf.get()) : echo;
}

void MachineLink::take_answer(RemoteMachine& machine, const wire::Heartbeat& answer, Time echo) {
  take_echo(answer.from, echo);
  if (unanswered_ && unanswered_->to.ip == answer.from.ip) unanswered_.reset();
  if (echo > machine.echoed_at.get()) Pace::measure_loss(machine, echo);
}

void MachineLink::take_list(RemoteMachine& machine, const wire::Heartbeat& heartbeat, Time echo, Time now) {
  if (const Time last = machine.echoed_at.get(); echo > last) machine.echoed_before.raise(last);
  const bool is_newest = machine.echoed_at.raise(echo);
  if (is_newest) {
    machine.identity = heartbeat.machine;
    machine.speaker = heartbeat.from.port;
    pace_.take_machines(heartbeat.from, heartbeat.machines, now);
  }
  std::uint64_t deputies = 0;
  for (const Listed& listed : heartbeat.processes) {
    RemoteProcess& process = state_.process_at({heartbeat.from.ip, listed.port}, now);
    process.listed_by = heartbeat.machine;
    if (listed.age == Listed::kUnknownAge) continue;
    const Duration age = milliseconds(heartbeat.age_unit_ms) * listed.age;
    const bool could_answer = age < 2 * interval() && !listed.behind && listed.port != heartbeat.from.port;
    if (is_newest && could_answer && random_.below(++deputies) == 0) machine.deputy = listed.port;

    const Time ran_at = std::max(echo - std::max(age - milliseconds(heartbeat.held_ms), Duration::zero()), Time{});
    const bool runs = listed.behind || (process.report & kBehind) != 0 || listed.port == heartbeat.from.port;
    const Time alive_at = last_within_reach(machine, process, ran_at, age, runs);
    const std::uint64_t report = ms_of(alive_at) << kTimeShift | (listed.behind ? kBehind : 0) | listed.incarnation;
    std::uint64_t seen = process.report;
    if ((seen & kExited) != 0 && low_bits(seen) == listed.incarnation) continue;
    // The newest word may take an earlier one back, since a process takes a while to find its port blocked.
    if (report > seen || machine.echoed_at.get() == echo) process.report.compare_exchange_strong(seen, report);
  }
}

// One that has stopped during a cut has never come back within reach. But it may have been there for the first part of
// the silence, and keeps as much of that as P4 allows.
Time MachineLink::last_within_reach(const RemoteMachine& machine, RemoteProcess& process, Time ran_at, Duration age,
                                    bool runs) const {
  if (const Time from = machine.echoed_before.get(); ran_at > from + 2 * interval()) {
    process.cut_from.set(from);
    process.cut_until.set(machine.echoed_at.get());
  }
  // A mark is also old if its process is short of time, or its port has seemed blocked for a moment.
  if (runs || pace_.is_overloaded(machine) || ran_at >= process.cut_until.get()) process.cut_until.set({});
  const bool stopped_in_cut = age >= 2 * interval() && ran_at < process.cut_until.get();
  return stopped_in_cut ? std::min(ran_at, process.cut_from.get() + 2 * interval()) : ran_at;
}

std::optional<MachineLink::Report> MachineLink::report_on(const Address& peer, std::optional<std::uint64_t> incarnation,
                                                          Time now) const {
  const RemoteProcess* process = state_.watched_at.get() != Time{} ? state_.find_process(peer) : nullptr;
  const std::uint64_t report = process != nullptr ? process->report.load() : 0;
  if (report == 0 || !incarnation || (*incarnation != 0 && low_bits(report) != low_bits(*incarnation)))
    return std::nullopt;
  const Time alive_at = std::min(Time(milliseconds(report >> kTimeShift)), now);
  const RemoteMachine& machine = state_.machine_at(peer, now);
  const bool is_heard = since_heard(machine.heard, now) < options_.timeout / 4;
  const bool behind = is_heard && (report & kBehind) != 0 && now - alive_at < options_.timeout;
  return Report{.alive_at = alive_at,
                .behind = behind,
                .overloaded = is_heard && pace_.is_overloaded(machine),
                .heard = is_heard,
                .exited = (report & kExited) != 0};
}

void MachineLink::on_echo(const Address& peer, Time then, bool padded) {
  own_port_.on_contact(peer);
  if (padded) take_echo(peer, then);
  if (!unanswered_ || then <= unanswered_->at || unanswered_->to.ip != peer.ip) return;
  unanswered_.reset();
  ask_again_ = peer;
  next_run_ = then;
}

void MachineLink::on_exit(const Address& peer, std::uint64_t incarnation) {
  RemoteProcess* process = state_.find_process(peer);
  std::uint64_t seen = process != nullptr ? process->report.load() : 0;
  if (seen != 0 && low_bits(seen) == low_bits(incarnation))
    process->report.compare_exchange_strong(seen, seen | kExited);
}

// This endpoint's own part in the roster.

void MachineLink::begin_marking(const Address& contact, Time now) {
  state_.watched_at.raise(now);
  stay_awake(now);
  run(now);
  wake_neighbours(contact, now);
}

void MachineLink::wake_neighbours(const Address& contact, Time now) {
  if (!state_.wake_turn.take_turn(interval() / 2, now)) return;
  wire::Heartbeat wake = compose(Purpose::wake, now);
  wake.from = contact;
  for (const std::uint16_t port : state_.roster.wake_all(now)) {
    if (port != options_.own.port) client_.send(wake, {options_.own.ip, port}, false, now);
  }
}

void MachineLink::stay_awake(Time now) {
  if (next_run_ == kNever) next_run_ = now;
}

Roster::Mark MachineLink::own_mark(Roster::State state, Time now) const {
  return {options_.own.port, low_bits(options_.incarnation), state, std::min(now, blocked_since())};
}

void MachineLink::run(Time now) {
  if (now < next_run_) return;
  const std::optional<Address> reachable = std::exchange(ask_again_, std::nullopt);
  if (now - state_.watched_at.get() > options_.timeout) {
    next_run_ = kNever;
    behind_ = false;
    own_port_.forget();
    return state_.roster.put(own_mark(Roster::State::asleep, now));
  }
  behind_ = client_.has_been_behind();
  next_run_ = check_own_port(now);
  state_.roster.put(own_mark(waking_state(), now));
  if (const std::optional<Address>& contact = own_port_.contact()) remind(*contact, now);
  if (!reachable) return;
  if (RemoteMachine& machine = state_.machine_at(*reachable, now);
      machine.has_left_unanswered(machine.asked_at.get())) {
    machine.asked_at.raise(now);
    machine.asker = options_.own.port;
    ask(machine, *reachable, Purpose::question, false, now);
  }
}

// A heartbeat that left before the next check would otherwise still carry the old mark, and take our word back.
void MachineLink::take_echo(const Address& peer, Time then) {
  const bool was_blocked = blocked_since() != kNever;
  own_port_.on_echo(peer, then);
  if (was_blocked && blocked_since() == kNever) state_.roster.put(own_mark(waking_state(), then));
}

// Where most of the directory has stopped, blind draws could miss the rest for a whole timeout.
std::optional<Address> MachineLink::draw_running(Time now) {
  const auto may_run = [&](const Address& process) {
    const std::optional<Report> report = report_on(process, 0, now);
    return !report || now - report->alive_at <= 3 * interval();
  };
  std::optional<Address> drawn = own_port_.draw(random_);
  if (!drawn || may_run(*drawn)) return drawn;
  return draw_among([&](const Address& each) { return each.ip != options_.own.ip && may_run(each); }).value_or(*drawn);
}

// A lease also lapses if the process that was pinged has stopped, and only another can then renew it.
Address MachineLink::in_place_of(const Address& contact, Time now) {
  if (random_.chance(0.5)) return contact;
  const RemoteMachine& machine = state_.machine_at(contact, now);
  if (now - machine.echoed_at.get() <= 3 * interval() && machine.speaker != contact.port)
    return {contact.ip, machine.speaker};
  return draw_running(now).value_or(contact);
}

Time MachineLink::check_own_port(Time now) {
  own_port_.judge(client_.read_until(), now);
  const bool is_blocked = blocked_since() != kNever, needs_echo = !own_port_.has_recent_echo(now);
  const std::optional<Address> partner = own_port_.partner(now), contact = own_port_.contact();
  const std::optional<Address> target = partner                 ? partner
                                        : contact && is_blocked ? in_place_of(*contact, now)
                                                                : contact;
  if (!target) return now + interval();
  RemoteMachine& machine = state_.machine_at(*target, now);
  // A neighbour whose ping is unanswered needs to see whether ours is.
  const bool neighbour_doubts = machine.ponged_at.get() + kStampTick <= machine.pinged_at.get();
  const auto contact_has_time = [&] {
    return contact && pace_.admit_keepalive(*contact, {.need = Pace::Need::doubt}, now).admitted;
  };
  if (is_blocked || (partner ? needs_echo || neighbour_doubts : needs_echo && contact_has_time())) {
    machine.pinged_at.raise(now);
    own_port_.on_ping(*target, now);
    client_.send(compose(Purpose::ping, now), *target, false, now);
  }
  // Only the flows to the partner and the contact may be broken, or all who could be partners may have died since.
  if (partner && is_blocked && now - blocked_since() > options_.timeout / 4) {
    const bool tries_contact = random_.chance(0.5) && contact_has_time();
    if (const std::optional<Address> other = tries_contact ? contact : draw_running(now))
      client_.send(compose(Purpose::ping, now), *other, false, now);
  }
  const bool retries = is_blocked && now - blocked_since() < options_.timeout;
  const Duration gap = !retries  ? interval()
                       : partner ? pace_.paced(interval() / 4, machine)
                                 : pace_.retry_gap(machine, false);
  return now + random_.between(gap * 3 / 4, gap);
}

// Their questions may be going to ports whose processes have stopped, and among hundreds chance would not find ours.
void MachineLink::remind(const Address& peer, Time now) {
  RemoteMachine& machine = state_.machine_at(peer, now);
  const Duration silence = now - machine.questioned_at.get();
  if (silence > 3 * interval() && silence < options_.timeout && machine.asked_at.take_turn(2 * interval(), now))
    ask(machine, peer, Purpose::reminder, false, now);
}

}  // namespace sennit::link
