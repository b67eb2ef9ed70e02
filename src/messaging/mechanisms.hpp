#pragma once

#include "messaging/matching/tag_matcher.hpp"
#include "messaging/rma/initiator.hpp"
#include "messaging/rma/responder.hpp"
#include "messaging/shared_state.hpp"
#include "messaging/transfer/rendezvous_sender.hpp"
#include "messaging/transfer/requests.hpp"

namespace sennit::messaging {

/// The parts of one messenger. record_input.hpp hands them the records that arrive; record_scheduler.hpp takes the ones
/// they make.
struct Mechanisms {
  Mechanisms(const Settings& settings, Statistics& statistics, const RegionTable& regions, Sink& sink,
             std::size_t most_expanded_peers)
      : shared(settings, statistics, sink, most_expanded_peers),
        requests(shared, settings),
        sender(shared, requests),
        initiator(shared, requests),
        matcher(shared, settings),
        responder(shared, regions) {}

  SharedState shared;
  Requests requests;
  RendezvousSender sender;
  Initiator initiator;
  TagMatcher matcher;
  Responder responder;
};

}  // namespace sennit::messaging
