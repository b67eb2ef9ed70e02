#include "sennit/group.h"

#include <numeric>

#include "bindings/c/handles.hpp"

using namespace sennit;
using namespace sennit::c;

namespace {

using Kind = Collective::Kind;
using Options = sennit_collective_options;

static_assert(SENNIT_F64 == int(DataType::f64) && SENNIT_COMPLEX128 == int(DataType::complex128));
static_assert(SENNIT_SUM == int(ReduceOp::sum) && SENNIT_BIT_XOR == int(ReduceOp::bit_xor));

/// What all of the calls take. Invalid arguments are passed on, since the group must refuse them for the other ranks to
/// hear.
struct Arguments {
  Kind kind;
  const void* in = nullptr;
  void* out = nullptr;
  std::size_t count = 0;
  int type = SENNIT_U8;
  int root = 0;
  sennit_op op = SENNIT_SUM;
};

ElementType element_of(int type) {
  if (type >= SENNIT_I8 && type <= SENNIT_F64) {
    return {static_cast<DataType>(type), static_cast<std::uint32_t>(size_of(static_cast<AtomicType>(type)))};
  }
  if (type == SENNIT_COMPLEX64) return element_type_of<std::complex<float>>();
  if (type == SENNIT_COMPLEX128) return element_type_of<std::complex<double>>();
  if (type == SENNIT_BOOL) return element_type_of<bool>();
  if (type == SENNIT_F16) return element_type_of<Float16>();
  if (type == SENNIT_BF16) return element_type_of<BFloat16>();
  return {DataType::opaque, static_cast<std::uint32_t>(std::max(type, SENNIT_OPAQUE(0)) - SENNIT_OPAQUE(0))};
}

Reduction reduction_of(sennit_op op, ElementType element, const Options& options) {
  if (options.combine == nullptr && op == SENNIT_AVERAGE) return ReduceOp::average;
  // The group refuses a custom operation that has no function.
  if (options.combine == nullptr) return op <= SENNIT_BIT_XOR ? static_cast<ReduceOp>(op) : ReduceOp::custom;
  const auto combine = [function = options.combine, context = options.combine_context](
                           void* result, const void* left, const void* right, std::size_t count) {
    function(result, left, right, count, context);
  };
  return {combine, element, Commutative{options.commutative != 0}};
}

Collective collective_of(const Group& group, const Arguments& call, const Options& options) {
  const auto ranks = static_cast<std::size_t>(group.size());
  const auto list = [&](const std::size_t* counts) { return counts != nullptr ? Counts(counts, ranks) : Counts(); };
  const auto total = [&](Counts counts) {
    if (!counts.empty()) return std::reduce(counts.begin(), counts.end());
    return std::min(call.count, SIZE_MAX / ranks) * ranks;  // The group refuses a huge count, unless it wraps around.
  };
  const Counts counts = list(options.counts), receive_counts = list(options.receive_counts);
  const std::size_t own = counts.empty() ? call.count : counts[group.rank()];

  std::pair<std::size_t, std::size_t> elements(call.count, call.count);
  if (call.kind == Kind::gather || call.kind == Kind::all_gather) elements = {own, total(counts)};
  if (call.kind == Kind::scatter || call.kind == Kind::reduce_scatter) elements = {total(counts), own};
  if (call.kind == Kind::all_to_all) elements = {total(counts), total(receive_counts)};
  const ElementType element = element_of(call.type);
  return {call.kind,
          {call.in, elements.first, element},
          {call.out, elements.second, element},
          reduction_of(call.op, element, options),
          call.root,
          counts,
          receive_counts};
}

/// Runs `call(group)`, which makes a collective call. If memory runs out the group is aborted, since the other members
/// would otherwise take this rank's next call for that one.
template <class Call>
int collectively(sennit_group* handle, Call call) {
  return guarded([&] {
    try {
      call(handle->get());
    } catch (const std::bad_alloc&) {
      handle->get().abort();
      throw;
    }
  });
}

int run(sennit_group* handle, const Arguments& call, const Options* given) {
  const Options options = given != nullptr ? *given : Options{};
  if (options.request != nullptr) *options.request = nullptr;
  return collectively(handle, [&](Group& group) {
    const Collective collective = collective_of(group, call, options);
    if (options.request == nullptr) return group.run(collective);
    auto request = std::make_unique<sennit_request>();
    request->request = group.start(collective);
    *options.request = request.release();
  });
}

}  // namespace

