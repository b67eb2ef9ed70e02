// `sennit night`: one rank of the imaging night.
#include <map>

#include "command.hpp"
#include "night/busiest_port.hpp"
#include "night/process/program.hpp"
#include "sennit_library.hpp"

namespace sennit::tool {
namespace {

/// Ranks with one IP address are one host.
std::vector<int> host_of_each_rank(Job& job) {
  std::map<decltype(Address::ip), int> numbers;
  std::vector<int> hosts;
  for (int rank = 0; rank < job.size(); ++rank) {
    hosts.push_back(numbers.try_emplace(job.peers().address_of(Peer(rank))->ip, numbers.size()).first->second);
  }
  return hosts;
}

int run(const night::Program& program) {
  SennitLibrary library;
  night::Report report = program.run("Sennit", library);
  if (report.place.rank == 0) {
    report.busiest_port_bytes = night::busiest_port_bytes(report.options, host_of_each_rank(library.job()));
  }
  return program.print(report);
}

const Command kNight("night", "Run one rank of the imaging night, the job that Sennit is measured by",
                     [](CLI::App& app) {
                       app.callback([program = std::make_shared<night::Program>(app)] {
                         if (const int status = run(*program); status != 0) throw CLI::RuntimeError(status);
                       });
                     });

}  // namespace
}  // namespace sennit::tool
