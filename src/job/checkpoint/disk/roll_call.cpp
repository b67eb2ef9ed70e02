#include "job/checkpoint/disk/roll_call.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace sennit::checkpoint {

Path RollCall::path_as(RollFile::Kind kind) const { return site_.folder.path / RollFile{roll_, kind, token_}.name(); }

void RollCall::unless_failed(Step next) {
  // A later job removes the files of this one's rolls.
  if (failure_ != 0) attempt([this] { vote_.latest_job = Listing(site_.files, site_.folder.path).latest_job(); });
  vote_.failure = failure_;
  after_largest(vote_, [this, next = std::move(next)] {
    if (vote_.failure == 0) return next();
    if (!refuse_if_taken())
      refusal_.emplace(Errc::system, failure_to("write to the checkpoint's folder", vote_.failure));
    if (!is_keeper_ || is_shown_) return;
    for (const RollFile::Kind kind : {RollFile::Kind::candidate, RollFile::Kind::token})
      attempt([&] { site_.files.remove(path_as(kind)); });
  });
}

void RollCall::begin() {
  Folder& folder = site_.folder;
  folder.writes = (folder.writes | kHasRoll) + 1;
  roll_ = {folder.job, site_.seat.epoch, folder.writes};
  is_first_ = folder.roll_write == 0;
  count(&RollCall::elect);
}

Listing RollCall::list() {
  Listing all;
  const auto add = [&](ReadableFiles& files) {
    all.add(Listing(files, site_.folder.path));
    for (const std::string& name : names_beside(files, site_.folder).value_or(std::vector<std::string>())) {
      if (const std::uint64_t sign = number_of_sign(name)) signs_.insert(sign);
    }
  };
  attempt([&] { add(site_.files); });
  vote_.failure = failure_;
  if (reach_ == Reach::own || !each_lender_) return all;
  each_lender_(reach_ == Reach::awaited && !is_shown_, [&](BorrowedDisk& disk) {
    attempt([&] {  // A lender that fails only has no tokens.
      if (is_shown_) disk.leave(path_as(RollFile::Kind::roll));
      add(disk);
    });
  });
  return all;
}

void RollCall::count(void (RollCall::*next)()) {
  const Folder& folder = site_.folder;
  Listing listing = list();
  const WriteId latest = listing.latest_committed();
  vote_.latest_job = listing.latest_job();
  vote_.unmet_version = is_first_ && latest > folder.met && !folder.ancestry.covers(latest) ? latest.version : 0;
  const WriteId after_own{folder.job, folder.roll_epoch, folder.roll_write + 1};
  count_.emplace(site_, std::move(listing.rolls), TokenCount::To::write, is_first_ ? folder.met : after_own,
                 is_first_ ? WriteId{folder.job} : after_own);
  after_largest(vote_, [this, next] {
    failure_ = vote_.failure;
    if (failure_ != 0) return void(refusal_.emplace(Errc::system, failure_to("read the checkpoint's folder")));
    after_all_of(*count_, [this, next] { judge(next); });
  });
}

bool RollCall::refuse_if_taken() {
  const Folder& folder = site_.folder;
  if (vote_.latest_job <= folder.job && vote_.unmet_version == 0) return false;
  const std::string cause =
      vote_.latest_job > folder.job
          ? fmt::format("a later job has taken {} over; give each job a folder of its own", folder.path.string())
          : overlooked_in_words(vote_.unmet_version);
  refusal_.emplace(Errc::invalid_argument, "no version of the checkpoint can become durable: " + cause);
  return true;
}

void RollCall::judge(void (RollCall::*next)()) {
  const Folder& folder = site_.folder;
  if (refuse_if_taken()) return;
  std::optional<Shortfall> shortfall = count_->shortfall();
  if (!shortfall && is_first_ && count_->rolls() < folder.rolls_met) shortfall.emplace();
  const Reach widest = may_lack_disks_ ? Reach::borrowed : Reach::awaited;
  if (shortfall && reach_ != widest) {
    reach_ = reach_ == Reach::own ? Reach::borrowed : Reach::awaited;
    return count(next);
  }
  if (!shortfall || may_lack_disks_) return (this->*next)();
  refusal_.emplace(Errc::system,
                   fmt::format("no version in {} can become durable, since a later job on the missing machines would "
                               "not notice it: this job has {}; if those disks are gone for good, {}",
                               folder.path.string(), shortfall->in_words(), how_to_allow("lack_disks")));
}

void RollCall::elect() {
  const Placement& placement = site_.seat.placement;
  const bool stays = std::ranges::count(placement.leaving(), static_cast<int>(site_.seat.rank)) == 0;
  if (stays || placement.leaving().size() == placement.size()) {
    attempt([this] {
      make_folders(site_.folder.path);
      is_keeper_ = site_.files.make_file(path_as(RollFile::Kind::candidate));
    });
  }
  keepers_.resize(placement.size());
  keepers_[site_.seat.rank] = is_keeper_ ? 1 : 0;
  unless_failed(
      [this] { after({Collective::Kind::all_reduce, keepers_, keepers_, ReduceOp::max}, [this] { spread_signs(); }); });
}

void RollCall::spread_signs() {
  const std::uint64_t last = sign_;
  sign_ = signs_.empty() ? 0 : *signs_.rbegin();
  after_largest(sign_, [this, last] {
    if (sign_ == 0) return make_tokens();
    require_of_peers(last == 0 || sign_ < last);
    signs_.erase(sign_);
    if (is_keeper_) attempt([this] { leave_sign(site_.files, site_.folder.named / name_of_sign(sign_)); });
    spread_signs();
  });
}

void RollCall::make_tokens() {
  const std::uint64_t disks = std::ranges::count(keepers_, 1);
  token_ = std::ranges::count(std::span(keepers_).first(site_.seat.rank), 1);
  site_.folder.is_shared = disks == 1 && site_.seat.placement.machines() > 1 && site_.seat.placement.leaving().empty();
  // With more than `copies`, the job may lose that many machines and still call its next roll.
  const std::uint64_t quorum = std::max<std::uint64_t>(disks / 2, site_.seat.placement.copies()) + 1;
  set_size(roll_, disks, std::min(quorum, disks));
  attempt([&] {
    if (disks == 0) throw std::system_error(std::make_error_code(std::errc::file_exists));
    if (!is_keeper_) return;
    site_.files.rename(path_as(RollFile::Kind::candidate), path_as(RollFile::Kind::token));
    site_.files.sync(site_.folder.path);
    sync_folders_above();
  });
  unless_failed([this] { show(); });
}

void RollCall::show() {
  is_shown_ = true;
  attempt([&] {
    make_folders(site_.folder.path);
    if (site_.files.make_file(path_as(RollFile::Kind::roll)) || is_keeper_) site_.files.sync(site_.folder.path);
  });
  unless_failed([this] { count(&RollCall::conclude); });
}

void RollCall::conclude() {
  site_.folder.roll_epoch = roll_.epoch;
  site_.folder.roll_write = roll_.write;
}

}  // namespace sennit::checkpoint
