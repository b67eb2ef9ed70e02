// sennit._core holds what must be C++. The package's Python files make it pleasant.
#pragma once

#include <pybind11/stl.h>

#include <map>
#include <string>

#include "process_bound.hpp"
#include "requests.hpp"
#include "sennit/sennit.hpp"

namespace sennit::python {

using SettingTexts = std::map<std::string, std::string>;

/// An endpoint with its domain, queue and address vector: either a job's, or one that stands alone.
class EndpointHandle {
 public:
  explicit EndpointHandle(Job job) : job_(std::in_place, std::move(job)) {}
  EndpointHandle(const Settings& settings, const EndpointOptions& options) : alone_(std::in_place, settings, options) {}

  bool has_job() const { return job_.has_value(); }
  Job& job() { return *job_.value(); }
  Domain& domain() { return job_ ? job().domain() : (*alone_)->domain; }
  AddressVector& peers() { return job_ ? job().peers() : (*alone_)->peers; }
  CompletionQueue& queue() { return job_ ? job().queue() : (*alone_)->queue; }
  Endpoint& endpoint() { return job_ ? job().endpoint() : (*alone_)->endpoint; }
  bool inherited() const { return job_ ? job_->inherited() : alone_->inherited(); }

  Requests requests{*this};  ///< First, so that the buffers outlive the endpoint.

 private:
  struct Alone {
    Alone(const Settings& settings, const EndpointOptions& options)
        : fabric(settings), endpoint(domain, peers, queue, options) {}

    Fabric fabric;
    Domain domain{fabric};
    AddressVector peers{domain};
    CompletionQueue queue{domain};
    Endpoint endpoint;
  };

  std::optional<ProcessBound<Job>> job_;
  std::optional<ProcessBound<Alone>> alone_;
};

using CounterHandle = ProcessBound<Counter>;

/// The environment's settings, changed by these.
Settings settings_from(const SettingTexts& texts);
/// Throws `Error` if the text is no address.
Address address_from(const std::string& text);

void define_results(py::module_& module);
void define_groups(py::module_& module);
void define_memory(py::module_& module);
void define_endpoint(py::class_<EndpointHandle>& endpoint);
void define_operations(py::class_<EndpointHandle>& endpoint);
void define_job(py::class_<EndpointHandle>& endpoint);

}  // namespace sennit::python
