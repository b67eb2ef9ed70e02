#include "collectives/endpoint_channel.hpp"

namespace sennit::collectives {

Status EndpointChannel::post(const Transfer& transfer) try {
  if (endpoint_ == nullptr) return Errc::closed;
  const Peer peer = transfer.peer != nullptr ? peers_.insert(*transfer.peer) : kAnyPeer;
  Counter* const counter = transfer.background ? &background_ : nullptr;
  switch (transfer.kind) {
    case Transfer::Kind::inject:
      return endpoint_->inject(peer, transfer.tag, transfer.bytes, {.data = transfer.data});
    case Transfer::Kind::send:
      return endpoint_->send(
          peer, transfer.tag, transfer.bytes,
          {.context = transfer.listener, .data = transfer.data, .counter = counter, .label = transfer.label});
    case Transfer::Kind::receive:
      break;
  }
  return endpoint_->receive(
      peer, transfer.tag, transfer.bytes,
      {.context = transfer.listener, .ignore = transfer.ignore, .counter = counter, .label = transfer.label});
} catch (const Error& error) {
  return error.code();
}

}  // namespace sennit::collectives
