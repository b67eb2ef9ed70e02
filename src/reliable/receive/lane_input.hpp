// Trial: lanes read, verify and place the bursts of the record that is arriving. The session learns of it afterwards.
#pragma once

#include <atomic>

#include "base/prefetch.hpp"
#include "reliable/receive/demultiplexer.hpp"
#include "transport/lanes.hpp"

namespace sennit::reliable {

class LaneInput {
 public:
  LaneInput(Lanes* lanes, TransportClient& client, Sessions& sessions, PacketInput& input, Demultiplexer& demultiplexer,
            Statistics& statistics)
      : lanes_(lanes),
        client_(client),
        sessions_(sessions),
        input_(input),
        demultiplexer_(demultiplexer),
        statistics_(statistics) {}

  /// Returns whether anything was taken in.
  bool run(Time now) { return lanes_ != nullptr && share(now); }

  /// Whether the next arrival is likely to begin a record that lanes could share.
  bool ran_lately(Time now) const { return now < ran_at_ + std::chrono::milliseconds(2); }

 private:
  struct Placed {
    wire::Header header;
    ConstBytes data;
    std::size_t packets;
    Time at;
  };
  struct alignas(128) Found {
    std::vector<Placed> placed;
    Arrival other;  ///< What the lane could not place, and left for the general path.
    std::size_t order = 0;
  };

  [[gnu::noinline]] bool share(Time now) {
    const std::uint64_t id = input_.last_data_session;
    ActiveSession* active = sessions_.active_for(id);
    if (active == nullptr || !active->session->usable() ||
        active->in.position.payload_left < ProviderLimits::most_burst_bytes)
      return false;
    const Landing landing = client_.landing(active->peer);
    if (landing.data == nullptr) return false;
    const Bytes room{landing.data, std::min<std::size_t>(landing.size, active->in.position.payload_left)};
    const wire::Offset begin = active->in.reassembly.in_order();
    active->in.striped = true;
    ran_at_ = now;

    std::atomic<std::size_t> stops = 0;
    for (Found& found : found_) found.placed.clear(), found.other.bytes = {};
    lanes_->run_on_lanes([&](std::size_t lane) {
      Found& found = found_[lane];
      for (int empty_reads = 0; stops == 0 && empty_reads < 100 && found.other.bytes.empty(); ++empty_reads) {
        if (!lanes_->receive_on_lane(lane, found.other)) continue;
        empty_reads = 0;
        place(found, id, begin, room, now);
      }
      found.order = stops++;
    });

    sessions_.read_age_clock(now);
    placed_.clear();
    for (const Found& found : found_) placed_.insert(placed_.end(), found.placed.begin(), found.placed.end());
    std::ranges::sort(placed_, {}, [](const Placed& placed) { return placed.header.offset; });
    for (const Placed& placed : placed_) {
      statistics_.packets_received += placed.packets;
      statistics_.bytes_received += placed.data.size() + placed.packets * wire::Header::kBytes;
      PacketInput::Run run(input_, active->peer, placed.at, now);
      run.take_placed({.header = placed.header, .ack = {}, .data = placed.data}, placed.packets);
      run.finish();
    }
    bool took = !placed_.empty();
    std::ranges::sort(found_, {}, &Found::order);
    for (const Found& found : found_) {
      if (!found.other.bytes.empty()) demultiplexer_.take(found.other, now), took = true;
    }
    return took;
  }

  static void place(Found& found, std::uint64_t id, wire::Offset begin, Bytes room, Time now) {
    Arrival& arrival = found.other;
    const std::size_t packet_bytes = arrival.packet_bytes, payload = packet_bytes - wire::Header::kBytes;
    if (arrival.bounced || arrival.ecn_marked || packet_bytes <= wire::Header::kBytes ||
        arrival.bytes.size() < packet_bytes)
      return;
    std::vector<wire::Range> storage;
    wire::SessionPacket first;
    if (!wire::parse(arrival.bytes.first(packet_bytes), {.incoming = begin}, storage, first) ||
        first.header.offset < begin)
      return;
    const wire::Header header{.session_id = id, .offset = first.header.offset, .timestamp = first.header.timestamp};
    std::size_t count = 0;
    for (wire::Header next = header;
         arrival.bytes.size() >= packet_bytes && next.offset - begin + payload <= room.size() &&
         wire::is_intact_with_header(arrival.bytes.first(packet_bytes), next);
         next.offset += payload, ++count) {
      prefetch_for_writing_ahead(room.subspan(header.offset - begin), count * payload, payload);
      std::memcpy(&room[next.offset - begin], &arrival.bytes[wire::Header::kBytes], payload);
      arrival.bytes = arrival.bytes.subspan(packet_bytes);
    }
    if (count != 0)
      found.placed.push_back({header, room.subspan(header.offset - begin, count * payload), count,
                              std::min(arrival.at.value_or(now), now)});
  }

  Time ran_at_{};
  Lanes* lanes_;
  TransportClient& client_;
  Sessions& sessions_;
  PacketInput& input_;
  Demultiplexer& demultiplexer_;
  Statistics& statistics_;
  std::array<Found, Lanes::kMost> found_;
  std::vector<Placed> placed_;
};

}  // namespace sennit::reliable
