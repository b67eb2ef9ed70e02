#include "link/own_port.hpp"

namespace sennit::link {
namespace {

// In a job of two machines, one choice in 65,536 finds nobody on the other.
constexpr std::uint64_t kDraws = 16;

}  // namespace

void OwnPort::on_echo(const Address& peer, Time then) {
  if (!is_outside(peer)) return;
  has_new_echo_ |= then > echoed_at_;
  echoed_at_ = std::max(echoed_at_, then);
  if (then > blocked_since_) blocked_since_ = kNever, overtaken_at_ = {};
  if (ping_ && then + kStampTick > ping_->since) ping_.reset();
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
  for (std::uint64_t draws = 0; draws < kDraws; ++draws) {
    const std::optional<Address> drawn = directory_->at(random.below(directory_->count()));
    if (drawn && drawn->ip != own_.ip) return drawn;
  }
  return std::nullopt;
}

void OwnPort::on_ping(const Address& to, Time now) {
  if (!ping_ || ping_->to != to) ping_ = {to, now};
}

// The longest harmless outage may follow, so a block is not dated back by more than leaves time for that.
// A process that reads late waits instead, at most until there is just time left to tell its peers.
void OwnPort::judge(Time alive_at, Duration read_lag, Time now) {
  const Time earliest = now - 4 * interval_ - std::min(read_lag, 8 * interval_);
  if (ping_ && alive_at > ping_->since) overtaken_at_ = std::max(overtaken_at_, alive_at);
  if (overtaken_at_ <= echoed_at_ || now - overtaken_at_ > 7 * interval_) {
    blocked_since_ = kNever;
  } else if (blocked_since_ == kNever && (read_lag == Duration::zero() || echo_read_at_ <= earliest)) {
    blocked_since_ = std::max(echoed_at_, earliest);
  }
}

}  // namespace sennit::link
