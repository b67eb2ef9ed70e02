#include "doctor/prober.hpp"

#include <poll.h>

#include <array>

#include "base/byte_order.hpp"
#include "base/clock.hpp"
#include "base/job_key.hpp"

namespace sennit::tool::doctor {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMagic = 0x31'72'6f'74'63'6f'64'73;  // "sdoctor1"
constexpr Duration kBurstGap = 1ms, kRepeatGap = 10ms, kSilence = 5s;
constexpr int kFarewells = 10;

}  // namespace

Prober::Prober(const ProviderFactory& open, const Settings& settings, const Address& other)
    : provider_(open(settings)),
      other_(other),
      key_(job_key(settings)),
      nonce_(unguessable_number()),
      proof_(sign(nonce_)) {}

bool Prober::make_contact(Duration timeout) {
  const std::size_t first = sent_at_.size();
  for (const Time end = deadline_after(now(), timeout); now() < end;) {
    send_probes(0, 1);
    listen(kRepeatGap);
    if (round_trips_.lower_bound(first) != round_trips_.end()) return true;
  }
  return false;
}

std::optional<std::vector<Duration>> Prober::run(const Trial& trial) {
  const std::size_t first = sent_at_.size();
  for (std::size_t burst = 0; burst < trial.bursts; ++burst) {
    send_probes(trial.packet_bytes, trial.packets_per_burst);
    listen(kBurstGap);
  }
  const std::size_t end = sent_at_.size();
  // Once a later probe is answered, those that are not are lost, however slow the other side is.
  if (!make_contact(kSilence)) return std::nullopt;
  std::vector<Duration> times;
  for (auto at = round_trips_.lower_bound(first); at->first < end; ++at) times.push_back(at->second);
  return times;
}

void Prober::finish() {
  for (int farewells = 0; farewells < kFarewells && heard() && now() < *last_heard_ + kSilence;) {
    send(Kind::finished, 0);
    listen(kRepeatGap);
    if (other_finished_) ++farewells;
  }
}

void Prober::send_probes(std::size_t packet_bytes, std::size_t packets) {
  const std::size_t first = sent_at_.size();
  sent_at_.resize(first + packets, now());
  send(Kind::probe, first, packet_bytes, packets);
}

void Prober::send(Kind kind, std::uint32_t first_number, std::size_t packet_bytes, std::size_t packets) {
  packet_bytes = std::max(packet_bytes, sizeof(Header));
  std::vector<std::byte> bytes(packet_bytes * packets);
  for (std::uint32_t i = 0; i < packets; ++i) {
    store(&bytes[i * packet_bytes], Header{kMagic, nonce_, proof_, kind, first_number + i});
  }
  const BurstPiece piece{bytes};
  const Burst burst{other_, {&piece, 1}, packet_bytes};
  provider_->send({&burst, 1});
}

void Prober::listen(Duration duration) {
  std::array<Arrival, 8> arrivals;
  for (const Time end = now() + duration; now() < end;) {
    pollfd watched{provider_->wait_descriptor(), POLLIN, 0};
    if (provider_->prepare_to_sleep()) ::poll(&watched, 1, 1);
    for (const Arrival& arrival : std::span(arrivals).first(provider_->receive(arrivals))) {
      if (arrival.bounced || arrival.from != other_ || arrival.packet_bytes < sizeof(Header)) continue;
      for (std::size_t at = 0; at + sizeof(Header) <= arrival.bytes.size(); at += arrival.packet_bytes) {
        handle(load<Header>(&arrival.bytes[at]), arrival.at.value_or(now()));
      }
    }
  }
}

void Prober::handle(const Header& header, Time at) {
  if (header.magic != kMagic) return;
  if (header.kind == Kind::probe) send(Kind::answer, header.number);
  if (header.kind == Kind::finished) other_finished_ = true;
  if (header.kind == Kind::answer && header.number < sent_at_.size()) {
    round_trips_.emplace(header.number, at - sent_at_[header.number]);
  }
  last_heard_ = now();
  keys_match_ = keys_match_ || same_signature(header.proof, sign(header.nonce));
}

}  // namespace sennit::tool::doctor
