#include "job/checkpoint/disk/survey.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace sennit::checkpoint {
namespace {

constexpr std::array kFields{&WriteId::job, &WriteId::epoch, &WriteId::write, &WriteId::version, &WriteId::parts};

}  // namespace

void Survey::list() {
  Folder& folder = site_.folder;
  Listing listing;
  attempt([&] { listing = Listing(site_.files, folder.path); });
  own_latest_ = listing.latest_committed();
  first_vote_ = {failure_,   listing.later_format, std::max(listing.latest_job(), folder.latest_job),
                 folder.job, folder.writes,        folder.durable};
  after_largest(first_vote_, [this] { agree_from(0); });
}

void Survey::agree_from(std::size_t field) {
  const auto matches = [this](auto member) { return own_latest_.*member == latest_.*member; };
  if (field == kFields.size() || (field != 0 && !latest_)) {
    require_of_peers(latest_ >= own_latest_ && (!latest_ || latest_.is_possible()) && latest_job() <= kMostJob);
    is_replaceable_ = latest_ <= site_.folder.met || latest_.job <= first_vote_.own_job;
    return after_largest(is_replaceable_, [this] { conclude(); });
  }
  if (std::ranges::all_of(std::span(kFields).first(field), matches))
    latest_.*kFields[field] = own_latest_.*kFields[field];
  after_largest(latest_.*kFields[field], [this, field] { agree_from(field + 1); });
}

void Survey::conclude() {
  Folder& folder = site_.folder;
  failure_ = first_vote_.failure;
  folder.job = first_vote_.own_job;
  folder.latest_job = first_vote_.latest_job;
  folder.writes = first_vote_.writes;
  folder.durable = first_vote_.durable;
  if (is_replaceable()) folder.met = std::max(folder.met, latest_);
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
