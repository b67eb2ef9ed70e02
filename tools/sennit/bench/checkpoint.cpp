// `sennit bench checkpoint`: what a save costs beside merely sending the same bytes. Every rank sends its array to the
// rank half the job away, which in a job of equal machines is where a checkpoint puts its copy. Sends and saves
// alternate, and each is timed from a barrier until the slowest rank is done. What was sent or saved is checked.
//
// With --folder it times a save and its flush, beside a plain write and fsync of the same bytes by every rank.
#include "sennit/checkpoint.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <numeric>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"
#include "base/huge_page_allocator.hpp"
#include "bench/benchmark.hpp"
#include "bench/pair.hpp"

namespace sennit::tool::bench {
namespace {

// A checkpoint's first two saves touch new memory.
constexpr std::size_t kFirstSaves = 2;

struct Options {
  std::vector<std::size_t> sizes{4 << 10, 1 << 20, 100'000'000};
  std::size_t rounds = 9;
  std::string folder;
  bool json = false;
};

template <class Work>
double milliseconds_for(Job& job, Work work) {
  job.world().barrier();
  const Time start = now();
  work();
  return job.world().all_reduce(to_seconds(now() - start) * 1e3, ReduceOp::max);
}

double median(std::vector<double> times) {
  std::ranges::sort(times);
  return times[times.size() / 2];
}

Row measure(Job& job, std::size_t size, std::size_t rounds) {
  const int distance = job.size() / 2, from = (job.rank() + job.size() - distance) % job.size();
  HugeVector<std::uint64_t> state(size / sizeof(std::uint64_t)), received(state.size()), expected(state.size());
  const NamedBuffers buffers{{"state", state}};
  const auto send = [&] {
    std::array requests{job.endpoint().async_receive(Peer(from), 0, received),
                        job.endpoint().async_send(Peer((job.rank() + distance) % job.size()), 0, state)};
    wait_all(requests).check();
  };
  Checkpoint checkpoint(job);
  std::vector<double> sends, saves, beginnings;
  double first_save = 0;
  for (std::size_t round = 0; round < kFirstSaves + rounds; ++round) {
    std::iota(state.begin(), state.end(), round << 48 | std::uint64_t(job.rank()) << 32);
    std::iota(expected.begin(), expected.end(), round << 48 | std::uint64_t(from) << 32);
    const double sending = milliseconds_for(job, send);
    expect_data(received == expected, "a send");
    const double saving = milliseconds_for(job, [&] { checkpoint.save(buffers); });
    if (round == 0) first_save = saving;
    if (round < kFirstSaves) continue;
    sends.push_back(sending);
    saves.push_back(saving);
    beginnings.push_back(milliseconds_for(job, [&] { checkpoint.begin_save(buffers); }));
    checkpoint.end_save();
  }
  received.clear();
  const double restoring = milliseconds_for(job, [&] { (void)checkpoint.restore({{"state", received}}); });
  expect_data(received == state, "a restore");
  return {{"bytes", size},
          {"send_ms", median(sends)},
          {"save_ms", median(saves)},
          {"ratio", median(saves) / median(sends)},
          {"first_save_ms", first_save},
          {"begin_save_ms", median(beginnings)},
          {"restore_ms", restoring}};
}

void write_and_sync(const std::filesystem::path& path, ConstBytes bytes) {
  const FileDescriptor file = own_or_throw(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600), "make a file");
  while (!bytes.empty()) {
    const ssize_t written = ::write(file.get(), bytes.data(), bytes.size());
    if (written < 0) throw_system_error("write a file");
    bytes = bytes.subspan(written);
  }
  if (::fsync(file.get()) != 0) throw_system_error("sync a file");
}

Row measure_on_disk(Job& job, std::size_t size, std::size_t rounds, const std::string& parent) {
  const std::filesystem::path folder = fmt::format("{}/sennit-bench-{}", parent, job.world().broadcast(::getpid(), 0));
  HugeVector<std::uint64_t> state(size / sizeof(std::uint64_t)), restored;
  std::vector<double> writes, saves;
  std::filesystem::create_directories(folder);
  for (Checkpoint checkpoint(job, {.folder = folder, .may_start_fresh = true}); saves.size() < kFirstSaves + rounds;) {
    std::iota(state.begin(), state.end(), saves.size() << 48 | std::uint64_t(job.rank()) << 32);
    const std::filesystem::path plain = folder / std::to_string(job.rank());
    writes.push_back(milliseconds_for(job, [&] { write_and_sync(plain, std::as_bytes(std::span(state))); }));
    saves.push_back(milliseconds_for(job, [&] {
      checkpoint.save({{"state", state}});
      checkpoint.flush();
    }));
    // Neither pays for removing files. The restore waits until the checkpoint has removed its own.
    std::filesystem::remove(plain);
    (void)checkpoint.restore();
    ::syncfs(own_or_throw(::open(folder.c_str(), O_RDONLY), "open the folder").get());
  }
  const double restoring =
      milliseconds_for(job, [&] { (void)Checkpoint(job, {.folder = folder}).restore({{"state", restored}}); });
  expect_data(restored == state, "a restore");
  std::error_code ignored;  // The ranks that share it race.
  std::filesystem::remove_all(folder, ignored);
  for (std::vector<double>* times : {&writes, &saves}) times->erase(times->begin(), times->begin() + kFirstSaves);
  return {{"bytes", size},
          {"write_ms", median(writes)},
          {"durable_save_ms", median(saves)},
          {"speed", median(writes) / median(saves)},
          {"restore_ms", restoring}};
}

const Benchmark kCheckpoint("checkpoint", "Saving a checkpoint, beside sending its bytes", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_sizes(app, options->sizes);
  app.add_option("--rounds", options->rounds, "Timed sends and saves for each size")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--folder", options->folder, "Time durable saves to a folder that is made in this one");
  app.add_flag("--json", options->json, "Print one line of JSON");
  app.callback([options] {
    Job job = Job::join();
    if (job.size() < 2 && options->folder.empty())
      throw Error(Errc::invalid_argument, "this needs two ranks or more: start it with `sennit run`");
    std::optional<Table> table;
    if (job.rank() == 0) table.emplace(Row{{"test", "checkpoint"}, {"ranks", job.size()}}, options->json);
    for (const std::size_t size : options->sizes) {
      const Row row = options->folder.empty() ? measure(job, size, options->rounds)
                                              : measure_on_disk(job, size, options->rounds, options->folder);
      if (table) table->add(row);
    }
    if (table) table->finish();
  });
});

}  // namespace
}  // namespace sennit::tool::bench
