#include <list>

#include "bindings.hpp"

namespace sennit::python {
namespace {

using Arrays = std::vector<std::pair<std::string, py::object>>;

class CheckpointHandle {
 public:
  CheckpointHandle(EndpointHandle& job, int copies, const std::string& name, const std::string& folder, int disk_every)
      : job_(job),
        checkpoint_(std::make_unique<ProcessBound<Checkpoint>>(
            (InUse(job), job.job()),
            CheckpointOptions{.copies = copies, .name = name, .folder = folder, .disk_every = disk_every})) {}
  ~CheckpointHandle() { GilReleased(), checkpoint_.reset(); }

  /// Throws `Error` if another thread is in a call, or in `recover`.
  Checkpoint& get() {
    const InUse use(job_);
    if (!checkpoint_) throw Error(Errc::closed, "the checkpoint has been closed");
    Checkpoint& checkpoint = **checkpoint_;
    if (in_call_) throw Error(Errc::invalid_argument, "only one thread at a time may use a checkpoint");
    return checkpoint;
  }

  void close() {
    if (!checkpoint_) return;
    get();
    auto closing = std::move(checkpoint_);  // Under the GIL, so that no other thread finds it half destroyed.
    GilReleased(), closing.reset();
  }

  /// Returns `call(checkpoint, buffers, on_wait)`, run without the GIL.
  template <class Call>
  auto run(const Arrays& arrays, Buffer::Access access, Call call) {
    std::list<Buffer> views;
    NamedBuffers buffers;
    for (const auto& [name, array] : arrays) {
      const Bytes bytes = views.emplace_back(array, access).bytes();
      buffers.emplace_back(name, bytes.data(), bytes.size());
    }
    Checkpoint& checkpoint = get();
    in_call_ = true;
    const std::unique_ptr<bool, void (*)(bool*)> ends_call(&in_call_, [](bool* flag) { *flag = false; });
    return job_.run_collective(job_.job().world(),
                               [&](const OnWait& on_wait) { return call(checkpoint, buffers, on_wait); });
  }

 private:
  EndpointHandle& job_;
  std::unique_ptr<ProcessBound<Checkpoint>> checkpoint_;
  bool in_call_ = false;  ///< Changed only under the GIL.
};

void begin_save(CheckpointHandle& self, const Arrays& arrays) {
  self.run(arrays, Buffer::read, std::mem_fn(&Checkpoint::begin_save));
}

std::uint64_t end_save(CheckpointHandle& self) {
  return self.run({}, Buffer::read, [](Checkpoint& checkpoint, const NamedBuffers&, const OnWait& on_wait) {
    return checkpoint.end_save(on_wait);
  });
}

std::uint64_t flush(CheckpointHandle& self) {
  return self.run({}, Buffer::read, [](Checkpoint& checkpoint, const NamedBuffers&, const OnWait& on_wait) {
    return checkpoint.flush(on_wait);
  });
}

void allow(CheckpointHandle& self, bool may_start_fresh, bool may_lack_disks, bool may_grow, bool may_shrink) {
  self.get().allow({.may_start_fresh = may_start_fresh,
                    .may_lack_disks = may_lack_disks,
                    .may_grow = may_grow,
                    .may_shrink = may_shrink});
}

void abort(CheckpointHandle& self) {
  self.run({}, Buffer::read, [](Checkpoint& checkpoint, const NamedBuffers&, const OnWait&) { checkpoint.abort(); });
}

auto restore(CheckpointHandle& self, const Arrays& arrays) {
  const Restored restored = self.run(arrays, Buffer::write, std::mem_fn(&Checkpoint::restore));
  return std::tuple(restored.version, restored.parts, restored.part, restored.inherited, restored.from_disk);
}

// A copy, since the checkpoint reuses its memory.
py::bytearray read(CheckpointHandle& self, int part, const std::string& name) {
  const ConstBytes bytes = self.get().read(part, name);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

std::pair<int, int> protection(CheckpointHandle& self) {
  const Protection protection = self.get().protection();
  return {protection.machines, protection.ranks};
}

}  // namespace

void define_checkpoints(py::module_& module) {
  py::class_<CheckpointHandle>(module, "Checkpoint")
      .def(py::init<EndpointHandle&, int, const std::string&, const std::string&, int>(), py::keep_alive<1, 2>())
      .def("allow", &allow)
      .def("begin_save", &begin_save)
      .def("end_save", &end_save)
      .def("skip_alike", [](CheckpointHandle& self, bool skips) { self.get().skip_alike(skips); })
      .def("flush", &flush)
      .def("durable", [](CheckpointHandle& self) { return self.get().durable(); })
      .def("close", &CheckpointHandle::close)
      .def("abort", &abort)
      .def("restore", &restore)
      .def("read", &read)
      .def("protection", &protection);
}

}  // namespace sennit::python
