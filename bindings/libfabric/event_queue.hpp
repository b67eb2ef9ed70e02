#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <variant>
#include <vector>

#include "bindings/libfabric/fabric.hpp"

namespace sennit::plugin {

/// `fid_eq`. Connectionless endpoints have few events: these are the client's own, and those of address vectors.
class EventQueue : public Object<EventQueue, fid_eq, FI_CLASS_EQ> {
 public:
  EventQueue(Fabric& fabric, const fi_eq_attr& attributes, void* context);
  ~EventQueue();

  ssize_t write(std::uint32_t event, const void* entry, std::size_t size, std::uint64_t flags);
  void write_error(const fi_eq_err_entry& error);
  int control(int command, void* argument);

  bool empty();
  /// Readable while the queue is not empty.
  int descriptor() const { return descriptor_; }

 private:
  struct Event {
    std::uint32_t kind;
    std::vector<std::byte> entry;
  };
  using Item = std::variant<Event, fi_eq_err_entry>;

  ssize_t read(std::uint32_t* event, void* entry, std::size_t room, std::uint64_t flags);
  ssize_t wait_and_read(std::uint32_t* event, void* entry, std::size_t room, int timeout_ms, std::uint64_t flags);
  ssize_t read_error(fi_eq_err_entry* error, std::uint64_t flags);
  const char* explain_error(int code, const void* data, char* text, std::size_t room);

  void push(Item item);
  void pop_unless_peeking(std::uint64_t flags);

  static fi_ops_eq table;
  Use<Fabric> fabric_;
  int descriptor_ = -1;
  std::mutex mutex_;
  std::condition_variable filled_;
  std::deque<Item> items_;
};

}  // namespace sennit::plugin
