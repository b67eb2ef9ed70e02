#include "night/timeline/recorder.hpp"

#include <unistd.h>

#include <cstdlib>

#include "base/clock.hpp"
#include "night/plan/mix.hpp"
#include "night/process/usage.hpp"

namespace sennit::night {
namespace {

using namespace std::chrono_literals;

/// Reading a thread's processor time takes a system call. A shorter stretch than this is taken to have had its core.
constexpr Duration kShortStretch = 50us;
constexpr Duration kReadingPeriod = 10ms;

std::uint8_t class_of(Channel channel, Request::Kind kind) {
  const auto is_it = [&](const RequestClass& each) { return each.channel == channel && each.kind == kind; };
  return std::ranges::find_if(kRequestClasses, is_it) - kRequestClasses.begin();
}

}  // namespace

Recorder::Recorder(const Options& options, Library& library, Time began)
    : options_(options), library_(library), schedstat_(std::fopen("/proc/thread-self/schedstat", "re"), std::fclose) {
  begin_stage(Phase::join, began);
  begin_stage(Phase::set_up, record_.stages.back().finished = now());
}

void Recorder::post(const Request& request) {
  charge(kComputing);
  note_posted(request.token, request.kind, request.peer);
  library_.post(request);
  charge(kPosting);
}

void Recorder::compute(Duration duration, Token token) {
  posted_[token] = {charged_at_, 0, kAnyRank};
  ++pending_traffic_;
  library_.compute(duration, token);
}

void Recorder::note_posted(Token token, Request::Kind kind, int peer) {
  const Channel channel = RankContext::channel_of(token);
  posted_[token] = {charged_at_, class_of(channel, kind), peer};
  pending_traffic_ += channel != Channel::sum;
}

void Recorder::start(Rank& rank) {
  charged_ = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  awake_ = charged_ + core_wait();
  record_.stages.back().finished = read_at_ = charged_at_ = now();
  read_meter();
  begin_stage(Phase::first_step, charged_at_);
  rank.start(charged_at_);
}

void Recorder::advance(Rank& rank) {
  const RankUse use = library_.computes_next() ? kComputing : in_sum_ ? kProgressInSum : kProgressInTraffic;
  charge(kComputing);
  library_.advance(finished_);
  charge(use);
  if (charged_at_ - read_at_ >= kReadingPeriod) read_meter();
  for (const Library::Finished finished : finished_) complete(rank, finished);
}

void Recorder::complete(Rank& rank, Library::Finished finished) {
  charge(kComputing);
  const Time time = charged_at_;
  const Posted posted = posted_.at(finished.token);
  const RequestClass& kind = kRequestClasses.at(posted.request_class);
  Mark& mark = record_.stages.back();
  if (kind.kind != Request::Kind::receive) record_.requests[posted.request_class].times.add(time - posted.time);
  ++mark.requests;
  if (kind.channel != Channel::sum) {
    --pending_traffic_;
    mark.last_request = posted.request_class;
    mark.peer = posted.peer;
    mark.finished = time;
  }

  const std::uint32_t step = rank.steps_done();
  rank.complete(finished.token, finished.size_bytes, time);
  if (rank.steps_done() != step) {
    ++record_.requests[mark.last_request].last;
    begin_stage(phase_of(rank.steps_done()), time);
  }
  if (in_sum_ != (pending_traffic_ == 0)) {
    read_meter();
    in_sum_ = !in_sum_;
  }
}

Record Recorder::finish() {
  record_.stages.back().finished = now();
  return std::move(record_);
}

void Recorder::begin_stage(Phase phase, Time time) {
  record_.stages.push_back({.phase = phase, .rank = library_.place().rank, .first_began = time, .last_began = time});
}

Phase Recorder::phase_of(std::uint32_t step) const {
  if (step < options_.warmup_steps) return Phase::warm_up;
  if (step == options_.warmup_steps + options_.steps) return Phase::end;
  return options_.pattern == PatternKind::night && Mix::gathers(step) ? Phase::gather_step : Phase::ordinary_step;
}

void Recorder::charge(RankUse use) {
  const Time time = now();
  Duration used = time - std::exchange(charged_at_, time);
  if (used >= kShortStretch) used = std::max(cpu_time(CLOCK_THREAD_CPUTIME_ID) - charged_, Duration::zero());
  charged_ += used;
  use_[use] += to_seconds(used);
}

void Recorder::read_meter() {
  const Duration waited = core_wait();
  const Duration passed = charged_at_ - std::exchange(read_at_, charged_at_);
  const Duration awake_before = std::exchange(awake_, charged_ + waited);
  use_[in_sum_ ? kAsleepInSum : kAsleepInTraffic] += to_seconds(passed - (awake_ - awake_before));
  use_[kWaitingForCore] = to_seconds(waited);
  use_[kOtherThreads] = to_seconds(cpu_time() - cpu_time(CLOCK_THREAD_CPUTIME_ID));
  record_.use.add(read_at_, use_);
}

// It is the second number in the file. A kernel without the file makes such waits count as sleep.
Duration Recorder::core_wait() const {
  std::array<char, 96> text{};
  if (!schedstat_ || pread(fileno(schedstat_.get()), text.data(), text.size() - 1, 0) <= 0) return {};
  char* rest = nullptr;
  (void)std::strtoll(text.data(), &rest, 10);
  return Duration(std::strtoll(rest, nullptr, 10));
}

}  // namespace sennit::night
