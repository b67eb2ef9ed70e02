#include <array>
#include <deque>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>

#include "scenario/program.hpp"
#include "sennit/sennit.hpp"

namespace {

using namespace std::chrono_literals;

constexpr const char* kMarkedText = "CONFIDENTIAL-TRACE of the survey";

}  // namespace

// Rank 0 sends a marked line to rank 1 every 300 ms, and does not wait for each.
SENNIT_PROGRAM(marked_lines) {
  sennit::Job job = sennit::Job::join();
  std::string line = kMarkedText;
  for (int count = 0; job.rank() == 1; ++count) {
    job.endpoint().async_receive(sennit::Peer(0), 1, line).wait().check();
    if (count == 2) std::ofstream("address") << job.endpoint().address().to_string() << '\n';
  }
  std::deque<sennit::Request> sends;
  for (int count = 0; count < 25; ++count) {
    sends.push_back(job.endpoint().async_send(sennit::Peer(1), 1, line));
    std::this_thread::sleep_for(300ms);
  }
  std::_Exit(0);
}

// Opens and closes eight files ten times a second, until the file "stop" appears.
SENNIT_PROGRAM(opens_files) {
  sennit::Job job = sennit::Job::join({.survive = true});
  int step = 0, failed = 0;
  for (bool stop = false; !stop; std::this_thread::sleep_for(100ms)) {
    std::array<std::ifstream, 8> inputs;
    for (std::ifstream& input : inputs) input.open("/dev/null");
    if (!inputs.back()) ++failed;
    for (std::ifstream& input : inputs) input.close();
    if (++step == 3) std::ofstream("running") << '\n';
    stop = job.all_gather(int(std::filesystem::exists("stop")))[0] != 0;
  }
  job.finish();
  std::cout << "failed in " << failed << " steps\n";
  return 0;
}

// Rank 0 sends rank 1 one message of 1 MiB.
SENNIT_PROGRAM(one_mebibyte) {
  sennit::Job job = sennit::Job::join();
  std::vector<char> bytes(1 << 20);
  if (job.rank() == 0) job.endpoint().send(sennit::Peer(1), 1, bytes).check();
  if (job.rank() == 1) job.endpoint().receive(sennit::Peer(0), 1, bytes).check();
  if (const auto done = job.queue().next()) std::cout << name(done->status.code()) << '\n';
  return 0;
}
