#include "base/neighbour_table.hpp"

#include <fmt/core.h>
#include <net/if_arp.h>

#include <fstream>
#include <set>
#include <sstream>

#include "sennit/status.hpp"

namespace sennit {
namespace {

const char* ip_version_of(const Address& address) { return address.is_ipv4() ? "ipv4" : "ipv6"; }

}  // namespace

std::optional<std::size_t> most_neighbours(const Address& own) {
  std::ifstream file(fmt::format("/proc/sys/net/{}/neigh/default/gc_thresh3", ip_version_of(own)));
  std::size_t most = 0;
  return file >> most ? std::optional(most) : std::nullopt;
}

std::string remedy_for_neighbours(const Address& own) {
  return fmt::format("as root: sysctl -w net.{}.neigh.default.gc_thresh3=16384", ip_version_of(own));
}

std::vector<Address> pinned_neighbours(std::istream&& table) {
  std::vector<Address> pinned;
  for (std::string line; std::getline(table, line);) {
    std::string ip;
    unsigned type = 0, flags = 0;
    std::istringstream(line) >> ip >> std::hex >> type >> flags;
    if (const auto address = parse_ip(ip); address && (flags & ATF_PERM) != 0) pinned.push_back(*address);
  }
  return pinned;
}

void require_room_for_neighbours(const Interface& own, std::span<const Address> job, std::size_t most,
                                 std::span<const Address> pinned) {
  std::set<decltype(Address::ip)> neighbours;
  for (const Address& member : job) {
    if (own.has_neighbours && member.ip != own.address.ip && own.subnet_contains(member)) neighbours.insert(member.ip);
  }
  for (const Address& each : pinned) neighbours.erase(each.ip);
  if (neighbours.size() <= most) return;
  throw Error(
      Errc::bad_setting,
      fmt::format("the job has {} other machines in the subnet of {}, but the kernel keeps the link addresses of "
                  "only {}: use fewer machines or routed subnets, or on each machine, {}",
                  neighbours.size(), own.name, most, remedy_for_neighbours(own.address)));
}

}  // namespace sennit
