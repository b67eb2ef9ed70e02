// The one table of settings. To add one: a field in sennit/settings.hpp, and a row in `for_each_setting`.
#include "sennit/settings.hpp"

#include <fmt/core.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>

#include "base/edit_distance.hpp"
#include "base/quantity.hpp"
#include "base/typed_text.hpp"
#include "sennit/limits.hpp"
#include "sennit/status.hpp"

namespace sennit {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kPrefix = "SENNIT_";

// The kinds of value. Each reads one from text, shows one, and says what it expects.

struct Text {
  static std::optional<std::string> parse(std::string_view text) { return std::string(text); }
  static std::string show(const std::string& value) { return value; }
  static std::string expected() { return "text"; }
};

struct Withheld : Text {
  static std::string show(const std::string& value) { return value.empty() ? "" : "(withheld)"; }
};

struct Switch {
  static std::optional<bool> parse(std::string_view typed) {
    const std::string text = lower_case(typed);
    if (text == "on" || text == "1" || text == "true" || text == "yes") return true;
    if (text == "off" || text == "0" || text == "false" || text == "no") return false;
    return std::nullopt;
  }
  static std::string show(bool value) { return value ? "on" : "off"; }
  static std::string expected() { return "on or off"; }
};

/// A switch for which "auto" is one more spelling of "on".
struct SwitchOnIfAuto : Switch {
  static std::optional<bool> parse(std::string_view typed) {
    return lower_case(typed) == "auto" ? true : Switch::parse(typed);
  }
};

struct Count {
  std::uint64_t least, most;
  bool or_zero = false;

  std::optional<std::uint64_t> parse(std::string_view text) const {
    const auto value = parse_size(text);
    return value && ((least <= *value && *value <= most) || (or_zero && *value == 0)) ? value : std::nullopt;
  }
  static std::string show(std::uint64_t value) { return std::to_string(value); }
  std::string expected() const { return fmt::format("{}a number from {} to {}", or_zero ? "0, or " : "", least, most); }
};

struct Size : Count {
  static std::string show(std::uint64_t value) { return format_size(value); }
  std::string expected() const { return fmt::format("a size such as 4M, from {} to {}", show(least), show(most)); }
};

struct Span {
  Duration least, most;

  std::optional<Duration> parse(std::string_view text) const {
    const auto value = parse_duration(text);
    return value && least <= *value && *value <= most ? value : std::nullopt;
  }
  static std::string show(Duration value) { return format_duration(value); }
  std::string expected() const { return fmt::format("a duration such as 5s, from {} to {}", show(least), show(most)); }
};

struct Percent {
  static std::optional<double> parse(std::string_view text) {
    if (text.ends_with('%')) text.remove_suffix(1);
    double value = 0;
    const auto [rest, error] = std::from_chars(text.begin(), text.end(), value);
    const bool valid = error == std::errc{} && rest == text.end() && value >= 0 && value <= 100;
    return valid ? std::optional(value) : std::nullopt;
  }
  static std::string show(double value) { return fmt::format("{}", value); }
  static std::string expected() { return "a percentage from 0 to 100"; }
};

struct Level {
  static constexpr std::array<std::string_view, 4> kNames{"off", "warn", "info", "debug"};

  static std::optional<LogLevel> parse(std::string_view text) {
    const auto found = std::ranges::find(kNames, lower_case(text));
    return found != kNames.end() ? std::optional(LogLevel(found - kNames.begin())) : std::nullopt;
  }
  static std::string show(LogLevel value) {
    return std::string(value <= LogLevel::debug ? kNames[std::size_t(value)] : "?");
  }
  static std::string expected() { return "off, warn, info or debug"; }
};

struct Ciphers {
  static std::optional<CipherChoice> parse(std::string_view typed) {
    std::string text = lower_case(typed);
    std::erase_if(text, [](char letter) { return letter == '-' || letter == '_' || letter == ' '; });
    if (text == "auto" || text == "automatic") return CipherChoice::automatic;
    if (text == "aesgcm" || text == "aes256gcm" || text == "gcm") return CipherChoice::aes_gcm;
    return std::nullopt;
  }
  static std::string show(CipherChoice value) {
    if (value > CipherChoice::aes_gcm) return "?";
    return value == CipherChoice::automatic ? "auto" : "aes-gcm";
  }
  static std::string expected() { return "auto, which uses AEGIS wherever it can, or aes-gcm"; }
};

/// One variable sets either of two fields, so this is both a kind and a stand-in for a field.
struct Ports {
  struct Value {
    std::uint16_t port = 0;
    PortRange range{};
  };

