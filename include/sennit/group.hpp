// Collectives: operations in which every rank of a group takes part. docs/collectives.md is the guide.
#pragma once

#include <memory>
#include <vector>

#include "sennit/collective.hpp"
#include "sennit/export.hpp"
#include "sennit/request.hpp"

namespace sennit {

namespace recovery {
class Survival;
}
namespace collectives {
struct GroupState;
class Runtime;
}  // namespace collectives

/// One plain value, as opposed to an array of them.
template <class T>
concept SingleValue = std::is_trivially_copyable_v<T> && !std::ranges::range<T> && !std::is_pointer_v<T> &&
                      !std::is_convertible_v<T, ConstValues>;

/// Ranks of a job that make collective calls together: `Job::world`, or a part of it from `split`.
///
/// - Every member makes the same calls in the same order, with the same types, sizes, roots, operations and counts.
///   No call ends on one member before all have begun it.
/// - If members disagree, or one fails, the call fails on all that have not finished it, and so does every later call
///   on the group. A blocking call then throws `Error`, whose text names ranks by their numbers in the job.
/// - If memory runs out in a call, every group of the job may fail, on every member.
/// - Each `async_` form returns at once, and the call goes on while the caller computes. Its arrays are the library's
///   until the request ends. If that ends in failure, `check` gives the full text.
/// - A reduction gives the same bits on every rank, and in every run that places the ranks on machines in the same way.
/// - Any thread may call. Groups are independent of each other, and of the application's queue and tags.
class SENNIT_API Group {
 public:
  using Kind = Collective::Kind;

  explicit Group(std::unique_ptr<collectives::GroupState> state);
  Group(Group&&) noexcept;
  Group& operator=(Group&&) noexcept;
  ~Group();

  int rank() const;
  int size() const;
  /// A member's rank in the job, which is also its `Peer`.
  int job_rank(int member) const;

  /// Divides the group, as a collective. Members that give the same colour form a new group, in the order of their keys
  /// and then their ranks. If `on_wait` throws, the group is aborted.
  Group split(int colour, int key = 0, const OnWait& on_wait = {});
  /// Returns the group of the members on this machine. It is a collective.
  Group split_by_machine(const OnWait& on_wait = {});
  /// A new group of these members, in this order. Only they call it, and it sends nothing. All give the same `members`
  /// and the same `label`, which none of them has given to this group before. Ranks that differ are in different
  /// groups, and wait for each other.
  Group subgroup(std::span<const int> members, std::uint64_t label);
  /// The same, but its reductions give the bits that they would if the members were on `machines`, wherever they really
  /// are. That has a number for each member, and equal numbers stand for one machine.
  Group subgroup(std::span<const int> members, std::uint64_t label, std::span<const int> machines);

  void barrier() { run({}); }
  Request async_barrier() { return start({}); }

  /// Copies the root's `data` to every other rank's.
  void broadcast(Values data, int root) { run({Kind::broadcast, {}, data, {}, root}); }
  Request async_broadcast(Values data, int root) { return start({Kind::broadcast, {}, data, {}, root}); }

  /// Combines all ranks' `in`, element by element, into the root's `out`. The two may be the same array. Other ranks'
  /// `out` is not looked at.
  void reduce(ConstValues in, Values out, int root, const Reduction& op = {}) {
    run({Kind::reduce, in, out, op, root});
  }
  Request async_reduce(ConstValues in, Values out, int root, const Reduction& op = {}) {
    return start({Kind::reduce, in, out, op, root});
  }

  /// As `reduce`, but every rank gets the result.
  void all_reduce(ConstValues in, Values out, const Reduction& op = {}) { run({Kind::all_reduce, in, out, op}); }
  Request async_all_reduce(ConstValues in, Values out, const Reduction& op = {}) {
    return start({Kind::all_reduce, in, out, op});
  }

  /// Puts every rank's `in` into the root's `out`, in rank order. `in` may be the rank's own block of `out`. Here and
  /// below, blocks are the same size unless there are `counts`, which every rank then gives.
  void gather(ConstValues in, Values out, int root, Counts counts = {}) {
    run({Kind::gather, in, out, {}, root, counts});
  }
  Request async_gather(ConstValues in, Values out, int root, Counts counts = {}) {
    return start({Kind::gather, in, out, {}, root, counts});
  }

