#include "providers/shm/poll_set.hpp"

namespace sennit::shm {

bool PollSet::deactivate(PolledSession& session) {
  session.want_room(session.await_reader());
  session.set_polling(false);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  session.active_ = has_work(session);
  session.set_polling(session.active_);
  return !session.active_;
}

void PollSet::confirm_all() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  for (PolledSession* session : unconfirmed_) {
    session->unconfirmed_ = false;
    if (!session->peer_polling()) session->signal_if_owed();
  }
  unconfirmed_.clear();
}

bool PollSet::prepare_to_sleep(Doorbell& doorbell) {
  confirm_announcements();
  std::erase_if(active_, [](PolledSession* session) {
    session->writer().release_consumed_blocks();
    return deactivate(*session);
  });
  doorbell.announce_sleep();
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return active_.empty() && !doorbell.any_flag();
}

}  // namespace sennit::shm
