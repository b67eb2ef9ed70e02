#include "night/traffic/chain.hpp"

#include "night/contents.hpp"

namespace sennit::night {

Chain::Chain(Desk& desk)
    : Activity(desk, Channel::chain),
      tickets_(desk, kLinks),
      records_(desk.reserve_window(2 * kLinks, kRecordBytes)),
      fetched_(desk.reserve_buffers(1, kRecordBytes)) {}

void Chain::publish(std::uint32_t step) {
  for (std::size_t record = 0; record < kLinks; ++record) {
    fill(desk_.window(records_, window_slot(step, record)), desk_.prng(Draw::record, step, rank(), record));
  }
}

void Chain::exchange() {
  tickets_.issue();
  link_ = 0;
  take_ticket();
}

void Chain::take_ticket() {
  access(Request::Kind::fetch_add, owner(rank(), desk_.step(), link_), tickets_.offset(),
         desk_.buffer(fetched_, 0).first(sizeof(std::uint64_t)), kTicket);
}

void Chain::complete(std::size_t index, std::size_t) {
  const int peer = owner(rank(), desk_.step(), link_);
  const Bytes fetched = desk_.buffer(fetched_, 0);
  if (index == kTicket) {
    record_ = tickets_.redeem(peer, fetched);
    return access(Request::Kind::read, peer, records_.offset(window_slot(desk_.step(), record_)), fetched, kRecord);
  }
  desk_.check(fetched, kRecordBytes, desk_.prng(Draw::record, desk_.step(), peer, record_));
  if (++link_ < kLinks) take_ticket();
}

void Chain::for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const {
  for (std::size_t link = 0; link < kLinks; ++link) visit(owner(rank, step, link), kRecordBytes);
}

}  // namespace sennit::night
