#include "base/device_memory.hpp"

#include <dlfcn.h>
#include <link.h>

#include <cstring>

#include "base/fork.hpp"

namespace sennit::device_memory {
namespace {

// From CUDA's driver interface: `cuPointerGetAttribute`, which returns 0 on success, and the constants that it takes.
using GetAttribute = int (*)(void* value, int attribute, std::uint64_t address);
constexpr int kMemoryTypeAttribute = 2, kIsManagedAttribute = 8;
constexpr unsigned kDeviceMemoryType = 2;

constinit std::atomic<GetAttribute> driver = nullptr;

bool is_driver_loaded() {
  const ForksHeldOff locked;  // A child would find the loader's list locked for ever. This also guards the count.
  static constinit std::uint64_t loads_without_driver = 0;
  std::uint64_t loads = 0;
  const auto visit = [](dl_phdr_info* library, std::size_t /*size*/, void* count) {
    *static_cast<std::uint64_t*>(count) = library->dlpi_adds;
    if (library->dlpi_adds == loads_without_driver) return -1;
    return std::strstr(library->dlpi_name, "libcuda.so") != nullptr ? 1 : 0;
  };
  if (dl_iterate_phdr(visit, &loads) == 1) return true;
  loads_without_driver = loads;
  return false;
}

GetAttribute find_driver() {
  if (const GetAttribute known = driver.load()) return known;
  if (!is_driver_loaded()) return nullptr;  // `dlopen` would search the disk for it.
  const Uncancelable uncancelable;
  void* library = dlopen("libcuda.so.1", RTLD_LAZY | RTLD_NOLOAD);  // Never closed, so the function stays.
  if (library == nullptr) return nullptr;
  const auto found = reinterpret_cast<GetAttribute>(dlsym(library, "cuPointerGetAttribute"));
  if (found == nullptr) return nullptr;
  driver = found;
  for (auto& block : host_blocks) block = 0;  // From now on, what the host frees may become the device's.
  return found;
}

}  // namespace

[[gnu::noinline]] bool look_up(const void* address) {
  if (address == nullptr) return false;
  const auto number = reinterpret_cast<std::uintptr_t>(address);
  const GetAttribute get_attribute = find_driver();
  if (get_attribute == nullptr) {
    host_blocks[number / kBlockBytes % host_blocks.size()] = number / kBlockBytes;
    return false;
  }
  unsigned type = 0, is_managed = 0;
  if (get_attribute(&type, kMemoryTypeAttribute, number) != 0 || type != kDeviceMemoryType) return false;
  return get_attribute(&is_managed, kIsManagedAttribute, number) != 0 || is_managed == 0;
}

}  // namespace sennit::device_memory
