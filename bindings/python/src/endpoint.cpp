// Opening and closing an endpoint, its address vector, and its events.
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
  std::optional<PeerEvent> event;
  interruptibly(timeout_from_seconds(timeout), [&](Duration slice) {
    event = (GilReleased(), self.endpoint().next_event(slice));
    if (!event && !self.endpoint().is_open()) Status(Errc::closed).check();
    return event.has_value();
  });
  return event;
}

std::map<std::string, std::uint64_t> statistics(EndpointHandle& self) {
  std::map<std::string, std::uint64_t> values;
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
  self.requests.drain();
  self.requests.end_expected_writes(Errc::canceled);
  if (interruption) std::rethrow_exception(interruption);
}

void close_groups(EndpointHandle& self) {
  if (self.inherited()) return;
  Job& job = self.job();
  (GilReleased(), job.close_groups());
}

}  // namespace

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
      .def("address", [](Self& self) { return self.endpoint().address().to_string(); })
      .def("insert", [](Self& self, const std::string& at) { return int(self.peers().insert(address_from(at))); })
      .def("replace", [](Self& self, int peer,
                         const std::string& at) { self.peers().replace(Peer(peer), address_from(at)).check(); })
      .def("remove", [](Self& self, int peer) { self.peers().remove(Peer(peer)).check(); })
      .def("address_of",
           [](Self& self, int peer) {
             const std::optional<Address> address = self.peers().address_of(Peer(peer));
             return address ? std::optional(address->to_string()) : std::nullopt;
           })
      .def("find",
           [](Self& self, const std::string& at) {
             const std::optional<Peer> peer = self.peers().find(address_from(at));
             return peer ? std::optional(int(*peer)) : std::nullopt;
           })
      .def("peer_count", [](Self& self) { return self.peers().size(); })
      .def("route", [](Self& self, int peer) { return self.endpoint().route(Peer(peer)); })
      .def("count_remote_accesses",
           [](Self& self, py::handle reads, py::handle writes) {
             self.endpoint().count_remote_accesses(counter_from(reads), counter_from(writes));
           })
      .def("next_event", &next_event)
      .def("event_descriptor", [](Self& self) { return self.endpoint().event_descriptor(); })
      .def("wait", [](Self& self, const PendingOperation& operation,
                      double timeout) { return self.requests.wait(operation, timeout_from_seconds(timeout)); })
      .def("drain", [](Self& self) { self.requests.drain(); })
      .def("descriptor", [](Self& self) { return self.queue().descriptor(); })
      .def("statistics", &statistics)
      .def("close_groups", &close_groups)
      .def("close", &close);
}

}  // namespace sennit::python
