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

/// With $ALIKE a part has a second buffer, which in most steps is the same on all ranks, and then is not sent.
inline const bool kSkipsAlike = getenv("ALIKE") != nullptr;

struct Part {
  sennit::NamedBuffers buffers() {
    sennit::NamedBuffers all{{"data", data}};
    if (kSkipsAlike) all.insert(all.begin(), {"common", common});
    return all;
  }
  u64 hash() const { return digest(data) + 3 * digest(common); }

  Words data, common;
};

/// What this rank is about to save.
inline Part new_part(sennit::Checkpoint& checkpoint, u64 stamp, int rank) {
  Part part{Words(1 + word(stamp, rank) % (stamp % 8 ? 1000 : 100'000)), {}};
  fill(part.data.data(), 8 * part.data.size(), stamp << 8 | rank);
  if (kSkipsAlike) {
    checkpoint.skip_alike();
    part.common.resize(1 + word(stamp, 3) % 40'000);
    fill(part.common.data(), 8 * part.common.size(), stamp);
    if (word(stamp, 5) % 23 == u64(rank)) ++part.common[word(stamp, 7) % part.common.size()];
  }
  note("saves", "'stamp':%lu,'part':%d,'digest':%lu", stamp, rank, part.hash());
  return part;
}

inline Part inherited_part(const sennit::Checkpoint& checkpoint, int number) {
  const auto read = [&](const char* name) {
    const std::span<const u64> words = checkpoint.read<u64>(number, name);
    return Words(words.begin(), words.end());
  };
  return {read("data"), kSkipsAlike ? read("common") : Words()};
}

inline void note_saved(const sennit::Checkpoint& checkpoint, u64 stamp, u64 version) {
  note("saved", "'stamp':%lu,'version':%lu,'spare':%d", stamp, version, checkpoint.protection().machines);
}

/// A rank that has no part cannot know the stamp, and logs -1.
inline void restore(sennit::Checkpoint& checkpoint) {
  Part own;
  try {
    const sennit::Restored restored = checkpoint.restore(own.buffers());
    const auto entry = [](int part, u64 hash) { return "[" + std::to_string(part) + "," + std::to_string(hash) + "]"; };
    const bool has_part = !own.data.empty() || (restored && restored.part != sennit::Restored::kNoPart);
    std::string parts = has_part ? entry(restored.part, own.hash()) : "";
    for (const int part : restored.inherited)
      parts += (parts.empty() ? "" : ",") + entry(part, inherited_part(checkpoint, part).hash());
    const long stamp = has_part ? long(own.data.at(0) >> 8) : -long(bool(restored));
    note("restored", "'version':%lu,'stamp':%ld,'count':%d,'parts':[%s],'spare':%d,'from_disk':%d", restored.version,
         stamp, restored.parts, parts.c_str(), checkpoint.protection().machines, restored.from_disk);
  } catch (const sennit::Error& error) {
    if (error.code() != sennit::Errc::data_lost) throw;
    std::fprintf(stderr, "%s\n", error.what());
    note("data_lost");
  }
}
