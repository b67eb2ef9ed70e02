#pragma once

#include <array>
#include <optional>
#include <vector>

#include "failure_broadcast.hpp"
#include "night/process/library.hpp"
#include "sennit/job.hpp"
#include "sennit/memory_region.hpp"

namespace sennit::tool {

/// The night's back end over Sennit's public interface.
class SennitLibrary : public night::Library {
 public:
  explicit SennitLibrary(bool survive);

  Job& job() { return job_; }
  /// Waits for replacements, and frees the memory of the rank that was running.
  void recover();

  night::Place place() const override { return {job_.rank(), job_.size()}; }
  Bytes allocate_window(std::size_t size_bytes) override;
  Bytes allocate_buffers(std::size_t size_bytes) override;
  void share_windows() override;
  void post(const night::Request& request) override;
  void wait(std::vector<Finished>& finished) override;
  Counters counters() override;

 private:
  Status try_post(const night::Request& request);
  [[noreturn]] void fail(Status status, const std::string& message);
  void collect(std::vector<Finished>& finished);

  Job job_;
  Endpoint& endpoint_ = job_.endpoint();
  std::optional<FailureBroadcast>
      failure_broadcast_;                          ///< A job that survives failures tells every rank of them by itself.
  std::vector<std::uint64_t> earlier_statistics_;  ///< Of the endpoints of past epochs.
  std::optional<MemoryRegion> window_, buffers_;
  std::vector<RemoteAddress> windows_;
  std::array<Completion, 64> batch_;
  std::vector<Finished> finished_while_posting_;
};

}  // namespace sennit::tool
