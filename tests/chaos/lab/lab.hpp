#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace sennit::chaos {

/// A lab of bench/netlab, for as long as this object exists.
class Lab {
 public:
  Lab(std::string netlab, int hosts, int rails);
  Lab(const Lab&) = delete;
  Lab& operator=(const Lab&) = delete;
  ~Lab();

  static std::string ip_of(int host);
  int hosts() const { return hosts_; }

  /// Runs a shell command in the switch's namespace. Throws if it fails.
  void on_switch(const std::string& command) const;
  /// The same in a host's network.
  void on_host(int host, const std::string& command) const;
  /// Moves the calling thread into the switch's network.
  void enter_switch() const;
  /// Starts a command on a host as our own child, so that signals reach it directly. It works in the folder, even if
  /// the host cannot name that, and its output goes to `workers.log` there.
  pid_t start(int host, const std::filesystem::path& folder, const std::vector<std::string>& command) const;

 private:
  std::string netlab_;
  std::string name_;
  int hosts_;
};

}  // namespace sennit::chaos
