// The formats of the records that messengers exchange; docs/internals/messaging.md has them in prose.
//
// A header is one byte, `RecordKind` and flags, and then that kind's fields. Any bytes after the fields are the
// record's payload, carried inline.
#pragma once

#include <cstdint>

#include "base/byte_order.hpp"
#include "sennit/atomic.hpp"
#include "sennit/operation.hpp"
#include "transport/transport.hpp"

namespace sennit::messaging {

/// The largest payload that is carried inside the record's header. Such a message still fits one cache line with its
/// framing.
inline constexpr std::size_t kInlineBytes = 40;
/// The most payload in one record, and so the most by which one transfer delays another. See also
/// `OutRecord::stretch`.
inline constexpr std::size_t kChunkBytes = 256 << 10;
/// The bytes that one record's header is counted as, in a backlog.
inline constexpr std::size_t kTypicalHeader = 24;

/// How many reads, writes and atomics may await their answers from one peer. See `window_cost`.
inline constexpr std::uint32_t kRmaWindow = 1024;
/// How much of `kRmaWindow` an operation uses. A long result counts for more, because the target has to keep it.
constexpr std::uint32_t window_cost(std::size_t fetched_bytes) { return 1 + fetched_bytes / 64; }

/// The most match requests in one round, and the most messages in one `ResendHeaders`.
inline constexpr std::uint32_t kMatchRequestsInRound = 64;
inline constexpr std::uint32_t kMostHeadersResent = 1024;

enum class RecordKind : std::uint8_t {
  control_messages,  ///< Any number of control messages, each a `ControlMessageKind` and its fields.
  message,  ///< A whole message. The header has `MessageFields` and perhaps immediate data; the payload is the message.
  message_head,     ///< The start of a longer message. The header is as for `message`, followed by `HeadFields`.
  eager,            ///< The next bytes of the eager part of the message that began last.
  rendezvous_data,  ///< The next bytes of a matched message. The header has the delivery's id from the `ClearToSend`.
  no_candidate,     ///< The answer to a match request that no held message matches.
  read,             ///< A request to read. The header has `RmaFields` and a 64-bit size.
  /// A write. The header has `RmaFields`, a 64-bit size and perhaps immediate data; the payload is the first bytes.
  write,
  /// An atomic. The header has `RmaFields` and `AtomicFields`; the payload begins the operands and then the compare
  /// values.
  atomic,
  rma_more,  ///< The next bytes of the write or atomic that began last.
  reply,     ///< The next bytes that a read or a fetching atomic asked for. The header has the id of that request.
  // As `message` and `message_head`, but no completion will tell the sender's program of the delivery. See `Closing`.
  quiet_message,
  quiet_message_head,
  // The same, and the sender is not even waiting for the delivery ACK, which may be deferred.
  unawaited_message,
  unawaited_message_head,
};

inline constexpr std::uint8_t kKindMask = 0x0f;
/// Flag of a message or write: 64 bits of immediate data follow its fields.
inline constexpr std::uint8_t kHasData = 0x10;
/// Flag of a message: it has no tag, and matches only untagged receives.
inline constexpr std::uint8_t kUntagged = 0x20;
/// Flag of a message: it is a held one, offered in answer to a match request or to `ResendHeaders`. Its 64-bit ordinal
/// follows the other fields: see `HeldPlaces`.
inline constexpr std::uint8_t kCandidate = 0x40;
/// Flag of a message: its sender has been advised to leave eager parts out. A quiet message may still have one.
inline constexpr std::uint8_t kHeaderOnly = 0x80;
/// Flag of an `eager`, `rendezvous_data`, `write` or `rma_more` record without payload: the rest will never come. See
/// `Disowning`.
inline constexpr std::uint8_t kWithdrawn = 0x20;
/// Flag of a read or write: it has no payload, and the next RMA record is an `rma_more` with this flag, whose header
/// has the `StridesFields` of the remote bytes.
inline constexpr std::uint8_t kStrided = 0x40;
/// Flag of a write: `AccumulateFields` follow its other fields.
inline constexpr std::uint8_t kAccumulates = 0x80;

// The flags of a pushed message are `kHasData`, `kUntagged`, and the `RecordKind` that it would have as a record.
static_assert((kKindMask | kHasData | kUntagged) <= PushedMessage::kFlagBits);

enum class ControlMessageKind : std::uint8_t {
  done,
  failed,
  fetched,
  clear_to_send,
  advice,
  hold,
  kept,
  round,
  match_request,
  request_headers,
  release,
  flush,
  closing,
  adopted,
  skip_eager
};

#pragma pack(push, 1)

struct MessageFields {
  std::uint32_t id;
  Tag tag;
};

struct HeadFields {
  std::uint64_t size;
  /// The bytes of the message that come without a clear-to-send, including this record's payload.
  std::uint32_t eager;
};

struct RmaFields {
  std::uint32_t id;
  RegionKey key;
  std::uint64_t offset;
  /// The error with which to refuse it if the region's key was chosen, since every incarnation may choose the same. It
  /// is `ok` if the initiator's program has named the incarnation with which it has this session.
  Errc if_key_is_chosen = Errc::ok;
};

struct AtomicFields {
  AtomicOp op;
  AtomicType type;
  std::uint8_t fetch;
  std::uint16_t count;
};

struct AccumulateFields {
  /// The place of a `uint64_t` at the target.
  struct Word {
    RegionKey key;
    std::uint64_t offset;
  };

