// What only the endpoint of a job can do.
#include "bindings.hpp"

namespace sennit::python {
namespace {

using LaunchTuple = std::tuple<int, int, std::string, py::object, std::string>;

std::unique_ptr<EndpointHandle> join(const SettingTexts& settings, double timeout, bool survive,
                                     const std::optional<LaunchTuple>& place) {
  std::optional<ManualLaunch> manual;
  if (place) {
    const auto announce = [&](const Address& root) {
      const py::gil_scoped_acquire gil;
      std::get<3> (*place)(root.to_string());
    };
    manual = {.rank = std::get<0>(*place),
              .size = std::get<1>(*place),
              .announce = announce,
              .root = std::get<2>(*place),
              .nonce = std::get<4>(*place)};
    if (std::get<3>(*place).is_none()) manual->announce = nullptr;
  }
  GilReleased released;
  return std::make_unique<EndpointHandle>(Job::join({.settings = settings_from(settings),
                                                     .timeout = timeout_from_seconds(timeout),
                                                     .on_wait = [&] { released.check_signals(); },
                                                     .survive = survive,
                                                     .manual = manual}),
                                          survive);
}

// Requests must have their errors before `recover` empties the queue.
void revoke(EndpointHandle& self) {
  if (self.inherited()) return;
  (GilReleased(), self.job().revoke());
  self.requests.drain();
  self.requests.forget_epoch();
}

std::pair<std::vector<int>, std::vector<int>> recover(EndpointHandle& self, double wait_for_replacements,
                                                      double timeout) {
  if (interrupted_calls != 0) {
    throw Error(
        Errc::invalid_argument,
        "a signal's handler cannot recover amid another call of the job: call `revoke`, and recover outside it");
  }
  if (!self.recovering) revoke(self);  // Otherwise the job may be in the next epoch already.
  self.recovering = true;
  GilReleased released;
  const Recovery recovery = self.job().recover({.wait_for_replacements = timeout_from_seconds(wait_for_replacements),
                                                .timeout = timeout_from_seconds(timeout),
                                                .on_wait = [&] { released.check_signals(); }});
  self.recovering = false;
  return {recovery.lost, recovery.replacements};
}

void finish(EndpointHandle& self) {
  GilReleased released;
  self.job().finish([&] { released.check_signals(); });
}

void barrier(EndpointHandle& self) {
  self.run_collective(self.job().world(), [&](const OnWait& on_wait) { self.job().barrier(on_wait); });
}

std::vector<int> refresh(EndpointHandle& self) {
  GilReleased released;
  return self.job().refresh([&] { released.check_signals(); });
}

py::bytes all_gather(EndpointHandle& self, py::handle mine) {
  const Buffer buffer(mine, Buffer::read);
  const auto all = self.run_collective(
      self.job().world(), [&](const OnWait& on_wait) { return self.job().all_gather_bytes(buffer.bytes(), on_wait); });
  return {reinterpret_cast<const char*>(all.data()), all.size()};
}

}  // namespace

void define_job(py::class_<EndpointHandle>& endpoint) {
  endpoint.def_static("join", &join)
      .def_property_readonly("rank", [](EndpointHandle& self) { return self.job().rank(); })
      .def_property_readonly("size", [](EndpointHandle& self) { return self.job().size(); })
      .def("barrier", &barrier)
      .def_property_readonly("epoch", [](EndpointHandle& self) { return self.job().epoch(); })
      .def("revoke", &revoke)
      .def("recover", &recover)
      .def("finish", &finish)
      .def("all_gather", &all_gather)
      .def("refresh", &refresh);
}

}  // namespace sennit::python
