// Taking completions, from the queue or from requests.
#include <algorithm>
#include <array>
#include <vector>

#include "bindings/c/handles.hpp"
#include "fabric/objects/access.hpp"

using namespace sennit;
using namespace sennit::c;

sennit_completion sennit::c::to_c(const Completion& completion) {
  if (!completion.status.ok()) guarded([&] { completion.check(); });
  return {.context = completion.context,
          .tag = completion.tag,
          .size = completion.size,
          .message_size = completion.message_size,
          .peer = static_cast<int>(completion.peer),
          .error = static_cast<int>(completion.status.code()),
          .outcome = static_cast<int>(completion.status.outcome()),
          .operation = static_cast<int>(completion.operation),
          .buffer = completion.buffer,
          .data = completion.data,
          .claim = static_cast<std::uint64_t>(completion.claim),
          .flags = (completion.untagged ? unsigned{SENNIT_UNTAGGED} : 0U) |
                   (completion.has_data ? unsigned{SENNIT_HAS_DATA} : 0U) |
                   (completion.buffered ? unsigned{SENNIT_BUFFERED} : 0U) |
                   (completion.buffer_released ? unsigned{SENNIT_BUFFER_RELEASED} : 0U),
          .address = to_c(completion.address)};
}

namespace {

constexpr std::size_t kCompletionsAtOnce = 16;

int hand_out(const Completion& completion, sennit_completion* out) {
  const sennit_completion converted = to_c(completion);
  if (out != nullptr) *out = converted;
  return converted.error;
}

/// C's requests as one list of second handles. The owners keep theirs, since another thread may cancel one meanwhile.
class Borrowed {
 public:
  Borrowed(sennit_request** requests, int count) : list_(std::max(count, 0)) {
    for (int i = 0; i < count; ++i) {
      if (requests[i] != nullptr) fabric::Access::state_to_set(list_[i]) = fabric::Access::state(requests[i]->request);
    }
  }
  ~Borrowed() { std::ranges::for_each(list_, &Request::detach); }

  std::span<Request> list() { return list_; }

 private:
  std::vector<Request> list_;
};

}  // namespace

int sennit_wait(sennit_endpoint* endpoint, sennit_completion* completions, int room, double timeout) {
  if (room <= 0) return 0;
  std::array<Completion, kCompletionsAtOnce> batch;
  const std::span out(batch.data(), std::min<std::size_t>(room, batch.size()));
  std::size_t count = 0;
  if (const int error = guarded([&] { count = endpoint->queue().wait(out, timeout_from_seconds(timeout)); })) {
    batch[count++] = {.status = static_cast<Errc>(error)};
  }
  for (std::size_t i = 0; i < count; ++i) completions[i] = to_c(batch[i]);
  return static_cast<int>(count);
}

int sennit_next(sennit_endpoint* endpoint, sennit_completion* completion, double timeout) {
  std::optional<Completion> next;
  if (const int error = guarded([&] { next = endpoint->queue().next(timeout_from_seconds(timeout)); })) return error;
  return next ? hand_out(*next, completion) : code_of(Errc::timed_out);
}

void sennit_interrupt(sennit_endpoint* endpoint) {
  guarded([&] { endpoint->queue().interrupt(); });
}

int sennit_descriptor(sennit_endpoint* endpoint) {
  return guarded_or(-1, [&] { return endpoint->queue().descriptor(); });
}

int sennit_request_wait(sennit_request** request, sennit_completion* completion, double timeout) {
  const Completion result =
      *request != nullptr ? (*request)->request.wait(timeout_from_seconds(timeout)) : Completion{};
  if (result.status != Errc::timed_out) delete std::exchange(*request, nullptr);
  return hand_out(result, completion);
}

int sennit_request_wait_all(sennit_request** requests, int count, sennit_completion* completions, double timeout) {
  int first_error = guarded([&] { (void)wait_all(Borrowed(requests, count).list(), timeout_from_seconds(timeout)); });
  bool all_ended = true;
  for (int i = count - 1; i >= 0; --i) {  // Backwards, so that the last error's text is that of the first in the list.
    const Completion result = requests[i] != nullptr ? requests[i]->request.wait(Duration::zero()) : Completion{};
    all_ended = all_ended && result.status != Errc::timed_out;
    const int error = hand_out(result, completions != nullptr ? &completions[i] : nullptr);
    if (error != SENNIT_OK) first_error = error;
  }
  if (!all_ended) return first_error == SENNIT_TIMED_OUT ? first_error : code_of(Errc::timed_out);
  for (int i = 0; i < count; ++i) delete std::exchange(requests[i], nullptr);
  return first_error;
}

int sennit_request_wait_any(sennit_request** requests, int count, int* index, sennit_completion* completion,
                            double timeout) {
  *index = -1;
  if (std::count(requests, requests + std::max(count, 0), nullptr) >= count) return SENNIT_OK;
  std::optional<std::size_t> ended;
  const int error = guarded([&] { ended = wait_any(Borrowed(requests, count).list(), timeout_from_seconds(timeout)); });
  if (!ended) return error != SENNIT_OK ? error : code_of(Errc::timed_out);
  *index = static_cast<int>(*ended);
  return sennit_request_wait(&requests[*ended], completion, 0);
}

int sennit_request_cancel(sennit_request* request) { return request != nullptr && request->request.cancel() ? 1 : 0; }
