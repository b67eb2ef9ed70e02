// Gives a version that came from the disk its full protection there again, for a job that has not saved since.
//
// Each rank adds those of its copies of which its disk has no intact file. They belong to the write that made the
// version, so the job need not take the folder from another that may still be saving.
#pragma once

#include "job/checkpoint/disk/survey.hpp"

namespace sennit::checkpoint {

class Mending final : public DiskSteps {
 public:
  /// The version must last as long as this. `token` is a number that no other process uses.
  Mending(Site site, const Version& version, std::uint64_t token)
      : DiskSteps(std::move(site), [this] { after_all_of(before_, [this] { begin(); }); }),
        version_(version),
        token_(token) {}

  /// Whether no disk commits the version or a later one any more, so that it takes a `Write`.
  bool is_gone() const { return is_gone_; }

 private:
  void begin();
  bool has_intact_file(Part part) const;
  void add_part(Part part, ConstBytes copy) const;
  /// `fill` gets an empty file, which then takes this name in the version's folder.
  void add_file(const std::string& name, const std::function<void(const Path&)>& fill) const;
  void mark() const;
  void conclude();

  const Version& version_;
  const std::uint64_t token_;
  Survey before_{site_}, after_{site_};
  bool is_gone_ = false;
};

}  // namespace sennit::checkpoint
