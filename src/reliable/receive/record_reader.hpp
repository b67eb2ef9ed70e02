// Cuts one peer's stream into records for the client, and copies their payloads to where the client says. It asks once
// for each destination buffer, and not for each packet.
//
// Invariant: the client hears of a record only once its whole header has arrived, and of all its payload before the
// next.
#pragma once

#include <array>

#include "lanes/shared_copies.hpp"
#include "transport/transport.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// Where one peer's stream stands within a record, between packets.
struct RecordPosition {
  std::uint32_t payload_left = 0;
  /// The bytes in `head` so far, if a record's head is split between packets. Otherwise 0.
  std::uint8_t head_size = 0;
  std::array<std::byte, wire::kRecordPrefixBytes + kMaxRecordHeader> head;

  bool between_records() const { return payload_left == 0 && head_size == 0; }
};

/// Lasts for one run of packets. Call `finish` before anything else calls the client.
class RecordReader {
 public:
  /// The reader stops delivering once `close_reason` is set, as it is if the client aborts the session. If
  /// `copies` may be under way, it joins them before the client can act on their bytes, or on any that follow.
  RecordReader(TransportClient& client, PeerIndex peer, RecordPosition& position, const Errc& close_reason,
               lanes::SharedCopies* copies = nullptr)
      : client_(client), peer_(peer), position_(position), close_reason_(close_reason), copies_(copies) {}

  /// Hands the stream's next bytes to the client. Returns false if they are not well-formed records.
  bool read(ConstBytes bytes);
  /// Takes as many of the train's pieces as continue the present landing, and leaves their copy to `lane`. Returns how
  /// many, which may be none.
  std::size_t read_on_lane(lanes::Copy train, std::size_t lane);
  /// The room that is left of the present landing, as far as it is known.
  ConstBytes room_ahead() const {
    return filled_ != 0 && landing_.data != nullptr ? ConstBytes(landing_.data, landing_.size).subspan(filled_)
                                                    : ConstBytes{};
  }
  void finish();
  /// Tells the client that the rest of the current record's payload is filler.
  void lose_payload() {
    join_copies();
    finish();
    client_.payload_lost(peer_);
  }

 private:
  void join_copies() {
    if (copies_ != nullptr) copies_->join();
  }
  void advance(std::size_t size);
  std::size_t read_payload(ConstBytes bytes);
  /// Reads the head of a record, or part of one. Returns how many bytes it consumed, or 0 if the head is malformed.
  std::size_t read_head(ConstBytes bytes);
  std::size_t begin_record(ConstBytes head, ConstBytes following);

  TransportClient& client_;
  PeerIndex peer_;
  RecordPosition& position_;
  const Errc& close_reason_;
  lanes::SharedCopies* copies_;
  Landing landing_;
  std::size_t filled_ = 0;
};

}  // namespace sennit::reliable
