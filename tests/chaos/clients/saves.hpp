// For the ranks of a surviving job: the saves, restores and recoveries that they log.
#pragma once

#include "calls.hpp"

inline std::string listed(const std::vector<int>& ranks) {
  std::string text = "[";
  for (const int rank : ranks) text += (text.size() > 1 ? "," : "") + std::to_string(rank);
  return text + "]";
}

inline std::string change_of(const sennit::Recovery& recovery) {
  return "[" + listed(recovery.lost) + "," + listed(recovery.replacements) + "]";
}

inline void note_entry(const sennit::Job& job, const std::string& change) {
  note("entered", "'epoch':%u,'rank':%d,'size':%d,'change':%s", job.epoch(), job.rank(), job.size(), change.c_str());
}

inline bool is_told_to_stop() { return access((std::string(getenv("FOLDER")) + "/stop").c_str(), F_OK) == 0; }

/// The data that this rank is about to save.
inline Words new_part(u64 stamp, int rank) {
  Words data(1 + word(stamp, rank) % (stamp % 8 ? 1000 : 100'000));
  fill(data.data(), 8 * data.size(), stamp << 8 | rank);
  note("saves", "'stamp':%lu,'part':%d,'digest':%lu", stamp, rank, digest(data));
  return data;
}

inline void note_saved(const sennit::Checkpoint& checkpoint, u64 stamp, u64 version) {
  note("saved", "'stamp':%lu,'version':%lu,'spare':%d", stamp, version, checkpoint.protection().machines);
}

/// A rank that has no part cannot know the stamp, and logs -1.
inline void restore(sennit::Checkpoint& checkpoint) {
  Words data;
  try {
    const sennit::Restored restored = checkpoint.restore({{"data", data}});
    const auto entry = [](int part, u64 hash) { return "[" + std::to_string(part) + "," + std::to_string(hash) + "]"; };
    const bool has_part = !data.empty() || (restored && restored.part != sennit::Restored::kNoPart);
    std::string parts = has_part ? entry(restored.part, digest(data)) : "";
    for (const int part : restored.inherited)
      parts += (parts.empty() ? "" : ",") + entry(part, digest(checkpoint.read<u64>(part, "data")));
    const long stamp = has_part ? long(data.at(0) >> 8) : -long(bool(restored));
    note("restored", "'version':%lu,'stamp':%ld,'count':%d,'parts':[%s],'spare':%d,'from_disk':%d", restored.version,
         stamp, restored.parts, parts.c_str(), checkpoint.protection().machines, restored.from_disk);
  } catch (const sennit::Error& error) {
    if (error.code() != sennit::Errc::data_lost) throw;
    std::fprintf(stderr, "%s\n", error.what());
    note("data_lost");
  }
}
