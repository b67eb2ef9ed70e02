#include "night/traffic/tasks.hpp"

#include <algorithm>

#include "night/contents.hpp"

namespace sennit::night {

Tasks::Tasks(RankContext& context)
    : Activity(context, Channel::tasks),
      mix_(context.options, ranks()),
      leader_(rank() - rank() % Mix::kGroupRanks),
      tickets_(context, std::min(Mix::kGroupRanks, ranks() - leader_) * Mix::kTasks),
      held_tiles_(context.reserve_window(2 * Mix::kTasks, mix_.tile_bytes)),
      held_images_(context.reserve_window(2 * Mix::kTasks, mix_.image_bytes)),
      fetched_tickets_(context.reserve_buffers(Mix::kTasks, sizeof(std::uint64_t))),
      fetched_tiles_(context.reserve_buffers(Mix::kTasks, mix_.tile_bytes)),
      made_images_(context.reserve_buffers(Mix::kTasks, mix_.image_bytes)) {}

void Tasks::publish(std::uint32_t step) {
  for (int layer = 0; layer < Mix::kTasks; ++layer) {
    fill(context_.window(held_tiles_, window_slot(step, layer)), context_.prng(Draw::tile, step, layer, rank()));
  }
}

void Tasks::exchange() {
  if (rank() == leader_) tickets_.issue();
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    access(Request::Kind::fetch_add, leader_, tickets_.offset(), context_.buffer(fetched_tickets_, lane),
           lane * kStages + kTicket);
  }
}

void Tasks::complete(std::size_t index, std::size_t) {
  if (index % kStages == kTicket) read_tile(index / kStages);
  if (index % kStages == kTile) write_image(index / kStages);
}

void Tasks::read_tile(std::size_t lane) {
  const int place = static_cast<int>(tickets_.redeem(leader_, context_.buffer(fetched_tickets_, lane)));
  const Task task = lanes_[lane] = {place % Mix::kTasks, leader_ + place / Mix::kTasks};
  access(Request::Kind::read, owners(Draw::tile_owners, context_.step(), task.layer).at(task.position),
         held_tiles_.offset(window_slot(context_.step(), task.layer)), context_.buffer(fetched_tiles_, lane),
         lane * kStages + kTile);
}

void Tasks::write_image(std::size_t lane) {
  const std::uint32_t step = context_.step();
  const Task task = lanes_[lane];
  const int holder = owners(Draw::tile_owners, step, task.layer).at(task.position);
  context_.check(context_.buffer(fetched_tiles_, lane), mix_.tile_bytes,
                 context_.prng(Draw::tile, step, task.layer, holder));

  const int stacker = owners(Draw::image_owners, step, task.layer).at(task.position);
  const Bytes image = context_.buffer(made_images_, lane);
  fill(image, context_.prng(Draw::image, step, task.layer, stacker));
  access(Request::Kind::write, stacker, held_images_.offset(window_slot(step, task.layer)), image,
         lane * kStages + kImage);
}

void Tasks::settle() {
  for (int layer = 0; layer < Mix::kTasks; ++layer) {
    context_.check(context_.window(held_images_, window_slot(context_.step(), layer)), mix_.image_bytes,
                   context_.prng(Draw::image, context_.step(), layer, rank()));
  }
}

void Tasks::for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const {
  for (int layer = 0; layer < Mix::kTasks; ++layer) {
    visit(owners(Draw::tile_owners, step, layer).at(rank), mix_.tile_bytes);
    visit(owners(Draw::image_owners, step, layer).position_of(rank), mix_.image_bytes);
  }
}

}  // namespace sennit::night
