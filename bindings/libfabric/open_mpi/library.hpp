// Finds the parts of the Open MPI that has loaded the plug-in. The plug-in is not linked with it.
#pragma once

#include <array>

#include "bindings/libfabric/mpi/client.hpp"

namespace sennit::plugin::open_mpi {

using Version = std::array<int, 3>;

/// How each of Open MPI's components describes itself, since version 2: the start of `mca_base_component_t`.
struct Component {
  Version interface_version;
  char project[16];
  Version project_version;
  char framework[32];
  Version framework_version;
  char name[64];
  Version version;
  int (*open)();
  int (*close)();
};

/// The component `ofi` of this framework, "mtl" or "btl", if it is in the same program or library as a caller of this
/// function. It needs no symbols. Where components are built in, both are found, whichever is calling.
Component* calling_component(const char* framework);

/// Makes MPI_Finalize leave out the launcher's barrier, which would wait for a lost machine.
inline void skip_launchers_barrier() {
  if (auto* const skips = static_cast<bool*>(find_in_mpi("ompi_async_mpi_finalize"))) *skips = true;
}

/// `opal_class_t`.
struct Class {
  const char* name;
  Class* parent;
  void (*construct)(void* object);
  void (*destruct)(void* object);
  int epoch, depth;  ///< The epoch is `opal_class_init_epoch` once an object has been made.
  void *constructors, *destructors;
  std::size_t size;
};

/// The size of the objects of one of Open MPI's classes.
inline std::size_t size_of_class(const char* name) { return static_cast<const Class*>(find_in_mpi(name))->size; }

/// Where Open MPI keeps the value of an MCA parameter, or null if it has no such parameter.
template <class T>
T* find_parameter(const char* name) {
  auto* const find = function_of_mpi<int(const char*, int*)>("mca_base_var_find_by_name");
  auto* const get = function_of_mpi<int(int, T**, void*, void*)>("mca_base_var_get_value");
  T* value = nullptr;
  if (int index = 0; find != nullptr && get != nullptr && find(name, &index) == 0) get(index, &value, nullptr, nullptr);
  return value;
}

}  // namespace sennit::plugin::open_mpi
