#include "job/bootstrap/bootstrap_server.hpp"

#include "base/library_thread.hpp"

namespace sennit::bootstrap {
namespace {

constexpr int kPostedReceives = 32;
constexpr std::size_t kSpareMisses = 4096;
constexpr Duration kPauseAfterFailure = std::chrono::milliseconds(100);
constexpr Duration kLastWordsTimeout = std::chrono::seconds(2);

}  // namespace

BootstrapServer::BootstrapServer(Fabric& fabric, const Address& address, std::uint32_t job_size, JobName name)
    : domain_(fabric),
      mailbox_(std::in_place, domain_, address),
      registry_(job_size, name),
      misses_left_(kSpareMisses + 2 * std::size_t{job_size}),
      log_(fabric.settings()),
      thread_(start_library_thread("sennit-root", [this] { serve(); })) {}

BootstrapServer::~BootstrapServer() {
  stopping_ = true;
  const std::scoped_lock lock(reopening_);
  if (mailbox_) mailbox_->interrupt();
}

void BootstrapServer::serve() try {
  while (!stopping_) {
    try {
      take_turn();
    } catch (const std::exception&) {
      std::this_thread::sleep_for(kPauseAfterFailure);  // Memory has run out. Whoever got no answer asks again.
    }
  }
  if (!mailbox_) return;
  send(registry_.abandon());
  mailbox_->finish_sending(now() + kLastWordsTimeout);
} catch (const std::exception&) {
  return;  // Those who wait will find the server gone.
}

// An endpoint that has run out of memory closes.
void BootstrapServer::reopen() {
  const std::scoped_lock lock(reopening_);
  receives_ = 0;
  mailbox_.emplace(domain_, address_);
}

void BootstrapServer::take_turn() {
  if (!mailbox_ || !mailbox_->endpoint().is_open()) return reopen();
  for (; receives_ < kPostedReceives && !mailbox_->owes_too_much(); ++receives_)
    mailbox_->expect(std::nullopt, kRequestTag, Request::kMaxBytes);
  if (const auto seconds = registry_.waiting() ? reminder_.take() : std::nullopt) {
    log_.write(LogLevel::warn, "joining the job: waited {} s so far for {}", *seconds, registry_.missing_ranks());
  }
  const auto transfer = mailbox_->next(registry_.waiting() ? reminder_.due() : kNever);
  if (!registry_.waiting()) reminder_ = {};
  if (transfer && transfer->is_answer && !transfer->status.ok() && misses_left_ != 0) --misses_left_;
  if (!transfer || !transfer->received(kRequestTag)) return;
  --receives_;
  if (transfer->status == Errc::out_of_resources) std::this_thread::sleep_for(kPauseAfterFailure);
  if (const JobId owner = new_owner_.exchange(0)) registry_.belong_to(owner);
  const std::optional<Request> request = decode_request(*transfer->message);
  if (!request) return;
  std::vector<Registry::Reply> replies = registry_.handle(*request, now());
  if (misses_left_ == 0)
    std::erase_if(replies, [&](const Registry::Reply& reply) { return reply.to != transfer->sender; });
  send(replies);
  started_ = registry_.started();
}

void BootstrapServer::send(const std::vector<Registry::Reply>& replies) {
  for (const Registry::Reply& reply : replies) mailbox_->answer(reply.to, reply.answer);
}

}  // namespace sennit::bootstrap
