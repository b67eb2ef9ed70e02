// A `thread_local` of a library that is loaded at run time costs a call into the dynamic linker at each use. So the
// thread that has loaded the plug-in, which is nearly always the one that communicates, has plain variables instead.
#pragma once

namespace sennit::plugin {

inline const void* const loading_thread = __builtin_thread_pointer();

/// Each thread has its own value for each `Name`, which starts as `T{}`. If the loading thread ends, a later one that
/// gets its stack takes over its values.
template <class T, class Name>
class PerThread {
 public:
  static T& value() {
    if (__builtin_thread_pointer() == loading_thread) [[likely]] {
      return of_loading_thread_;
    }
    return of_other_thread();
  }

 private:
  [[gnu::noinline]] static T& of_other_thread() {
    static constinit thread_local T own{};
    return own;
  }

  static inline constinit T of_loading_thread_{};
};

}  // namespace sennit::plugin
