// Real processes for tests. Fork before the test's own process has threads, and so before it makes a `Domain`.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstring>
#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>

namespace sennit::test {

/// A user that owns nothing, for a child of root to become.
inline constexpr uid_t kNobody = 65534;

/// One end of a reliable line between a test and its child. It carries messages of up to 64 KiB.
class Channel {
 public:
  explicit Channel(int descriptor) : descriptor_(descriptor) {}
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  void put_bytes(std::string_view bytes) const;
  /// Nothing once the other end has gone or hung up. Throws after `kPatience`.
  std::optional<std::string> get_bytes() const;
  void hang_up() const;
  int descriptor() const { return descriptor_; }

  template <class T = bool>
    requires std::is_trivially_copyable_v<T>
  void put(const T& value = {}) const {
    put_bytes({reinterpret_cast<const char*>(&value), sizeof value});
  }

  template <class T = bool>
    requires std::is_trivially_copyable_v<T>
  T get() const {
    const std::optional<std::string> bytes = get_bytes();
    if (!bytes || bytes->size() != sizeof(T)) throw std::runtime_error("the other process gave up or is out of step");
    T value;
    std::memcpy(static_cast<void*>(&value), bytes->data(), sizeof value);
    return value;
  }

  static constexpr std::chrono::seconds kPatience{240};

 private:
  int descriptor_;
};

/// A forked child. Its failed expectations and exceptions are printed, and fail the test at `join`.
class Process {
 public:
  explicit Process(const std::function<void(const Channel& parent)>& body);
  /// Kills it, unless it was joined.
  ~Process();

  const Channel& channel() const { return *channel_; }
  pid_t id() const { return id_; }

  /// These return once the signal has taken effect.
  void kill();
  void pause() const;
  void resume() const;
  /// Waits for it to end, and expects it to have succeeded.
  void join();

 private:
  std::optional<Channel> channel_;
  pid_t id_ = -1;
};

}  // namespace sennit::test
