#include "providers/shm/attention.hpp"

namespace sennit::shm {

bool Attention::cool(AttendedLink& link) {
  link.want_room(link.writer().stalled());
  link.set_polling(false);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  link.hot_ = has_work(link);
  link.set_polling(link.hot_);
  return !link.hot_;
}

void Attention::confirm_announcements() {
  if (unconfirmed_.empty()) return;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  for (AttendedLink* link : unconfirmed_) {
    link->unconfirmed_ = false;
    if (!link->peer_attentive()) link->signal_if_owed();
  }
  unconfirmed_.clear();
}

bool Attention::prepare_to_sleep(Doorbell& doorbell) {
  confirm_announcements();
  for (AttendedLink* link : hot_) link->want_room(link->writer().stalled());
  doorbell.announce_sleep();
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return !doorbell.any_flag() && std::ranges::none_of(hot_, [](AttendedLink* link) { return has_work(*link); });
}

}  // namespace sennit::shm
