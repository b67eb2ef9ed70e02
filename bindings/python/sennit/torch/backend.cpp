// Sennit as a back end of the dispatcher of PyTorch 2. It only passes each call on, to `Calls` in _calls.py and `Work`
// in _work.py, which also serve where this file cannot be used.
//
// torch's C++ ABI changes with every release, so this file is installed as source, and _extension.py compiles it for
// the torch in use. A method without `override` is virtual only in some releases.
#include <pybind11/chrono.h>
#include <torch/csrc/utils/pybind.h>
#include <torch/version.h>

#include <torch/csrc/distributed/c10d/Backend.hpp>
#include <torch/csrc/distributed/c10d/PrefixStore.hpp>

namespace {

namespace py = pybind11;
using std::chrono::milliseconds;
using Tensor = at::Tensor;
using Tensors = std::vector<Tensor>;
using TensorLists = std::vector<Tensors>;
using Sizes = std::vector<int64_t>;
using WorkPointer = c10::intrusive_ptr<c10d::Work>;
using FuturePointer = c10::intrusive_ptr<c10::ivalue::Future>;

/// A Python object that torch's threads call and drop without holding the GIL.
class PythonObject {
 public:
  explicit PythonObject(py::object object) : object_(object.release()) {}
  PythonObject(const PythonObject&) = delete;
  PythonObject& operator=(const PythonObject&) = delete;
  ~PythonObject() {
    if (!Py_IsInitialized()) return;  // torch's registries outlive the interpreter.
    const py::gil_scoped_acquire gil;
    object_.dec_ref();
  }

  py::handle get() const { return object_; }

  template <class Result = void, class... Arguments>
  Result call(const char* method, const Arguments&... arguments) const {
    const py::gil_scoped_acquire gil;
    return object_.attr(method)(arguments...).template cast<Result>();
  }

 private:
  py::handle object_;
};

class Work final : public c10d::Work {
 public:
  Work(int rank, c10d::OpType type, py::object work) : c10d::Work(rank, type), work_(std::move(work)) {}

  py::handle python() const { return work_.get(); }

  bool wait(milliseconds timeout) override { return work_.call<bool>("wait", timeout); }
  bool isCompleted() override { return work_.call<bool>("is_completed"); }
  bool isSuccess() const override { return work_.call<bool>("is_success"); }
  int sourceRank() const override { return work_.call<int>("source_rank"); }
  Tensors result() override { return work_.call<Tensors>("result"); }

  /// Its value is a list of torch's own. To unpack a Python list, `backward` would run Python code, and turn what a
  /// signal's handler raised there into a RuntimeError.
  FuturePointer getFuture() override {
    const py::gil_scoped_acquire gil;
    if (future_) return future_;
    auto future = c10::make_intrusive<c10::ivalue::Future>(c10::ListType::ofTensors());
    const auto end = [future](const Tensors& tensors, const std::optional<std::string>& error) {
      const py::gil_scoped_release released;
      if (error) {
        future->setError(std::make_exception_ptr(std::runtime_error(*error)));
      } else {
        future->markCompleted(tensors);
      }
    };
    work_.call("when_ended", py::cpp_function(end));
    return future_ = future;
  }

 private:
  PythonObject work_;
  FuturePointer future_;  // Guarded by the GIL.
};

class Backend final : public c10d::Backend {
  using Op = c10d::OpType;

 public:
  explicit Backend(const py::object& calls)
      : c10d::Backend(calls.attr("rank").cast<int>(), calls.attr("size").cast<int>()), calls_(calls) {}

  py::handle python() const { return calls_.get(); }

  const std::string getBackendName() const override { return "sennit"; }
  void setSequenceNumberForGroup() override {}
  uint64_t getSequenceNumberForGroup() override { return calls_.call<uint64_t>("collectives_started"); }
  void setTimeout(milliseconds timeout) { calls_.call("set_timeout", timeout); }
  void shutdown() { calls_.call("shutdown"); }
  void abort() { calls_.call("abort"); }

