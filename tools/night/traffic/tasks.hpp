#pragma once

#include <array>

#include "night/plan/mix.hpp"
#include "night/plan/shuffle.hpp"
#include "night/traffic/activity.hpp"
#include "night/traffic/tickets.hpp"

namespace sennit::night {

/// The one-sided work. A ticket from the group's counter names a task; its model tile is read from the rank that holds
/// it, and the resulting partial image is written to the rank that stacks it, which checks it after the all-reduce.
/// Tiles and images change with each step, so the window holds two sets that take turns.
class Tasks : public Activity {
 public:
  explicit Tasks(RankContext& context);

  void publish(std::uint32_t step) override;
  void exchange() override;
  void complete(std::size_t index, std::size_t size_bytes) override;
  void settle() override;
  /// Takes it that tickets go out in rank order; in a run, who gets which is a race.
  void for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const override;

 private:
  enum Stage { kTicket, kTile, kImage, kStages };

  /// A step has `kTasks` layers of as many tasks as ranks. In each layer, every rank holds one tile and one image.
  struct Task {
    int layer = 0;
    int position = 0;
  };

  void read_tile(std::size_t lane);
  void write_image(std::size_t lane);
  Shuffle owners(Draw what, std::uint32_t step, int layer) const { return {ranks(), context_.prng(what, step, layer)}; }
  static std::size_t window_slot(std::uint32_t step, int layer) { return step % 2 * Mix::kTasks + layer; }

  Mix mix_;
  int leader_;
  Tickets tickets_;
  Slots held_tiles_, held_images_;
  Slots fetched_tickets_, fetched_tiles_, made_images_;
  std::array<Task, Mix::kTasks> lanes_;  ///< A rank works on its tasks side by side.
};

}  // namespace sennit::night
