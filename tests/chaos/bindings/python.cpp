// A worker over the Python package. It embeds the interpreter, and hands each call to the class in library.py.
#include <pybind11/embed.h>
#include <pybind11/stl.h>

#include "chaos/worker/worker.hpp"

namespace sennit::chaos {
namespace {

namespace py = pybind11;

py::memoryview view(const void* data, std::size_t size) {
  static std::byte nothing;
  return py::memoryview::from_memory(data == nullptr ? &nothing : const_cast<void*>(data),
                                     data == nullptr ? 0 : ssize_t(size));
}
py::memoryview view(const auto& buffer) { return view(start_of(buffer), buffer.size_bytes()); }
std::optional<int> number(Peer peer) { return peer == kAnyPeer ? std::nullopt : std::optional(static_cast<int>(peer)); }

Errc code_named(std::string_view text) {
  Errc code = Errc::ok;
  while (name(code) != text && code != Errc::system) code = Errc(static_cast<int>(code) + 1);
  return code;
}

class PythonLibrary final : public Library {
 public:
  explicit PythonLibrary(const Seat& seat) {
    py::module_::import("sys").attr("path").attr("insert")(0, SENNIT_BUILD_DIR "/python");
    py::eval_file(SENNIT_SOURCE_DIR "/tests/chaos/bindings/library.py");
    std::vector<std::string> roster;
    for (const Address& address : seat.roster) roster.push_back(address.to_string());
    library_ = py::globals()["Library"](roster, seat.self, view(seat.region.data(), seat.region.size()));
  }

  Features features() const override { return {.events = true, .watches_polled_peers = true}; }
  RegionKey key() const override { return RegionKey(library_.attr("key").cast<std::uint64_t>()); }

  Status send(Peer to, Tag tag, ConstIoVec data, const SendOptions& options) override {
    return post("send", options.context, number(to), tag, view(data), options.data, bool(options.copy));
  }
  Status receive(Peer from, Tag tag, IoVec buffer, const ReceiveOptions& options) override {
    return post("receive", options.context, number(from), tag, view(buffer), options.ignore);
  }
  Status peek(Peer from, Tag tag, const ReceiveOptions& options) override {
    return post("peek", options.context, number(from), tag, options.ignore);
  }
  Status receive_claimed(Claim claim, IoVec buffer, const ReceiveOptions& options) override {
    return post("receive_claimed", options.context, std::uint64_t(claim), view(buffer));
  }
  Status discard(Claim claim, const ReceiveOptions& options) override {
    return post("discard", options.context, std::uint64_t(claim));
  }
  Status read(Peer from, RemoteAddress source, IoVec buffer, const SendOptions& options) override {
    return post("read", options.context, number(from), std::uint64_t(source.key), source.offset, view(buffer));
  }
  Status write(Peer to, RemoteAddress target, ConstIoVec data, const SendOptions& options) override {
    return post("write", options.context, number(to), std::uint64_t(target.key), target.offset, view(data));
  }
  Status atomic(Peer to, RemoteAddress target, const Atomic& atomic, const SendOptions& options) override {
    const std::size_t size = atomic.count * sizeof(std::uint64_t);
    return post("atomic", options.context, number(to), std::uint64_t(target.key), target.offset, int(atomic.op),
                view(atomic.operand, size), view(atomic.compare, size), view(atomic.result, size));
  }

  std::size_t wait(std::span<Completion> out, Duration timeout) override {
    using Ended = std::tuple<std::uintptr_t, std::string, int, std::optional<int>, Tag, std::size_t,
                             std::optional<std::uint64_t>>;
    std::size_t count = 0;
    const double seconds = std::chrono::duration<double>(timeout).count();
    for (const auto& [context, code, outcome, peer, tag, size, data] :
         library_.attr("wait")(out.size(), seconds).cast<std::vector<Ended>>()) {
      out[count++] = {.context = reinterpret_cast<void*>(context),
                      .tag = tag,
                      .data = data.value_or(0),
                      .size = size,
                      .claim = Claim(context),
                      .peer = peer ? Peer(*peer) : kAnyPeer,
                      .status = Status(code_named(code), Outcome(outcome)),
                      .has_data = data.has_value()};
    }
    return count;
  }

  std::optional<PeerEvent> next_event() override {
    const auto event = library_.attr("next_event")().cast<std::optional<std::pair<int, std::string>>>();
    if (!event) return std::nullopt;
    return PeerEvent{.reason = code_named(event->second), .peer = Peer(event->first)};
  }
  void wind_down() override { library_.attr("wind_down")(); }
  bool close() override { return library_.attr("close")(), false; }

 private:
  Status post(const char* call, void* context, const auto&... arguments) {
    return code_named(py::cast<std::string>(library_.attr("post")(call, std::uintptr_t(context), arguments...)));
  }

  py::scoped_interpreter interpreter_{/*init_signal_handlers=*/false};
  py::object library_;
};

}  // namespace
}  // namespace sennit::chaos

int main(int argc, char** argv) {
  setenv("OPENBLAS_NUM_THREADS", "1", 1);
  setenv("PYTHONHOME", "/usr", 1);  // Otherwise it is guessed from the first python3 in PATH.
  return sennit::chaos::worker_main<sennit::chaos::PythonLibrary>(argc, argv);
}
