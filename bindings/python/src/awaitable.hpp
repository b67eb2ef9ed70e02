// What Python holds of an operation, and waits for. There is one class for each way in which a wait can give up.
#pragma once

#include "bindings.hpp"

namespace sennit::python {

class Awaitable {
 public:
  /// `owner` must outlive it.
  explicit Awaitable(EndpointHandle& owner) : owner_(owner) {}
  Awaitable(const Awaitable&) = delete;
  virtual ~Awaitable() = default;

  /// Whether it has ended. If so, `result` is the program's from now on, or inside a wait from `accept` on.
  virtual bool look() = 0;
  virtual const std::optional<Completion>& result() const = 0;
  virtual void accept() {}
  virtual bool cancel() { return false; }
  virtual Requests::Topic topic() const = 0;
  /// Call when a task that was made to run it has its result.
  std::unique_ptr<ResultsInTransit::Transit> begin_transit(std::uint64_t loop) const;

  /// Looks until it has ended, and gives up after the timeout. Returns whether it has ended.
  virtual bool wait(Duration timeout) { return poll(timeout); }
  /// The same, and never gives up.
  bool poll(Duration timeout);
  /// Whether it has ended. It does not block, and never gives up.
  virtual bool done();
  /// These surround a wait. The last one to end gives up, unless a result has been accepted. The caller must then go on
  /// for as long as `is_landing`.
  virtual void begin_wait() {}
  virtual void end_wait() {}
  /// A receive that a task has posted counts as awaited until this call, since it may have been handed to a new task,
  /// and that be cancelled before its first step.
  virtual void stop_expecting_wait() {}
  /// Readies it for the first look of a wait in an event loop, which may be the only one.
  virtual void resume() {}
  /// As `look`, in such a wait. `loop` is a number that stands for the event loop.
  virtual bool look_in_loop(std::uint64_t /*loop*/) { return look(); }
  /// Whether it is a write that must let one in transit reach its caller first. Nothing wakes it when that is over.
  virtual bool is_behind_transit(std::uint64_t /*loop*/) const { return false; }
  /// Whether it waits for another thread or task to run. Nothing wakes it if that never does, so it must look again.
  virtual bool is_delayed() const { return false; }
  /// A sender that is holding messages, for lack of room here, gives one only to a receive that stays posted for a
  /// round trip. So a wait that is about to withdraw one first waits for this, unless it is null: a peek behind the
  /// receive, which ends when all such senders have answered.
  virtual std::unique_ptr<Awaitable> ask_holders() { return nullptr; }
  /// Whether a message is still landing in the buffer of a receive that was given up.
  virtual bool is_landing() const { return false; }
  /// No signal ends this: the caller will take the buffer to be its own again.
  void await_landing();
  /// See `Receives::is_passed_around`.
  virtual bool is_passed_around() const { return false; }
  /// Gives up at once, unless somebody is waiting for it.
  virtual void close() {}

  EndpointHandle& owner() const { return owner_; }

 private:
  EndpointHandle& owner_;
};

/// A send, discard, read, write or atomic, which goes on whoever gives up.
std::unique_ptr<Awaitable> await_operation(EndpointHandle& owner, Requests::Handle operation);
/// A watch, which ends when its request is dropped.
std::unique_ptr<Awaitable> await_watch(EndpointHandle& owner, Requests::Handle watch);
/// Posts a receive or peek. Unless `keep_posted`, the last wait that ends without its result withdraws it.
std::unique_ptr<Awaitable> await_receive(EndpointHandle& owner, std::shared_ptr<Receive> receive, bool keep_posted);
/// The next remote write with immediate data. Nothing is posted, and the write is taken only as it is shown.
std::unique_ptr<Awaitable> await_write(EndpointHandle& owner);

/// What a `_core.Request` holds.
struct AwaitableInPython {
  operator Awaitable&() const { return *awaitable; }  // NOLINT(google-explicit-constructor): for `DirectCaster`.

  py::object owner;  ///< First, so that it outlives the other.
  std::unique_ptr<Awaitable> awaitable;
};

}  // namespace sennit::python

template <>
struct pybind11::detail::type_caster<sennit::python::Awaitable>
    : sennit::python::DirectCaster<sennit::python::Awaitable, sennit::python::AwaitableInPython> {};

template <>
struct pybind11::detail::type_caster<std::unique_ptr<sennit::python::Awaitable>> {
  static constexpr auto name = const_name("Request");

  static handle cast(std::unique_ptr<sennit::python::Awaitable> awaitable, return_value_policy, handle) {
    using namespace sennit::python;
    if (!awaitable) return none().release();
    auto owner = reinterpret_borrow<object>(awaitable->owner().in_python());
    return DirectClass<AwaitableInPython>::make({std::move(owner), std::move(awaitable)});
  }
};
