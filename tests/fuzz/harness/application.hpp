// The shipped messaging layer with an application on it, for any transport to carry. It can be made to lie: a forged
// record takes its place in the stream among the true ones.
#pragma once

#include "harness/operations.hpp"

namespace sennit::fuzz {

/// Each application has one peer.
inline constexpr PeerIndex kPeer{0};

class Application final : public TransportClient, messaging::Sink {
 public:
  Application(const Settings& settings, bool trusting);
  /// Its transport must be gone.
  ~Application() override;

  void attach(TransportNotes& transport);
  messaging::Messenger& messenger() { return messenger_; }
  Statistics& statistics() { return statistics_; }
  std::size_t sessions_ended() const { return sessions_ended_; }

  void post(Input& input) { operations_.post(input, messenger_, kPeer, messaging::kAnySource); }
  void forge(Input& input);
  /// Closes the writable region, frees its memory, and opens another under the same key.
  void replace_region() {
    regions_.close(RegionKey{0});
    open_region(0, Rights::read_write);
  }

 private:
  struct Forgery {
    Data header;
    ConstBytes payload;
  };

  void open_region(std::uint64_t key, Rights rights);

  Backlog backlog(PeerIndex peer) const override;
  bool next_record(PeerIndex peer, std::size_t room, OutRecord& record) override;
  void released(std::uint64_t loan) override;
  void record_arrived(PeerIndex peer, ConstBytes header, std::size_t size, ConstBytes first) override;
  Reception message_arrived(PeerIndex peer, const PushedMessage& message) override {
    return messenger_.message_arrived(peer, message);
  }
  void delivered(PeerIndex peer, std::uint32_t id) override { messenger_.delivered(peer, id); }
  Landing landing(PeerIndex peer) override { return messenger_.landing(peer); }
  void landed(PeerIndex peer, std::size_t size) override { messenger_.landed(peer, size); }
  void payload_lost(PeerIndex peer) override { messenger_.payload_lost(peer); }
  Intake intake(PeerIndex peer) const override { return messenger_.intake(peer); }
  bool waiting_on(PeerIndex peer) const override { return messenger_.waiting_on(peer); }
  void session_opened(PeerIndex peer, bool new_incarnation) override {
    messenger_.session_opened(peer, new_incarnation);
  }
  void session_ended(PeerIndex peer, Errc reason) override;

  void completed(Completion& completion, PeerIndex, Counter*, bool) override { operations_.completed(completion); }
  void accessed(messaging::RemoteAccess, Counter*) override {}
  void peer_changed(PeerEvent&, PeerIndex) override {}

  Operations operations_;
  Statistics statistics_;
  std::array<Data, kRegions> memory_;
  messaging::RegionTable regions_;
  messaging::Messenger messenger_;
  TransportNotes* transport_ = nullptr;
  std::vector<Forgery> forgeries_;
  std::size_t sessions_ended_ = 0;
};

}  // namespace sennit::fuzz