  static std::optional<Value> parse(std::string_view text) {
    const std::size_t dash = text.find_first_of("-:");  // iptables writes a range with a colon.
    const auto first = Count{0, 65535}.parse(trimmed(text.substr(0, dash)));
    if (!first) return std::nullopt;
    if (dash == std::string_view::npos) return Value{.port = static_cast<std::uint16_t>(*first)};
    const auto last = Count{*first, 65535}.parse(trimmed(text.substr(dash + 1)));
    if (!last || *first == 0) return std::nullopt;
    return Value{.range = {static_cast<std::uint16_t>(*first), static_cast<std::uint16_t>(*last)}};
  }
  static std::string show(const Value& value) {
    return value.range.empty() ? std::to_string(value.port) : fmt::format("{}-{}", value.range.first, value.range.last);
  }
  static std::string expected() { return "a number from 0 to 65535, or a range such as 20000-20099"; }
};

template <class T>
const T& value_of(const Settings& settings, T Settings::* field) {
  return settings.*field;
}
Ports::Value value_of(const Settings& settings, Ports /*field*/) { return {settings.port, settings.port_range}; }

template <class T>
void assign(Settings& settings, T Settings::* field, const auto& value) {
  settings.*field = static_cast<T>(value);
}
void assign(Settings& settings, Ports /*field*/, const Ports::Value& value) {
  settings.port = value.port;
  if (value.port == 0) settings.port_range = value.range;
}

constexpr std::uint64_t kGiB = 1 << 30;

/// Calls `row(name, field, kind, help)` for every setting.
template <class Row>
void for_each_setting(Row row) {
  using S = Settings;
  row("providers", &S::providers, Text{}, "which may be used: shm, and at most one of udp, tcp and direct");
  row("interface", &S::interface, Text{},
      "a name, address or subnet, or several with commas; empty: the one that leads to the job");
  row("port", Ports{}, Ports{},
      "a range for all sockets, such as 20000-20099; or the endpoint's port; 0: any free ones");
  row("key", &S::key, Withheld{}, "the job's secret; empty: the launcher's, else the user's key file");
  row("encrypt", &S::encrypt, SwitchOnIfAuto{}, "encrypt every packet; off: for your own machines and network");
  row("cipher", &S::cipher, Ciphers{},
      "auto: AEGIS-128L where both sides can, else AES-256-GCM; aes-gcm: only that, which is slower");
  row("peer_timeout", &S::peer_timeout, Span{100ms, 24h}, "silence after which a peer is given up");
  row("unlisted_peers", &S::unlisted_peers, Count{0, 1 << 23}, "addresses that may call before they are inserted");
  row("send_queue", &S::send_queue, Count{1, Limits::queue_depth},
      "sends held at once; also, apart from them, reads, writes and atomics");
  row("receive_queue", &S::receive_queue, Count{1, Limits::queue_depth},
      "posted receives, besides one for each peer that no other names");
  row("eager_bytes", &S::eager_bytes, Size{{0, kGiB}}, "how much of a message may travel before it is matched");
  row("unexpected_bytes", &S::unexpected_bytes, Size{{0, 1024 * kGiB}},
      "payload kept of messages that came before receives");
  row("unexpected_messages", &S::unexpected_messages, Count{0, 1 << 24},
      "headers kept of such messages, besides one for each sender");
  row("reorder_bytes", &S::reorder_bytes, Size{{0, 1024 * kGiB}}, "data kept that came ahead of a lost packet");
  row("socket_bytes", &S::socket_bytes, Size{{4 << 10, kGiB}}, "socket buffers asked of the kernel");
  row("mtu", &S::mtu, Count{576, 65535, true}, "the largest IP packet; 0: the interface's");
  row("offload", &S::offload, Switch{}, "use segmentation and receive offload where the kernel has them");
  row("bundles", &S::bundles, Switch{},
      "send small packets for several processes of one machine, or from many of them to one receiver, in one send");
  row("attach", &S::attach, Switch{},
      "let shm read large messages straight from the sender, where the kernel allows it");
  row("direct_ring", &S::direct_ring, Count{8, 4096}, "descriptors in each ring of the direct adapter");
  row("tcp_connections", &S::tcp_connections, Count{4, 1 << 20}, "connections that an endpoint of tcp keeps open");
  row("inject_loss", &S::inject_loss, Percent{}, "percent of outgoing packets dropped on purpose, for trials");
  row("log", &S::log, Level{},
      "lines on stderr: off; warn (slow joins, and recoveries); info (also endpoints and peer events); debug (also "
      "failed operations)");
  row("trace", &S::trace, Text{}, "a file to which each endpoint adds a trace for Perfetto as it closes");
  row("lanes", &S::lanes, Count{0, 16},
      "most threads on a large transfer, if cores are idle; 1: only the caller; 0: half of the cores, from 4 to 8");
  row("flows", &S::flows, Count{1, 16}, "source ports for large transfers and quiet paths; 1: only our own");
  row("detours", &S::detours, Switch{},
      "reach a peer by way of another machine of the job if need be, and serve others so");
  row("relay_rate", &S::relay_rate, Count{0, 1 << 30},
      "the most packets a second that an endpoint forwards for others");
  row("path_events", &S::path_events, Switch{}, "report each change of a peer's path as an event");
  row("may_start_fresh", &S::may_start_fresh, Switch{},
      "a checkpoint may find nothing in its folder: give it to the first job only");
  row("may_lack_disks", &S::may_lack_disks, Switch{},
      "a checkpoint may go on with too few of its disks to be sure of the latest version");
  row("may_grow", &S::may_grow, Switch{}, "a restore may leave further ranks without a part");
  row("may_shrink", &S::may_shrink, Switch{}, "a restore may have parts that ranks must inherit");
}

/// The environment variable for a setting: "unexpected_bytes" and "SENNIT_UNEXPECTED_BYTES" both give the latter.
std::string variable_of(std::string_view name) {
  std::string upper(name);
  std::ranges::transform(upper, upper.begin(), [](unsigned char letter) { return std::toupper(letter); });
  return upper.starts_with(kPrefix) ? upper : std::string(kPrefix) + upper;
}

/// Whether the name is the known one with one more word, as SENNIT_PORT_RANGE is.
bool adds_a_word(std::string_view name, const std::string& known) {
  return name.starts_with(known + '_') && name.rfind('_') == known.size();
}

/// Whether a variable is a setting or a near miss of one: a slip in about one letter of four, one more word, or another
/// ending to a long name, as in SENNIT_ENCRYPTION. Launchers, module systems and Kubernetes set other names with our
/// prefix.
bool is_meant_as_setting(std::string_view name, std::string_view value) {
  // For a service named "sennit", Kubernetes sets SENNIT_PORT=tcp://10.0.0.1:80.
  if (name.ends_with("_PORT") && value.find("://") != std::string_view::npos) return false;
  const std::string typed = variable_of(name).substr(kPrefix.size());
  bool meant = false;
  for_each_setting([&](std::string_view setting, auto...) {
    const std::string known = variable_of(setting).substr(kPrefix.size());
    const bool other_ending =
        known.size() > 5 && typed.starts_with(known) && typed.find('_', known.size()) == std::string::npos;
    meant = meant || other_ending || adds_a_word(typed, known) ||
            edit_distance(typed, known) <= std::clamp<std::size_t>(known.size() / 4, 1, 3);
  });
  return meant;
}

[[noreturn]] void throw_unknown(const std::string& variable) {
  const std::string typed = variable.substr(kPrefix.size());
  std::string nearest;
  std::size_t least = 1 + std::max<std::size_t>(2, typed.size() / 3);
  for_each_setting([&](std::string_view name, auto, auto, std::string_view help) {
    const std::string known = variable_of(name);
    if (adds_a_word(variable, known))
      throw Error(Errc::bad_setting, fmt::format("{} is not a setting; did you mean {} ({})?", variable, known, help));
    const bool is_part = typed.size() >= 4 && known.find(typed, kPrefix.size()) != std::string::npos;
    const std::size_t distance = is_part ? 1 : edit_distance(variable, known);
    if (distance >= least) return;
    least = distance;
    nearest = known;
  });
  const std::string hint = nearest.empty() ? "`sennit info` lists them" : fmt::format("did you mean {}?", nearest);
  throw Error(Errc::bad_setting, fmt::format("{} is not a setting; {}", variable, hint));
}

}  // namespace

