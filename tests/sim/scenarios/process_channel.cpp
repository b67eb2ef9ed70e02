#include "sim/scenarios/process_channel.hpp"

namespace sennit::sim {

Status ProcessChannel::post(const collectives::Transfer& transfer) {
  using Kind = collectives::Transfer::Kind;
  messaging::Messenger& messenger = process_.messenger();
  const PeerIndex peer = transfer.peer ? process_.peer(topology_.node_at(*transfer.peer)) : messaging::kAnySource;
  Status status;
  if (transfer.kind == Kind::receive) {
    status = messenger.receive(peer, transfer.tag, transfer.bytes,
                               {.context = transfer.listener, .ignore = transfer.ignore, .label = transfer.label});
  } else if (transfer.kind == Kind::watch) {
    status = messenger.watch(peer, {.context = transfer.listener, .label = transfer.label});
  } else if (transfer.kind == Kind::buffered && buffered_sends_to_loss_ != 0 && --buffered_sends_to_loss_ == 0) {
    completed(
        {.context = transfer.listener, .tag = transfer.tag, .size = transfer.bytes.size(), .label = transfer.label});
  } else {
    status = messenger.send(peer, transfer.tag, transfer.bytes,
                            {.context = transfer.listener,
                             .data = transfer.data,
                             .label = transfer.label,
                             .buffered = transfer.kind == Kind::buffered},
                            transfer.kind == Kind::inject ? messaging::Posting::inject : messaging::Posting::normal);
  }
  if (status.ok()) process_.posted();
  return status;
}

void ProcessChannel::deliver_to(collectives::Engine& engine) {
  while (!completions_.empty()) {
    for (const Completion& completion : std::exchange(completions_, {})) engine.completed(completion);
  }
}

}  // namespace sennit::sim
