// A rank reaches `sennit mpirun` through its standard error, which mpirun forwards.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

namespace sennit {

/// Begins each line that is meant for the command.
inline constexpr char kAnnouncement[] = "sennit: this rank's messages go through the plug-in";

/// A rank that has long waited in MPI_Finalize has a region with this key, which the command can read without mpirun.
inline constexpr std::uint64_t kFinalizingKey = 0x676e697a696c6e66;

/// Launchers cut a stream into chunks and mix those of all ranks. So the line ends in " ." and is written twice.
void write_announcement(int stream, std::string_view prefix, std::string_view news);

/// The process that the launcher has started, the others between it and this one, and then this one.
std::deque<std::string> lineage();

/// Opens the first standard error in the lineage that leads straight to the launcher, or returns -1. Another may lead
/// to a filter for whose end the script waits, so a witness that waits for the script must not hold that open.
int open_launchers_pipe(const std::deque<std::string>& processes);

}  // namespace sennit
