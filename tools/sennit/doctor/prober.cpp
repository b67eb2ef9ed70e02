#include "doctor/prober.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>

#include <algorithm>
#include <array>

#include "base/byte_order.hpp"
#include "base/clock.hpp"
#include "base/job_key.hpp"
#include "base/wire_version.hpp"
#include "providers/tcp/tcp_provider.hpp"
#include "providers/udp/udp_provider.hpp"
#include "sennit/status.hpp"

namespace sennit::tool::doctor {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kHeaderRevision = 1;  // Raise it if `Header` changes within one wire version.
constexpr std::uint64_t kMagic =
    kHeaderRevision << 61 | std::uint64_t{kWireVersion} << 56 | 0x72'6f'74'63'6f'64'73;  // "sdoctor"
constexpr Duration kBurstGap = 1ms, kRepeatGap = 10ms;
constexpr int kFarewells = 10;

std::unique_ptr<DatagramProvider> open(Network network, Settings settings, std::uint16_t port) {
  settings.port = port;
  settings.key = "sennit doctor";  // Doctors with different keys must hear each other, in order to say so.
  settings.encrypt = false;
  return network == Network::tcp ? tcp::make_provider(settings) : udp::make_provider(settings);
}

/// The kernel's account of a connection. It has only zeros if there is none.
tcp_info account_of(int socket) {
  tcp_info account{};
  socklen_t size = sizeof account;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &account, &size);
  return account;
}

/// A segment that has arrived twice was not lost.
double lost_segments(const tcp_info& account) { return double(account.tcpi_total_retrans) - account.tcpi_dsack_dups; }

}  // namespace

Network network_of(const Settings& settings) { return tcp::is_selected(settings) ? Network::tcp : Network::udp; }

std::vector<Interface> listed_adapters(const Settings& settings) {
  const std::vector<Interface> interfaces = list_interfaces();
  std::vector<Interface> listed;
  for (const std::string& entry : split_interfaces(without_adapters_that_are_down(settings.interface))) {
    const Interface interface = choose_interface(interfaces, entry);
    if (listed.size() < kMostAdapters && std::ranges::count(listed, interface.address, &Interface::address) == 0)
      listed.push_back(interface);
  }
  return listed;
}

Prober::Prober(Network network, const Settings& settings)
    : network_(network), settings_(settings), key_(job_key(settings)), nonce_(unguessable_number()) {
  for (const Interface& interface : listed_adapters(settings)) {
    adapters_.push_back(open_adapter(interface));
    listed_ips_[listed_++] = interface.address.ip;
  }
  proof_ = sign(nonce_, listed_ips_);
}

Prober::Adapter Prober::open_adapter(const Interface& interface) const {
  Settings settings = settings_;
  settings.interface = host_text(interface.address);
  Adapter adapter{interface};
  if (settings.port != 0) adapter.listeners.push_back(open(network_, settings, settings.port));
  adapter.listeners.push_back(open(network_, settings, 0));
  adapter.sender = open(network_, settings, 0);
  return adapter;
}

void Prober::open_unlisted_adapters() {
  for (const Interface& interface : list_interfaces()) {
    if (interface.is_internal() || interface.address.is_ipv4() != target_.other.is_ipv4() ||
        std::ranges::count(listed_ips_, interface.address.ip) != 0)
      continue;
    try {
      adapters_.push_back(open_adapter(interface));
    } catch (const Error&) {
      continue;  // No job needs it.
    }
  }
}

std::vector<Address> Prober::addresses() const {
  std::vector<Address> all;
  for (const Adapter& adapter : std::span(adapters_).first(listed_))
    all.push_back(adapter.listeners.front()->address());
  return all;
}

std::vector<Link> Prober::links_to(std::span<const Address> others) const {
  std::vector<Link> links;
  for (std::size_t own = 0; own < listed_; ++own) {
    const Interface& interface = adapters_[own].interface;
    const auto near =
        std::ranges::find_if(others, [&](const Address& each) { return interface.subnet_contains(each); });
    const std::size_t partner =
        own != 0 && near != others.end() && !(own < others.size() && interface.subnet_contains(others[own]))
            ? static_cast<std::size_t>(near - others.begin())
            : own;
    if (partner < others.size() && others[partner].is_ipv4() == interface.address.is_ipv4())
      links.push_back({own, others[partner]});
  }
  return links;
}

