// What user namespaces mean for the handshake, which must know that the other end is the user it claims to be.
#pragma once

#include <sys/types.h>

namespace sennit::shm {

/// Whether this process is in a user namespace other than the machine's initial one, as in a rootless container.
bool in_user_namespace();

/// Whether a user id that the kernel reported names one user. Inside a user namespace, all users that have no id there
/// are reported as the same overflow id.
bool names_one_user(uid_t user);

}  // namespace sennit::shm
