#include "sim/faults/marks.hpp"

namespace sennit::sim {

void Marks::add(const Statistics& statistics) {
#define SENNIT_ADD(name, help) library.name += statistics.name;
  SENNIT_STATISTICS(SENNIT_ADD)
#undef SENNIT_ADD
}

void Marks::add(const Marks& marks) {
#define SENNIT_ADD(name) name += marks.name;
  SENNIT_SIM_MARKS(SENNIT_ADD)
  SENNIT_SURVIVAL_MARKS(SENNIT_ADD)
  SENNIT_ELASTIC_MARKS(SENNIT_ADD)
  SENNIT_CHECKPOINT_MARKS(SENNIT_ADD)
  SENNIT_POWER_CUT_MARKS(SENNIT_ADD)
#undef SENNIT_ADD
  add(marks.library);
}

}  // namespace sennit::sim
