#pragma once

#include <memory>
#include <new>
#include <utility>

#include "base/fork.hpp"
#include "base/uncancelable.hpp"
#include "sennit/status.hpp"

namespace sennit::fabric {

/// How the public handles reach one another's state.
struct Access {
  template <class Handle>
  static const auto& state(const Handle& handle) {
    return handle.state_;
  }
  template <class Handle>
  static auto& state_to_set(Handle& handle) {
    return handle.state_;
  }
};

/// Runs a step of set-up, and turns `std::bad_alloc` into `Error`, so that set-up throws nothing else.
template <class Step>
decltype(auto) setting_up(Step step) {
  const Uncancelable uncancelable;
  // Made beforehand: when it is needed, there may be no memory for its text.
  static const Error out_of_memory(Errc::out_of_resources, "out of memory");
  try {
    return step();
  } catch (const std::bad_alloc&) {
    throw Error(out_of_memory);
  }
}

template <class State, class... Arguments>
std::shared_ptr<State> make_state(Arguments&&... arguments) {
  return setting_up([&] { return make_process_bound<State>(std::forward<Arguments>(arguments)...); });
}

}  // namespace sennit::fabric
