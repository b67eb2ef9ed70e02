#include "base/mpirun_key.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"
#include "base/interface.hpp"
#include "base/log.hpp"
#include "base/mpirun_stream.hpp"
#include "base/port_range.hpp"
#include "base/socket_address.hpp"
#include "sennit/status.hpp"

namespace sennit {
namespace {

constexpr std::size_t kDigits = 2 * sizeof(Digest);
/// Stands between the two halves of an offer.
constexpr char kChosenMark[] = "-chosen-";
/// A rank asks once a second. It warns and gives up as late as one that joins a job.
constexpr int kRequestsBeforeWarning = 5, kMostRequests = 120;
constexpr char kRemedy[] =
    "the job's key has not come from `sennit mpirun`. Let its machine reach this rank's ports: set SENNIT_PORT to the "
    "range that a firewall opens, or SENNIT_PROVIDERS=shm,tcp if it blocks UDP. Do not redirect "
    "the rank's standard error. Or give all machines, that one included, the same ~/.sennit/key, and unset SENNIT_KEY";

std::string check_of(const Secret& key) { return to_hex(key.sign("sennit mpirun key check", {})); }

std::string proof_of(const Secret& nonce, const Digest& public_key) {
  return to_hex(nonce.sign("sennit mpirun key request", {public_key}));
}

/// Encrypts or decrypts. A pad serves only one key, and the offer's signature shows whether that arrived intact.
Digest with_pad(Digest key, const Secret& shared, const Digest& ranks_public_key) {
  std::ranges::transform(key, shared.sign("sennit mpirun key pad", {ranks_public_key}), key.begin(), std::bit_xor());
  return key;
}

/// A port on all of the machine's addresses, since the command's machine may not be on the job's own network.
class KeyPort {
 public:
  explicit KeyPort(const Settings& settings) : is_tcp_(settings.providers.find("tcp") != std::string::npos) {
    const std::vector<Interface> interfaces = list_interfaces();
    hosts_.insert(choose_interface(interfaces, settings.interface).address);
    for (const Interface& each : interfaces) {
      if (!each.is_internal()) hosts_.insert(each.address);
    }
    const bool is_ipv4 = std::ranges::all_of(hosts_, &Address::is_ipv4);
    const int type = (is_tcp_ ? SOCK_STREAM : SOCK_DGRAM) | SOCK_NONBLOCK | SOCK_CLOEXEC;
    socket_ = own_or_throw(socket(is_ipv4 ? AF_INET : AF_INET6, type, 0), "open a socket for the job's key");
    if (!is_ipv4) set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0);
    const auto take = [&](std::uint16_t port) {
      const auto local = SocketAddress::from(is_ipv4 ? Address::ipv4(0, port) : Address{.port = port});
      return bind(socket_.get(), &local.generic, local.size()) == 0;
    };
    if (!take_any_port(settings.port_range, PortUse::flow, take) && !take(settings.port) && !take(0))
      throw_system_error("bind a port for the job's key");
    if (!is_tcp_) return;
    set_option(SOL_SOCKET, SO_LINGER, linger{1, 0});  // An endpoint may need the port at once.
    set_option(IPPROTO_TCP, TCP_DEFER_ACCEPT, kMostRequests);
    if (listen(socket_.get(), SOMAXCONN) != 0) throw_system_error("listen for the job's key");
  }

  /// The end of a request.
  std::string describe() const {
    SocketAddress local{};
    socklen_t size = sizeof local;
    if (getsockname(socket_.get(), &local.generic, &size) != 0) throw_system_error("learn the socket's port");
    std::string text = is_tcp_ ? "tcp" : "udp";
    for (const Address& host : hosts_) text += ' ' + Address{host.ip, to_address(local.generic).port}.to_string();
    return text;
  }

  /// The next arrival that may be a key, or nothing at the deadline.
  std::optional<Digest> receive(Time deadline) const {
    for (Time time = now(); time < deadline; time = now()) {
      pollfd readable{socket_.get(), POLLIN, 0};
      const timespec left = to_timespec(deadline - time);
      ppoll(&readable, 1, &left, nullptr);
      const FileDescriptor caller(is_tcp_ ? accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC) : -1);
      const FileDescriptor& source = is_tcp_ ? caller : socket_;
      if (Digest got{}; source && recv(source.get(), got.data(), got.size(), MSG_DONTWAIT) == std::ssize(got))
        return got;
    }
    return std::nullopt;
  }

 private:
  template <class Value>
  void set_option(int level, int name, Value value) {
    setsockopt(socket_.get(), level, name, &value, sizeof value);
  }

  bool is_tcp_;
  std::set<Address> hosts_;
  FileDescriptor socket_;
};

std::optional<Secret> request(std::string_view offer, const Secret& nonce, const Settings& settings) {
  const KeyPair pair;
  const std::optional<Secret> shared = pair.shared_with(digest_from_hex(offer.substr(0, kDigits)).value_or(Digest{}));
  if (!shared) throw Error(Errc::bad_setting, fmt::format("only `sennit mpirun` may set {}", kKeyOfferVariable));
  const KeyPort port(settings);
  const std::string news =
      fmt::format("key {} {} {}", to_hex(pair.public_key()), proof_of(nonce, pair.public_key()), port.describe());
  const FileDescriptor launcher(open_launchers_pipe(lineage()));
  for (int count = 0; count < kMostRequests; ++count) {
    if (count == kRequestsBeforeWarning) Log(settings).write(LogLevel::warn, "still waiting: {}", kRemedy);
    write_announcement(launcher ? launcher.get() : STDERR_FILENO, kAnnouncement, news);
    const Time deadline = now() + std::chrono::seconds(1);
    while (const std::optional<Digest> got = port.receive(deadline)) {
      if (const Secret key(with_pad(*got, *shared, pair.public_key())); is_offered_key(offer, key)) return key;
    }
  }
  return std::nullopt;
}

}  // namespace

std::string KeyOffer::text() const {
  return to_hex(pair_.public_key()) + (is_chosen_ ? kChosenMark : "") + check_of(key_);
}

std::optional<KeyOffer::Answer> KeyOffer::answer(std::string_view news) const {
  std::istringstream words{std::string(news)};
  std::string event, digits, proof, protocol;
  if (!(words >> event >> digits >> proof >> protocol) || event != "key") return std::nullopt;
  const std::optional<Digest> ranks = digest_from_hex(digits);
  if (!ranks || proof != proof_of(nonce_, *ranks)) return std::nullopt;
  const std::optional<Secret> shared = pair_.shared_with(*ranks);
  if (!shared) return std::nullopt;
  Answer answer{with_pad(key_.bytes(), *shared, *ranks), protocol == "tcp" ? SOCK_STREAM : SOCK_DGRAM, {}};
  for (std::string word; words >> word;) {
    if (const std::optional<Address> address = Address::parse(word)) answer.addresses.push_back(*address);
  }
  return answer;
}

bool is_offered_key(std::string_view offer, const Secret& key) { return offer.ends_with(check_of(key)); }

bool offers_chosen_key(std::string_view offer) { return offer.find(kChosenMark) != std::string_view::npos; }

Secret request_offered_key(std::string_view offer, std::string_view nonce, const Settings& settings) {
  static const std::optional<Secret> key = request(offer, Secret::from_text(nonce), settings);
  if (!key) throw Error(Errc::timed_out, kRemedy);
  return *key;
}

}  // namespace sennit
