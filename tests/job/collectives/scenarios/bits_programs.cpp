#include <cmath>
#include <complex>
#include <cstdio>
#include <numeric>
#include <sennit/sennit.hpp>
#include <set>

#include "scenario/program.hpp"

namespace {

using sennit::ReduceOp;

template <class T>
void compare_lengths(sennit::Group& world, T own, std::initializer_list<ReduceOp> ops) {
  std::vector<int> lengths(70);
  std::iota(lengths.begin(), lengths.end(), 1);
  lengths.insert(lengths.end(), {5'001, 300'001});
  for (const ReduceOp op : ops) {
    std::set<std::string> results;
    for (const int length : lengths) {
      std::vector<T> values(length, own);
      world.all_reduce(values, values, op);
      for (const T& value : values) results.emplace(reinterpret_cast<const char*>(&value), sizeof value);
    }
    if (results.size() > 1) std::printf("WRONG: operation %d on elements of %zu bytes\n", int(op), sizeof own);
  }
}

}  // namespace

// Every element has the same operands, of alternating signs, so every result should have the same bits.
SENNIT_PROGRAM(equal_operands) {
  sennit::Job job = sennit::Job::join();
  const auto all = {ReduceOp::sum, ReduceOp::product, ReduceOp::average, ReduceOp::min, ReduceOp::max};
  for (const float magnitude : {0.3F, 0.0F, INFINITY, NAN}) {
    const float own = std::copysign(magnitude, job.rank() % 2 == 0 ? 1.0F : -1.0F);
    compare_lengths(job.world(), own, all);
    compare_lengths(job.world(), double{own}, all);
    compare_lengths(job.world(), sennit::Float16(own), all);
    compare_lengths(job.world(), sennit::BFloat16(own), all);
    compare_lengths(job.world(), std::complex(own, -own), {ReduceOp::sum, ReduceOp::product});
  }
  std::puts("right");
  return 0;
}