  WorkPointer barrier(const c10d::BarrierOptions& options) override { return start(Op::BARRIER, "barrier", options); }
  void monitoredBarrier(const c10d::BarrierOptions& options, bool) override {
    calls_.call("monitored_barrier", options.timeout);
  }
  WorkPointer broadcast(Tensors& tensors, const c10d::BroadcastOptions& options) override {
    return start(Op::BROADCAST, "broadcast", tensors, options);
  }
  WorkPointer allreduce(Tensors& tensors, const c10d::AllreduceOptions& options) override {
    return start(Op::ALLREDUCE, "allreduce", tensors, options);
  }
  WorkPointer allreduce_sparse(Tensors& tensors, const c10d::AllreduceOptions& options) {
    return allreduce(tensors, options);
  }
  WorkPointer allreduce_coalesced(Tensors& tensors, const c10d::AllreduceCoalescedOptions& options) override {
    return start(Op::ALLREDUCE_COALESCED, "allreduce_coalesced", tensors, options);
  }
  WorkPointer reduce(Tensors& tensors, const c10d::ReduceOptions& options) override {
    return start(Op::REDUCE, "reduce", tensors, options);
  }
  WorkPointer allgather(TensorLists& out, Tensors& in, const c10d::AllgatherOptions& options) override {
    return start(Op::ALLGATHER, "allgather", out, in, options);
  }
  WorkPointer allgather_coalesced(TensorLists& out, Tensors& in, const c10d::AllgatherOptions& options) override {
    return start(Op::ALLGATHER_COALESCED, "allgather_coalesced", out, in, options);
  }
  WorkPointer all_gather_single(Tensor& out, Tensor& in, const c10d::AllgatherOptions& options) {
    return start(Op::_ALLGATHER_BASE, "all_gather_single", out, in, options);
  }
  WorkPointer all_gather_single_coalesced(Tensors& out, Tensors& in, const c10d::AllgatherOptions& options) {
    return start(Op::ALLGATHER_COALESCED, "all_gather_single_coalesced", out, in, options);
  }
  WorkPointer gather(TensorLists& out, Tensors& in, const c10d::GatherOptions& options) override {
    return start(Op::GATHER, "gather", out, in, options);
  }
  WorkPointer gather_single(Tensor& out, Tensor& in, const c10d::GatherOptions& options) {
    return start(Op::GATHER, "gather_single", out, in, options);
  }
  WorkPointer scatter(Tensors& out, TensorLists& in, const c10d::ScatterOptions& options) override {
    return start(Op::SCATTER, "scatter", out, in, options);
  }
  WorkPointer reduce_scatter(Tensors& out, TensorLists& in, const c10d::ReduceScatterOptions& options) override {
    return start(Op::REDUCE_SCATTER, "reduce_scatter", out, in, options);
  }
  WorkPointer reduce_scatter_single(Tensor& out, Tensor& in, const c10d::ReduceScatterOptions& options) {
    return start(Op::_REDUCE_SCATTER_BASE, "reduce_scatter_single", out, in, options);
  }
  WorkPointer reduce_scatter_single_coalesced(Tensors& out, Tensors& in, const c10d::ReduceScatterOptions& options) {
    return start(Op::_REDUCE_SCATTER_BASE, "reduce_scatter_single_coalesced", out, in, options);
  }
  WorkPointer alltoall(Tensors& out, Tensors& in, const c10d::AllToAllOptions& options) override {
    return start(Op::ALLTOALL, "alltoall", out, in, options);
  }
  WorkPointer all_to_all_single(Tensor& out, Tensor& in, Sizes& out_rows, Sizes& in_rows,
                                const c10d::AllToAllOptions& options) {
    return start(Op::ALLTOALL_BASE, "all_to_all_single", out, in, out_rows, in_rows, options);
  }
  WorkPointer send(Tensors& tensors, int to, int tag) override { return start(Op::SEND, "send", tensors, to, tag); }
  WorkPointer recv(Tensors& tensors, int from, int tag) override { return start(Op::RECV, "recv", tensors, from, tag); }
  WorkPointer recvAnysource(Tensors& tensors, int tag) override {
    return start(Op::RECVANYSOURCE, "recv_anysource", tensors, tag);
  }

  // The names before 2.14.
  WorkPointer _allgather_base(Tensor& out, Tensor& in, const c10d::AllgatherOptions& options) {
    return all_gather_single(out, in, options);
  }
  WorkPointer allgather_into_tensor_coalesced(Tensors& out, Tensors& in, const c10d::AllgatherOptions& options) {
    return all_gather_single_coalesced(out, in, options);
  }
  WorkPointer _reduce_scatter_base(Tensor& out, Tensor& in, const c10d::ReduceScatterOptions& options) {
    return reduce_scatter_single(out, in, options);
  }
  WorkPointer reduce_scatter_tensor_coalesced(Tensors& out, Tensors& in, const c10d::ReduceScatterOptions& options) {
    return reduce_scatter_single_coalesced(out, in, options);
  }
  WorkPointer alltoall_base(Tensor& out, Tensor& in, Sizes& out_rows, Sizes& in_rows,
                            const c10d::AllToAllOptions& options) {
    return all_to_all_single(out, in, out_rows, in_rows, options);
  }

#if TORCH_VERSION_MAJOR > 2 || TORCH_VERSION_MINOR >= 9
  // If the default group is bound to a GPU, DeviceMesh makes its groups by splitting each of that group's back ends.
  bool supportsSplitting() const { return true; }
  c10::intrusive_ptr<Options> getBackendOptions() {
    return c10::make_intrusive<Options>(getBackendName(), calls_.call<milliseconds>("timeout"));
  }
  c10::intrusive_ptr<c10d::Backend> split(const c10::intrusive_ptr<c10d::Store>&, const std::vector<int>& members,
                                          const c10::intrusive_ptr<Options>& options) {
    if (std::find(members.begin(), members.end(), getRank()) == members.end()) return {};
    const py::gil_scoped_acquire gil;
    return c10::make_intrusive<Backend>(python().attr("split")(members, options->timeout));
  }
#endif

 private:
  template <class... Arguments>
  WorkPointer start(Op type, const char* method, const Arguments&... arguments) {
    const py::gil_scoped_acquire gil;
    return c10::make_intrusive<Work>(getRank(), type, python().attr(method)(arguments...));
  }

  PythonObject calls_;
};

/// torch shows a store's prefix only to subclasses.
struct Prefix : c10d::PrefixStore {
  static py::bytes of(const c10d::PrefixStore& store) { return store.*&Prefix::prefix_; }
};

}  // namespace

PYBIND11_MODULE(_backend, module) {
  module.def("prefix_of", &Prefix::of);
  py::class_<Work, c10d::Work, c10::intrusive_ptr<Work>>(module, "Work")
      .def("exception", [](const Work& self) { return self.python().attr("exception")(); })
      .def_property_readonly("_work", &Work::python);
  py::class_<Backend, c10d::Backend, c10::intrusive_ptr<Backend>>(module, "Backend")
      .def(py::init([](const py::object& calls) { return c10::make_intrusive<Backend>(calls); }))
      .def_property_readonly("_calls", &Backend::python);
}
