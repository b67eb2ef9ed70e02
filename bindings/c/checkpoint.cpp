#include "sennit/checkpoint.h"

#include "bindings/c/handles.hpp"

using namespace sennit;
using namespace sennit::c;

struct sennit_checkpoint {
  /// The caller's buffers as a list, which is good until the next call.
  const NamedBuffers& list(const sennit_named_buffer* buffers, std::size_t count) try {
    listed.clear();
    for (const auto& [name, data, size] : std::span(buffers, count)) {
      if (name == nullptr) return unusable;
      listed.emplace_back(name, data, size);
    }
    return listed;
  } catch (const std::bad_alloc&) {
    return unusable;
  }

  Checkpoint checkpoint;
  Restored restored{};  ///< The last one, whose list the caller has a pointer to.
  NamedBuffers listed{};
  /// Every rank refuses a name that is listed twice. If this one failed alone, the others would take its next call for
  /// this one.
  const NamedBuffers unusable = NamedBuffers(2, NamedBuffer("", static_cast<void*>(nullptr), 0));
};

int sennit_checkpoint_open(sennit_job* job, int copies, sennit_checkpoint** checkpoint) {
  return sennit_checkpoint_open_named(job, nullptr, copies, checkpoint);
}

int sennit_checkpoint_open_named(sennit_job* job, const char* name, int copies, sennit_checkpoint** checkpoint) {
  return sennit_checkpoint_open_on_disk(job, name, copies, nullptr, 1, checkpoint);
}

int sennit_checkpoint_open_on_disk(sennit_job* job, const char* name, int copies, const char* folder, int disk_every,
                                   sennit_checkpoint** checkpoint) {
  *checkpoint = nullptr;
  return guarded([&] {
    const CheckpointOptions options{.copies = copies,
                                    .name = name != nullptr ? name : "",
                                    .folder = folder != nullptr ? folder : "",
                                    .disk_every = disk_every};
    *checkpoint = new sennit_checkpoint{Checkpoint(job->joined(), options)};
  });
}

void sennit_checkpoint_close(sennit_checkpoint* checkpoint) { delete checkpoint; }

int sennit_checkpoint_allow(sennit_checkpoint* checkpoint, unsigned allowed) {
  return guarded([&] {
    if (allowed >= 2 * SENNIT_MAY_SHRINK)
      throw Error(Errc::invalid_argument, "`allowed` must be 0, or SENNIT_MAY_ constants that are joined with |");
    checkpoint->checkpoint.allow({.may_start_fresh = (allowed & SENNIT_MAY_START_FRESH) != 0,
                                  .may_lack_disks = (allowed & SENNIT_MAY_LACK_DISKS) != 0,
                                  .may_grow = (allowed & SENNIT_MAY_GROW) != 0,
                                  .may_shrink = (allowed & SENNIT_MAY_SHRINK) != 0});
  });
}

int sennit_checkpoint_save(sennit_checkpoint* checkpoint, const sennit_named_buffer* buffers, size_t count,
                           uint64_t* version) {
  return guarded([&] {
    const std::uint64_t saved = checkpoint->checkpoint.save(checkpoint->list(buffers, count));
    if (version != nullptr) *version = saved;
  });
}

int sennit_checkpoint_begin_save(sennit_checkpoint* checkpoint, const sennit_named_buffer* buffers, size_t count) {
  return guarded([&] { checkpoint->checkpoint.begin_save(checkpoint->list(buffers, count)); });
}

int sennit_checkpoint_end_save(sennit_checkpoint* checkpoint, uint64_t* version) {
  return guarded([&] {
    const std::uint64_t saved = checkpoint->checkpoint.end_save();
    if (version != nullptr) *version = saved;
  });
}

int sennit_checkpoint_skip_alike(sennit_checkpoint* checkpoint, int skips) {
  return guarded([&] { checkpoint->checkpoint.skip_alike(skips != 0); });
}

int sennit_checkpoint_flush(sennit_checkpoint* checkpoint, uint64_t* version) {
  return guarded([&] {
    const std::uint64_t durable = checkpoint->checkpoint.flush();
    if (version != nullptr) *version = durable;
  });
}

int sennit_checkpoint_durable(const sennit_checkpoint* checkpoint, uint64_t* version) {
  return guarded([&] { *version = checkpoint->checkpoint.durable(); });
}

int sennit_checkpoint_restore(sennit_checkpoint* checkpoint, const sennit_named_buffer* buffers, size_t count,
                              sennit_restored* restored) {
  return guarded([&] {
    const auto& [version, parts, part, inherited, from_disk] = checkpoint->restored =
        checkpoint->checkpoint.restore(checkpoint->list(buffers, count));
    *restored = {version, parts, part, static_cast<int>(inherited.size()), from_disk ? 1 : 0, inherited.data()};
  });
}

int sennit_checkpoint_read(const sennit_checkpoint* checkpoint, int part, const char* name, const void** data,
                           size_t* size) {
  return guarded([&] {
    const ConstBytes bytes = checkpoint->checkpoint.read(part, name);
    *data = bytes.data();
    *size = bytes.size();
  });
}

int sennit_checkpoint_protection(const sennit_checkpoint* checkpoint, int* machines, int* ranks) {
  return guarded([&] {
    const Protection protection = checkpoint->checkpoint.protection();
    *machines = protection.machines;
    *ranks = protection.ranks;
  });
}
