#include "sim/survival/simulated_rank.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "sim/faults/plan.hpp"
#include "sim/survival/collectives_application.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;
using membership::Membership;
using membership::Wish;
using Standing = Membership::Standing;

ProcessOptions in_epoch(ProcessOptions options, std::uint32_t epoch) {
  options.epoch = epoch;
  options.library.peers_have_started = true;
  return options;
}

}  // namespace

SimulatedRank::Station::Station(World& world, const SurvivingProgram& program, Node node, std::uint32_t epoch,
                                std::function<Time(Time)> on_turn)
    : report(program.on_statistics),
      turn(std::move(on_turn)),
      process(world, node, in_epoch(program.options_for(node), epoch), *this),
      channel(process, world.topology()) {}

void SimulatedRank::Station::completed(Completion& completion, PeerIndex, Counter*, bool enqueue) {
  if (enqueue) completions.push_back(completion);
}

SimulatedRank::SimulatedRank(World& world, const SurvivingProgram& program, Node node, const membership::Member& self,
                             std::function<void(SimulatedRank&)> on_turn)
    : world_(world),
      program_(program),
      node_(node),
      on_turn_(std::move(on_turn)),
      membership_(self, Settings().peer_timeout, program.radix, program.tables_for(node)),
      monitor_(world, program, node, 0, [this](Time now) { return run_monitor(now); }) {
  contacts_.emplace(monitor_.channel, membership_, program.slots);
  application_ = program.application_for ? program.application_for(self)
                                         : std::make_unique<CollectivesApplication>(world, program, name());
  open_epoch(0);
  monitor_.process.wake(world.now());
}

std::string SimulatedRank::name() const {
  return fmt::format("slot {}.{} at n{}", membership_.self().slot, membership_.self().incarnation, node_);
}

void SimulatedRank::tell(std::function<void(Membership&)> action) {
  told_.push_back(std::move(action));
  monitor_.process.wake(world_.now());
}

void SimulatedRank::resize(const membership::SlotSet& leaving, std::uint32_t size) {
  wanted_size_ = size;
  tell([leaving, epoch = membership_.epoch()](Membership& membership) { membership.dismiss(leaving, epoch); });
}

void SimulatedRank::heed_notices(bool has_notice) {
  has_notice_ = has_notice;
  monitor_.process.wake(heeds_at_ = world_.now());
}

void SimulatedRank::follow_notice(Time now) {
  using Step = membership::NoticeTimer::Step;
  heeds_at_ = now + kOnWaitPeriod;
  if (has_notice_ && recovers_at_ == kNever) membership_.announce_notice(membership_.epoch());
  const Step step = notice_timer_.step(membership_, now);
  if (step != Step::wait && settles_at_ != kNever) settles_at_ = now;
  const membership::Slot slot = membership_.self().slot;
  if (step == Step::leave && membership_.news().noticed.contains(slot))
    membership_.dismiss(membership::SlotSet::of(slot), membership_.epoch());
}

void SimulatedRank::wait_as_spare() {
  if (!std::exchange(is_spare_, true))
    tell([](Membership& membership) {
      if (membership.standing() == Standing::candidate) membership.set_wish(Wish::replace_all, 0);
    });
}

void SimulatedRank::pause_until(Time end) {
  paused_until_ = std::max(paused_until_, end);
  monitor_.process.pause_until(end);
  epoch_->station->process.pause_until(end);
}

bool SimulatedRank::over() const {
  return world_.now() >= paused_until_ &&
         (world_.now() >= leaves_at_ || (membership_.finished() && contacts_->all_told()));
}

Time SimulatedRank::run_monitor(Time now) {
  for (const auto& action : std::exchange(told_, {})) action(membership_);
  if (now >= heeds_at_) follow_notice(now);
  Time next = kNever;
  do {
    for (const Completion& completion : std::exchange(monitor_.completions, {})) {
      contacts_->completed(completion, now);
      on_turn_(*this);
    }
    follow_membership(now);
    next = contacts_->run(now);
    follow_membership(now);
    on_turn_(*this);
  } while (!monitor_.completions.empty());
  return std::min({next, heeds_at_, recovers_at_, settles_at_, leaves_at_ > now ? leaves_at_ : kNever});
}

