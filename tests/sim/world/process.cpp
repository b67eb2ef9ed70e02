#include "sim/world/process.hpp"

#include <algorithm>

#include "reliable/reliable_transport.hpp"
#include "sim/world/violation.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

// A processor that is quick but not free, so that batches form as they do on a real one.
constexpr Duration kTurnCost = 200ns;
constexpr Duration kPacketCost = 100ns;
constexpr std::uint64_t kBytesPerNanosecond = 8;

// A loop that claims to have work for this long, and moves no packet, would burn a real core.
constexpr Duration kLongestSpin = 200ms;

std::unique_ptr<Socket> open_socket(World& world, Node node, const ProcessOptions& options) {
  if (options.device) return std::make_unique<Device>(world, node, options.socket, *options.device);
  return std::make_unique<Socket>(world, node, options.socket);
}

reliable::Options for_new_incarnation(const ProcessOptions& process, const JobDirectory& directory,
                                      const PeerTable& peers, Crew& crew, World& world, Node node) {
  reliable::Options options = process.library;
  options.crew = &crew;
  if (process.shares_liveness) {
    options.machine_memory = world.host_memories[world.topology().host_of(node)].machine_state(process.epoch);
    options.open_path_notes = [&world, node] {
      return world.host_memories[world.topology().host_of(node)].open_path_notes();
    };
  }
  if (process.has_inbox) {
    options.open_inboxes = [&world, node, epoch = process.epoch] {
      return world.host_memories[world.topology().host_of(node)].open_inboxes(epoch);
    };
  }
  if (options.incarnation == 0) options.incarnation = world.random.next() | 1;
  options.born = process.socket.clock.read(world.now());
  options.named_by = [born = options.born] { return born; };
  if (process.named_incarnation) {
    options.named_incarnation = [&world, &peers, named = process.named_incarnation](PeerIndex peer) {
      return named(world.topology().node_at(peers.address_of(peer)));
    };
  }
  if (options.directory == nullptr) options.directory = &directory;
  options.witness_key = Witnesses::key();
  options.on_meeting = [&world, node](const Address& peer) { world.witnesses.met(node, peer); };
  options.on_bounce = [&world, node](const Address& peer, std::uint64_t last_met) {
    if (peer.ip == world.topology().address_of(node).ip)
      world.witnesses.suspect(world.topology().node_at(peer), last_met);
  };
  options.epoch = process.epoch;
  options.job_key =
      Secret::from_text(process.epoch == 0 ? "the simulated job" : fmt::format("epoch {}", process.epoch));
  return options;
}

}  // namespace

Process::Process(World& world, Node node, const ProcessOptions& options, Program& program)
    : world_(world),
      node_(node),
      program_(program),
      wake_delay_(options.wake_delay),
      core_wait_(options.core_wait),
      send_time_(options.send_time),
      spins_(options.spins),
      clock_(options.socket.clock),
      messenger_(options.library.settings, statistics_, regions_, *this, options.most_expanded_peers),
      crew_(world, clock_, options.crew),
      socket_(open_socket(world, node, options)),
      transport_(reliable::make_transport(*socket_, messenger_, peers_, statistics_,
                                          for_new_incarnation(options, directory_, peers_, crew_, world, node))) {
  socket_->set_owner(*this);
  if (spins_) host().spinners[node] = [this] { packet_waiting(); };
  messenger_.attach(*transport_);
  world.witnesses.opened(node, transport_->incarnation());
}

Process::~Process() {
  world_.scheduler.cancel(*this);
  if (spins_) host().spinners.erase(node_);
  if (transport_) world_.witnesses.closed(node_, false);
}

std::optional<std::uint64_t> Process::last_words_of(PeerIndex peer) const {
  return transport_->last_words_of(peer, clock_.read(world_.now()));
}

void Process::posted() {
  if (!messenger_.take_transmit_due()) return;
  const Time local = clock_.read(world_.now());
  transport_->transmit(local, Moment::posting);
  transport_->caller_left(local);
}

void Process::open_region(RegionKey key, Bytes memory, const RegionOptions& options) {
  regions_.open(key, memory, options).check();
}

