// sennit._core holds what must be C++. The package's Python files make it pleasant.
#pragma once

#include <pybind11/stl.h>

#include <atomic>
#include <map>
#include <string>

#include "counters.hpp"
#include "direct.hpp"
#include "process_bound.hpp"
#include "receives.hpp"
#include "results_in_transit.hpp"
#include "sennit/sennit.hpp"

namespace sennit::python {

using SettingTexts = std::map<std::string, std::string>;

/// `recover` frees the job's endpoint, address vector and world. Whatever uses those, or the job itself, holds one of
/// these meanwhile, and `recover` waits until none is left. It needs no GIL.
class InUse {
 public:
  enum Admission { unless_in_recover, even_in_recover };

  /// Throws `Error` with `revoked` if it is not admitted.
  explicit InUse(EndpointHandle& handle, Admission admission = unless_in_recover);
  InUse(const InUse&) = delete;
  ~InUse();

 private:
  EndpointHandle& handle_;
};

/// An endpoint with its domain, queue and address vector: a job's, its wide one, or one that stands alone.
class EndpointHandle {
 public:
  EndpointHandle(Job job, bool survives) : job_(std::in_place, std::move(job)), survives_(survives) {}
  EndpointHandle(const Settings& settings, const EndpointOptions& options) : alone_(std::in_place, settings, options) {}
  /// The wide endpoint of a job with teams, which must outlive this object.
  explicit EndpointHandle(Job* job) : wide_(std::in_place, *job) {}

  /// The Python object that owns this one.
  py::handle in_python() {
    if (!in_python_) in_python_ = py::cast(this, py::return_value_policy::reference);
    return in_python_;
  }
  bool has_job() const { return job_.has_value(); }
  Job& job() { return *job_.value(); }
  const Settings& settings() {
    return job_ ? job().settings() : alone_ ? (*alone_)->fabric.settings() : (*wide_)->job.settings();
  }
  Domain& domain() { return job_ ? job().domain() : alone_ ? (*alone_)->domain : (*wide_)->job.domain(); }
  AddressVector& peers() { return job_ ? job().peers() : alone_ ? (*alone_)->peers : (*wide_)->job.wide_peers(); }
  CompletionQueue& queue() { return job_ ? job().queue() : alone_ ? (*alone_)->queue : (*wide_)->job.wide_queue(); }
  Endpoint& endpoint() { return job_ ? job().endpoint() : alone_ ? (*alone_)->endpoint : (*wide_)->endpoint; }
  bool inherited() const { return job_ ? job_->inherited() : alone_ ? alone_->inherited() : wide_->inherited(); }
  /// `ok`, or the reason why the endpoint has stopped.
  Status health() { return endpoint().is_open() ? Status() : endpoint().flush(Duration::zero()); }
  bool survives() const { return survives_; }
  /// For a rank that will not finish a collective: revokes the epoch if the job survives, and else aborts the group.
  void give_up(Group& group) {
    const InUse use(*this, InUse::even_in_recover);
    if (!in_recover) survives_ ? job().revoke() : group.abort();
  }
  /// Returns `call(on_wait)`, run without the GIL. If a signal's handler raises meanwhile, it gives the group up.
  template <class Call>
  auto run_collective(Group& group, Call call) {
    const InUse use(*this);
    GilReleased released;
    std::exception_ptr raised;
    const OnWait on_wait = [&] {
      try {
        released.check_signals();
      } catch (...) {
        if (inherited()) throw;  // The handler has forked.
        give_up(group);
        if (!survives_) throw;
        raised = std::current_exception();  // Throwing would abort the group. The revocation ends the call.
      }
    };
    try {
      if constexpr (std::is_void_v<decltype(call(on_wait))>) {
        call(on_wait);
        if (!raised) return;
      } else {
        if (auto result = call(on_wait); !raised) return result;
      }
    } catch (const Error&) {
      if (!raised) throw;
    }
    std::rethrow_exception(raised);
  }

  Requests requests{*this};  ///< First, so that the buffers outlive the endpoint.
  Receives receives{*this};
  PolledPeers polled_peers{*this};
  ResultsInTransit in_transit{requests};

  std::set<Address> lost_numbers;  ///< The addresses from which `remove` or `replace` has ever taken a number.
  /// A completion or event as the program is to have it: the number in it may have changed hands since it was recorded.
  template <class Result>
  Result with_present_number(Result result) {
    if (lost_numbers.contains(result.address) && !inherited() && !in_recover)
      result.peer = peers().find(result.address).value_or(kUnlistedPeer);
    return result;
  }

  /// The job's rank, size, epoch and team.
  struct Place {
    int rank = 0, size = 0;
    std::uint32_t epoch = 0;
    int team = 0;
  };
  std::atomic<int> users = 0;            ///< How many `InUse` there are.
  std::atomic<bool> in_recover = false;  ///< Whether a thread is in `recover` now. It changes only under the GIL.
  Place place_before_recover;            ///< What other threads are told meanwhile.
  bool recovering = false;               ///< `recover` has been called, and has yet to succeed.

  // What a call has learned just before a signal's handler raised. The next such call returns it.
  std::optional<Recovery> unreported_recovery;
  std::set<int> unreported_restarts;
  std::deque<PeerEvent> unreported_events;
  std::deque<Team> unreported_team_events;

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

  /// It ends the endpoint's operations, whose buffers go with the handle.
  struct Wide {
    explicit Wide(Job& its_job) : job(its_job) {}
    Wide(const Wide&) = delete;
    ~Wide() { endpoint.abort(); }

    Job& job;
    Endpoint& endpoint = job.wide_endpoint();
  };

  std::optional<ProcessBound<Job>> job_;
  std::optional<ProcessBound<Alone>> alone_;
  std::optional<ProcessBound<Wide>> wide_;
  bool survives_ = false;
  py::handle in_python_;
};

/// The environment's settings, changed by these.
Settings settings_from(const SettingTexts& texts);
/// Throws `Error` if the text is no address.
Address address_from(const std::string& text);

void define_results(py::module_& module);
void define_requests(py::module_& module);
void define_groups(py::module_& module);
void define_checkpoints(py::module_& module);
void define_signals(py::module_& module);
void define_memory(py::module_& module);
void define_endpoint(py::class_<EndpointHandle>& endpoint);
void define_operations(py::class_<EndpointHandle>& endpoint);
void define_job(py::class_<EndpointHandle>& endpoint);

}  // namespace sennit::python

template <>
struct pybind11::detail::type_caster<sennit::Completion> : sennit::python::DirectCaster<sennit::Completion> {
  static handle cast(const sennit::Completion& completion, return_value_policy, handle) {
    return sennit::python::DirectClass<sennit::Completion>::make(completion);
  }
};
