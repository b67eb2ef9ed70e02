#include "job/bootstrap/bootstrap_server.hpp"

#include "base/library_thread.hpp"

namespace sennit::bootstrap {
namespace {

constexpr int kPostedReceives = 32;
constexpr std::size_t kSpareMisses = 4096;
constexpr Duration kPauseAfterFailure = std::chrono::milliseconds(100);
constexpr Duration kLastWordsTimeout = std::chrono::seconds(2);
// Nobody wants the answer to that any more, and the root may be gone.
constexpr Duration kLingerWithInquiry = std::chrono::milliseconds(20);

}  // namespace

BootstrapServer::BootstrapServer(Fabric& fabric, const Address& address, std::uint32_t job_size, JobName name,
                                 const std::optional<RootProxy::Options>& proxy)
    : domain_(fabric),
      mailbox_(std::in_place, domain_, address),
      registry_(job_size, name),
      proxy_(proxy ? std::optional(RootProxy(*proxy, address_)) : std::nullopt),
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
  mailbox_->finish_answering(now() + kLastWordsTimeout);
  if (proxy_ && proxy_->is_sending()) mailbox_->endpoint().close(kLingerWithInquiry);
} catch (const std::exception&) {
  return;  // Those who wait will find the server gone.
}

// An endpoint that has run out of memory closes.
void BootstrapServer::reopen() {
  const std::scoped_lock lock(reopening_);
  receives_ = 0;
  awaits_answer_ = false;
  if (proxy_) proxy_->request_ended(false, now());
  mailbox_.emplace(domain_, address_);
}

void BootstrapServer::take_turn() {
  if (!mailbox_ || !mailbox_->endpoint().is_open()) return reopen();
  for (; receives_ < kPostedReceives && !mailbox_->owes_too_much(); ++receives_)
    mailbox_->expect(std::nullopt, kRequestTag, Request::kMaxBytes);
  if (const auto seconds = registry_.waiting() ? reminder_.take() : std::nullopt) {
    log_.write(LogLevel::warn, "joining the job: waited {} s so far for {}", *seconds, registry_.missing_ranks());
  }
  if (proxy_) ask_root();
  const auto transfer =
      mailbox_->next(std::min(registry_.waiting() ? reminder_.due() : kNever, proxy_ ? proxy_->due() : kNever));
  if (!registry_.waiting()) reminder_ = {};
  if (!transfer) return;
  if (transfer->is_answer && !transfer->status.ok() && misses_left_ != 0) --misses_left_;
  if (transfer->received(kRequestTag)) take_request(*transfer);
  if (transfer->sent(kRequestTag)) send(proxy_->request_ended(transfer->status.ok(), now()));
  if (!transfer->received(kAnswerTag)) return;
  awaits_answer_ = false;
  if (transfer->status == Errc::out_of_resources) std::this_thread::sleep_for(kPauseAfterFailure);
  if (const auto answer = decode_answer(*transfer->message)) send(proxy_->take_answer(*answer, now()));
}

void BootstrapServer::ask_root() {
  const std::optional<Request> request = proxy_->next_request(now());
  try {
    if (!awaits_answer_) mailbox_->expect(std::nullopt, kAnswerTag, max_answer_bytes(Request::kMaxMembers));
    awaits_answer_ = true;
    if (request) mailbox_->send(proxy_->root(), kRequestTag, encode(*request));
  } catch (const std::exception&) {
    if (request) proxy_->request_ended(false, now());
    throw;
  }
}

void BootstrapServer::take_request(const TransferResult& transfer) {
  --receives_;
  if (transfer.status == Errc::out_of_resources) std::this_thread::sleep_for(kPauseAfterFailure);
  if (const JobId owner = new_owner_.exchange(0)) registry_.belong_to(owner);
  const std::optional<Request> request = decode_request(*transfer.message);
  if (!request) return;
  std::vector<Registry::Reply> replies = registry_.handle(*request, now());
  if (proxy_ && request->kind == Request::Kind::announce && registry_.has_announcement()) proxy_->forget_askers();
  if (proxy_ && request->kind == Request::Kind::inquire && replies.empty())
    replies = proxy_->take_inquiry(*request, now());
  if (misses_left_ == 0)
    std::erase_if(replies, [&](const Registry::Reply& reply) { return reply.to != transfer.sender; });
  send(replies);
  started_ = registry_.started();
}

void BootstrapServer::send(const std::vector<Registry::Reply>& replies) {
  for (const Registry::Reply& reply : replies) mailbox_->answer(reply.to, reply.answer);
}

}  // namespace sennit::bootstrap
