#include "job/checkpoint/disk/takeover.hpp"

#include <fmt/core.h>

#include "base/random.hpp"

namespace sennit::checkpoint {

Takeover::Takeover(Site site, Store& store, NamedBuffers buffers, std::uint64_t wall_time_ns)
    : DiskSteps(std::move(site),
                [this] {
                  after_all_of(opening_, [this] {
                    refusal_ = opening_.refusal();
                    if (!refusal_) recall([this] { look(); });
                  });
                }),
      store_(store),
      opening_(store, site_.seat, site_.start, std::move(buffers), OpeningOnly::Of::save),
      number_(site_.seat.rank == 0 ? wall_time_ns : 0) {}

void Takeover::look() {
  if (site_.folder.job != 0) return;
  after_all_of(before_, [this, known = site_.folder.latest_job] { admit(known); });
}

void Takeover::admit(std::uint64_t known_job) {
  if (refuse_if_taken(before_)) return;
  if (before_.latest()) return choose_number(known_job);  // The job's restore has met it.
  after_all_of(admission_.emplace(site_, before_, store_, opening_.allowed()), [this, known_job] {
    refusal_ = admission_->refusal();
    if (!refusal_) choose_number(known_job);
  });
}

void Takeover::choose_number(std::uint64_t known_job) {
  if (yields_ && before_.latest_job() > known_job) return refuse_for_rival();
  after_largest(number_, [this] { note_number(); });
}

void Takeover::note_number() {
  // The clock's low bits still tell this job from one that starts beside it.
  if (number_ <= before_.latest_job()) number_ = before_.latest_job() + 1 + number_ % UINT32_MAX;
  // A rank that is written off may make its claim very late. So all know the number first, and will go above it.
  site_.folder.latest_job = std::min(number_, kMostJob);
  after({Collective::Kind::barrier}, [this] { claim(); });
}

void Takeover::claim() {
  attempt([this] {
    if (number_ > kMostJob) throw std::system_error(std::make_error_code(std::errc::value_too_large));
    make_folders(site_.folder.path);
    site_.files.make_file(path_of({{number_}, Entry::Kind::claim}));
  });
  after_largest(failure_, [this] {
    after_all_of(after_, [this] {
      ancestry_ = site_.folder.ancestry;
      find_interrupted();
    });
  });
}

void Takeover::find_interrupted() {
  WriteId own;
  for (const Entry& entry : after_.listing().entries) {
    const bool is_uncommitted = entry.kind == Entry::Kind::written || entry.kind == Entry::Kind::discarded;
    if (is_uncommitted && (!interrupted_ || entry.id < interrupted_) && !ancestry_.covers(entry.id))
      own = std::max(own, entry.id);
  }
  after_greatest(own, interrupted_, [this, last = interrupted_] {
    if (!interrupted_) return conclude();
    require_of_peers(!last || interrupted_ < last);
    ancestry_.add(Ancestor{interrupted_, Ancestor::Kind::interrupted});
    find_interrupted();
  });
}

void Takeover::conclude() {
  if (failure_ != 0) {
    refusal_.emplace(Errc::system, failure_to("write to the checkpoint's folder"));
    spares_memory_ = true;
  } else if (!refuse_if_taken(after_) && after_.latest_job() > number_) {
    refuse_for_rival();
  }
  if (refusal_) return attempt([this] { site_.files.remove(path_of({{number_}, Entry::Kind::claim})); });
  site_.folder.job = number_;
  if (site_.folder.base_version == 0) {
    site_.folder.writes =
        after_.latest() ? after_.latest().history() : std::max(mix(number_) & ~kAttemptMask, kAttemptMask + 1);
  }
  site_.folder.ancestry = std::move(ancestry_);
  site_.folder.base_job = after_.latest().job;
  site_.folder.base_version = after_.latest().version;
}

void Takeover::refuse_for_rival() {
  refusal_.emplace(Errc::invalid_argument,
                   fmt::format("another job is starting to save to {}: give each job a folder of its own",
                               site_.folder.path.string()));
}

bool Takeover::refuse_if_taken(const Survey& survey) {
  refusal_ = survey.obstacle();
  spares_memory_ = refusal_ && refusal_->code() == Errc::system && store_.committed().number != 0;
  if (!refusal_) refusal_ = survey.conflict();
  if (!refusal_ && !survey.is_replaceable()) {
    refusal_.emplace(Errc::invalid_argument,
                     fmt::format("{} holds version {} of a checkpoint that this job has not restored, and a save would "
                                 "replace it: call `restore` first, or remove the folder to start afresh, or, if "
                                 "another job is saving there, give this one a folder of its own",
                                 site_.folder.path.string(), survey.latest().version));
  }
  return refusal_.has_value();
}

}  // namespace sennit::checkpoint
