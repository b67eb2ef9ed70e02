#pragma once

#include "messaging/matching/tag_matcher.hpp"
#include "messaging/rma/initiator.hpp"
#include "messaging/rma/responder.hpp"
#include "messaging/transfer/message_sender.hpp"
#include "messaging/transfer/requests.hpp"

namespace sennit::messaging {

/// The parts of one messenger. record_input.hpp hands them the records that arrive; record_scheduler.hpp takes the ones
/// they make.
struct Mechanisms {
  Mechanisms(const Settings& settings, Statistics& statistics, const RegionTable& regions, Sink& sink,
             std::size_t most_expanded_peers)
      : statistics(statistics),
        sink(sink),
        completions(sink),
        buffers(std::max(settings.unexpected_bytes, settings.unexpected_bytes + kCopyBytes)),
        peer_states(most_expanded_peers),
        control_messages(peer_states, kBlocksOfResponses + settings.receive_queue),
        requests(peer_states, control_messages, buffers, completions, sink, statistics, settings),
        sender(peer_states, control_messages, completions, statistics, requests, settings),
        initiator(peer_states, buffers, statistics, requests),
        matcher(peer_states, control_messages, buffers, completions, sink, statistics, settings),
        responder(peer_states, control_messages, buffers, completions, sink, statistics, regions) {}

  /// The most blocks that responses to one peer can fill: one response, at worst a `Failed`, for each of the requests
  /// that it can have pending. Each of our receives may add a clear-to-send. A peer that causes more is not honest.
  static constexpr std::size_t kBlocksOfResponses = kSlots / ((kMaxRecordHeader - 1) / (1 + sizeof(Failed))) + 1;

  Statistics& statistics;
  Sink& sink;
  Completions completions;
  BufferPool buffers;
  PeerStates peer_states;
  ControlMessages control_messages;
  Requests requests;
  MessageSender sender;
  Initiator initiator;
  TagMatcher matcher;
  Responder responder;
};

}  // namespace sennit::messaging
