#include "job/checkpoint/disk/roll.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace sennit::checkpoint {

std::string Shortfall::in_words() const {
  if (disks == 0) return "none of the disks to which the checkpoint was last written";
  return fmt::format("{} of the {} disk{} to which the checkpoint was last written, and needs {}", found, disks,
                     disks == 1 ? "" : "s", needed);
}

void TokenCount::find_next() {
  WriteId own;
  for (const RollFile& file : files_) {
    if (file.kind == RollFile::Kind::roll && (!until_ || file.roll < until_)) own = std::max(own, file.roll);
  }
  after_greatest(own, roll_, [this] {
    require_of_peers(!until_ || roll_ < until_);
    if (roll_ && !is_of_earlier_epoch(roll_, from_)) return count();
    if (from_.has_roll() && !shortfall_) shortfall_.emplace();
  });
}

void TokenCount::count() {
  ++rolls_;
  tokens_.assign(disks_of(roll_), 0);
  for (const RollFile& file : files_) {
    if (file.kind == RollFile::Kind::token && file.roll == roll_) tokens_.at(file.token) = 1;
  }
  after({Collective::Kind::all_reduce, tokens_, tokens_, ReduceOp::max}, [this] {
    const std::uint64_t disks = disks_of(roll_), found = std::ranges::count(tokens_, 1);
    const std::uint64_t needed = purpose_ == To::restore ? quorum_of(roll_) : disks - quorum_of(roll_) + 1;
    if (found < needed && !shortfall_) shortfall_ = {found, needed, disks};
    until_ = roll_;
    if (roll_ > from_) find_next();
  });
}

void hand_over_tokens(FileSystem& own, const Path& folder, ReadableFiles& heir,
                      const std::function<void(const Path&)>& leave_at_heir,
                      const std::function<void(const Path& token)>& deliver) {
  const auto pass_on_news = [&] {
    const Listing here(own, folder), there(heir, folder);
    for (const RollFile& file : here.rolls) {
      if (file.kind == RollFile::Kind::roll && std::ranges::count(there.rolls, file) == 0)
        leave_at_heir(folder / file.name());
    }
    if (const WriteId latest = here.latest_committed(); latest > there.latest_committed())
      leave_at_heir(folder / Entry{latest, Entry::Kind::mark}.name());
  };
  std::vector<RollFile> tokens = Listing(own, folder).rolls;
  const std::vector<RollFile> shared = Listing(heir, folder).rolls;
  std::erase_if(tokens, [&](const RollFile& file) {
    return file.kind != RollFile::Kind::token || std::ranges::count(shared, file) != 0;
  });
  pass_on_news();  // An heir that takes no file costs no token.
  for (const RollFile& file : tokens) {
    const Path token = folder / file.name();
    if (!own.open(token)) continue;  // In a shared folder, a running job may have removed it between the two listings.
    own.remove(token);
    try {
      own.sync(folder);
      pass_on_news();  // A job may have shown its roll here, and counted the token, just before it went.
    } catch (const std::system_error&) {
      own.make_file(token);
      own.sync(folder);
      throw;
    }
    deliver(token);
  }
}

void remove_earlier_rolls(FileSystem& files, const Path& folder, const Listing& listing, const WriteId& committed) {
  for (const RollFile& file : listing.rolls) {
    if (is_of_earlier_epoch(file.roll, committed)) files.remove(folder / file.name());
  }
}

}  // namespace sennit::checkpoint
