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
  warn,   ///< What a slow `Job::join` is waiting for, and each recovery's cause and times.
  info,   ///< Endpoints that open and close, and peers that fail, restart or close.
  debug,  ///< Every operation that fails.
};

/// Everything that can be tuned. Each field is also a variable: `unexpected_bytes` is `SENNIT_UNEXPECTED_BYTES`.
struct SENNIT_API Settings {
  std::string providers = "shm,udp";  ///< Which may be used: `shm`, and at most one datagram provider.
  std::string interface;   ///< A name, address or subnet, or several with commas. Empty: the one that routes outwards.
  std::uint16_t port = 0;  ///< 0: any free one.
  std::string key;         ///< The job's secret. Empty: the launcher's, else the user's key file.
  bool encrypt = false;    ///< AES-GCM on every packet. Both ends must agree.
  /// Silence after which a peer is given up. The default leaves slack to both of P4's bounds, 5 s and 10 s.
  Duration peer_timeout = std::chrono::milliseconds(8500);

  /// Addresses that may call before the application has inserted them. Each is remembered for good.
  std::size_t unlisted_peers = 1 << 18;
  std::size_t send_queue = 32768;           ///< Sends, reads, writes and atomics that an endpoint holds at once.
  std::size_t receive_queue = 32768;        ///< Posted receives.
  std::size_t eager_bytes = 256 << 10;      ///< How much of a message may travel before it is matched.
  std::size_t unexpected_bytes = 6 << 20;   ///< Payload kept of messages that came before their receives.
  std::size_t unexpected_messages = 32768;  ///< Headers kept of such messages.
  std::size_t reorder_bytes = 6 << 20;      ///< Data kept that came ahead of a lost packet.
  std::size_t socket_bytes = 4 << 20;       ///< Socket buffers asked of the kernel, which may give less.
  std::size_t mtu = 0;                      ///< 0: the interface's.
  bool offload = true;                      ///< Use segmentation and receive offload where the kernel has them.
  bool trust_icmp = true;                   ///< No longer has any effect: ICMP ends nothing.
  bool attach = true;  ///< Let `shm` read large messages straight from the sender, where the kernel allows it.
  std::size_t direct_ring = 64;  ///< Descriptors in each ring of the `direct` adapter.
  double inject_loss = 0;        ///< Percent of outgoing packets dropped on purpose, for trials.
  LogLevel log = LogLevel::warn;
  std::string trace;  ///< A file to which each endpoint adds a trace for Perfetto as it closes.

  std::size_t flows = 16;  ///< Source ports to try when a path goes quiet. 1: only our own.
  bool detours = true;     ///< Reach a peer by way of another machine of the job if need be, and serve others so.
  std::size_t relay_rate = 500'000;  ///< The most packets a second that an endpoint forwards for others.
  bool path_events = false;          ///< Report each change of a peer's path as a `PeerEvent`.

  /// The defaults, changed by `SENNIT_*` variables. Throws `Error` on a bad name or value, and suggests a name.
  static Settings from_environment();
  /// Sets one field from text, by its name or its variable's. Throws as above.
  void set(std::string_view name, std::string_view value);
  /// Throws as above if a field that was assigned in code is out of range. `Fabric` does this.
  void check() const;

  struct Description {
    std::string variable, value, default_value, help;
  };
  /// Every setting, for display. The key's value is withheld.
  std::vector<Description> describe() const;
};

}  // namespace sennit
