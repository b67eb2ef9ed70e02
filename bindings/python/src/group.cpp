// Groups and their calls. An operation of the application's own takes the GIL, perhaps on a thread of the library, so
// whatever may wait for a call, destructors included, releases the GIL first.
#include "bindings.hpp"
#include "interruptible.hpp"

namespace sennit::python {
namespace {

class GroupHandle {
 public:
  explicit GroupHandle(EndpointHandle& job) : job_(job) {}
  GroupHandle(EndpointHandle& job, Group part) : job_(job), part_(std::in_place, std::move(part)) {}
  ~GroupHandle() { GilReleased(), part_.reset(); }

  EndpointHandle& job() const { return job_; }
  /// The world is looked up each time, since the job replaces it when ranks come back.
  Group& get() const { return part_ ? **part_ : job_.job().world(); }

 private:
  EndpointHandle& job_;
  std::optional<ProcessBound<Group>> part_;
};

struct PendingCall {
  PendingCall(GroupHandle& owner, py::handle input, py::handle output)
      : group(owner), in(input, Buffer::read), out(output, Buffer::write) {}
  /// The package keeps every call until it has ended, unless Ctrl-C comes just as it starts.
  ~PendingCall() {
    const GilReleased released;
    if (request && !request->inherited() && !(*request)->test()) group.job().give_up(group.get());
    request.reset();
  }

  /// The name of its error code, or nothing if the time ran out.
  std::optional<std::string_view> wait(double timeout) {
    Status status;
    const bool ended = interruptibly(timeout_from_seconds(timeout), [&](Duration slice) {
      status = (GilReleased(), (*request)->wait(slice)).status;
      return status != Errc::timed_out;
    });
    return ended ? std::optional(name(status.code())) : std::nullopt;
  }

  GroupHandle& group;
  Buffer in, out;
  py::object combine;
  std::optional<ProcessBound<Request>> request;
};

/// `function(result, left, right)` takes memory views, and returns whether it succeeded.
Reduction::Combine calling(py::handle function, std::size_t element_bytes, GroupHandle& group) {
  return [function, element_bytes, &group](void* result, const void* left, const void* right, std::size_t count) {
    try {
      const py::gil_scoped_acquire gil;
      const auto size = static_cast<py::ssize_t>(count * element_bytes);
      const py::object succeeded =
          function(py::memoryview::from_memory(result, size), py::memoryview::from_memory(left, size),
                   py::memoryview::from_memory(right, size));
      if (!succeeded.cast<bool>()) throw Error(Errc::canceled, "the operation of a reduction raised an exception");
    } catch (const std::exception&) {
      // The library would abort the group, which the other ranks of a surviving job would not outlive.
      if (group.job().survives()) group.job().give_up(group.get());
      throw;
    }
  };
}

using CountList = std::vector<std::size_t>;

/// `op` is the number of a `ReduceOp`, or a function.
std::unique_ptr<PendingCall> start(GroupHandle& self, int kind, py::handle in, py::handle out,
                                   std::tuple<int, std::uint32_t, std::uint32_t> type, const py::object& op,
                                   bool commutative, int root, const CountList& counts,
                                   const CountList& receive_counts) {
  auto call = std::make_unique<PendingCall>(self, in, out);
  const ElementType element{static_cast<DataType>(std::get<0>(type)), std::get<1>(type), std::get<2>(type)};
  const auto values = [&](const Buffer& buffer) {
    return Values(buffer.bytes().data(), buffer.bytes().size() / std::max(element.size_bytes, 1U), element);
  };
  Collective collective{
      static_cast<Collective::Kind>(kind), values(call->in), values(call->out), {}, root, counts, receive_counts};
  if (py::isinstance<py::int_>(op)) {
    collective.reduction = static_cast<ReduceOp>(op.cast<int>());
  } else {
    call->combine = op;
    collective.reduction = {calling(op, element.size_bytes, self), element, Commutative{commutative}};
  }
  call->request.emplace((InUse(self.job()), GilReleased(), self.get().start(collective)));
  return call;
}

template <class Split>
std::unique_ptr<GroupHandle> part_of(GroupHandle& self, Split split) {
  return std::make_unique<GroupHandle>(self.job(), self.job().run_collective(self.get(), split));
}

}  // namespace

void define_groups(py::module_& module) {
  py::class_<PendingCall>(module, "Call").def("wait", &PendingCall::wait);
  py::class_<GroupHandle>(module, "Group")
      .def(py::init<EndpointHandle&>(), py::keep_alive<1, 2>())
      .def_property_readonly("rank", [](GroupHandle& self) { return InUse(self.job()), self.get().rank(); })
      .def_property_readonly("size", [](GroupHandle& self) { return InUse(self.job()), self.get().size(); })
      .def("job_rank", [](GroupHandle& self, int member) { return InUse(self.job()), self.get().job_rank(member); })
      .def(
          "split",
          [](GroupHandle& self, int colour, int key) {
            return part_of(self, [&](const OnWait& on_wait) { return self.get().split(colour, key, on_wait); });
          },
          py::keep_alive<0, 1>())
      .def(
          "split_by_machine",
          [](GroupHandle& self) {
            return part_of(self, [&](const OnWait& on_wait) { return self.get().split_by_machine(on_wait); });
          },
          py::keep_alive<0, 1>())
      .def(
          "subgroup",
          [](GroupHandle& self, const std::vector<int>& members, std::uint64_t label,
             const std::vector<int>& machines) {
            return part_of(self, [&](const OnWait&) { return self.get().subgroup(members, label, machines); });
          },
          py::keep_alive<0, 1>())
      .def("start", &start, py::keep_alive<0, 1>())
      .def(
          "abort", [](GroupHandle& self) { (InUse(self.job()), self.get().abort()); }, WithoutGil())
      .def(
          "give_up", [](GroupHandle& self) { self.job().give_up(self.get()); }, WithoutGil())
      .def("check", [](GroupHandle& self) { (InUse(self.job()), self.get().check()); }, WithoutGil());
}

}  // namespace sennit::python
