// What libfabric knows us by: the provider's name, its log and its variables.
#pragma once

#include <rdma/providers/fi_log.h>

#include <string_view>

namespace sennit::plugin {

/// Of the provider, and of its one fabric and one domain.
inline constexpr char kName[] = "sennit";

/// Writes to libfabric's log, which `FI_LOG_LEVEL` turns on.
void log(fi_log_level level, std::string_view text);

/// For what would otherwise end a program without a word: the first such text of a process goes to standard error.
void show_once(std::string_view text);
/// As `refuse`, and shows the reason as `show_once` does.
[[noreturn]] void refuse_aloud(int code, const char* reason);

/// One of the `FI_SENNIT_*` variables, which `fi_info -e` lists.
struct Switch {
  const char* name;
  const char* help;
};

/// It shows that a client's traffic went over Sennit, and how it fared; no gain in speed was measured. It is off
/// because every rank prints a line. Turn it on to check a set-up. It has no journal entry.
inline constexpr Switch kReport{"report",
                                "Print each endpoint's statistics to standard error when it closes (default: no)"};
/// It serves a client that allows FI_MR_PROV_KEY and then ignores it, which gains one test of fabtests: 45 in place of
/// 44. It is off because chosen keys can be guessed, and outlive a restart. Turn it on if a client's first access fails
/// with FI_EKEYREJECTED. See journal/libfabric.md.
inline constexpr Switch kClientKeys{"client_keys",
                                    "Never demand FI_MR_PROV_KEY, even of a client that allows it (default: no)"};

bool is_on(const Switch& which);

/// 'inject' took an iteration of an MPI solver from 163 to 146 µs, and from 273 to 220 under loss
/// (journal/costs-of-0.4.md). It is off because a send then succeeds before it is delivered. Turn it on for that speed,
/// or for an unsafe MPI program that counts on buffering. See journal/bugs/mpirun_confirms_unreceived_sends.md.
inline constexpr Switch kCompletion{"completion",
                                    "When a send completes: 'delivery', once it is in the receiver's matched buffer "
                                    "(the default), or 'inject', once it "
                                    "is copied, if it has at most 64 KiB and asks for no stronger level"};

/// Whether `kCompletion` is 'inject'. Refuses a value that is neither.
bool buffers_sends();

/// It keeps a statically linked MPI from going on past a lost message; no gain in speed was measured. It is off because
/// it would end any other client at a failure. Turn it on for a static MPI that is neither Open MPI nor MPICH; `sennit
/// mpirun` does. See journal/bugs/static_mpi_goes_on.md.
inline constexpr Switch kMpi{"mpi", "The program uses MPI, even if it has loaded no shared MPI library (default: no)"};
/// It lets a launcher see that MPI has not taken another transport; no gain in speed was measured. It is off because
/// the line means nothing to anybody else. Only `sennit mpirun` need set it. It has no journal entry.
inline constexpr Switch kAnnounce{"announce",
                                  "A line to write to standard error when an endpoint for messages is opened; "
                                  "`sennit mpirun` looks for it (default: none)"};

/// The line of `kAnnounce`, which may be empty.
std::string_view announcement();

}  // namespace sennit::plugin
