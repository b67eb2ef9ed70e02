#pragma once

#include "night/plan/shuffle.hpp"
#include "night/traffic/activity.hpp"
#include "night/traffic/tickets.hpp"

namespace sennit::night {

/// Not part of the night: a check that a gain is general. Each rank follows a chain of 16 links, one operation at a
/// time: it takes a ticket from a random rank, and reads the record that the ticket names.
class Chain : public Activity {
 public:
  explicit Chain(RankContext& context);

  void publish(std::uint32_t step) override;
  void exchange() override;
  void complete(std::size_t index, std::size_t size_bytes) override;
  void for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const override;

 private:
  static constexpr std::size_t kLinks = 16;
  static constexpr std::size_t kRecordBytes = 1024;
  enum Stage { kTicket, kRecord };

  void take_ticket();
  int owner(int rank, std::uint32_t step, std::size_t link) const {
    return Shuffle(ranks(), context_.prng(Draw::link_owners, step, link)).at(rank);
  }
  static std::size_t window_slot(std::uint32_t step, std::size_t record) { return step % 2 * kLinks + record; }

  Tickets tickets_;
  Slots records_, fetched_;
  std::size_t link_ = 0, record_ = 0;
};

}  // namespace sennit::night
