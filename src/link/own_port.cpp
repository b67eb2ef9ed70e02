#include "link/own_port.hpp"

#include "base/interface.hpp"

namespace sennit::link {
namespace {

// In a job of two machines, one choice in 65,536 finds nobody on the other.
constexpr std::uint64_t kDraws = 16;
// So many reach back further than the timeout.
constexpr std::size_t kPingsKept = 128;

}  // namespace

bool OwnPort::is_remote(const Address& peer) const {
  return peer.ip != own_.ip && is_loopback(peer) == is_loopback(own_);
}

void OwnPort::on_echo(const Address& peer, Time then) {
  if (!is_outside(peer)) return;
  echoed_at_ = std::max(echoed_at_, then);
  if (then > blocked_since_) blocked_since_ = kNever;
  if (ping_ && then + kStampTick > ping_->since) ping_.reset();
  std::erase_if(unanswered_, [&](const Departure& ping) { return then + kStampTick > ping.stamped; });
}

std::optional<Address> OwnPort::partner(Time now) {
  if (directory_ == nullptr || directory_->count() == 0) return std::nullopt;
  if (partner_number_ && ping_ && ping_->to == partner_) {
    const RemoteMachine& machine = state_.machine_at(ping_->to, now);
    const Time heard = machine.ponged_port == ping_->to.port ? machine.ponged_at.get() : Time{};
    std::uint32_t number = *partner_number_;
    if (now - std::max(heard, ping_->since) > 2 * interval_)
      state_.partners_tried.compare_exchange_strong(number, number + 1);
  }
  if (const std::uint32_t number = state_.partners_tried;
      number != partner_number_ || directory_->count() != directory_count_) {
    directory_count_ = directory_->count();
    partner_number_ = number;
    Random random(state_.identity + number);
    partner_ = draw(random);
  }
  // The few servers that many clients know would be the partners of them all.
  return partner_ && state_.machine_at(*partner_, now).machines <= directory_->count() ? partner_ : std::nullopt;
}

std::optional<Address> OwnPort::draw(Random& random) const {
  if (directory_ == nullptr || directory_->count() == 0) return std::nullopt;
  for (std::uint64_t draws = 0; draws < kDraws; ++draws) {
    const std::optional<Address> drawn = directory_->at(random.below(directory_->count()));
    if (drawn && drawn->ip != own_.ip) return drawn;
  }
  return std::nullopt;
}

void OwnPort::on_ping(const Address& to, Time now) {
  if (unanswered_.size() < kPingsKept) unanswered_.push_back({now});
  if (!ping_ || ping_->to != to) ping_ = {to, now};
}

// The longest harmless outage may follow, so a block is not dated back by more than leaves time for that.
// Where one process reads late, others do too, so it gives their pongs as much more time as it takes itself.
void OwnPort::judge(Time read_until, Time now) {
  if (unanswered_.empty()) return;
  unanswered_.back().gone_by = std::min(unanswered_.back().gone_by, now);
  const Departure& oldest = unanswered_.front();
  const Time due = std::max(oldest.stamped + interval_ / 2, oldest.gone_by - interval_ / 2) + (now - read_until);
  const SharedTime& answered = ping_ && is_remote(ping_->to) ? state_.echoed_remotely_at : state_.echoed_at;
  if (read_until <= due || answered.get() <= oldest.stamped) {
    blocked_since_ = kNever;
  } else if (blocked_since_ == kNever) {
    blocked_since_ = std::max(echoed_at_, read_until - (now - read_until) - 4 * interval_);
  }
}

}  // namespace sennit::link
