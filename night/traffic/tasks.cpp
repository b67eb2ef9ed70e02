#include "night/traffic/tasks.hpp"

#include <algorithm>

#include "night/contents.hpp"

namespace sennit::night {

Tasks::Tasks(Desk& desk)
    : Activity(desk, Channel::tasks),
      mix_(desk.options, ranks()),
      leader_(rank() - rank() % Mix::kGroupRanks),
      tickets_(desk, std::min(Mix::kGroupRanks, ranks() - leader_) * Mix::kTasks),
      held_tiles_(desk.reserve_window(2 * Mix::kTasks, mix_.tile_bytes)),
      held_images_(desk.reserve_window(2 * Mix::kTasks, mix_.image_bytes)),
      fetched_tickets_(desk.reserve_buffers(Mix::kTasks, sizeof(std::uint64_t))),
      fetched_tiles_(desk.reserve_buffers(Mix::kTasks, mix_.tile_bytes)),
      made_images_(desk.reserve_buffers(Mix::kTasks, mix_.image_bytes)) {}

void Tasks::publish(std::uint32_t step) {
  for (int layer = 0; layer < Mix::kTasks; ++layer) {
    fill(desk_.window(held_tiles_, window_slot(step, layer)), desk_.prng(Draw::tile, step, layer, rank()));
  }
}

void Tasks::exchange() {
  if (rank() == leader_) tickets_.issue();
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    access(Request::Kind::fetch_add, leader_, tickets_.offset(), desk_.buffer(fetched_tickets_, lane),
           lane * kStages + kTicket);
  }
}

void Tasks::complete(std::size_t index, std::size_t) {
  if (index % kStages == kTicket) read_tile(index / kStages);
  if (index % kStages == kTile) write_image(index / kStages);
}

void Tasks::read_tile(std::size_t lane) {
  const int place = static_cast<int>(tickets_.redeem(leader_, desk_.buffer(fetched_tickets_, lane)));
  const Task task = lanes_[lane] = {place % Mix::kTasks, leader_ + place / Mix::kTasks};
  access(Request::Kind::read, owners(Draw::tile_owners, desk_.step(), task.layer).at(task.position),
         held_tiles_.offset(window_slot(desk_.step(), task.layer)), desk_.buffer(fetched_tiles_, lane),
         lane * kStages + kTile);
}

void Tasks::write_image(std::size_t lane) {
  const std::uint32_t step = desk_.step();
  const Task task = lanes_[lane];
  const int holder = owners(Draw::tile_owners, step, task.layer).at(task.position);
  desk_.check(desk_.buffer(fetched_tiles_, lane), mix_.tile_bytes, desk_.prng(Draw::tile, step, task.layer, holder));

  const int stacker = owners(Draw::image_owners, step, task.layer).at(task.position);
  const Bytes image = desk_.buffer(made_images_, lane);
  fill(image, desk_.prng(Draw::image, step, task.layer, stacker));
  access(Request::Kind::write, stacker, held_images_.offset(window_slot(step, task.layer)), image,
         lane * kStages + kImage);
}

void Tasks::settle() {
  for (int layer = 0; layer < Mix::kTasks; ++layer) {
    desk_.check(desk_.window(held_images_, window_slot(desk_.step(), layer)), mix_.image_bytes,
                desk_.prng(Draw::image, desk_.step(), layer, rank()));
  }
}

void Tasks::for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const {
  for (int layer = 0; layer < Mix::kTasks; ++layer) {
    visit(owners(Draw::tile_owners, step, layer).at(rank), mix_.tile_bytes);
    visit(owners(Draw::image_owners, step, layer).position_of(rank), mix_.image_bytes);
  }
}

}  // namespace sennit::night
