#include <array>

#include "bindings/c/handles.hpp"

namespace sennit::c {
namespace {

// The enumerations are converted by casts.
static_assert(SENNIT_NO_ROUTE == int(Errc::no_route) && SENNIT_OVERTAKEN == int(Errc::overtaken));
static_assert(SENNIT_MAY_HAVE_HAPPENED == int(Outcome::may_have_happened));
static_assert(SENNIT_READ == int(Operation::read) && SENNIT_WATCH == int(Operation::watch));
static_assert(SENNIT_F64 == int(AtomicType::f64) && SENNIT_MASKED_SWAP == int(AtomicOp::masked_swap));
static_assert(SENNIT_READABLE == int(Rights::read) && SENNIT_WRITABLE == int(Rights::write));
static_assert(SENNIT_DROP == int(PeekAction::discard) && SENNIT_EVENT_CLOSED == int(PeerEvent::Kind::closed));
static_assert(Peer(SENNIT_ANY_PEER) == kAnyPeer && Peer(SENNIT_UNLISTED_PEER) == kUnlistedPeer);

/// The text of the thread's last error. It needs no memory, and has no destructor, which would precede exit handlers.
thread_local std::array<char, 2048> last_error{};
thread_local int last_failed_rank = -1;

}  // namespace

int fail(Errc code, std::string_view text, std::optional<int> failed_rank) {
  last_failed_rank = failed_rank.value_or(-1);
  last_error[text.copy(last_error.data(), last_error.size() - 1)] = 0;
  return static_cast<int>(code);
}

int fail(Status status) try {
  return fail(status.code(), status.describe(), status.failed_rank());
} catch (const std::bad_alloc&) {
  return fail(status.code(), explain(status.code()), status.failed_rank());
}

}  // namespace sennit::c

const char* sennit_last_error() { return sennit::c::last_error.data(); }

int sennit_last_failed_rank() { return sennit::c::last_failed_rank; }

int sennit_is_peer_failure(int error) { return is_peer_failure(static_cast<sennit::Errc>(error)) ? 1 : 0; }

const char* sennit_error_name(int error) { return name(static_cast<sennit::Errc>(error)).data(); }
