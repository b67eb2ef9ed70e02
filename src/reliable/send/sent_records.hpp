#pragma once

#include "reliable/send/lane_output.hpp"

namespace sennit::reliable {

/// The records that an endpoint has in flight, to all peers together. It lends them to the sessions' streams within
/// its caps, and gives each payload back to the client once no stream or lane needs it.
class SentRecords {
 public:
  SentRecords(TransportClient& client, LaneOutput& lanes) : client_(client), lanes_(lanes) {}
  ~SentRecords() { lanes_.withdraw_all(); }

  /// Whether the stream may take another record. Past the endpoint's cap, each stream still gets a few.
  bool has_room_in(const SendStream& stream) const {
    return stream.record_count() < (pool_.lent() < kMostRecords ? kMostRecordsOfStream : kFewRecords) &&
           room_for_copy(stream) != 0;
  }
  /// Asks the client for a record and appends it to the stream. Returns null if the client has none.
  SentRecord* pull(SendStream& stream, TransportClient& client, PeerIndex peer, std::size_t payload_room) {
    // Whether a payload must be copied is known only once it has been pulled.
    SentRecord* record = stream.pull(client, peer, std::min(payload_room, room_for_copy(stream)), pool_);
    if (record == nullptr || !record->changing) return record;
    copied_bytes_ += record->payload.size();
    record->snapshot = snapshots_.allocate(record->payload.size());
    return record;
  }

  /// Takes back the stream's records that end by this offset.
  void acknowledge(SendStream& stream, wire::Offset offset) {
    stream.acknowledge(offset, pool_, [&](SentRecord& record) {
      if (record.on_lanes) lanes_.withdraw(&record);
      if (record.changing) copied_bytes_ -= record.payload.size();
      if (record.loan != 0) client_.released(record.loan);
      Snapshot snapshot = std::move(record.snapshot);
      if (snapshot && record.changing) snapshots_.give_back(std::move(snapshot), record.payload.size());
    });
  }

  LaneOutput& lanes() { return lanes_; }

 private:
  static constexpr std::size_t kMostRecordsOfStream = 2048;
  static constexpr std::size_t kMostRecords = 8192;
  static constexpr std::size_t kFewRecords = 4;
  static constexpr std::size_t kMostCopiedBytes = 32 << 20;
  /// `Snapshots` gives a copy of over half a burst a whole block, of which the cap would count only half.
  static constexpr std::size_t kFewCopiedBytes = 16 << 10;
  static constexpr std::size_t kLeastCopiedBytes = 1 << 10;

  /// The second half of the cap is only for streams that hold no copy, and even past it each of those may fill a
  /// packet. So silent peers stop nobody, and a stream that must wait is woken by its own acknowledgement.
  std::size_t room_for_copy(const SendStream& stream) const {
    if (copied_bytes_ < kMostCopiedBytes / 2) return kMaxRecordPayload;
    if (stream.holds_copies()) return 0;
    return copied_bytes_ < kMostCopiedBytes ? kFewCopiedBytes : kLeastCopiedBytes;
  }

  TransportClient& client_;
  LaneOutput& lanes_;
  Snapshots snapshots_;
  Pool<SentRecord> pool_;
  std::size_t copied_bytes_ = 0;  ///< Those of all payloads in flight that are `changing`.
};

}  // namespace sennit::reliable
