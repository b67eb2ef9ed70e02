#pragma once

#include <algorithm>
#include <cstring>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "base/random.hpp"
#include "night/rank.hpp"

namespace sennit::night {

/// A whole job in one thread, over the most awkward library that the back end's contract allows: sends are
/// synchronous, and requests take effect and complete in random order.
class ModelJob {
 public:
  ModelJob(const Options& options, int ranks) : random_(options.seed) {
    for (int rank = 0; rank < ranks; ++rank) {
      Process& process = processes_.emplace_back(*this, rank);
      process.rank = std::make_unique<Rank>(options, Place{rank, ranks}, process);
    }
  }

  /// Sees each transfer, and the bytes where they landed, before anyone else.
  std::function<void(int initiator, const Request& request, Bytes landed)> on_transfer = [](auto&&...) {};

  /// Returns whether every rank finished.
  bool run() {
    for (Process& process : processes_) process.rank->start({});
    while (!ready_.empty()) {
      std::swap(ready_[random_.below(ready_.size())], ready_.back());
      const std::function<void()> event = std::move(ready_.back());
      ready_.pop_back();
      event();
    }
    return std::ranges::all_of(processes_, [](const Process& process) { return process.rank->done(); });
  }

  Tally tally() const {
    Tally total;
    for (const Process& process : processes_) total += process.rank->tally();
    return total;
  }
  std::size_t memory_bytes(int rank) const { return processes_[rank].window.size() + processes_[rank].buffers.size(); }
  std::size_t unexpected_messages() const { return unexpected_messages_; }

 private:
  struct Posted {
    int by;
    Request request;
  };

  struct Process : Backend {
    Process(ModelJob& job, int number) : job(job), number(number) {}

    Bytes allocate_window(std::size_t size_bytes) override { return window = std::vector<std::byte>(size_bytes); }
    Bytes allocate_buffers(std::size_t size_bytes) override { return buffers = std::vector<std::byte>(size_bytes); }
    void compute(Duration, Token token) override { job.finish(number, token, 0); }
    void post(const Request& request) override {
      job.ready_.push_back([this, request] { job.apply({number, request}); });
    }

    ModelJob& job;
    int number;
    std::vector<std::byte> window, buffers;
    std::vector<Posted> unmatched;  ///< Its receives, and sends to it.
    std::unique_ptr<Rank> rank;
  };

  void apply(const Posted& posted) {
    using enum Request::Kind;
    const Request& request = posted.request;
    if (request.kind == send || request.kind == receive) return match(posted);
    const Bytes remote = Bytes(processes_[request.peer].window).subspan(request.offset, request.buffer.size());
    request.kind == write ? transfer(posted, request.buffer, remote) : transfer(posted, remote, request.buffer);
    if (request.kind == fetch_add) ++*reinterpret_cast<std::uint64_t*>(remote.data());
  }

  void match(const Posted& posted) {
    const bool sends = posted.request.kind == Request::Kind::send;
    std::vector<Posted>& unmatched = processes_[sends ? posted.request.peer : posted.by].unmatched;
    for (auto other = unmatched.begin(); other != unmatched.end(); ++other) {
      const Posted &send = sends ? posted : *other, &receive = sends ? *other : posted;
      if (other->request.kind == posted.request.kind || other->request.tag != posted.request.tag) continue;
      if (receive.request.peer != kAnyRank && receive.request.peer != send.by) continue;
      unexpected_messages_ += !sends && receive.request.peer == kAnyRank;
      transfer(send, send.request.buffer, receive.request.buffer.first(send.request.buffer.size()));
      finish(receive.by, receive.request.token, send.request.buffer.size());
      unmatched.erase(other);
      return;
    }
    unmatched.push_back(posted);
  }

  void transfer(const Posted& posted, Bytes from, Bytes to) {
    std::memcpy(to.data(), from.data(), from.size());
    on_transfer(posted.by, posted.request, to);
    finish(posted.by, posted.request.token, from.size());
  }

  void finish(int rank, Token token, std::size_t size_bytes) {
    ready_.push_back([=, this] { processes_[rank].rank->complete(token, size_bytes, {}); });
  }

  Random random_;
  std::deque<Process> processes_;
  std::vector<std::function<void()>> ready_;
  std::size_t unexpected_messages_ = 0;
};

}  // namespace sennit::night
