#pragma once

#include "messaging/commons.hpp"
#include "messaging/inbox.hpp"
#include "messaging/initiator.hpp"
#include "messaging/outbox.hpp"
#include "messaging/requests.hpp"
#include "messaging/responder.hpp"

namespace sennit::messaging {

/// The parts of one messenger. intake.hpp hands them the records that arrive; scheduler.hpp takes the ones they make.
struct Mechanisms {
  Mechanisms(const Settings& settings, Statistics& statistics, const RegionTable& regions, Sink& sink,
             std::size_t most_open_links)
      : commons(settings, statistics, sink, most_open_links),
        requests(commons, settings),
        outbox(commons, requests),
        initiator(commons, requests),
        inbox(commons, settings),
        responder(commons, regions) {}

  Commons commons;
  Requests requests;
  Outbox outbox;
  Initiator initiator;
  Inbox inbox;
  Responder responder;
};

}  // namespace sennit::messaging
