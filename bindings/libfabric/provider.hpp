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

/// One of the `FI_SENNIT_*` variables, which `fi_info -e` lists.
struct Switch {
  const char* name;
  const char* help;
};

inline constexpr Switch kReport{"report",
                                "Print each endpoint's statistics to standard error when it closes (default: no)"};
inline constexpr Switch kClientKeys{"client_keys",
                                    "Never demand FI_MR_PROV_KEY, even of a client that allows it (default: no)"};

bool is_on(const Switch& which);

inline constexpr Switch kCompletion{"completion",
                                    "When a send completes: 'delivery', once it is in the receiver's matched buffer "
                                    "(the default), or 'inject', once it "
                                    "is copied, if it has at most 64 KiB and asks for no stronger level"};

/// Whether `kCompletion` is 'inject'. Refuses a value that is neither.
bool buffers_sends();

inline constexpr Switch kMpi{"mpi", "The program uses MPI, even if it has loaded no shared MPI library (default: no)"};
inline constexpr Switch kAnnounce{"announce",
                                  "A line to write to standard error when an endpoint for messages is opened; "
                                  "`sennit mpirun` looks for it (default: none)"};

/// Writes the line of `kAnnounce`, if there is one.
void announce();

}  // namespace sennit::plugin
