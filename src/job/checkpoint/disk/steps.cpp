#include "job/checkpoint/disk/steps.hpp"

#include <fmt/core.h>

namespace sennit::checkpoint {

std::string DiskSteps::failure_to(std::string_view what) const {
  const auto code = static_cast<int>(failure_ & INT32_MAX);
  return fmt::format(
      "rank {} cannot {} {}: {}", (failure_ >> 32) - 1, what, site_.folder.path.string(),
      code == EBADMSG ? "a copy is torn, corrupt or of another version" : std::generic_category().message(code));
}

void DiskSteps::make_folders(const Path& path) const {
  try {
    if (site_.files.make_folder(path)) site_.folder.is_path_synced = false;
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory || !path.has_relative_path()) throw;
    make_folders(path.parent_path());
    site_.files.make_folder(path);
  }
}

}  // namespace sennit::checkpoint
