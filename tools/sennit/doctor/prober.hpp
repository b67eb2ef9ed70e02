#pragma once

#include <array>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/machine_adapters.hpp"
#include "base/secret.hpp"
#include "sennit/datagram_provider.hpp"

namespace sennit::tool::doctor {

enum class Network : std::uint8_t { udp, tcp };

Network network_of(const Settings& settings);
/// The adapters that a job would use, each once, in the order of `Settings::interface`.
std::vector<Interface> listed_adapters(const Settings& settings);

/// From these shares of lost round trips on, a path gets a note, and is a problem.
inline constexpr double kNotableLossPercent = 0.5, kHeavyLossPercent = 10;
/// Enough that even 30% loss each way does not look like a size that never passes.
inline constexpr std::size_t kTriesPerSize = 24;
/// A job gives a peer up within this time.
inline constexpr Duration kSilence = std::chrono::seconds(10);

/// One of our adapters, by its place in `listed_adapters`, and the address at which it probes another machine.
struct Link {
  std::size_t adapter = 0;
  Address other;

  bool operator==(const Link&) const = default;
};

/// Trades raw probes with the doctors on other machines, beneath the reliability layer that would hide their fate.
/// All probe, and each answers the others whenever it waits. It answers nobody else, and an answer is never larger than
/// its probe.
///
/// A job's root and ranks are called by strangers. So probes go to an agreed port, as to a root, and answers to a free
/// one, as to a rank. Both leave from a third, so that no firewall takes anything for a reply.
class Prober {
 public:
  /// What another doctor's packets say of it.
  struct Other {
    bool has_same_version = false;  ///< If it has not, nothing else is known.
    bool has_same_key = false, encrypts = false;
    Network network = Network::udp;   ///< The one that its jobs would use.
    std::vector<Address> adapters{};  ///< Those that its jobs would use. It is believed only if it has the same key.
  };

  /// It takes probes on each of the job's adapters, at `Settings::port` or at a free port.
  Prober(Network network, const Settings& settings);

  /// Where the job's adapters take probes.
  std::vector<Address> addresses() const;
  ProviderLimits limits(std::size_t adapter) const { return adapters_[adapter].sender->limits(); }
  /// Pairs the job's adapters with another machine's: the first with the first, and any other with the one in its
  /// subnet, or else with the one in its place in the list. It leaves out those that have no such partner.
  std::vector<Link> links_to(std::span<const Address> others) const;

  /// Answers the doctor at that address from now on.
  void welcome(const Address& other) { welcome_.insert(Address{other.ip}); }
  /// Also makes that link the one which all of the following is about.
  void turn_to(const Link& link);

  /// Opens what it can of the machine's other adapters, since the other doctor may know it by any of them.
  void open_unlisted_adapters();
  /// Introduces this doctor from every open adapter. It draws no answer.
  void greet(const Address& other);
  /// What the other doctor has said of itself at any of our adapters. It outlasts `turn_to`.
  const std::optional<Other>& other() const { return other_; }
  /// Whether it says that our probes arrive. Nothing until a packet has come over the link.
  std::optional<bool> other_was_probed() const { return other_was_probed_; }
  bool was_answered() const { return !round_trips_.empty(); }

  /// Probes until there is an answer, and returns whether there was one in time.
  bool make_contact(Duration timeout, std::size_t packet_bytes = 0);

  struct Trial {
    std::size_t packet_bytes = 0;  ///< Raised to the size of a probe's header.
    std::size_t bursts = 1;
    std::size_t packets_per_burst = 1;
    bool both_ways = false;  ///< Whether the answers are as large as the probes.
  };
  /// The round trips of the probes that were answered, or nothing if the other side has fallen silent altogether.
  std::optional<std::vector<Duration>> run(const Trial& trial);

  /// What TCP has hidden on the way to the other side.
  struct HiddenFaults {
    double loss_percent = 0;  ///< Of round trips, if the way back is as bad.
    /// The MTU, if packets of that size vanish. It is not tried under heavy loss, which stalls a connection too.
    std::size_t dropped_bytes = 0;
  };
  /// For `Network::tcp`, in place of `run`.
  std::optional<HiddenFaults> examine_connection(std::size_t segments);

  /// Answers and takes answers for a moment.
  void serve();
  /// Goes on answering until the other side has finished too, or has fallen silent.
  void finish();

 private:
  enum class Kind : std::uint8_t { probe, probe_for_echo, answer, finished, greeting };
  using Ips = std::array<Ip, kMostAdapters>;  ///< The unused ones are zeros.
  struct Adapter {
    Interface interface;
    std::vector<std::unique_ptr<DatagramProvider>> listeners{};  ///< The first takes probes, and the last answers.
    std::unique_ptr<DatagramProvider> sender{};
  };
  struct Header {
    std::uint64_t magic;  ///< Its highest byte has the wire version and the header's revision.
    std::uint64_t nonce;
    Ips adapters;
    Digest proof;  ///< The nonce and the adapters, signed with the sender's key.
    std::uint64_t number;
    std::uint16_t source_port, answer_port;
    Kind kind;
    Network network;
    std::uint8_t encrypts, was_probed;
  };

  Adapter open_adapter(const Interface& interface) const;
  void send(const Adapter& from, const Address& to, Kind kind, std::uint64_t first_number, std::size_t packet_bytes = 0,
            std::size_t packets = 1);
  /// Sends one burst of the trial, and serves until its last probe is answered, or for at most this long.
  void probe(const Trial& trial, Duration patience);
  void take(const Adapter& at, const Arrival& arrival, ConstBytes packet);
  void take_introduction(const Header& header);
  Digest sign(std::uint64_t nonce, const Ips& ips) const {
    return key_.sign("doctor probe", {bytes_of(nonce), bytes_of(ips)});
  }

  const Network network_;
  const Settings settings_;
  const Secret key_;
  const std::uint64_t nonce_;
  std::vector<Adapter> adapters_;  ///< The job's come first.
  std::size_t listed_ = 0;         ///< How many are the job's.
  Ips listed_ips_{};
  Digest proof_{};
  std::set<Address> welcome_;  ///< With port 0.
  std::uint64_t probes_ = 0;

  Link target_;
  std::optional<Other> other_;
  std::optional<bool> other_was_probed_;
  std::map<std::uint64_t, Time> sent_at_;          ///< By probe number.
  std::map<std::uint64_t, Duration> round_trips_;  ///< Likewise.
  Time last_heard_{};
  bool was_probed_ = false, other_finished_ = false;
};

}  // namespace sennit::tool::doctor