void Process::wake(Time when) {
  when = std::max(when, free_at_);
  if (stage_ != Stage::closed && when < world_.scheduler.time_of(*this)) world_.scheduler.schedule(*this, when);
}

void Process::pause_until(Time end) {
  free_at_ = std::max(free_at_, end);
  crew_.pause_until(end);
  spinning_since_ = kNever;
  if (world_.scheduler.time_of(*this) < free_at_) world_.scheduler.schedule(*this, free_at_);
}

void Process::packet_waiting() {
  const Time now = world_.now();
  if (core_wait_ > Duration::zero() && free_at_ <= now) pause_until(now + world_.random.between({}, core_wait_));
  wake(now + wake_delay_);
}

void Process::close(Duration linger) {
  stage_ = Stage::settling;
  linger_ends_ = world_.now() + linger;
  messenger_.begin_close();
}

void Process::fire() {
  const Time now = world_.now();
  const Time local = clock_.read(now);
  ++turns_;
  bool busy = transport_->receive(local);
  if (std::exchange(handed_on_, statistics_.packets_handed_on) != statistics_.packets_handed_on) {
    for (const auto& [node, look] : host().spinners) {
      if (node != node_) look();
    }
  }
  if (has_news_) {
    busy |= transport_->transmit(local, Moment::returning);
    transport_->caller_left(local);
  }
  has_news_ = false;
  const Time program_due = program_.run(now);
  continue_closing(now);
  if (stage_ == Stage::closed) return;
  busy |= transport_->transmit(local, Moment::waiting);
  busy = busy || has_news_ || (stage_ == Stage::settling && messenger_.settled()) ||
         (stage_ == Stage::lingering && transport_->lingering_peers() == 0) ||
         (!spins_ && !transport_->prepare_to_sleep());

  const Time due = busy ? now : clock_.when(transport_->next_deadline());
  free_at_ = std::max(free_at_, now + charge_turn(now, due <= now));
  wake(std::min({due, program_due, linger_ends_}));
}

void Process::continue_closing(Time now) {
  if (stage_ == Stage::settling && (messenger_.settled() || now >= linger_ends_)) {
    stage_ = Stage::lingering;
    transport_->begin_close();
  }
  if (stage_ == Stage::lingering && (transport_->lingering_peers() == 0 || now >= linger_ends_)) {
    stage_ = Stage::closed;
    const std::size_t unconfirmed = transport_->lingering_peers();
    transport_.reset();
    socket_.reset();
    world_.witnesses.closed(node_, true);
    close_report_ = messenger_.abandon();
    close_report_->unconfirmed_peers += unconfirmed;
    world_.scheduler.cancel(*this);
    program_.run(now);
  }
}

Duration Process::charge_turn(Time now, bool busy) {
  const std::uint64_t packets = statistics_.packets_sent + statistics_.packets_received - charged_packets_;
  const std::uint64_t bytes = statistics_.bytes_sent + statistics_.bytes_received - charged_bytes_;
  charged_packets_ += packets;
  charged_bytes_ += bytes;
  if (packets > 0 || !busy) {
    spinning_since_ = kNever;
    return kTurnCost + kPacketCost * static_cast<int>(packets) + Duration(bytes / kBytesPerNanosecond) +
           std::chrono::duration_cast<Duration>(send_time_ * socket_->take_work());
  }
  spinning_since_ = std::min(spinning_since_, now);
  if (now - spinning_since_ > kLongestSpin)
    throw Violation("no-spinning", "n{} never sleeps, yet sends nothing", node_);
  // The longer a spin has lasted, the more coarsely it is simulated.
  return kTurnCost + (now - spinning_since_) / 8;
}

void Process::completed(Completion& completion, PeerIndex peer, Counter* counter, bool enqueue) {
  has_news_ = true;
  if (peer != messaging::kAnySource) completion.address = peers_.address_of(peer);
  program_.completed(completion, peer, counter, enqueue);
}

void Process::peer_changed(PeerEvent& event, PeerIndex peer) {
  has_news_ = true;
  program_.peer_changed(event, peer);
}

}  // namespace sennit::sim