sennit_group* sennit_world(sennit_job* job) {
  if (job->job) return &job->world;
  guarded([&] { job->joined(); });
  return nullptr;
}

Group& sennit_group::get() const { return part ? *part : job->job->world(); }

int sennit_group_split(sennit_group* group, int colour, int key, sennit_group** part) {
  *part = nullptr;
  return collectively(group, [&](Group& whole) {
    *part = new sennit_group{.part = std::make_unique<Group>(whole.split(colour, key))};
  });
}

int sennit_group_split_by_machine(sennit_group* group, sennit_group** part) {
  *part = nullptr;
  return collectively(group, [&](Group& whole) {
    *part = new sennit_group{.part = std::make_unique<Group>(whole.split_by_machine())};
  });
}

int sennit_group_subgroup(sennit_group* group, const int* members, size_t count, uint64_t label, sennit_group** part) {
  *part = nullptr;
  return guarded([&] {
    *part = new sennit_group{.part = std::make_unique<Group>(group->get().subgroup({members, count}, label))};
  });
}

void sennit_group_free(sennit_group* group) {
  if (group != nullptr && group->part) delete group;
}

int sennit_group_rank(const sennit_group* group) { return group->get().rank(); }
int sennit_group_size(const sennit_group* group) { return group->get().size(); }

int sennit_group_job_rank(const sennit_group* group, int member) {
  int rank = -1;
  guarded([&] { rank = group->get().job_rank(member); });
  return rank;
}

void sennit_group_flush(sennit_group* group) {
  guarded([&] { group->get().flush(); });
}

int sennit_group_abort(sennit_group* group) {
  return guarded([&] { group->get().abort(); });
}

int sennit_group_check(const sennit_group* group) {
  return guarded([&] { group->get().check(); });
}

int sennit_group_barrier(sennit_group* group, const Options* options) { return run(group, {Kind::barrier}, options); }

int sennit_group_broadcast(sennit_group* group, void* data, size_t count, int type, int root, const Options* options) {
  return run(group, {Kind::broadcast, data, data, count, type, root}, options);
}

int sennit_group_reduce(sennit_group* group, const void* in, void* out, size_t count, int type, sennit_op op, int root,
                        const Options* options) {
  return run(group, {Kind::reduce, in, out, count, type, root, op}, options);
}

int sennit_group_all_reduce(sennit_group* group, const void* in, void* out, size_t count, int type, sennit_op op,
                            const Options* options) {
  return run(group, {Kind::all_reduce, in, out, count, type, 0, op}, options);
}

int sennit_group_gather(sennit_group* group, const void* in, void* out, size_t count, int type, int root,
                        const Options* options) {
  return run(group, {Kind::gather, in, out, count, type, root}, options);
}

int sennit_group_scatter(sennit_group* group, const void* in, void* out, size_t count, int type, int root,
                         const Options* options) {
  return run(group, {Kind::scatter, in, out, count, type, root}, options);
}

int sennit_group_all_gather(sennit_group* group, const void* in, void* out, size_t count, int type,
                            const Options* options) {
  return run(group, {Kind::all_gather, in, out, count, type}, options);
}

int sennit_group_reduce_scatter(sennit_group* group, const void* in, void* out, size_t count, int type, sennit_op op,
                                const Options* options) {
  return run(group, {Kind::reduce_scatter, in, out, count, type, 0, op}, options);
}

int sennit_group_all_to_all(sennit_group* group, const void* in, void* out, size_t count, int type,
                            const Options* options) {
  return run(group, {Kind::all_to_all, in, out, count, type}, options);
}
