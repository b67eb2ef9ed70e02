// Opening and closing an endpoint, its address vector, and its events.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <future>

#include "bindings.hpp"
#include "interruptible.hpp"

namespace sennit::python {
namespace {

std::unique_ptr<EndpointHandle> open(const SettingTexts& settings, const std::optional<std::string>& address) {
  EndpointOptions options;
  if (address) options.address = address_from(*address);
  return std::make_unique<EndpointHandle>(settings_from(settings), options);
}

std::optional<PeerEvent> next_event(EndpointHandle& self, double timeout) {
  std::deque<PeerEvent>& events = self.unreported_events;
  const std::uint32_t epoch = self.requests.epoch();
  interruptibly(timeout_from_seconds(timeout), [&](Duration slice) {
    if (self.requests.epoch() != epoch) self.requests.revocation().check();
    const InUse use(self);
    if (!events.empty()) return true;
    if (const std::optional<PeerEvent> event = (GilReleased(), self.endpoint().next_event(slice))) {
      events.push_back(*event);
    } else {
      self.health().check();
    }
    return !events.empty();
  });
  check_signals();
  if (events.empty()) return std::nullopt;
  const PeerEvent event = events.front();
  events.pop_front();
  return self.with_present_number(event);
}

/// The caller closes it. The endpoint's own goes with its epoch, and its number may then be given to another file.
int copy_of_event_descriptor(EndpointHandle& self) {
  const int copy = (InUse(self), fcntl(self.endpoint().event_descriptor(), F_DUPFD_CLOEXEC, 0));
  if (copy < 0) throw Error(Errc::out_of_resources, "no descriptor is left for the event loop to sleep on");
  return copy;
}

/// Completions name their peers by number, so those that have come are recorded before the number changes hands.
template <class Change>
void renumber(EndpointHandle& self, Peer peer, Change change) {
  self.requests.catch_up();
  const InUse use(self);
  change().check();
  self.polled_peers.forget(peer);
}

/// Gives the number to the heir, or else frees it.
void take_number(EndpointHandle& self, Peer peer, std::optional<Address> heir) {
  renumber(self, peer, [&] {
    if (const std::optional<Address> address = self.peers().address_of(peer)) {
      self.lost_numbers.insert(*address);
      self.receives.end_tenure(peer, *address);
    }
    return heir ? self.peers().replace(peer, *heir) : self.peers().remove(peer);
  });
}

void restarted(EndpointHandle& self, int number, const std::string& at, std::uint64_t incarnation) {
  const Peer peer{static_cast<std::uint32_t>(number)};
  const Identity successor(address_from(at), incarnation);
  const std::optional<Address> former = (InUse(self), self.peers().address_of(peer));
  renumber(self, peer, [&] { return GilReleased(), self.peers().restarted(peer, successor); });
  self.receives.note_restart(peer, former);
}

using IdentityParts = std::optional<std::pair<std::string, std::uint64_t>>;

IdentityParts parts_of(const std::optional<Identity>& identity) {
  if (!identity) return std::nullopt;
  return std::pair(identity->address.to_string(), identity->incarnation);
}

py::bytes identity_bytes(const std::string& at, std::uint64_t incarnation) {
  const Identity identity(address_from(at), incarnation);
  return {reinterpret_cast<const char*>(&identity), sizeof identity};
}

IdentityParts identity_from_bytes(const std::string& bytes) {
  std::array<char, sizeof(Identity)> plain{};
  if (bytes.size() != plain.size()) return std::nullopt;
  std::ranges::copy(bytes, plain.begin());
  const auto identity = std::bit_cast<Identity>(plain);
  return identity.reserved == Identity().reserved ? parts_of(identity) : std::nullopt;
}

std::map<std::string, std::uint64_t> statistics(EndpointHandle& self) {
  std::map<std::string, std::uint64_t> values;
  const InUse use(self);
  self.endpoint().statistics().for_each([&](const char* name, const char*, auto value) { values[name] = value; });
  return values;
}

// `Endpoint::close` cannot be called in slices, so it lingers on a thread of its own while this one watches for
// signals.
void linger(Endpoint& endpoint) {
  // A child that a signal's handler forks does not have that thread, and must not wait for it.
  const ProcessBound<std::future<CloseReport>> closing(
      std::async(std::launch::async | std::launch::deferred, [&] { return endpoint.close(); }));
  try {
    interruptibly(kForever, [&](Duration slice) {
      return (GilReleased(), closing->wait_for(slice)) != std::future_status::timeout;
    });
  } catch (...) {
    (GilReleased(), endpoint.abort());
    throw;
  }
  (GilReleased(), closing->wait());  // If no thread could be started, it runs now.
}

/// After Ctrl-C the endpoint is closed all the same, without lingering.
void close(EndpointHandle& self) {
  if (self.inherited()) return;
  std::exception_ptr interruption;
  try {
    if (self.has_job()) {  // Python may never destroy the job.
      Group& world = self.job().world();
      self.run_collective(world, [&](const OnWait& on_wait) { world.flush(on_wait); });
    }
    linger(self.endpoint());
  } catch (const py::error_already_set&) {
    if (self.inherited()) throw;  // The handler has forked, and this is the child.
    interruption = std::current_exception();
    (GilReleased(), self.endpoint().abort());
  }
  self.requests.catch_up();
  self.requests.wake_all();
  if (interruption) std::rethrow_exception(interruption);
}

/// Delivers what the world's finished collectives still owe, and then closes as a crash would.
void abort_job(EndpointHandle& self) {
  if (self.inherited()) return;
  Group& world = self.job().world();
  self.run_collective(world, [&](const OnWait& on_wait) { world.flush(on_wait); });
  (GilReleased(), self.endpoint().abort());
}

bool has_pending(EndpointHandle& self) {
  const InUse use(self);
  const Gauges gauges = self.endpoint().inspect().gauges;
  return gauges.operations_pending + gauges.receives_pending != 0;
}

void close_groups(EndpointHandle& self) {
  if (self.inherited()) return;
  Job& job = self.job();
  (GilReleased(), job.close_groups());
}

/// Whether a peer that something waits for has used up a third of its timeout. The rest outlasts an outage of 5 s.
bool is_silent(EndpointHandle& self, int peer) {
  const InUse use(self);
  return self.endpoint().silence_of(Peer(peer)) > self.settings().peer_timeout / 3;
}

/// For an endpoint that stands alone, on a free port, and has this one's key and other settings.
std::pair<Settings, EndpointOptions> sibling_of(EndpointHandle& self, double peer_timeout) {
  const InUse use(self);
  Settings settings = self.settings();
  settings.peer_timeout = timeout_from_seconds(peer_timeout);
  return {settings, {.address = Address{self.endpoint().address().ip}, .peers_have_started = true}};
}

std::unique_ptr<EndpointHandle> open_sibling(EndpointHandle& self, double peer_timeout) {
  const auto [settings, options] = sibling_of(self, peer_timeout);
  return std::make_unique<EndpointHandle>(settings, options);
}

/// If this process exits with a status other than 0, a sibling sets that byte of these identities to 1. Python's own
/// exit handlers are not shown the status.
void report_failed_exit(EndpointHandle& self, double peer_timeout, const std::vector<std::string>& peers,
                        std::uint64_t key, std::uint64_t offset) {
  struct Report {
    std::pair<Settings, EndpointOptions> sibling;
    std::vector<Identity> peers;
    RemoteAddress flag;
    pid_t process = getpid();
  };
  const auto send = [](int status, void* argument) {
    const std::unique_ptr<Report> report(static_cast<Report*>(argument));
    if (static_cast<std::uint8_t>(status) == 0 || report->process != getpid()) return;
    try {
      static constexpr std::uint8_t kOne = 1;
      Fabric fabric(report->sibling.first);
      Domain domain(fabric);
      AddressVector addresses(domain);
      CompletionQueue queue(domain);
      Endpoint endpoint(domain, addresses, queue, report->sibling.second);
      std::vector<Request> writes;
      writes.reserve(report->peers.size());
      for (const Identity& peer : report->peers)
        writes.push_back(endpoint.async_write(addresses.insert(peer), report->flag, bytes_of(kOne)));
      (void)wait_all(writes);
    } catch (const std::exception& error) {
      std::fprintf(stderr, "sennit: the other ranks could not be told that this one has failed: %s\n", error.what());
    }
  };
  auto report = std::make_unique<Report>(Report{sibling_of(self, peer_timeout), {}, {RegionKey{key}, offset}});
  report->sibling.second.buffers_outlast_exit = true;
  for (const std::string& peer : peers) report->peers.push_back(Identity::parse(peer).value());
  (void)on_exit(send, report.release());
}

}  // namespace

// The count comes first, and `recover` sets its flag before it reads the count, so one of the two sees the other.
InUse::InUse(EndpointHandle& handle, Admission admission) : handle_(handle) {
  ++handle_.users;
  if (admission == even_in_recover || !handle_.in_recover) return;
  --handle_.users;
  throw PeerFailed(Errc::revoked, "the job's epoch was revoked, and `recover` has yet to return", std::nullopt);
}

InUse::~InUse() { --handle_.users; }

Settings settings_from(const SettingTexts& texts) {
  Settings settings = Settings::from_environment();
  for (const auto& [name, value] : texts) settings.set(name, value);
  return settings;
}

Address address_from(const std::string& text) {
  if (const std::optional<Address> address = Address::parse(text)) return *address;
  throw Error(Errc::invalid_argument, "'" + text + "' is no address: write it as 192.0.2.7:4000 or [2001:db8::7]:4000");
}

void define_endpoint(py::class_<EndpointHandle>& endpoint) {
  using Self = EndpointHandle;
  endpoint.def(py::init(&open))
      .def("address", [](Self& self) { return InUse(self), self.endpoint().address().to_string(); })
      .def("identity", [](Self& self) { return InUse(self), parts_of(self.endpoint().identity()); })
      .def("identity_of",
           [](Self& self, int peer) { return InUse(self), parts_of(self.peers().identity_of(Peer(peer))); })
      .def_static("identity_from_text", [](const std::string& text) { return parts_of(Identity::parse(text)); })
      .def_static("identity_from_bytes", &identity_from_bytes)
      .def_static("identity_bytes", &identity_bytes)
      .def("insert",
           [](Self& self, const std::string& at, std::uint64_t incarnation) {
             return InUse(self), int(self.peers().insert(Identity(address_from(at), incarnation)));
           })
      .def("restarted", &restarted)
      .def("forget_keys",
           [](Self& self, int peer) {
             const InUse use(self);
             self.peers().forget_keys(Peer(peer)).check();
           })
      .def("replace",
           [](Self& self, int peer, const std::string& at) { take_number(self, Peer(peer), address_from(at)); })
      .def("remove", [](Self& self, int peer) { take_number(self, Peer(peer), std::nullopt); })
      .def("find",
           [](Self& self, const std::string& at) {
             const InUse use(self);
             const std::optional<Peer> peer = self.peers().find(address_from(at));
             return peer ? std::optional(int(*peer)) : std::nullopt;
           })
      .def("peer_count", [](Self& self) { return InUse(self), self.peers().size(); })
      .def("route", [](Self& self, int peer) { return InUse(self), self.endpoint().route(Peer(peer)); })
      .def("is_silent", &is_silent)
      .def("report_failed_exit", &report_failed_exit)
      .def("sibling", &open_sibling)
      .def("count_remote_accesses",
           [](Self& self, py::handle reads, py::handle writes) {
             const InUse use(self);
             self.endpoint().count_remote_accesses(counter_from(reads), counter_from(writes));
           })
      .def("next_event", &next_event)
      .def("copy_of_event_descriptor", &copy_of_event_descriptor)
      .def("collect", [](Self& self) { self.requests.collect(); })
      .def("drain", [](Self& self) { self.requests.drain(); })
      .def("descriptor", [](Self& self) { return self.queue().descriptor(); })
      .def("statistics", &statistics)
      .def("abort_job", &abort_job)
      .def("has_pending", &has_pending)
      .def("close_groups", &close_groups)
      .def("close", &close);
}

}  // namespace sennit::python
