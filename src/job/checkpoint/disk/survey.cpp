#include "job/checkpoint/disk/survey.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace sennit::checkpoint {
namespace {

constexpr std::array kFields{&WriteId::job, &WriteId::epoch, &WriteId::write, &WriteId::version, &WriteId::parts};

}  // namespace

void Survey::list() {
  is_unreadable_.resize(site_.seat.placement.size() + borrowed().size());
  const auto add = [this](ReadableFiles& files, std::size_t disk) {
    is_unreadable_[disk] = 1;
    attempt([&] {
      listing_.add(files, site_.folder.path);
      is_unreadable_[disk] = 0;
    });
  };
  add(site_.files, site_.seat.rank);
  for_each_borrowed(add);
  own_latest_ = listing_.latest_committed();
  first_vote_ = {failure_, listing_.later_format, std::max(listing_.latest_job(), site_.folder.latest_job)};
  after_largest(first_vote_, [this] { agree_from(0); });
}

void Survey::agree_from(std::size_t field) {
  const auto matches = [this](auto member) { return own_latest_.*member == latest_.*member; };
  if (field == kFields.size() || (field != 0 && !latest_)) {
    require_of_peers(latest_ >= own_latest_ && (!latest_ || latest_.is_possible()) && latest_job() <= kMostJob);
    return judge();
  }
  if (std::ranges::all_of(std::span(kFields).first(field), matches))
    latest_.*kFields[field] = own_latest_.*kFields[field];
  after_largest(latest_.*kFields[field], [this, field] { agree_from(field + 1); });
}

void Survey::judge() {
  last_vote_.is_replaceable = latest_ <= site_.folder.met || latest_.job == site_.folder.job;
  last_vote_.forked_version = listing_.version_forked_from(latest_);
  WriteId last = latest_;
  for (const Entry& entry : listing_.entries) {
    if (entry.kind == Entry::Kind::written) last = std::max(last, entry.id);
  }
  if (last != latest_) last_vote_.interrupted = last.hash();
  after_largest(last_vote_, [this] {
    site_.folder.latest_job = first_vote_.latest_job;
    if (is_replaceable()) site_.folder.met = std::max(site_.folder.met, latest_);
    if (first_vote_.failure == 0) return;
    failure_ = first_vote_.failure;
    after({Collective::Kind::all_reduce, is_unreadable_, is_unreadable_, ReduceOp::max}, [this] {
      // The team does not write to a borrowed disk, so one that it can spare is in nobody's way.
      const auto own = std::span(is_unreadable_).first(site_.seat.placement.size());
      if (std::ranges::max(own) == 0 && can_spare_unreadable()) failure_ = 0;
    });
  });
}

bool Survey::can_spare_unreadable() const {
  const Placement& placement = site_.seat.placement;
  std::vector<Rank> all, unreadable;  // One rank of each machine.
  const auto add = [&](std::vector<Rank>& machines, Rank rank) {
    if (std::ranges::none_of(machines, [&](Rank other) { return placement.share_machine(rank, other); }))
      machines.push_back(rank);
  };
  for (Rank rank = 0; rank < placement.size(); ++rank) {
    add(all, rank);
    if (is_unreadable_[rank] != 0) add(unreadable, rank);
  }
  const auto lent = std::span(is_unreadable_).subspan(placement.size());
  const std::size_t count = unreadable.size() + std::ranges::count(lent, 1);
  return std::cmp_less_equal(count, placement.protection().machines) && 2 * count < all.size() + lent.size();
}

std::optional<Error> Survey::fork() const {
  if (last_vote_.forked_version == 0 || site_.folder.job != 0) return std::nullopt;
  return Error(
      Errc::invalid_argument,
      fmt::format("the disks hold two histories in {}: version {}, and version {} of a later job that did not "
                  "go on from it; find them with `sennit checkpoint list`, and remove the one that you do not want",
                  site_.folder.path.string(), last_vote_.forked_version, latest_.version));
}

std::optional<Error> Survey::obstacle() const {
  if (first_vote_.later_format != 0) {
    return Error(Errc::unsupported,
                 fmt::format("{} holds a checkpoint of format {}, and this release of Sennit reads only format {}: use "
                             "a later release",
                             site_.folder.path.string(), first_vote_.later_format, kFormat));
  }
  if (failure_ != 0) return Error(Errc::system, failure_to("read the checkpoint's folder"));
  return std::nullopt;
}

}  // namespace sennit::checkpoint
