#include "providers/shm/handshake.hpp"

#include <cerrno>

#include "providers/shm/user_namespace.hpp"

namespace sennit::shm {

Introduction::~Introduction() {
  if (session.as<SessionMemory>() == nullptr) return;
  Ending open = Ending::none;
  our_side().ending.compare_exchange_strong(open, Ending::reset);
  our_side().notices.fetch_add(1);
}

Introduction Introduction::to_self(const Identity& self) {
  Introduction introduction;
  introduction.address = self.address;
  introduction.incarnation = self.incarnation;
  introduction.doorbell_token = shm::doorbell_token(self.key, self.incarnation);
  FileDescriptor file;
  introduction.session = Segment::create(sizeof(SessionMemory), Access::read_write, file);
  introduction.lobby = Segment::map(self.lobby_file, sizeof(Lobby), Access::read_write);
  introduction.outbox = Segment::map(self.outbox_file, kOutboxBytes, Access::read_only);
  return introduction;
}

Handshake::Handshake(const Identity& self, UntrustedSocket socket)
    : self_(self), socket_(std::move(socket)), callee_(self.address), expected_(Kind::hello) {
  introduction_.ours = 1;
}

Handshake::Handshake(const Identity& self, UntrustedSocket socket, const Address& callee)
    : self_(self), socket_(std::move(socket)), callee_(callee), expected_(Kind::challenge) {
  introduction_.theirs = 1;
  say(Kind::hello);  // If it fails, the socket soon reads as broken.
}

Handshake::Step Handshake::advance() {
  Greeting greeting;
  bool has_files = false;
  // Taking the message would make its descriptors ours to close, so it stays queued until it has been checked.
  const Arrival arrival = peek_message(socket_, bytes_of(greeting), has_files);
  if (arrival == Arrival::nothing_yet && held_up_) return session_file_ ? offer() : Step::offered;
  if (arrival != Arrival::message) return arrival == Arrival::broken ? Step::broken : Step::waiting;
  if (greeting.version != kLayoutVersion || greeting.kind != expected_ ||
      !same_signature(greeting.signature, signature_of(greeting)) || !comes_first_hand(greeting)) {
    // Unsigned and empty: a stranger gets nothing to guess the key against.
    const Greeting refusal{.kind = Kind::refusal};
    send_with_files(socket_, bytes_of(refusal), {});
    return Step::refused;
  }
  const bool brings_memory = greeting.kind == Kind::offer || greeting.kind == Kind::acceptance;
  if (has_files && !brings_memory) return Step::broken;
  std::vector<FileDescriptor> files;
  if (receive_with_files(socket_, bytes_of(greeting), files) != Arrival::message) return Step::broken;
  if (!brings_memory) allow_files(socket_, true);  // The other side's next message does.
  last_signature_ = greeting.signature;
  introduction_.address = greeting.from;
  introduction_.incarnation = greeting.incarnation;
  return answer(greeting, files);
}

Handshake::Step Handshake::answer(const Greeting& greeting, const std::vector<FileDescriptor>& files) {
  if (greeting.kind == Kind::hello) {
    expected_ = Kind::offer;
    return say(Kind::challenge);
  }
  if (greeting.kind == Kind::challenge) {
    expected_ = Kind::acceptance;
    introduction_.session = Segment::create(sizeof(SessionMemory), Access::read_write, session_file_);
    return offer();
  }
  map_peer(files);
  introduction_.doorbell_token = doorbell_token(self_.key, greeting.incarnation);
  if (self_.may_attach)
    introduction_.peer_memory = PeerMemory::attach(socket_, greeting.incarnation, greeting.incarnation_address);
  return greeting.kind == Kind::offer ? Step::offered : Step::accepted;
}

void Handshake::map_peer(const std::vector<FileDescriptor>& files) {
  const bool with_session = expected_ == Kind::offer;
  if (files.size() != (with_session ? 3 : 2)) throw Error(Errc::protocol_error, "a peer sent too little memory");
  introduction_.lobby = Segment::map(files[0], sizeof(Lobby), Access::read_write);
  introduction_.outbox = Segment::map(files[1], kOutboxBytes, Access::read_only);
  if (with_session) introduction_.session = Segment::map(files[2], sizeof(SessionMemory), Access::read_write);
}

Handshake::Step Handshake::offer() {
  const Step step = say(Kind::offer, {self_.lobby_file.get(), self_.outbox_file.get(), session_file_.get()});
  if (step != Step::held_up) session_file_ = {};
  return step;
}

Handshake::Step Handshake::accept() {
  const Step step = say(Kind::acceptance, {self_.lobby_file.get(), self_.outbox_file.get()});
  return step == Step::waiting ? Step::accepted : step;
}

void Handshake::stop_listening() { shutdown(socket_.get(), SHUT_RD); }

Digest Handshake::signature_of(const Greeting& greeting) const {
  static_assert(std::has_unique_object_representations_v<Greeting>);
  const ConstBytes content = bytes_of(greeting).first(offsetof(Greeting, signature));
  return self_.key.sign("shm greeting", {bytes_of(callee_), last_signature_, content});
}

// Our own user counts too, since in a container it may know itself by another number.
bool Handshake::comes_first_hand(const Greeting& greeting) const {
  const auto sender = other_end(socket_);
  return sender && names_one_user(sender->uid) && (sender->uid == greeting.user || sender->uid == geteuid());
}

Handshake::Step Handshake::say(Kind kind, std::initializer_list<int> files) {
  Greeting greeting{.kind = kind,
                    .from = self_.address,
                    .user = geteuid(),
                    .incarnation = self_.incarnation,
                    .nonce = Secret::generate().bytes()};
  if (files.size() != 0 && self_.may_attach)
    greeting.incarnation_address = reinterpret_cast<std::uintptr_t>(&self_.incarnation);
  greeting.signature = signature_of(greeting);
  const bool sent = send_with_files(socket_, bytes_of(greeting), files);
  // All of a user's processes together may have only as many descriptors under way as one may have open.
  held_up_ = !sent && errno == ETOOMANYREFS;
  if (!sent) return held_up_ ? Step::held_up : Step::broken;
  last_signature_ = greeting.signature;
  return Step::waiting;
}

}  // namespace sennit::shm
