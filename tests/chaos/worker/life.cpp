#include "chaos/worker/life.hpp"

#include <fmt/format.h>

namespace sennit::chaos {

void Life::announce() const {
  record.facts().ready = wall_clock();
  const std::filesystem::path next = folder / fmt::format("{}.next", record.facts().incarnation);
  std::filesystem::create_symlink(std::to_string(record.facts().incarnation), next);
  std::filesystem::rename(next, folder / fmt::format("{}.latest", rank));
}

IncarnationId Life::announced_at(Rank other) const {
  std::error_code missing;
  const std::string text = std::filesystem::read_symlink(folder / fmt::format("{}.latest", other), missing);
  return missing ? 0 : std::stoull(text);
}

}  // namespace sennit::chaos
