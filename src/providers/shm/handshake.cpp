#include "providers/shm/handshake.hpp"

#include <algorithm>
#include <bit>
#include <cerrno>

#include "base/clock.hpp"
#include "base/replaced_incarnations.hpp"
#include "providers/shm/user_namespace.hpp"

namespace sennit::shm {

HandshakeResult::~HandshakeResult() { end(Ending::reset); }

void HandshakeResult::end(Ending ending) const {
  if (session_memory.as<SessionMemory>() == nullptr) return;
  Ending open = Ending::none;
  our_side().ending.compare_exchange_strong(open, ending);
  our_side().notices.fetch_add(1);
}

HandshakeResult HandshakeResult::to_self(const Identity& self) {
  HandshakeResult result;
  result.address = self.address;
  result.incarnation = self.incarnation;
  result.endpoint_incarnation = self.endpoint_incarnation;
  result.doorbell_token = shm::doorbell_token(self.key, self.incarnation);
  FileDescriptor file;
  result.session_memory = Segment::create(sizeof(SessionMemory), Access::read_write, file);
  result.flags = Segment::map(self.flags_file, sizeof(DoorbellFlags), Access::read_write);
  result.bounce_pool = Segment::map(self.bounce_pool_file, kBouncePoolBytes, Access::read_only);
  return result;
}

Handshake::Handshake(const Identity& self, UntrustedSocket socket)
    : self_(self),
      socket_(std::move(socket)),
      server_(self.address),
      expected_(Kind::hello),
      user_(self.listening_user) {
  result_.ours = 1;
}

Handshake::Handshake(const Identity& self, UntrustedSocket socket, const Address& server)
    : self_(self), socket_(std::move(socket)), server_(server), expected_(Kind::challenge), user_(geteuid()) {
  result_.theirs = 1;
  send_message(Kind::hello);  // If it fails, the socket soon reads as broken.
}

Handshake::Step Handshake::advance() {
  Message message;
  bool has_files = false;
  // Taking the message would make its descriptors ours to close, so it stays queued until it has been checked.
  const Arrival arrival = peek_message(socket_, bytes_of(message), has_files);
  if (arrival == Arrival::nothing_yet && held_up_) {
    if (is_replaced(result_.endpoint_incarnation)) return dismiss();
    return session_file_ ? offer() : Step::offered;
  }
  if (arrival != Arrival::message) return arrival == Arrival::broken ? Step::broken : Step::waiting;
  // One of us has yet to hear of a recovery. The client tries again, until it is let in or its own epoch ends.
  const bool is_hello = message.version == kVersion && message.kind == Kind::hello;
  if (is_hello && message.epoch != static_cast<std::uint16_t>(self_.epoch)) {
    if (!has_files) recv(socket_.get(), nullptr, 0, 0);  // Or closing the connection would take a thread.
    return Step::broken;
  }
  if (message.version != kVersion || (message.kind != expected_ && message.kind != Kind::dismissal) ||
      !same_signature(message.signature, signature_of(message)) || !sender_matches(message)) {
    // Unsigned and empty: a process without the key gets nothing to guess the key against.
    const Message refusal{.kind = Kind::refusal};
    send_with_files(socket_, bytes_of(refusal), {});
    return message.version == kVersion ? Step::refused : Step::other_version;
  }
  const bool brings_memory = message.kind == Kind::offer || message.kind == Kind::acceptance;
  if (has_files && !brings_memory) return Step::broken;
  std::vector<FileDescriptor> files;
  if (receive_with_files(socket_, bytes_of(message), files) != Arrival::message) return Step::broken;
  if (!brings_memory) allow_files(socket_, true);  // The other side's next message does.
  last_signature_ = message.signature;
  result_.address = message.from;
  result_.incarnation = message.incarnation;
  result_.endpoint_incarnation = message.endpoint_incarnation;
  if (message.kind == Kind::dismissal) return Step::dismissed;
  if (is_replaced(message.endpoint_incarnation)) return dismiss();
  // A message is younger than the one that it answers, and no session opens without an answer.
  const EndpointAge age = std::bit_cast<EndpointAge>(message.age) + (sent_at_ ? now() - *sent_at_ : Duration::zero());
  if (!self_.door.admits(message.from, {message.endpoint_incarnation, message.seat, age})) return Step::broken;
  return answer(message, files);
}

// If it was we who called, we go on calling until the deadline, since a new incarnation may yet take the address.
Handshake::Step Handshake::dismiss() {
  send_message(Kind::dismissal);
  result_.end(Ending::dismissed);
  return Step::broken;
}

Handshake::Step Handshake::answer(const Message& message, const std::vector<FileDescriptor>& files) {
  if (message.kind == Kind::hello) {
    expected_ = Kind::offer;
    return send_message(Kind::challenge);
  }
  if (message.kind == Kind::challenge) {
    expected_ = Kind::acceptance;
    result_.session_memory = Segment::create(sizeof(SessionMemory), Access::read_write, session_file_);
    return offer();
  }
  map_peer(files);
  result_.process = other_end(socket_).value_or(ucred{}).pid;
  result_.doorbell_token = doorbell_token(self_.key, message.incarnation);
  if (self_.may_attach)
    result_.peer_memory = PeerMemory::attach(socket_, message.incarnation, message.incarnation_address);
  return message.kind == Kind::offer ? Step::offered : Step::accepted;
}

void Handshake::map_peer(const std::vector<FileDescriptor>& files) {
  const bool with_session = expected_ == Kind::offer;
  if (files.size() != (with_session ? 3 : 2)) throw Error(Errc::protocol_error, "a peer sent too little memory");
  result_.flags = Segment::map(files[0], sizeof(DoorbellFlags), Access::read_write);
  result_.bounce_pool = Segment::map(files[1], kBouncePoolBytes, Access::read_only);
  if (with_session) result_.session_memory = Segment::map(files[2], sizeof(SessionMemory), Access::read_write);
}

Handshake::Step Handshake::offer() {
  const Step step =
      send_message(Kind::offer, {self_.flags_file.get(), self_.bounce_pool_file.get(), session_file_.get()});
  if (step != Step::held_up) session_file_ = {};
  return step;
}

Handshake::Step Handshake::accept() {
  const Step step = send_message(Kind::acceptance, {self_.flags_file.get(), self_.bounce_pool_file.get()});
  return step == Step::waiting ? Step::accepted : step;
}

void Handshake::stop_listening() { shutdown(socket_.get(), SHUT_RD); }

Digest Handshake::signature_of(const Message& message) const {
  static_assert(std::has_unique_object_representations_v<Message>);
  const ConstBytes content = bytes_of(message).first(offsetof(Message, signature));
  return self_.key.sign("shm handshake", {bytes_of(server_), last_signature_, content});
}

// Our own user counts too, since in a container it may know itself by another number.
bool Handshake::sender_matches(const Message& message) const {
  const auto sender = other_end(socket_);
  return sender && names_one_user(sender->uid) && (sender->uid == message.user || sender->uid == geteuid());
}

Handshake::Step Handshake::send_message(Kind kind, std::initializer_list<int> files) {
  sent_at_ = now();
  Message message{.kind = kind,
                  .from = self_.address,
                  .epoch = static_cast<std::uint16_t>(self_.epoch),
                  .user = user_,
                  .age = std::bit_cast<std::uint32_t>(self_.door.age()),
                  .incarnation = self_.incarnation,
                  .endpoint_incarnation = self_.endpoint_incarnation,
                  .seat = self_.door.seat()};
  std::copy_n(Secret::generate().bytes().begin(), message.nonce.size(), message.nonce.begin());
  if (files.size() != 0 && self_.may_attach) message.incarnation_address = self_.page.address();
  message.signature = signature_of(message);
  const bool sent = send_with_files(socket_, bytes_of(message), files);
  // All of a user's processes together may have only as many descriptors under way as one may have open.
  held_up_ = !sent && errno == ETOOMANYREFS;
  if (!sent) return held_up_ ? Step::held_up : Step::broken;
  last_signature_ = message.signature;
  return Step::waiting;
}

}  // namespace sennit::shm
