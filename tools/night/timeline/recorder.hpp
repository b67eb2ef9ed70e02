#pragma once

#include <cstdio>
#include <memory>
#include <unordered_map>

#include "night/process/library.hpp"
#include "night/rank.hpp"
#include "night/timeline/record.hpp"

namespace sennit::night {

/// Stands between a rank and its library, and fills a `Record`. It sends nothing. One thread makes all the calls.
class Recorder final : public Backend {
 public:
  /// The join, from `began` until now, is the first stage.
  Recorder(const Options& options, Library& library, Time began);

  Bytes allocate_window(std::size_t size_bytes) override { return library_.allocate_window(size_bytes); }
  Bytes allocate_buffers(std::size_t size_bytes) override { return library_.allocate_buffers(size_bytes); }
  void post(const Request& request) override;
  void compute(Duration duration, Token token) override;

  /// The set-up is over.
  void start(Rank& rank);
  /// Lets the library advance, and tells the rank of what has finished.
  void advance(Rank& rank);
  /// The end is over.
  Record finish();

 private:
  struct Posted {
    Time time;
    std::uint8_t request_class;
    int peer;
  };

  void note_posted(Token token, Request::Kind kind, int peer);
  void complete(Rank& rank, Library::Finished finished);
  void begin_stage(Phase phase, Time time);
  Phase phase_of(std::uint32_t step) const;
  /// Gives the processor time since the last call to this use, and sets `charged_at_`.
  void charge(RankUse use);
  void read_meter();
  Duration core_wait() const;

  const Options options_;
  Library& library_;
  Record record_;
  std::unordered_map<Token, Posted> posted_;
  std::vector<Library::Finished> finished_;
  std::size_t pending_traffic_ = 0;  ///< Requests and computing, without the all-reduce's.
  bool in_sum_ = false;
  Meter<kRankUses>::Reading use_{};
  Time charged_at_{}, read_at_{};
  Duration charged_{};  ///< The thread's processor time that has been given to some use.
  Duration awake_{};    ///< That and its waits for a core, at the last reading.
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> schedstat_;
};

}  // namespace sennit::night
