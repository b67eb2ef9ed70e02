#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "night/traffic/rank_context.hpp"

namespace sennit::night {

/// One kind of traffic. In each step a rank prepares all its activities, computes, lets them exchange, waits until
/// nothing of theirs is pending, takes part in the all-reduce, and settles them.
class Activity {
 public:
  using Arrival = std::function<void(int from, std::size_t size_bytes)>;

  Activity(RankContext& context, Channel channel) : context_(context), channel_(channel) {}
  virtual ~Activity() = default;

  Channel channel() const { return channel_; }

  /// Fills what peers will read from the window in that step. It is called a step ahead.
  virtual void publish(std::uint32_t /*step*/) {}
  virtual void prepare() {}
  virtual void exchange() = 0;
  virtual void complete(std::size_t index, std::size_t size_bytes) = 0;
  /// Every rank has finished the step's traffic.
  virtual void settle() {}

  /// The payload that reaches any rank in any step, from the plan alone.
  virtual void for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const = 0;

 protected:
  Token token(std::size_t index) const { return RankContext::token(channel_, index); }
  int rank() const { return context_.place.rank; }
  int ranks() const { return context_.place.ranks; }

  void send(int to, Bytes data, std::size_t index, int tag_detail = 0) {
    context_.post({Request::Kind::send, to, context_.tag(channel_, tag_detail), 0, data, token(index)});
  }
  void receive(int from, Bytes buffer, std::size_t index, int tag_detail = 0) {
    context_.post({Request::Kind::receive, from, context_.tag(channel_, tag_detail), 0, buffer, token(index)});
  }
  void access(Request::Kind kind, int peer, std::size_t offset, Bytes buffer, std::size_t index) {
    context_.post({kind, peer, 0, offset, buffer, token(index)});
  }

  RankContext& context_;

 private:
  Channel channel_;
};

}  // namespace sennit::night
