// What libfabric knows us by: the provider's name, its log and its one variable.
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

/// Whether `FI_SENNIT_REPORT` asks for each endpoint's statistics when it closes.
bool report_wanted();

}  // namespace sennit::plugin