Settings Settings::from_environment() {
  Settings settings;
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::size_t equals = text.find('=');
    if (!text.starts_with(kPrefix) || equals == std::string_view::npos) continue;
    const std::string_view name = text.substr(0, equals), value = text.substr(equals + 1);
    if (is_meant_as_setting(name, value)) settings.set(name, value);
  }
  // The caller of a set-user-ID program must not name a file for it to make.
  if (getauxval(AT_SECURE) != 0) settings.trace.clear();
  return settings;
}

void Settings::set(std::string_view name, std::string_view value) {
  const std::string variable = variable_of(name);
  bool known = false;
  for_each_setting([&](std::string_view row_name, auto field, auto kind, std::string_view) {
    if (variable_of(row_name) != variable) return;
    const auto parsed =
        kind.parse(std::is_same_v<decltype(kind), Withheld> ? without_byte_order_mark(value) : trimmed(value));
    if (!parsed) throw Error(Errc::bad_setting, fmt::format("{}={}: expected {}", variable, value, kind.expected()));
    assign(*this, field, *parsed);
    known = true;
  });
  if (!known) throw_unknown(variable);
}

void Settings::check() const {
  Settings scratch;
  for_each_setting([&](std::string_view name, auto field, auto kind, auto) {
    scratch.set(name, kind.show(value_of(*this, field)));
  });
}

std::vector<Settings::Description> Settings::describe() const {
  const Settings defaults;
  std::vector<Description> all;
  for_each_setting([&](std::string_view name, auto field, auto kind, std::string_view help) {
    all.push_back({variable_of(name), kind.show(value_of(*this, field)), kind.show(value_of(defaults, field)),
                   std::string(help)});
  });
  return all;
}

}  // namespace sennit
