#include "bootstrap/rendezvous.hpp"

#include "base/library_thread.hpp"

namespace sennit::bootstrap {
namespace {

constexpr int kPostedReceives = 32;
constexpr Duration kLastWordsPatience = std::chrono::seconds(2);

}  // namespace

Rendezvous::Rendezvous(Fabric& fabric, const Address& address, std::uint32_t job_size)
    : domain_(fabric),
      mailbox_(domain_, address),
      registry_(job_size),
      thread_(start_library_thread("sennit-root", [this] { serve(); })) {}

Rendezvous::~Rendezvous() {
  stopping_ = true;
  mailbox_.interrupt();
}

void Rendezvous::serve() {
  for (int i = 0; i < kPostedReceives; ++i) mailbox_.expect(std::nullopt, kRequestTag, Request::kMaxBytes);
  while (!stopping_) {
    const auto letter = mailbox_.next(Channel::rendezvous, kNever);
    if (!letter || !letter->received(kRequestTag)) continue;
    mailbox_.expect(std::nullopt, kRequestTag, Request::kMaxBytes);
    if (const auto request = decode_request(*letter->message)) send(registry_.handle(*request));
  }
  send(registry_.abandon());
  mailbox_.finish_sending(Channel::rendezvous, now() + kLastWordsPatience);
}

void Rendezvous::send(const std::vector<Registry::Reply>& replies) {
  for (const Registry::Reply& reply : replies) mailbox_.send(reply.to, kAnswerTag, encode(reply.answer));
}

}  // namespace sennit::bootstrap
