#include "job/checkpoint/disk/clearing.hpp"

namespace sennit::checkpoint {

using Kind = Entry::Kind;

void Clearing::rename(const Entry& entry, Kind kind) const try {
  site_.files.rename(path_of(entry), path_of({entry.id, kind}));
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw;
}

void Clearing::discard() {
  attempt([this] {
    const Listing listing(site_.files, site_.folder.path);
    for (const Entry& entry : listing.entries) {
      if (entry.id < refused_ && (entry.kind == Kind::partial || entry.kind == Kind::written)) {
        for (const Kind kind : {Kind::partial, Kind::written}) rename({entry.id, kind}, Kind::discarded);
      }
    }
  });
  after_largest(failure_, [this] {
    if (failure_ == 0) after_all_of(survey_, [this] { settle(); });
  });
}

void Clearing::settle() {
  if (survey_.obstacle()) return;
  attempt([this] {
    const Listing listing(site_.files, site_.folder.path);
    for (const Entry& entry : listing.entries) {
      if (entry.kind != Kind::discarded || entry.id >= refused_) continue;
      if (entry.id == survey_.latest()) rename(entry, Kind::committed);
      if (entry.id > survey_.latest()) site_.files.remove(path_of(entry));
    }
  });
  after({Collective::Kind::barrier}, [] {});
}

}  // namespace sennit::checkpoint
