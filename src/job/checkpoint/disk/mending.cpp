#include "job/checkpoint/disk/mending.hpp"

#include <fmt/core.h>

namespace sennit::checkpoint {

using Kind = Entry::Kind;

void Mending::begin() {
  refusal_ = before_.obstacle() ? before_.obstacle() : before_.conflict();
  const WriteId& id = before_.latest();
  if (refusal_ || id.version > version_.number) return;
  is_gone_ = id.version != version_.number || id.parts != version_.parts || !before_.is_replaceable();
  if (is_gone_) return;
  attempt([&] {
    if (before_.has_record() && !version_.copies.empty() && !Ancestry::read(site_.files, site_.folder.path, id))
      add_file(kAncestryFile, [&](const Path& file) { before_.ancestry().write(site_.files, file, id); });
    for (const auto& [part, copy] : version_.copies) {
      if (!has_intact_file(part)) add_part(part, copy.bytes());
    }
    // The commit may have been interrupted, or this disk be new.
    if (!version_.copies.empty() && Listing(site_.files, site_.folder.path).latest_committed() < before_.latest())
      mark();
  });
  after_largest(failure_, [this] {
    if (failure_ != 0) return after_all_of(after_, [this] { conclude(); });
    if (site_.tell_lenders) site_.tell_lenders(site_.folder, before_.latest(), before_.ancestry());
  });
}

bool Mending::has_intact_file(Part part) const try {
  return StoredPart(site_.files, site_.folder.path, before_.latest(), part).read().has_value();
} catch (const std::system_error& error) {
  if (error.code() != std::errc::bad_message) throw;
  return false;
}

void Mending::add_part(Part part, ConstBytes copy) const {
  const WriteId& id = before_.latest();
  if (!is_intact(copy, id.version, part)) throw std::system_error(std::make_error_code(std::errc::bad_message));
  add_file(file_name_of(part), [&](const Path& file) { write_part(site_.files, file, id, copy); });
}

void Mending::add_file(const std::string& name, const std::function<void(const Path&)>& fill) const {
  const WriteId& id = before_.latest();
  FileSystem& files = site_.files;
  const Path folder = folder_to_add_to(files, site_.folder.path, id);
  const Path file = folder / name, unfinished = fmt::format("{}.{:016x}", file.string(), token_);
  make_folders(folder);
  files.make_file(unfinished);
  try {
    fill(unfinished);
    files.rename(unfinished, file);
  } catch (const std::system_error&) {
    files.remove(unfinished);
    throw;
  }
  files.sync(folder);
  mark();
}

void Mending::mark() const {
  site_.files.make_file(path_of({before_.latest(), Kind::mark}));
  leave_sign(site_.files, site_.folder.sign());
  site_.files.sync(site_.folder.path);
  sync_folders_above();
}

// A job that is still running removes a version once it has committed the next.
void Mending::conclude() {
  if (after_.latest().version > version_.number) return;
  refusal_.emplace(Errc::system, fmt::format("version {} of the checkpoint lacks copies on disk: {}", version_.number,
                                             failure_to("add them to")));
}

}  // namespace sennit::checkpoint
