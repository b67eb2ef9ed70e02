#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "night/backend.hpp"
#include "night/options.hpp"

namespace sennit::night {

/// A back end for a real process with one rank in it. Every failure is thrown.
class Library : public Backend {
 public:
  struct Finished {
    Token token = 0;
    std::size_t size_bytes = 0;
  };
  using Counters = std::vector<std::pair<std::string, std::uint64_t>>;

  ~Library() override;

  virtual Place place() const = 0;
  /// Makes every rank's window reachable. Returns once all ranks have called it.
  virtual void share_windows() = 0;
  /// Waits until a request has finished, and appends all that have.
  virtual void wait(std::vector<Finished>& finished) = 0;
  /// The library's own counts, to be summed over the job: the same names on every rank.
  virtual Counters counters() { return {}; }

  /// Resident from the start, so that the library's memory can be told from the night's.
  Bytes allocate_window(std::size_t size_bytes) override { return allocate(size_bytes); }
  Bytes allocate_buffers(std::size_t size_bytes) override { return allocate(size_bytes); }
  std::size_t allocated_bytes() const;

  void compute(Duration duration, Token token) final { computing_ = {duration, token}; }
  bool computes_next() const { return computing_.has_value(); }
  /// Does the computing if there is any, and otherwise waits. Replaces the contents of `finished`.
  void advance(std::vector<Finished>& finished);

 protected:
  /// Takes back all that was allocated, and forgets the computing that is due.
  void start_afresh();

 private:
  Bytes allocate(std::size_t size_bytes);

  std::vector<Bytes> mappings_;
  std::size_t mappings_in_use_ = 0;  ///< The first so many. The others are from before `start_afresh`.
  std::optional<std::pair<Duration, Token>> computing_;
};

}  // namespace sennit::night
