#pragma once

namespace sennit::plugin {

/// What a client sleeps on for a completion queue: a descriptor that is readable while the library's queue has entries,
/// or the plug-in holds some back. One thread may move entries from the first to the second while another sleeps.
class QueueWaitObject {
 public:
  /// `native` is the descriptor of the library's queue. Throws `Refusal` if no descriptor is left.
  explicit QueueWaitObject(int native);
  QueueWaitObject(const QueueWaitObject&) = delete;
  QueueWaitObject& operator=(const QueueWaitObject&) = delete;
  ~QueueWaitObject();

  int descriptor() const { return either_; }
  void set_holding(bool holding);

 private:
  void close() const;

  const int either_;  ///< An epoll set of the library's descriptor and `held_`.
  const int held_;    ///< An eventfd, which is readable while `holding_` is set.
  bool holding_ = false;
};

}  // namespace sennit::plugin