  /// Gives each rank its block of the root's `in`, in rank order. Other ranks' `in` is not looked at.
  void scatter(ConstValues in, Values out, int root, Counts counts = {}) {
    run({Kind::scatter, in, out, {}, root, counts});
  }
  Request async_scatter(ConstValues in, Values out, int root, Counts counts = {}) {
    return start({Kind::scatter, in, out, {}, root, counts});
  }

  /// As `gather`, but every rank gets the result.
  void all_gather(ConstValues in, Values out, Counts counts = {}) { run({Kind::all_gather, in, out, {}, 0, counts}); }
  Request async_all_gather(ConstValues in, Values out, Counts counts = {}) {
    return start({Kind::all_gather, in, out, {}, 0, counts});
  }

  /// Combines all ranks' `in`, and gives block r of the result to rank r.
  void reduce_scatter(ConstValues in, Values out, const Reduction& op = {}, Counts counts = {}) {
    run({Kind::reduce_scatter, in, out, op, 0, counts});
  }
  Request async_reduce_scatter(ConstValues in, Values out, const Reduction& op = {}, Counts counts = {}) {
    return start({Kind::reduce_scatter, in, out, op, 0, counts});
  }

  /// Block j of rank i's `in` becomes block i of rank j's `out`. Each rank has counts of its own, or none has any.
  void all_to_all(ConstValues in, Values out, Counts send_counts = {}, Counts receive_counts = {}) {
    run({Kind::all_to_all, in, out, {}, 0, send_counts, receive_counts});
  }
  Request async_all_to_all(ConstValues in, Values out, Counts send_counts = {}, Counts receive_counts = {}) {
    return start({Kind::all_to_all, in, out, {}, 0, send_counts, receive_counts});
  }

  /// Each rank sends to a few others, and receives from a few, as in MPI's neighbourhood collectives. Messages between
  /// two ranks match in the order listed. The call fails unless every one has a receive of exactly its size.
  /// A receive may overlap no other message.
  void exchange(std::span<const Outgoing> sends, std::span<const Incoming> receives) {
    run({.kind = Kind::exchange, .sends = sends, .receives = receives});
  }
  Request async_exchange(std::span<const Outgoing> sends, std::span<const Incoming> receives) {
    return start({.kind = Kind::exchange, .sends = sends, .receives = receives});
  }

  // Short forms, for one value from each rank.

  template <SingleValue T>
  [[nodiscard]] T broadcast(T value, int root) {
    broadcast({&value, 1}, root);
    return value;
  }
  template <SingleValue T>
  [[nodiscard]] T all_reduce(T value, const Reduction& op = {}) {
    all_reduce({&value, 1}, {&value, 1}, op);
    return value;
  }
  template <SingleValue T>
  [[nodiscard]] std::vector<T> all_gather(const T& value) try {
    std::vector<T> all(size(), value);
    all_gather({&value, 1}, all);
    return all;
  } catch (const std::bad_alloc&) {
    abort();  // Or the other members would take this rank's next call for this one.
    throw;
  }

  // Any of the above.

  void run(const Collective& collective);
  Request start(const Collective& collective);

  /// Waits, for at most 10 s, until this rank's last messages are delivered, since a call may end while they are on
  /// their way. Destroying the job does so too, and so does `exit`. Before `_exit`, call `Job::close_groups`.
  void flush(const OnWait& on_wait = {});
  /// Fails, on every member, the calls that this rank has not finished and all later ones. It is for a rank that cannot
  /// go on and does not exit.
  void abort();
  /// Throws the `Error` that has failed the group, if one has.
  void check() const;

 private:
  friend class Job;
  friend class recovery::Survival;
  friend class collectives::Runtime;
  /// Where calls go, which in a job's world changes at a `refresh`. Hold it for as long as the call lasts.
  std::shared_ptr<const collectives::GroupState> state() const;
  std::unique_ptr<collectives::GroupState> state_;
};

}  // namespace sennit