void Prober::turn_to(const Link& link) {
  welcome(link.other);
  target_ = link;
  other_was_probed_.reset();
  sent_at_.clear();
  round_trips_.clear();
  was_probed_ = false;
}

void Prober::greet(const Address& other) {
  for (const Adapter& adapter : adapters_) {
    if (adapter.interface.address.is_ipv4() == other.is_ipv4()) send(adapter, other, Kind::greeting, 0);
  }
}

bool Prober::make_contact(Duration timeout, std::size_t packet_bytes) {
  const std::uint64_t first = probes_;
  for (const Time end = deadline_after(now(), timeout); now() < end;) {
    probe({.packet_bytes = packet_bytes}, kRepeatGap);
    if (round_trips_.lower_bound(first) != round_trips_.end()) return true;
  }
  return false;
}

std::optional<std::vector<Duration>> Prober::run(const Trial& trial) {
  const std::uint64_t first = probes_;
  for (std::size_t burst = 0; burst < trial.bursts; ++burst) probe(trial, kBurstGap);
  const std::uint64_t end = probes_;
  // Once a later probe is answered, those that are not are lost, however slow the other side is.
  if (!make_contact(kSilence)) return std::nullopt;
  std::vector<Duration> times;
  for (auto at = round_trips_.lower_bound(first); at->first < end; ++at) times.push_back(at->second);
  return times;
}

std::optional<Prober::HiddenFaults> Prober::examine_connection(std::size_t segments) {
  const auto account = [this] { return account_of(tcp::socket_to(*adapters_[target_.adapter].sender, target_.other)); };
  double sent = 0, lost = 0;
  tcp_info before = account();
  for (const Time end = now() + kSilence; sent < double(segments) && now() < end;) {
    probe({}, kRepeatGap);
    const tcp_info after = account();
    if (after.tcpi_data_segs_out < before.tcpi_data_segs_out) before = {};  // A new connection has taken over.
    sent += after.tcpi_data_segs_out - before.tcpi_data_segs_out;
    lost += lost_segments(after) - lost_segments(before);
    before = after;
  }
  if (!make_contact(kSilence)) return std::nullopt;
  const double arriving = 1 - std::clamp(lost / std::max(sent, 1.0), 0.0, 1.0);
  HiddenFaults faults{.loss_percent = 100 * (1 - arriving * arriving)};
  if (faults.loss_percent >= kHeavyLossPercent) return faults;
  // After a stall, the provider or the kernel takes smaller segments. That is sound only if a router has asked for it.
  const bool passes = make_contact(kSilence, limits(target_.adapter).packet_bytes);
  const tcp_info last = account();
  if (!passes || (last.tcpi_snd_mss < before.tcpi_snd_mss && last.tcpi_pmtu == before.tcpi_pmtu))
    faults.dropped_bytes = before.tcpi_pmtu;
  return faults;
}

void Prober::finish() {
  for (int farewells = 0; farewells < kFarewells && now() < last_heard_ + kSilence;) {
    send(adapters_[target_.adapter], target_.other, Kind::finished, 0);
    for (const Time end = now() + kRepeatGap; now() < end;) serve();
    if (other_finished_) ++farewells;
  }
}

void Prober::probe(const Trial& trial, Duration patience) {
  const std::uint64_t first = probes_;
  while (probes_ < first + trial.packets_per_burst) sent_at_.emplace(probes_++, now());
  send(adapters_[target_.adapter], target_.other, trial.both_ways ? Kind::probe_for_echo : Kind::probe, first,
       trial.packet_bytes, trial.packets_per_burst);
  const Time end = now() + patience;
  do {
    serve();
  } while (now() < end && !round_trips_.contains(probes_ - 1));
}