void SimulatedRank::follow_membership(Time now) {
  const Standing standing = membership_.standing();
  if (membership_.finished() || standing > Standing::member) {
    if (!membership_.finished()) leaves_at_ = std::min(leaves_at_, now + any_magnitude(world_.random, 1s));
    recovers_at_ = settles_at_ = kNever;
    return;
  }
  if (!membership_.view()) return;
  if (standing == Standing::candidate && membership_.view()->is_elastic()) return wait_as_spare();
  const std::uint32_t epoch = membership_.epoch();
  if (std::exchange(is_spare_, false) && epoch != 0) open_epoch(epoch);
  if (membership_.revoked() && epoch_->number <= epoch) {
    open_epoch(epoch + 1);
    recovers_at_ = now + any_magnitude(world_.random, program_.most_computing);
    settles_at_ = kNever;
  }
  if (!membership_.revoked()) settles_at_ = kNever;
  if (std::exchange(epoch_seen_, epoch) != epoch) wanted_size_ = 0;
  if (!membership_.revoked() && !epoch_->engine) epoch_->station->process.wake(now);
  const bool shrinks = program_.wait_for_replacements == Duration::zero();
  if (now >= recovers_at_) {
    recovers_at_ = kNever;
    if (!shrinks && program_.wait_for_replacements != kForever) settles_at_ = now + program_.wait_for_replacements;
    tell([this, shrinks, epoch](Membership& membership) {
      membership.set_wish(shrinks ? Wish::shrink : Wish::replace_all, epoch, application_->checkpoints(), wanted_size_);
    });
  } else if (now >= settles_at_) {
    settles_at_ = kNever;
    tell([this, epoch](Membership& membership) {
      membership.set_wish(Wish::replace_some, epoch, application_->checkpoints(), wanted_size_);
    });
  }
}

void SimulatedRank::open_epoch(std::uint32_t number) {
  epoch_.reset();
  epoch_ = std::make_unique<Epoch>(number);
  epoch_->station.emplace(world_, program_, node_ + 1, number, [this](Time now) { return run_application(now); });
}

void SimulatedRank::begin_collectives(const membership::View& whole) {
  const membership::Slot slot = membership_.self().slot;
  // The application sees only its team.
  membership::View view = whole;
  view.members = whole.ranks_with(slot);
  view.epoch = whole.epoch_of(slot);
  std::vector<Address> addresses;
  for (const membership::Member& member : view.members) addresses.push_back(member.collectives());
  const auto rank = static_cast<collectives::Rank>(whole.rank_of(slot, slot).value());
  collectives::Engine& engine = epoch_->engine.emplace(epoch_->station->channel, collectives::Detector::membership);
  collectives::Communicator& group =
      engine.add_group({}, std::make_shared<const collectives::Layout>(std::move(addresses)), rank);
  application_->begin_epoch(view, rank, [this, &engine, &group](const Collective& collective) {
    epoch_->calls.push_back(engine.start(group, collective));
  });
}

Time SimulatedRank::run_application(Time now) {
  Epoch& epoch = *epoch_;
  const auto& view = membership_.last_running_view();
  if (!view || view->epoch_of(membership_.self().slot) != epoch.number) return kNever;
  if (!epoch.engine) begin_collectives(*view);
  const auto end_with = [&](std::function<void(Membership&)> action) {
    epoch.ended = true;
    tell(std::move(action));
  };
  while (true) {
    while (!epoch.station->completions.empty()) {
      for (const Completion& completion : std::exchange(epoch.station->completions, {}))
        epoch.engine->completed(completion);
    }
    if (epoch.ended || !std::ranges::all_of(epoch.calls, &collectives::Call::done)) return kNever;
    const std::uint32_t number = epoch.number;
    const auto failed = std::ranges::find_if(epoch.calls, &collectives::Call::stopped);
    if (failed != epoch.calls.end()) {
      world_.trace.say("{}: {}", name(),
                       (*failed)->failure()->describe([](collectives::Rank rank) { return int(rank); }));
      end_with([number](Membership& membership) {
        if (membership.epoch() == number) membership.revoke();
      });
      continue;
    }
    calls_done_ += std::exchange(epoch.calls, {}).size();
    const std::optional<Time> computes_until = application_->advance(now);
    if (!computes_until) end_with([number](Membership& membership) { membership.set_wish(Wish::finish, number); });
    if (computes_until > now) return *computes_until;
  }
}

}  // namespace sennit::sim
