// Two messengers joined by shared rings, in which anything may be scribbled between any two steps.
#include <sys/socket.h>

#include "base/byte_order.hpp"
#include "harness/application.hpp"
#include "harness/target.hpp"
#include "providers/shm/record_reader.hpp"
#include "providers/shm/record_writer.hpp"

namespace sennit::fuzz {
namespace {

using namespace shm;

/// Made once, since mapping it takes far longer than an input does.
struct SharedMemory {
  SharedMemory() {
    FileDescriptor file;
    Segment::create(sizeof(SessionMemory), Access::read_write, file);
    std::array<int, 2> sockets{};
    require(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets.data()) == 0, "a pair of sockets opens");
    for (const std::size_t side : {0, 1}) {
      HandshakeResult& view = views[side];
      view.ours = side;
      view.theirs = 1 - side;
      view.session_memory = Segment::map(file, sizeof(SessionMemory), Access::read_write);
      view.bounce_pool = Segment::map(bounce_pools[1 - side].file(), kBouncePoolBytes, Access::read_only);
      view.peer_memory = PeerMemory::attach(FileDescriptor(sockets[side]), incarnation, page.address());
    }
  }

  SessionMemory& session() const { return *views[0].session_memory.as<SessionMemory>(); }

  Incarnation incarnation{1};
  IncarnationPage page{incarnation};
  std::array<BouncePool, 2> bounce_pools;
  std::array<HandshakeResult, 2> views;
  FrameDraft draft;
};

class Party final : TransportNotes {
 public:
  Party(const Settings& settings, SharedMemory& memory, std::size_t side)
      : application_(settings, false),
        ours_(memory.views[side].our_side()),
        theirs_(memory.views[side].their_side()),
        large_ring_(memory.session().large_rings[side]),
        high_fan_in_(side == 0),
        writer_(
            kPeer,
            {application_, application_.statistics(), memory.bounce_pools[side], memory.draft, high_fan_in_, clock_},
            memory.session(), side, 1 - side),
        reader_(kPeer, application_, application_.statistics(), memory.views[side], writer_.unconfirmed()) {
    application_.attach(*this);
  }

  Application& application() { return application_; }

  void step() {
    reader_.receive(close_reason_);
    if (close_reason_ == Errc::ok && !writer_.unconfirmed().look()) close_reason_ = Errc::protocol_error;
    writer_.send(close_reason_);
    if (close_reason_ == Errc::ok || std::exchange(ended_, true)) return;
    ours_.ending = Ending::reset;
    writer_.recall_loans();
    static_cast<TransportClient&>(application_).session_ended(kPeer, close_reason_);
  }

  void scribble(Input& input) {
    const unsigned choice = input.get();
    if (choice == 0) {
      ours_.ending = Ending(input.below(4));
    } else if (choice < 16) {
      ours_.single_copy_classes = choice;
    } else if (choice < 24) {
      ours_.pushes_read += input.below(4);
      ours_.deferred_pushes[0] ^= input.number();
    } else if (choice < 48) {
      ours_.consumed += input.number();
    } else {
      // Mostly in the frames that are about to be read.
      const std::size_t at = theirs_.consumed + (choice % 2 == 0 ? input.below(64) : input.number());
      std::byte* place = choice % 4 < 2 ? &ours_.small_ring[at % kSmallRingBytes]
                                        : &large_ring_[(at - bytes_before_large_ring()) % kLargeRingBytes];
      store(place, load<std::uint64_t>(place) + input.number());
    }
  }

 private:
  /// Exact if the stream left the small ring on its first lap.
  std::size_t bytes_before_large_ring() const {
    std::size_t at = 0;
    while (at + kCacheLine < kSmallRingBytes && load<std::uint16_t>(&ours_.small_ring[at]) != kChangeOfRing)
      at += kCacheLine;
    return at + kCacheLine;
  }

  void request_send(PeerIndex) override {}
  bool send_now(PeerIndex, const PushedMessage& message, const PushTerms& terms) override {
    return close_reason_ == Errc::ok && writer_.send_now(message, terms, reader_.count());
  }
  void watch(PeerIndex) override {}
  void abort(PeerIndex, Errc reason) override { close_reason_ = reason; }

  Application application_;
  Side& ours_;
  const Side& theirs_;
  LargeRing& large_ring_;
  const bool high_fan_in_;
  const Time clock_{};
  RecordWriter writer_;
  RecordReader reader_;
  Errc close_reason_ = Errc::ok;
  bool ended_ = false;
};

}  // namespace

void attack(Input input) {
  static SharedMemory memory;
  std::memset(memory.views[0].session_memory.as<std::byte>(), 0, offsetof(SessionMemory, spills));
  const Settings settings = cramped_settings(input.get());
  std::array<Party, 2> parties{Party(settings, memory, 0), Party(settings, memory, 1)};
  while (!input.empty()) {
    const unsigned choice = input.get();
    Party& party = parties[choice % 2];
    // clang-format off
    switch (choice / 2 % 8) {
      case 0:         party.scribble(input); break;
      case 1:         party.application().forge(input); break;
      case 2:         party.application().replace_region(); break;
      case 3: case 4: party.step(); break;
      default:        party.application().post(input);
    }
    // clang-format on
  }
  for (std::size_t turn = 0; turn < 4; ++turn) parties[turn % 2].step();
}

}  // namespace sennit::fuzz
