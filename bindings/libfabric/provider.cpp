#include "bindings/libfabric/provider.hpp"

#include <atomic>
#include <cstdio>

#include "bindings/libfabric/fabric.hpp"
#include "bindings/libfabric/info.hpp"
#include "bindings/libfabric/open_endpoints.hpp"
#include "bindings/libfabric/open_mpi/layer.hpp"

namespace sennit::plugin {
namespace {

int answer_getinfo(std::uint32_t version, const char* node, const char* service, std::uint64_t flags,
                   const fi_info* hints, fi_info** info) {
  try {
    *info = make_info(version, node, service, flags, hints);
    return 0;
  } catch (...) {
    refuse_for_exception();
    return -FI_ENODATA;  // Any other answer would stop libfabric from asking the remaining providers.
  }
}

int open_fabric(fi_fabric_attr* /*attributes*/, fid_fabric** opened, void* context) {
  try {
    *opened = new Fabric(context);
    open_mpi::interpose(**opened);
    return 0;
  } catch (...) {
    return refuse_for_exception();
  }
}

fi_provider provider = {
    .version = FI_VERSION(SENNIT_MAJOR, SENNIT_MINOR),
    .name = kName,
    .getinfo = answer_getinfo,
    .fabric = open_fabric,
    .cleanup = OpenEndpoints::at_exit,
};

}  // namespace

void log(fi_log_level level, std::string_view text) {
  FI_LOG(&provider, level, FI_LOG_CORE, "%.*s\n", static_cast<int>(text.size()), text.data());
}

void show_once(std::string_view text) {
  static std::atomic_flag shown;
  if (!shown.test_and_set()) std::fprintf(stderr, "%s: %.*s\n", kName, static_cast<int>(text.size()), text.data());
}

void refuse_aloud(int code, const char* reason) {
  show_once(reason);
  refuse(code, reason);
}

bool is_on(const Switch& which) {
  int on = 0;
  fi_param_get(&provider, which.name, &on);
  return on != 0;
}

bool buffers_sends() {
  char* value = nullptr;
  fi_param_get(&provider, kCompletion.name, static_cast<void*>(&value));
  const std::string_view level = value != nullptr && *value != 0 ? value : "delivery";
  if (level != "delivery" && level != "inject")
    refuse_aloud(FI_EINVAL, "FI_SENNIT_COMPLETION must be 'delivery' or 'inject'");
  return level == "inject";
}

std::string_view announcement() {
  char* line = nullptr;
  fi_param_get(&provider, kAnnounce.name, static_cast<void*>(&line));
  return line != nullptr ? line : "";
}

}  // namespace sennit::plugin

extern "C" SENNIT_API fi_provider* fi_prov_ini() {
  using namespace sennit::plugin;
  provider.fi_version = fi_version();  // Clients that ask for a newer API than a provider declares do not see it.
  for (const Switch& each : {kReport, kClientKeys, kMpi})
    fi_param_define(&provider, each.name, FI_PARAM_BOOL, "%s", each.help);
  for (const Switch& each : {kCompletion, kAnnounce})
    fi_param_define(&provider, each.name, FI_PARAM_STRING, "%s", each.help);
  return &provider;
}
