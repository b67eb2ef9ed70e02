#include "job/bootstrap/bootstrap_server.hpp"

#include "base/library_thread.hpp"
#include "job/bootstrap/join_wait.hpp"

namespace sennit::bootstrap {
namespace {

constexpr int kPostedReceives = 32;
constexpr Duration kLastWordsTimeout = std::chrono::seconds(2);

}  // namespace

BootstrapServer::BootstrapServer(Fabric& fabric, const Address& address, std::uint32_t job_size)
    : domain_(fabric),
      mailbox_(domain_, address),
      registry_(job_size),
      log_(fabric.settings()),
      thread_(start_library_thread("sennit-root", [this] { serve(); })) {}

BootstrapServer::~BootstrapServer() {
  stopping_ = true;
  mailbox_.interrupt();
}

void BootstrapServer::serve() {
  for (int i = 0; i < kPostedReceives; ++i) mailbox_.expect(std::nullopt, kRequestTag, Request::kMaxBytes);
  for (Reminder reminder; !stopping_;) {
    if (const auto seconds = registry_.waiting() ? reminder.take() : std::nullopt) {
      log_.write(LogLevel::warn, "joining the job: waited {} s so far for {}", *seconds, registry_.missing_ranks());
    }
    const auto transfer = mailbox_.next(registry_.waiting() ? reminder.due() : kNever);
    if (!registry_.waiting()) reminder = {};
    if (delivery_ && !delivery_->under_way()) delivery_.reset();
    if (delivery_ && transfer) delivery_->take(*transfer);
    if (!transfer || !transfer->received(kRequestTag)) continue;
    mailbox_.expect(std::nullopt, kRequestTag, Request::kMaxBytes);
    if (const auto request = decode_request(*transfer->message)) send(registry_.handle(*request));
  }
  send(registry_.abandon());
  mailbox_.finish_sending(now() + kLastWordsTimeout);
}

void BootstrapServer::send(const std::vector<Registry::Reply>& replies) {
  for (const Registry::Reply& reply : replies) {
    auto message = std::make_shared<Message>(encode(reply.answer));
    if (const auto* table = std::get_if<AddressTable>(&reply.answer); table != nullptr && table->pass_on) {
      delivery_.emplace(mailbox_, table->rank_addresses, std::move(message)).serve(0);
    } else {
      mailbox_.send(reply.to, kAnswerTag, std::move(message));
    }
  }
}

}  // namespace sennit::bootstrap
