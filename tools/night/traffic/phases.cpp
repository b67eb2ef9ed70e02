#include "night/traffic/phases.hpp"

#include "night/contents.hpp"

namespace sennit::night {

Phases::Phases(RankContext& context)
    : Activity(context, Channel::phases),
      plan_(context.options, ranks()),
      buffers_(context.reserve_buffers(PhasePlan::kSlots, plan_.largest_bytes())) {}

void Phases::exchange() {
  script_ = plan_.script(rank(), context_.step());
  next_ = 0;
  follow_script();
}

void Phases::follow_script() {
  for (; next_ < script_.size() && !computing_; ++next_) {
    const Action& action = script_[next_];
    switch (action.kind) {
      case Action::Kind::send:
        fill(buffer_of(next_).first(action.size_bytes), action.key);
        send(action.peer, buffer_of(next_).first(action.size_bytes), next_, action.tag);
        ++transfers_pending_;
        break;
      case Action::Kind::receive:
        receive(action.peer, buffer_of(next_), next_, action.tag);
        ++transfers_pending_;
        break;
      case Action::Kind::compute:
        context_.compute(action.duration, token(next_));
        computing_ = true;
        break;
      case Action::Kind::wait:
        if (transfers_pending_ > 0) return;
    }
  }
}

void Phases::complete(std::size_t index, std::size_t size_bytes) {
  const Action& action = script_[index];
  if (action.kind == Action::Kind::compute) {
    computing_ = false;
  } else {
    --transfers_pending_;
  }
  if (action.kind == Action::Kind::receive) {
    context_.check(buffer_of(index).first(size_bytes), action.size_bytes, action.key);
  }
  follow_script();
}

void Phases::for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const {
  for (const Action& action : plan_.script(rank, step)) {
    if (action.kind == Action::Kind::receive) visit(action.peer, action.size_bytes);
  }
}

}  // namespace sennit::night
