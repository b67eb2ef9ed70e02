#include "night/traffic/chain.hpp"

#include "night/contents.hpp"

namespace sennit::night {

Chain::Chain(RankContext& context)
    : Activity(context, Channel::chain),
      tickets_(context, kLinks),
      records_(context.reserve_window(2 * kLinks, kRecordBytes)),
      fetched_(context.reserve_buffers(1, kRecordBytes)) {}

void Chain::publish(std::uint32_t step) {
  for (std::size_t record = 0; record < kLinks; ++record) {
    fill(context_.window(records_, window_slot(step, record)), context_.prng(Draw::record, step, rank(), record));
  }
}

void Chain::exchange() {
  tickets_.issue();
  link_ = 0;
  take_ticket();
}

void Chain::take_ticket() {
  access(Request::Kind::fetch_add, owner(rank(), context_.step(), link_), tickets_.offset(),
         context_.buffer(fetched_, 0).first(sizeof(std::uint64_t)), kTicket);
}

void Chain::complete(std::size_t index, std::size_t) {
  const int peer = owner(rank(), context_.step(), link_);
  const Bytes fetched = context_.buffer(fetched_, 0);
  if (index == kTicket) {
    record_ = tickets_.redeem(peer, fetched);
    return access(Request::Kind::read, peer, records_.offset(window_slot(context_.step(), record_)), fetched, kRecord);
  }
  context_.check(fetched, kRecordBytes, context_.prng(Draw::record, context_.step(), peer, record_));
  if (++link_ < kLinks) take_ticket();
}

void Chain::for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const {
  for (std::size_t link = 0; link < kLinks; ++link) visit(owner(rank, step, link), kRecordBytes);
}

}  // namespace sennit::night
