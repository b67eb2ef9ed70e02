#include "providers/shm/user_namespace.hpp"

#include <sys/stat.h>

#include <fstream>

namespace sennit::shm {
namespace {

constexpr ino_t kInitialUserNamespace = 0xEFFFFFFD;  // The kernel's PROC_USER_INIT_INO.
constexpr uid_t kUsualOverflowUser = 65534;

}  // namespace

bool in_user_namespace() {
  struct stat status{};
  return stat("/proc/self/ns/user", &status) == 0 && status.st_ino != kInitialUserNamespace;
}

bool names_one_user(uid_t user) {
  static const uid_t overflow_user = [] {
    uid_t configured = 0;
    return std::ifstream("/proc/sys/kernel/overflowuid") >> configured ? configured : kUsualOverflowUser;
  }();
  return user != overflow_user || !in_user_namespace();
}

}  // namespace sennit::shm