void Prober::send(const Adapter& from, const Address& to, Kind kind, std::uint64_t first_number,
                  std::size_t packet_bytes, std::size_t packets) {
  packet_bytes = std::max(packet_bytes, sizeof(Header));
  std::vector<std::byte> bytes(packet_bytes * packets);
  for (std::size_t i = 0; i < packets; ++i) {
    store(&bytes[i * packet_bytes], Header{kMagic, nonce_, listed_ips_, proof_, first_number + i,
                                           from.sender->address().port, from.listeners.back()->address().port, kind,
                                           network_of(settings_), static_cast<bool>(settings_.encrypt), was_probed_});
  }
  const BurstPiece piece{bytes};
  const Burst burst{to, {&piece, 1}, packet_bytes};
  from.sender->send({&burst, 1});
}

// The sender is read too, since that is when `tcp` completes its connections.
void Prober::serve() {
  const auto providers_of = [](const Adapter& adapter) {
    return std::array{adapter.listeners.front().get(), adapter.listeners.back().get(), adapter.sender.get()};
  };
  std::vector<pollfd> watched;
  bool may_sleep = true;
  for (const Adapter& adapter : adapters_) {
    for (DatagramProvider* provider : providers_of(adapter)) {
      watched.push_back({provider->wait_descriptor(), POLLIN, 0});
      may_sleep = may_sleep && provider->prepare_to_sleep();
    }
  }
  if (may_sleep) ::poll(watched.data(), watched.size(), 1);
  std::array<Arrival, 8> arrivals;
  for (const Adapter& adapter : adapters_) {
    for (DatagramProvider* provider : providers_of(adapter)) {
      for (const Arrival& arrival : std::span(arrivals).first(provider->receive(arrivals))) {
        if (arrival.bounced || arrival.packet_bytes == 0 || !welcome_.contains(Address{arrival.from.ip})) continue;
        for (std::size_t at = 0; at < arrival.bytes.size(); at += arrival.packet_bytes)
          take(adapter, arrival, arrival.bytes.subspan(at, std::min(arrival.packet_bytes, arrival.bytes.size() - at)));
      }
    }
  }
}

void Prober::take(const Adapter& at, const Arrival& arrival, ConstBytes packet) {
  const bool is_from_target = arrival.from.ip == target_.other.ip;
  const auto magic = packet.size() >= sizeof kMagic ? load<std::uint64_t>(packet.data()) : 0;
  if (is_from_target && !other_ && magic != kMagic && magic << 8 == kMagic << 8) other_ = Other{};
  if (magic != kMagic || packet.size() < sizeof(Header)) return;
  const auto header = load<Header>(packet.data());
  if (header.source_port != arrival.from.port) return;  // NAT has changed it, and would change a rank's.
  const bool is_probe = header.kind == Kind::probe || header.kind == Kind::probe_for_echo;
  if (is_probe) {
    send(at, {arrival.from.ip, header.answer_port}, Kind::answer, header.number,
         header.kind == Kind::probe ? 0 : packet.size());
  }
  other_finished_ |= header.kind == Kind::finished;
  last_heard_ = now();
  if (!is_from_target) return;
  if (!other_ || !other_->has_same_key) take_introduction(header);
  if (&at != &adapters_[target_.adapter]) return;
  was_probed_ |= is_probe;
  if (header.kind == Kind::answer && sent_at_.contains(header.number))
    round_trips_.emplace(header.number, arrival.at.value_or(now()) - sent_at_.at(header.number));
  other_was_probed_ = header.was_probed != 0;
}

void Prober::take_introduction(const Header& header) {
  Other other{.has_same_version = true,
              .has_same_key = same_signature(header.proof, sign(header.nonce, header.adapters)),
              .encrypts = header.encrypts != 0,
              .network = header.network};
  for (const Ip& ip : header.adapters) {
    if (!other.has_same_key || ip == Ip{}) break;
    other.adapters.push_back({ip, target_.other.port});
    welcome(other.adapters.back());
  }
  other_ = std::move(other);
}

}  // namespace sennit::tool::doctor
