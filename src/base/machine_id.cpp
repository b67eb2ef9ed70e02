#include "base/machine_id.hpp"

#include <sys/stat.h>

#include <fstream>

#include "base/interface.hpp"
#include "base/random.hpp"

namespace sennit {

MachineId own_machine_id(const Address& address) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  struct stat network{};
  if (is_loopback(address) || boot.empty() || stat("/proc/thread-self/ns/net", &network) != 0) return 0;
  return static_cast<MachineId>(mix(std::hash<std::string>()(boot) + network.st_ino)) | 1;
}

}  // namespace sennit
