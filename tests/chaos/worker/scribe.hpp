#pragma once

#include "chaos/worker/workshop.hpp"

namespace sennit::chaos {

/// Tiny reads and writes, and vectors of every atomic operation on every integer type, on our slate in one neighbour's
/// region. Nobody else touches it, so a copy here says what each read and fetch must find. After a failure it is
/// written afresh, and whatever lands late then shows.
class Scribe {
 public:
  Scribe(Workshop& shop, const Contact& contact, Desk& desk) : shop_(shop), contact_(contact), buffer_(desk.slate) {}

  /// Returns false if an operation is pending.
  bool step();
  void complete(Entry& entry, const Completion& done);

 private:
  void write(std::size_t size);
  void read(std::size_t size);
  void update();
  /// Chooses the operation's place on the slate, and returns that part of the copy.
  Bytes draw_place(std::size_t size, std::size_t alignment);
  /// Posts `call(target, options)`. Returns whether the library took it.
  template <class Call>
  bool post(Kind kind, Bytes place, Call call);

  Workshop& shop_;
  const Contact& contact_;
  Slate& buffer_;
  Slate copy_{};
  std::vector<std::byte> expected_;  ///< In the buffer, when what is pending has succeeded.
  IncarnationId copy_of_ = 0;        ///< 0 while the slate is not known.
  bool pending_ = false;
};

}  // namespace sennit::chaos
