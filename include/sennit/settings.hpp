#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sennit/export.hpp"
#include "sennit/time.hpp"

namespace sennit {

/// How much the library writes to stderr. Each level includes those before it.
enum class LogLevel : std::uint8_t {
  off,
  warn,   ///< What a slow `Job::join` is waiting for, each recovery's cause and times, and packets that cannot be sent.
  info,   ///< Endpoints that open and close, and peers that fail, restart or close.
  debug,  ///< Every operation that fails.
};

/// Which ciphers an endpoint may encrypt its packets with.
enum class CipherChoice : std::uint8_t {
  automatic,  ///< AEGIS-128L where both sides allow it and have AES instructions, and otherwise AES-256-GCM.
  aes_gcm,    ///< Only AES-256-GCM.
};

/// The ports from which sockets take theirs, as for a firewall that opens only these.
struct PortRange {
  std::uint16_t first = 0, last = 0;  ///< Both belong to the range. With 0 there is none, and the kernel chooses.
  /// A port that is bound only when it is asked for by number. `Job::join` puts that of the job's root here.
  std::uint16_t reserved = 0;

  constexpr bool empty() const { return first == 0; }
  constexpr unsigned size() const { return empty() ? 0U : last - first + 1U; }
  constexpr bool contains(std::uint16_t port) const { return !empty() && first <= port && port <= last; }
};

/// Everything that can be tuned. Each field is also a variable: `unexpected_bytes` is `SENNIT_UNEXPECTED_BYTES`.
struct SENNIT_API Settings {
  /// The providers that may be used, with commas: `shm`, and at most one of `udp`, `tcp` and `direct`.
  /// `tcp` lets a job run where UDP is blocked. It is off because it recovers slowly from loss, and finds a crash only
  /// by the peer timeout. See journal/tcp-provider.md. `direct` is off because it only emulates a user-space adapter,
  /// over a kernel socket and with a thread of its own, and showed no steady gain over `udp`. Name it to try a program
  /// against small rings and mandatory registration. See journal/direct-adapter.md.
  std::string providers = "shm,udp";
  /// The network interface: a name, address or subnet, or several with commas. If empty, the one that leads to the
  /// job's other machines, or else that of the default route.
  std::string interface;
  std::uint16_t port = 0;  ///< The port of the application's endpoint, or 0 for any free one.
  PortRange port_range;    ///< Where free ports are taken from. `SENNIT_PORT=20000-20099` sets this, and not `port`.
  std::string key;         ///< The job's secret. If empty, the launcher's is used, or else the user's key file.
  /// Whether every packet is encrypted. Both ends must agree. Turn it off only if the machines and the
  /// network are all your own: docs/performance.md has what that gains. See SECURITY.md.
  bool encrypt = true;
  /// The ends need not agree. `aes_gcm` is for sites whose rules demand that cipher or keys of 256 bits. It gains no
  /// speed, and is off because it takes several times as long for a full packet. See journal/aegis.md.
  CipherChoice cipher = CipherChoice::automatic;
  /// The silence after which a peer is given up. The default outlasts a pause of 5 s, and reports a death within 10 s.
  Duration peer_timeout = std::chrono::milliseconds(8500);

  /// The most addresses that may call before the application has inserted them. Each is remembered for good.
  std::size_t unlisted_peers = 1 << 18;
  /// The most sends that an endpoint holds at once. It holds as many reads, writes and atomics besides.
  std::size_t send_queue = 32768;
  std::size_t receive_queue = 32768;    ///< The most receives that may be posted, besides one for each peer.
  std::size_t eager_bytes = 256 << 10;  ///< The most bytes of a message that may travel before it is matched.
  /// The most payload bytes that are kept of messages that came before their receives.
  std::size_t unexpected_bytes = 6 << 20;
  /// The most messages whose headers are kept because they came before their receives. Unless it is 0, one for each
  /// sender is kept even beyond it.
  std::size_t unexpected_messages = 32768;
  std::size_t reorder_bytes = 6 << 20;  ///< The most bytes that are kept of data that came ahead of a lost packet.
  std::size_t socket_bytes = 4 << 20;   ///< The size in bytes of socket buffer to ask the kernel for. It may give less.
  std::size_t mtu = 0;                  ///< The MTU in bytes, or 0 for that of the interface.
  bool offload = true;                  ///< Use segmentation and receive offload where the kernel has them.
  bool bundles =
      true;            ///< Send small packets for several processes of one machine to one of them, which hands them on.
  bool attach = true;  ///< Let `shm` read large messages straight from the sender, where the kernel allows it.
  std::size_t direct_ring = 64;  ///< How many descriptors each ring of the `direct` adapter holds.
  /// The most connections that one endpoint of `tcp` keeps open. A process's share a quarter of `ulimit -n`.
  std::size_t tcp_connections = 1024;
  /// Percent of outgoing packets dropped on purpose, for trials.
  /// It shows how a program fares under loss, and gains no speed. It is off because it only does harm. Turn it on for a
  /// trial on a network that loses nothing. It has no journal entry, and no gain was measured.
  double inject_loss = 0;
  LogLevel log = LogLevel::warn;
  /// A file to which each endpoint adds a trace for Perfetto as it closes.
  /// It shows what each operation did and when, and feeds `sennit explain`. Its cost in time could not be measured:
  /// 15.5 s against 15.6. It is off because it writes about 30 KB for each rank and step of the night. Set it to find
  /// out why a job is slow. See journal/explaining.md.
  std::string trace;

  /// The most threads that work on a domain's large transfers, with the caller's. They use only idle cores.
  /// With 0, they are half as many as the cores that the process may use, but from 4 to 8.
  std::size_t lanes = 0;
  /// How many source ports large transfers may use, and to try when a path goes quiet. With 1, only the endpoint's own.
  std::size_t flows = 16;
  bool detours = true;  ///< Reach a peer by way of another machine of the job if need be, and serve others so.
  std::size_t relay_rate = 500'000;  ///< The most packets a second that an endpoint forwards for others.
  /// Report each change of a peer's path as a `PeerEvent`.
  /// It tells a program of a broken path while nothing fails; no gain in speed was measured. It is off because a
  /// program may take every event for a failure. Turn it on to log or act on detours. journal/paths.md has the
  /// mechanism; the switch has no entry of its own.
  bool path_events = false;

  /// Each says for every checkpoint what the field of that name in `CheckpointOptions` says for one.
  bool may_start_fresh = false, may_lack_disks = false, may_grow = false, may_shrink = false;

  /// The defaults, changed by `SENNIT_*` variables. Throws `Error` on a bad name or value, and suggests a name.
  static Settings from_environment();
  /// Sets one field from text, by its name or its variable's. Throws `Error` on a bad name or value.
  void set(std::string_view name, std::string_view value);
  /// Throws `Error` if a field that was assigned in code is out of range. `Fabric` calls this.
  void check() const;

  struct Description {
    std::string variable, value, default_value, help;
  };
  /// Every setting, for display. The key's value is withheld.
  std::vector<Description> describe() const;
};

}  // namespace sennit
