#include "job/checkpoint/disk/write.hpp"

#include <fmt/core.h>

#include "job/checkpoint/disk/roll.hpp"

namespace sennit::checkpoint {

using Kind = Entry::Kind;

void Write::then(const std::function<void()>& work, void (Write::*next)()) {
  attempt(work);
  vote_.has_keeper = is_keeper_;
  if (is_keeper_ || failure_ != 0) {
    attempt([this] { vote_.is_overtaken = Listing(site_.files, site_.folder.path).latest_job() > id_.job; });
  }
  vote_.failure = failure_;
  after_largest(vote_, [this, next] {
    vote_.failure != 0 || vote_.is_overtaken != 0 || vote_.overlooked != 0 || vote_.has_keeper == 0 ? refuse()
                                                                                                    : (this->*next)();
  });
}

void Write::refuse() {
  failure_ = vote_.failure;
  const std::string lead = fmt::format("version {} of the checkpoint is not durable", id_.version);
  const std::string folder = site_.folder.path.string();
  if (vote_.is_overtaken != 0) {
    refusal_.emplace(Errc::invalid_argument,
                     fmt::format("{}: a later job has taken {} over; give each job a folder of its own", lead, folder));
  } else if (vote_.overlooked != 0) {
    refusal_.emplace(Errc::invalid_argument, fmt::format("{}: {}", lead, overlooked_in_words(vote_.overlooked)));
  } else if (failure_ != 0) {
    refusal_.emplace(Errc::system, fmt::format("{}: {}", lead, failure_to("write it to")));
  } else {
    refusal_.emplace(Errc::system, fmt::format("{}: its folder in {} existed already", lead, folder));
  }
  const bool is_full = refusal_->code() == Errc::system && (failure_code() == ENOSPC || failure_code() == EDQUOT);
  if (is_keeper_ && !may_be_committed_) {
    for (const Kind kind : {Kind::partial, Kind::written}) attempt([&] { site_.files.remove(path_as(kind)); });
  }
  if (is_full) after_all_of(clearing_.emplace(site_, id_), [] {});
}

std::uint64_t Write::overlooked_version(const Listing& listing) const {
  const Folder& folder = site_.folder;
  const WriteId base{.job = folder.base_job, .write = folder.writes, .version = folder.base_version};
  return folder.ancestry.version_left_behind(listing, folder.job, base);
}

void Write::begin() {
  Folder& folder = site_.folder;
  id_ = {folder.job, site_.seat.epoch, ++folder.writes, version_.number, version_.parts};
  const auto work = [&] {
    vote_.overlooked = overlooked_version(Listing(site_.files, folder.path));
    if (vote_.overlooked != 0) return;
    make_folders(folder.path);
    try {
      is_keeper_ = site_.files.make_folder(path_as(Kind::partial));
    } catch (const std::system_error&) {
      tidy();  // A full disk may have no room even for a folder, and so no keeper.
      is_keeper_ = site_.files.make_folder(path_as(Kind::partial));
    }
    if (is_keeper_) {
      tidy();
      site_.files.make_file(path_of({{id_.job}, Kind::claim}));
      leave_sign(site_.files, folder.sign());
    }
    if (version_.copies.contains(site_.seat.rank))
      has_own_file_ = site_.files.make_file(path_as(Kind::partial) / file_name_of(site_.seat.rank));
  };
  then(work, &Write::write_parts);
}

void Write::write_parts() {
  const auto work = [this] {
    if (has_own_file_) write_copy(site_.seat.rank);
    for (const auto& [part, copy] : version_.copies) {
      if (part != site_.seat.rank && site_.files.make_file(path_as(Kind::partial) / file_name_of(part)))
        write_copy(part);
    }
  };
  then(work, &Write::seal);
}

void Write::write_copy(Part part) {
  version_.fill_holes(part);
  const ConstBytes copy = version_.copies.at(part).bytes();
  // A copy that was overwritten in memory must not take the place of a good version.
  std::future<bool> is_good = std::async(checking_, is_intact, copy, id_.version, part);
  write_part(site_.files, path_as(Kind::partial) / file_name_of(part), id_, copy);
  if (!is_good.get()) throw std::system_error(std::make_error_code(std::errc::bad_message));
  own_files_.push_back(path_as(Kind::committed) / file_name_of(part));
}

void Write::seal() {
  const auto work = [this] {
    if (!is_keeper_) return;
    site_.files.make_file(path_as(Kind::partial) / kAncestryFile);
    site_.folder.ancestry.write(site_.files, path_as(Kind::partial) / kAncestryFile, id_);
    site_.files.sync(path_as(Kind::partial));
    site_.files.rename(path_as(Kind::partial), path_as(Kind::written));
    site_.files.sync(site_.folder.path);
    sync_folders_above();
  };
  then(work, &Write::commit);
}

void Write::commit() {
  may_be_committed_ = true;
  const auto work = [this] {
    if (!is_keeper_) return;
    site_.files.rename(path_as(Kind::written), path_as(Kind::committed));
    site_.files.make_file(path_as(Kind::mark));
    site_.files.sync(site_.folder.path);
    leave_sign(site_.files, sign_of_checkpoint(site_.folder.named, site_.folder.path));
  };
  then(work, &Write::announce);
}

// A survivor may have voted before a written-off keeper committed, and have gone back to an older version since.
void Write::announce() {
  if (site_.tell_lenders) site_.tell_lenders(site_.folder, id_, site_.folder.ancestry);
  after({Collective::Kind::barrier}, [this] {
    is_durable_ = true;
    site_.folder.durable = id_.version;
    without_waiting([this] { remove_older(); });
  });
}

// The files are left to their writers, since one keeper would take minutes over those of a large job.
void Write::remove_older() {
  for (const Path& file : std::exchange(site_.folder.own_files, std::move(own_files_)))
    attempt([&] { site_.files.remove(file); });
  after({Collective::Kind::barrier}, [this] {
    if (is_keeper_) tidy();
  });
}

// What cannot be removed harms nothing, and is tried again by the next write.
void Write::tidy() {
  Listing listing;
  attempt([&] { listing = Listing(site_.files, site_.folder.path); });
  const WriteId latest = listing.latest_committed();
  if (listing.latest_job() > id_.job || overlooked_version(listing) != 0) return;
  // A takeover elsewhere may give up a commit that is not durable. Only an older mark then shows what it stood for.
  const auto is_needed = [&](const Entry& entry) {
    return entry.kind == Kind::mark && (!is_durable_ || entry.id >= id_);
  };
  bool is_latest_synced = latest == id_;
  for (const Entry& entry : listing.entries) {
    attempt([&] {
      if (entry.kind == Kind::claim) {
        if (entry.id.job < id_.job) site_.files.remove(path_of(entry));
      } else if (entry.kind == Kind::partial && entry.id < id_) {
        // Its keeper may only be paused, and must not seal a folder that has lost files.
        site_.files.rename(path_of(entry), path_of({entry.id, Kind::discarded}));
        site_.files.remove(path_of({entry.id, Kind::discarded}));
      } else if (entry.id < latest && !is_needed(entry)) {
        if (!is_latest_synced) site_.files.sync(site_.folder.path);
        is_latest_synced = true;
        site_.files.remove(path_of(entry));
      }
    });
  }
  if (is_durable_) attempt([&] { remove_earlier_rolls(site_.files, site_.folder.path, listing, id_); });
  failure_ = 0;
}

}  // namespace sennit::checkpoint
