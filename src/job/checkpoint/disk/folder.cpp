#include "job/checkpoint/disk/folder.hpp"

namespace sennit::checkpoint {

std::optional<std::vector<std::string>> names_beside(ReadableFiles& files, const Folder& folder) try {
  return folder.named.empty() ? std::vector<std::string>() : files.list(folder.named);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::permission_denied) throw;
  return std::nullopt;
}

}  // namespace sennit::checkpoint
