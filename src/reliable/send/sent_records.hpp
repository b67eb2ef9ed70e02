#pragma once

#include "reliable/send/device_buffers.hpp"
#include "reliable/send/lane_output.hpp"

namespace sennit::reliable {

/// The records that an endpoint has in flight, to all peers together. It lends them to the sessions' streams within
/// its caps, and gives each payload back to the client once neither a stream nor the device needs it.
class SentRecords {
 public:
  SentRecords(DatagramProvider& provider, const PacketBuilder& packet_builder, TransportClient& client,
              LaneOutput& lanes, lanes::SharedCopies& copies)
      : lanes_(lanes), device_buffers_(provider, packet_builder, client), snapshots_(copies) {}
  ~SentRecords() { lanes_.withdraw_all(); }

  /// Whether the stream may take another record. Past the endpoint's cap, each stream still gets a few.
  bool has_room_in(const SendStream& stream) const {
    return stream.record_count() < (pool_.lent() < kMostRecords ? kMostRecordsOfStream : kFewRecords);
  }
  /// Asks the client for a record and appends it to the stream. Returns null if the client has none.
  SentRecord* pull(SendStream& stream, TransportClient& client, PeerIndex peer, std::size_t payload_room) {
    return stream.pull(client, peer, payload_room, pool_);
  }
  /// Lets the device read the record's payload in place, if that lies in registered memory and does not change.
  void lend_to_device(SentRecord& record) const {
    if (record.changing) return;
    record.key = device_buffers_.key_for(record.payload);
    record.lent = record.key.has_value();
  }

  /// Whether the pool has two spare records, so that a push allocates nothing.
  bool can_push() const { return pool_.spare() >= 2; }
  void push(SendStream& stream, ConstBytes header) { stream.push(header, pool_); }

  /// Takes back the stream's records that end by this offset.
  void acknowledge(SendStream& stream, wire::Offset offset) {
    stream.acknowledge(offset, pool_, [&](SentRecord& record) {
      if (record.on_lanes) lanes_.withdraw(record);
      device_buffers_.retire(record);
      if (record.snapshot) snapshots_.give_back(std::move(record.snapshot));
    });
  }

  LaneOutput& lanes() { return lanes_; }
  Snapshots& snapshots() { return snapshots_; }
  DeviceBuffers& device_buffers() { return device_buffers_; }

 private:
  static constexpr std::size_t kMostRecordsOfStream = 2048;
  static constexpr std::size_t kMostRecords = 8192;
  static constexpr std::size_t kFewRecords = 4;

  LaneOutput& lanes_;
  DeviceBuffers device_buffers_;
  Pool<SentRecord> pool_;
  Snapshots snapshots_;
};

}  // namespace sennit::reliable
