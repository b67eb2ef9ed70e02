// The workers of the main trial are always busy with their neighbours, and so find every fault out by themselves. In
// this one, sessions lie idle while a rank restarts or the network splits. It checks that once `Job::refresh` has named
// a rank, nothing from its old incarnation is delivered and the first send to it succeeds, and that the first send long
// after a partition succeeds too.
#pragma once

#include <CLI/App.hpp>

namespace sennit::chaos {

void define_idle_trial(CLI::App& command);

}  // namespace sennit::chaos
