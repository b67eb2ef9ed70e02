#include "providers/shm/poll_set.hpp"

namespace sennit::shm {

void PollSet::add(PolledSession& session, Doorbell& doorbell) {
  const auto place = static_cast<std::size_t>(std::ranges::find(by_flag_, nullptr) - by_flag_.begin());
  for (std::vector<PolledSession*>* list : {&active_, &unconfirmed_, &by_flag_})
    list->reserve(std::bit_ceil(place + 1));
  by_flag_.resize(std::max(by_flag_.size(), place + 1));
  by_flag_[place] = &session;
  doorbell.use_flags(by_flag_.size());
  session.set_flag(place % DoorbellFlags::kFlags);
}

void PollSet::forget(PolledSession& session) {
  if (session.active_) std::erase(active_, &session);
  if (session.unconfirmed_) std::erase(unconfirmed_, &session);
  std::ranges::replace(by_flag_, &session, nullptr);
}

void PollSet::activate_flagged(Doorbell& doorbell) {
  doorbell.take_flags([this](std::uint32_t flag) {
    for (std::size_t place = flag; place < by_flag_.size(); place += DoorbellFlags::kFlags) {
      if (by_flag_[place] != nullptr) activate(*by_flag_[place]);
    }
  });
}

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
