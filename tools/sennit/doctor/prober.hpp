#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/secret.hpp"
#include "sennit/datagram_provider.hpp"

namespace sennit::tool::doctor {

/// Trades raw probes with the doctor on another machine, beneath the reliability layer that would hide their fate.
/// Both sides probe, and each answers the other whenever it waits. It answers nobody else, and an answer is never
/// larger than its probe.
class Prober {
 public:
  Prober(const ProviderFactory& open, const Settings& settings, const Address& other);

  const DatagramProvider& provider() const { return *provider_; }
  /// Whether anything has come from the other doctor, even if that has not heard us.
  bool heard() const { return last_heard_.has_value(); }
  bool was_answered() const { return !round_trips_.empty(); }
  bool keys_match() const { return keys_match_; }

  /// Probes until there is an answer, and returns whether there was one in time.
  bool make_contact(Duration timeout);

  struct Trial {
    std::size_t packet_bytes = 0;  ///< Raised to the size of a probe's header.
    std::size_t bursts = 1;
    std::size_t packets_per_burst = 1;
  };
  /// The round trips of the probes that were answered, or nothing if the other side has fallen silent altogether.
  std::optional<std::vector<Duration>> run(const Trial& trial);

  /// Goes on answering until the other side has finished too, or has fallen silent.
  void finish();

 private:
  enum class Kind : std::uint32_t { probe, answer, finished };
  struct Header {
    std::uint64_t magic;
    std::uint64_t nonce;
    Digest proof;  ///< The nonce, signed with the sender's key.
    Kind kind;
    std::uint32_t number;
  };

  void send(Kind kind, std::uint32_t first_number, std::size_t packet_bytes = 0, std::size_t packets = 1);
  void send_probes(std::size_t packet_bytes, std::size_t packets);
  /// Answers and takes answers for this long.
  void listen(Duration duration);
  void handle(const Header& header, Time at);
  Digest sign(std::uint64_t nonce) const { return key_.sign("doctor probe", {bytes_of(nonce)}); }

  std::unique_ptr<DatagramProvider> provider_;
  Address other_;
  Secret key_;
  std::uint64_t nonce_;
  Digest proof_;

  std::vector<Time> sent_at_;                      ///< By probe number.
  std::map<std::uint32_t, Duration> round_trips_;  ///< Likewise.
  std::optional<Time> last_heard_;
  bool keys_match_ = false;
  bool other_finished_ = false;
};

}  // namespace sennit::tool::doctor
