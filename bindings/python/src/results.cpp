// The values that operations take and give: atomic operations and types, completions and peer events.
#include "bindings.hpp"

namespace sennit::python {
namespace {

/// A peer's number, or its address if it has none. Every call takes either.
template <class Result>
py::object peer_of(const Result& result) {
  if (result.peer == kUnlistedPeer) return py::str(result.address.to_string());
  return py::int_(static_cast<int>(result.peer));
}

template <class Result>
std::optional<std::string> address_of(const Result& result) {
  return result.address == Address{} ? std::nullopt : std::optional(result.address.to_string());
}

template <auto member>
std::uint64_t field(const Completion& completion) {
  return completion.*member;
}

auto immediate_of(const Completion& self) { return self.has_data ? std::optional(self.data) : std::nullopt; }
bool is_ok(const Completion& self) { return self.status.ok(); }
auto code_of(const Completion& self) { return name(self.status.code()); }
auto outcome_of(const Completion& self) { return explain(self.status.outcome()); }

const char* kind_of(const PeerEvent& event) {
  using enum PeerEvent::Kind;
  return event.kind == failed      ? "failed"
         : event.kind == restarted ? "restarted"
         : event.kind == closed    ? "closed"
         : event.kind == closing   ? "closing"
                                   : "rerouted";
}

void define_atomics(py::module_& module) {
#define SENNIT_VALUE(name) value(#name, name)
  using enum AtomicOp;
  // clang-format off
  py::enum_<AtomicOp>(module, "Op", "What an atomic does: see sennit/atomic.hpp.")
      .SENNIT_VALUE(sum).SENNIT_VALUE(product).SENNIT_VALUE(min).SENNIT_VALUE(max)
      .SENNIT_VALUE(logical_or).SENNIT_VALUE(logical_and).SENNIT_VALUE(logical_xor)
      .SENNIT_VALUE(bit_or).SENNIT_VALUE(bit_and).SENNIT_VALUE(bit_xor)
      .SENNIT_VALUE(read).SENNIT_VALUE(write).SENNIT_VALUE(swap).SENNIT_VALUE(masked_swap)
      .SENNIT_VALUE(compare_swap).SENNIT_VALUE(compare_swap_ne).SENNIT_VALUE(compare_swap_le)
      .SENNIT_VALUE(compare_swap_lt).SENNIT_VALUE(compare_swap_ge).SENNIT_VALUE(compare_swap_gt);
  using enum AtomicType;
  py::enum_<AtomicType>(module, "Type")
      .SENNIT_VALUE(i8).SENNIT_VALUE(u8).SENNIT_VALUE(i16).SENNIT_VALUE(u16).SENNIT_VALUE(i32).SENNIT_VALUE(u32)
      .SENNIT_VALUE(i64).SENNIT_VALUE(u64).SENNIT_VALUE(f32).SENNIT_VALUE(f64);
  // clang-format on
#undef SENNIT_VALUE
}

}  // namespace

void define_results(py::module_& module) {
  define_atomics(module);
  DirectMembers(DirectClass<Completion>::define(module, "sennit._core.Completion", "How an operation ended."))
      .getter<&peer_of<Completion>>("peer", "The peer's number, or its address if it has none.")
      .getter<&address_of<Completion>>("address")
      .getter<&field<&Completion::tag>>("tag")
      .getter<&field<&Completion::size>>("size", "Bytes moved.")
      .getter<&field<&Completion::message_size>>("message_size", "Of a receive or peek: the size that was sent.")
      .getter<&immediate_of>("immediate")
      .getter<&is_ok>("ok")
      .getter<&code_of>("code")
      .getter<&outcome_of>("outcome")
      .getter<&Completion::failed_rank>("failed_rank")
      .method<&Completion::describe>("__repr__");
  py::class_<PeerEvent>(module, "PeerEvent", "A peer failed, restarted or closed its endpoint.")
      .def_property_readonly("kind", &kind_of)
      .def_property_readonly("reason", [](const PeerEvent& self) { return name(self.reason); })
      .def_property_readonly("peer", &peer_of<PeerEvent>, "The peer's number, or its address if it has none.")
      .def_property_readonly("address", &address_of<PeerEvent>)
      .def_readonly("lost_injects", &PeerEvent::lost_injects)
      .def("__repr__", &PeerEvent::describe);
}

}  // namespace sennit::python
