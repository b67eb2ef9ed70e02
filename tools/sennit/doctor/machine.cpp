#include "doctor/machine.hpp"

#include <fmt/core.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <fstream>
#include <sstream>

#include "base/byte_order.hpp"
#include "base/job_key.hpp"
#include "base/neighbour_table.hpp"
#include "job/bootstrap/mailbox.hpp"
#include "processor.hpp"
#include "providers/shm/shm_transport.hpp"
#include "providers/udp/socket.hpp"
#include "sennit/job.hpp"
#include "sennit/status.hpp"
#include "wire/aes_gcm/aes_gcm.hpp"
#include "wire/cipher_choice.hpp"

namespace sennit::tool::doctor {
namespace {

Finding check_interface(const udp::Socket& socket, const Settings& settings) {
  const Interface& chosen = socket.interface();
  std::string text = fmt::format("{} ({})", chosen.name, host_text(chosen.address));
  if (!chosen.has_carrier) {
    return {"interface", Grade::problem, text + " has no carrier",
            "check its cable, or set SENNIT_INTERFACE to another"};
  }
  if (is_loopback(chosen.address)) {
    return {"interface", Grade::note, text + " reaches only this machine",
            "to reach others, set SENNIT_INTERFACE to a network interface that is up"};
  }
  std::string others;
  for (const Interface& other : list_interfaces()) {
    if (other.is_internal() || !other.has_carrier || other.name == chosen.name) continue;
    others += fmt::format(" {} ({})", other.name, host_text(other.address));
  }
  if (others.empty() || !settings.interface.empty()) return {"interface", Grade::ok, text};
  return {"interface", Grade::note, text + " was chosen over" + others,
          "if one of those is the cluster's fast network, name it in SENNIT_INTERFACE"};
}

Finding check_mtu(const udp::Socket& socket) {
  return {"MTU", Grade::ok,
          fmt::format("{} on {}; packets carry up to {} bytes", socket.interface().mtu, socket.interface().name,
                      socket.limits().packet_bytes)};
}

bool interface_merges(const udp::Socket& socket) {
  ethtool_value value{.cmd = ETHTOOL_GGRO};
  ifreq request{};
  socket.interface().name.copy(request.ifr_name, sizeof request.ifr_name - 1);
  request.ifr_data = reinterpret_cast<char*>(&value);
  return ::ioctl(socket.descriptor(), SIOCETHTOOL, &request) != 0 || value.data != 0;
}

Finding check_offloads(const udp::Socket& socket, const Settings& settings) {
  if (!settings.offload) return {"offloads", Grade::note, "turned off, which slows bulk data", "unset SENNIT_OFFLOAD"};
  if (!socket.segments() || !socket.merges()) {
    return {"offloads", Grade::note, "the kernel does not segment and merge UDP, which slows bulk data",
            "use Linux 5.0 or later"};
  }
  if (interface_merges(socket)) return {"offloads", Grade::ok, "the kernel segments and merges packets"};
  return {"offloads", Grade::note, "the interface does not merge arriving packets, which slows bulk data",
          fmt::format("as root: ethtool -K {} gro on", socket.interface().name)};
}

Finding check_buffers(const udp::Socket& socket, const Settings& settings) {
  const std::string text = fmt::format("room for {} KiB of arriving packets", socket.limits().receive_bytes >> 10);
  if (socket.limits().receive_bytes >= settings.socket_bytes / 2) {
    return {"socket buffers", Grade::ok, text};
  }
  return {"socket buffers", Grade::note, text + ", less than asked for: this limits bulk data on long or busy paths",
          fmt::format("as root: sysctl -w net.core.rmem_max={0} net.core.wmem_max={0}", settings.socket_bytes)};
}

Finding check_neighbours(const Address& own) {
  const std::optional<std::size_t> most = most_neighbours(own);
  if (!most || *most > kDefaultNeighbours) {
    return {"neighbours", Grade::ok, "no sign of a low limit on the machines that can be reached"};
  }
  return {"neighbours", Grade::note, fmt::format("the kernel keeps the link addresses of at most {} machines", *most),
          "for jobs on about that many in one subnet, " + remedy_for_neighbours(own)};
}

/// One of the kernel's UDP counters, since the machine started.
std::uint64_t udp_counter(std::string_view wanted) {
  std::ifstream file("/proc/net/snmp");
  std::string names, values;
  while (std::getline(file, names) && std::getline(file, values) && !names.starts_with("Udp:")) continue;
  std::istringstream name_words(names), value_words(values);
  for (std::string name, value; name_words >> name && value_words >> value;) {
    if (name == wanted) return std::strtoull(value.c_str(), nullptr, 10);
  }
  return 0;
}

Finding check_loss(const Settings& settings) {
  if (settings.inject_loss > 0) {
    return {"loss", Grade::problem, fmt::format("{}% of packets are dropped on purpose", settings.inject_loss),
            "unset SENNIT_INJECT_LOSS"};
  }
  const std::uint64_t received = udp_counter("InDatagrams"), overflowed = udp_counter("RcvbufErrors");
  const std::string text =
      fmt::format("{} UDP datagrams received here so far, {} lost to full sockets", received, overflowed);
  if (overflowed <= received / 100) return {"loss", Grade::ok, text};
  return {"loss", Grade::note, text,
          "raise SENNIT_SOCKET_BYTES and net.core.rmem_max, or run fewer processes for each core"};
}

Finding check_shared_memory() {
  const std::optional<std::string> obstacle = shm::obstacle();
  if (!obstacle) return {"shared memory", Grade::ok, "works"};
  return {"shared memory", Grade::note, *obstacle,
          "allow memfd_create and Unix sockets in the container; until then, local peers use the network"};
}

/// Ranks are siblings, so the test is that a process reads one that is not its descendant.
Finding check_cross_memory_attach() {
  int word = 0;
  const iovec place{&word, sizeof word};
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::process_vm_readv(::getppid(), &place, 1, &place, 1, 0) > 0 ? 0 : 1);
  int status = -1;
  if (child > 0) ::waitpid(child, &status, 0);
  if (status == 0) return {"cross-memory attach", Grade::ok, "allowed"};
  return {"cross-memory attach", Grade::note, "forbidden, so large local messages always take two copies",
          "if the machine's policy allows: sysctl -w kernel.yama.ptrace_scope=0, or CAP_SYS_PTRACE for the container"};
}

Finding check_key(const Settings& settings) try {
  const auto fingerprint = load<std::uint16_t>(job_key(settings).sign("doctor fingerprint", {}).data());
  return {"key", Grade::ok,
          fmt::format("from {}, with the fingerprint {:04x}",
                      settings.key.empty() ? key_file_path().string() : "SENNIT_KEY", fingerprint)};
} catch (const Error& error) {
  return {"key", Grade::problem, error.what(), "repair the key file, or set SENNIT_KEY"};
}

Finding check_cipher(const Settings& settings) {
  const std::string text = fmt::format("{}, on {}", wire::describe_cipher(settings), describe_processor());
  if (!settings.encrypt || wire::offers_aegis(settings)) return {"cipher", Grade::ok, text};
  if (settings.cipher == CipherChoice::automatic) {
    return {"cipher", Grade::note, text + ": without AES instructions, encryption is slow",
            "if this is a virtual machine, have it pass on the features of its host's processor"};
  }
  if (wire::AesGcm::ipsec_mb_obstacle().empty()) return {"cipher", Grade::ok, text};
  return {"cipher", Grade::note, text + ": this slows bulk data",
          "unset SENNIT_CIPHER or, on x86-64, install ipsec-mb (libipsec-mb-dev) and build Sennit again"};
}

Findings examine_network(Settings settings) try {
  settings.port = 0;  // A job that is running may hold it.
  udp::Socket socket(settings);
  socket.add_room(settings.socket_bytes);
  return {check_interface(socket, settings),  check_mtu(socket),
          check_offloads(socket, settings),   check_buffers(socket, settings),
          check_neighbours(socket.address()), check_loss(settings)};
} catch (const Error& error) {
  return {
      {"interface", Grade::problem, error.what(), "`ip address` lists the interfaces, and `sennit info` the settings"}};
}

Finding check_job(const Settings& settings) try {
  Job job = Job::join({.settings = settings, .manual = ManualLaunch{}});
  // A rank of a larger job needs one more while it joins.
  const bootstrap::Mailbox joining(job.domain(), Address{job.endpoint().address().ip});
  return {"settings", Grade::ok, "a job of one rank starts with them"};
} catch (const Error& error) {
  return {"settings", Grade::problem, fmt::format("no job starts: {}", error.what()),
          "correct or unset that setting; `sennit info` lists them all"};
}

}  // namespace

Findings examine_machine(const Settings& settings) {
  Findings findings = examine_network(settings);
  findings.insert(findings.end(),
                  {check_shared_memory(), check_cross_memory_attach(), check_key(settings), check_cipher(settings)});
  findings.push_back(check_job(settings));
  return findings;
}

}  // namespace sennit::tool::doctor
