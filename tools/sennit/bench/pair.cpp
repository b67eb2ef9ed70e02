#include "bench/pair.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/byte_order.hpp"
#include "base/random.hpp"
#include "bench/benchmark.hpp"

namespace sennit::tool::bench {
namespace {

constexpr Tag kTransferTag = 0, kControlTag = ~Tag{0};

const std::map<std::string, Operation> kOperations{
    {"send", Operation::send}, {"read", Operation::read}, {"write", Operation::write}};

/// Ranks beyond the pair each send one message to both.
void meet_idle_ranks(Job& job) {
  const bool idle = job.rank() >= 2;
  for (int rank = idle ? 0 : 2; rank < (idle ? 2 : job.size()); ++rank) {
    Endpoint& endpoint = job.endpoint();
    (idle ? endpoint.send(Peer(rank), kControlTag, {}) : endpoint.receive(Peer(rank), kControlTag, {})).check();
    job.queue().next()->check();
  }
}

Row heading(const char* name, const PairOptions& options, Job& job) {
  Row row{{"test", name}, {"route", job.endpoint().route(Peer(job.rank() == 0)).value_or("none")}};
  for (const auto& [text, operation] : kOperations) {
    if (operation == options.operation && !options.sizes.empty()) row["op"] = text;
  }
  row["waiting"] = options.spin ? "spin" : "default";
  row["idle_peers"] = job.size() - 2;
  return row;
}

}  // namespace

void PairOptions::define(CLI::App& app) {
  app.add_option("--seconds", seconds, "About how long each row is timed")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--spin", spin, "Poll without ever sleeping, as MPI does");
  app.add_flag("--json", json, "Print one line of JSON");
}

void PairOptions::define_transfers(CLI::App& app, std::vector<std::size_t> default_sizes) {
  sizes = std::move(default_sizes);
  add_sizes(app, sizes);
  app.add_option("--op", operation, "send (the default), read or write")
      ->transform(CLI::CheckedTransformer(kOperations).description(""))
      ->type_name("NAME");
  app.add_flag("--unregistered", unregistered, "Send messages from memory that is not registered");
}

void PairOptions::define_window(CLI::App& app) {
  app.add_option("--window", window, "Operations in flight")->check(CLI::Range(1, 8192))->capture_default_str();
}

void Pair::run(const char* name, const PairOptions& options, std::size_t memory_bytes,
               const std::function<void(Pair&)>& body) {
  // The memory outlives the job, whose endpoint may still hold operations on it when `body` throws.
  std::vector<std::uint64_t> memory;
  Job job = Job::join();
  if (job.size() < 2) {
    throw Error(Errc::invalid_argument, fmt::format("this needs two ranks: sennit run -n 2 -- sennit bench {}", name));
  }
  meet_idle_ranks(job);
  if (job.rank() < 2) {
    memory.resize(memory_bytes / sizeof memory[0] + 1);
    Table table(heading(name, options, job), options.json);
    Pair pair(job, options, std::as_writable_bytes(std::span(memory)), table);
    body(pair);
    pair.exchange();
    if (pair.leads()) table.finish();
  }
  job.barrier();
}

Pair::Pair(Job& job, const PairOptions& options, Bytes memory, Table& table)
    : job_(job), options_(options), table_(table), memory_(memory) {
  if (options.unregistered && options.operation == Operation::send) return;
  region_.emplace(job.domain(), memory);
  remote_.key = RegionKey(exchange(static_cast<std::uint64_t>(region_->key())));
}

void Pair::post_transfer(std::size_t offset, std::size_t size, bool more) {
  const Bytes range = memory_.subspan(offset, size);
  const SendOptions options{.more = more};
  if (!leads()) return endpoint().receive(other(), kTransferTag, range).check();
  if (options_.operation == Operation::send) return endpoint().send(other(), kTransferTag, range, options).check();
  if (options_.operation == Operation::read) return endpoint().read(other(), remote_ + offset, range, options).check();
  endpoint().write(other(), remote_ + offset, range, options).check();
}

std::byte Pair::pattern_at(std::size_t offset) const { return std::byte(mix(pattern_ + offset / 8) >> offset % 8 * 8); }

void Pair::prepare_transfers(std::size_t size) {
  pattern_ = mix(pattern_ + 1);
  for (std::size_t at = 0; at < size; at += 8) store(&memory_[at], is_source() ? mix(pattern_ + at / 8) : 0);
}

void Pair::check_transferred(std::size_t offset, std::size_t size) {
  if (is_source()) return;
  for (std::size_t at = offset; at < offset + size; ++at) {
    if (memory_[at] != pattern_at(at))
      expect_data(false, fmt::format("byte {} of a transfer of {}", at - offset, size));
  }
}

std::span<const Completion> Pair::completions() {
  std::size_t count = 0;
  while (count == 0) count = options_.spin ? job_.queue().poll(completions_) : job_.queue().wait(completions_);
  const auto batch = std::span(completions_).first(count);
  for (const Completion& completion : batch) {
    if (!completion.status.ok()) completion.check();
  }
  return batch;
}

void Pair::complete(std::size_t count) {
  for (std::size_t done = 0; done < count;) done += completions().size();
}

std::uint64_t Pair::exchange(std::uint64_t mine) {
  mine_ = mine;
  endpoint().receive(other(), kControlTag, bytes_of(theirs_)).check();
  endpoint().send(other(), kControlTag, bytes_of(mine_)).check();
  complete(2);
  return theirs_;
}

std::size_t Pair::repeat_until_timed(std::size_t least, const std::function<void(std::size_t)>& run) {
  // The leader sends twice the count, plus 1 if this run is the last.
  for (std::uint64_t plan = 2 * least;;) {
    const std::uint64_t told = exchange(plan);
    if (!leads()) plan = told;
    const std::size_t count = plan / 2;
    const Time start = now();
    run(count);
    if (plan % 2 == 1) return exchange(), count;
    const double share = to_seconds(now() - start) / options_.seconds;
    plan = share < 0.1 ? 2 * 4 * count : 2 * std::max(least, static_cast<std::size_t>(count / share)) + 1;
  }
}

void Pair::report(const Row& row) {
  exchange();  // The follower's check has passed too.
  if (leads()) table_.add(row);
}

void expect_data(bool right, std::string_view what) {
  if (!right) throw std::runtime_error(fmt::format("wrong data in {}", what));
}

}  // namespace sennit::tool::bench