  AtomicOp op;
  AtomicType type : 7;
  std::uint8_t has_tally : 1;
  Word tally;
  Word digest_at;
  std::uint64_t digest;  ///< That of the values, or 0 if they may differ from those that began the tally.
};

/// Begins the strides. A `Dimension` for each of their levels follows, innermost first.
struct StridesFields {
  std::uint64_t run_bytes;
  std::uint8_t levels;
};

/// Tells the initiator of request `id` that its message is in the receive's buffer, or that its RMA operation has taken
/// effect.
struct Done {
  static constexpr ControlMessageKind kKind = ControlMessageKind::done;
  std::uint32_t id;
};

struct Failed {
  static constexpr ControlMessageKind kKind = ControlMessageKind::failed;
  std::uint32_t id;
  Errc code;
  Outcome outcome;
};

/// Tells the initiator that its atomic has taken effect. The result follows: `size` bytes, at most `kInlineBytes`.
struct Fetched {
  static constexpr ControlMessageKind kKind = ControlMessageKind::fetched;
  std::uint32_t id;
  std::uint8_t size;
};

/// Tells a sender that its message is matched, and to send the bytes from `from` to `until`. `from` is 0, or the end of
/// the eager part.
struct ClearToSend {
  static constexpr ControlMessageKind kKind = ControlMessageKind::clear_to_send;
  std::uint32_t id;
  std::uint32_t delivery;
  std::uint32_t from;
  std::uint64_t until;
};

/// Tells a sender whether to leave out eager parts from now on, because the receiver is dropping them.
struct EagerAdvice {
  static constexpr ControlMessageKind kKind = ControlMessageKind::advice;
  std::uint8_t header_only;
};

/// Tells a sender that the receiver has forgotten message `id`, and will forget each later one to which it does not
/// respond.
struct HoldMessages {
  static constexpr ControlMessageKind kKind = ControlMessageKind::hold;
  std::uint32_t id;
};

/// Tells a sender that the receiver now keeps the header of held message `id`, which is therefore no longer held.
struct Kept {
  static constexpr ControlMessageKind kKind = ControlMessageKind::kept;
  std::uint32_t id;
};

/// Begins a round of so many match requests. Candidates that were proposed before and not accepted may be proposed
/// again.
struct MatchRound {
  static constexpr ControlMessageKind kKind = ControlMessageKind::round;
  std::uint8_t match_requests;
};

/// Asks a sender to propose its earliest held message that matches, and that no earlier request of this round took.
struct MatchRequest {
  static constexpr ControlMessageKind kKind = ControlMessageKind::match_request;
  Tag tag;
  Tag ignore;
  std::uint8_t untagged;
  std::uint8_t look;  ///< Not 0 for a plain peek, which leaves its candidate available to later match requests.
};

/// Asks a sender to send the headers of its earliest `count` held messages again.
struct ResendHeaders {
  static constexpr ControlMessageKind kKind = ControlMessageKind::request_headers;
  std::uint16_t count;
};

/// Tells a sender that the receiver knows of every held message, so it carries on as before `HoldMessages`.
struct Release {
  static constexpr ControlMessageKind kKind = ControlMessageKind::release;
  std::uint8_t unused = 0;
};

/// Tells a receiver that the sender now waits for the delivery ACKs of all messages that it has sent before this.
struct Flush {
  static constexpr ControlMessageKind kKind = ControlMessageKind::flush;
  std::uint8_t unused = 0;
};

/// Tells a receiver that the sender has begun to close, and asks it to adopt each quiet message that it has whole, now
/// or later.
struct Closing {
  static constexpr ControlMessageKind kKind = ControlMessageKind::closing;
  std::uint8_t unused = 0;
};

/// Tells a closing sender that message `id` will wait for its receive however the session ends. If it is matched before
/// that, its delivery ACK still follows.
struct Adopted {
  static constexpr ControlMessageKind kKind = ControlMessageKind::adopted;
  std::uint32_t id;
};

/// Tells a sender that the receiver is dropping the eager part of message `id`, so that the rest need not come.
struct SkipEager {
  static constexpr ControlMessageKind kKind = ControlMessageKind::skip_eager;
  std::uint32_t id;
};

#pragma pack(pop)

static_assert(1 + sizeof(RmaFields) + 2 * sizeof(std::uint64_t) + sizeof(AccumulateFields) <= kMaxRecordHeader);
static_assert(1 + sizeof(StridesFields) + Limits::dimensions * sizeof(Dimension) <= kMaxRecordHeader);

constexpr bool draws_response(RecordKind kind) {
  using enum RecordKind;
  return kind == message || kind == message_head || kind == quiet_message || kind == quiet_message_head ||
         (kind >= read && kind <= rma_more);
}

inline void begin_header(OutRecord& record, RecordKind kind, std::uint8_t flags = 0) {
  record.header[0] = static_cast<std::byte>(static_cast<std::uint8_t>(kind) | flags);
  record.header_size = 1;
  record.payload = {};
  record.loan = 0;
  record.changing = false;
  record.draws_response = draws_response(kind);
}

template <class Fields>
void append(OutRecord& record, Fields fields) {
  store(record.header + record.header_size, fields);
  record.header_size += sizeof fields;
}

/// Reads a header that may be too short. Then it yields zeroes, and `ok` turns false.
class HeaderReader {
 public:
  explicit HeaderReader(ConstBytes header) : rest_(header) {}

  template <class Fields>
  Fields take() {
    const ConstBytes bytes = take_bytes(sizeof(Fields));
    return bytes.empty() ? Fields{} : load<Fields>(bytes.data());
  }

  ConstBytes take_bytes(std::size_t size) {
    if (size > rest_.size()) [[unlikely]] {
      ok_ = false;
      return rest_ = {};
    }
    const ConstBytes bytes = rest_.first(size);
    rest_ = rest_.subspan(size);
    return bytes;
  }

  ConstBytes rest() const { return rest_; }
  bool ok() const { return ok_; }

 private:
  ConstBytes rest_;
  bool ok_ = true;
};

/// Whose payload the transport has borrowed. A loan has this in its upper half, and the lender's id in its lower.
enum class Lender : std::uint32_t { request = 1, reply };

constexpr std::uint64_t make_loan(Lender lender, std::uint32_t id) {
  return std::uint64_t{static_cast<std::uint32_t>(lender)} << 32 | id;
}
constexpr Lender lender_of(std::uint64_t loan) { return static_cast<Lender>(loan >> 32); }

}  // namespace sennit::messaging
