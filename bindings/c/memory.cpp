// Memory regions and counters.
#include "bindings/c/handles.hpp"

using namespace sennit;
using namespace sennit::c;

static RegionOptions region_options(int rights, const uint64_t* key, sennit_counter* writes) {
  RegionOptions options{.rights = narrowed<Rights>(rights), .write_counter = from_c(writes)};
  if (key != nullptr) options.key = RegionKey{*key};
  return options;
}

int sennit_allocate(sennit_endpoint* endpoint, size_t size, int rights, sennit_region** region) {
  return sennit_allocate_with(endpoint, size, rights, nullptr, nullptr, region);
}

int sennit_allocate_with(sennit_endpoint* endpoint, size_t size, int rights, const uint64_t* key,
                         sennit_counter* writes, sennit_region** region) {
  *region = nullptr;
  const RegionOptions options = region_options(rights, key, writes);
  return guarded([&] { *region = new sennit_region{endpoint->domain().allocate(size, options)}; });
}

void* sennit_region_memory(const sennit_region* region) { return region->region.bytes().data(); }

int sennit_register(sennit_endpoint* endpoint, void* memory, size_t size, int rights, sennit_region** region) {
  return sennit_register_with(endpoint, memory, size, rights, nullptr, nullptr, region);
}

int sennit_register_with(sennit_endpoint* endpoint, void* memory, size_t size, int rights, const uint64_t* key,
                         sennit_counter* writes, sennit_region** region) {
  *region = nullptr;
  const RegionOptions options = region_options(rights, key, writes);
  return guarded([&] { *region = new sennit_region{{endpoint->domain(), {memory, size}, options}}; });
}

sennit_remote sennit_region_remote(const sennit_region* region) {
  const RemoteAddress remote = region->region.remote();
  return {static_cast<uint64_t>(remote.key), remote.offset};
}

void sennit_deregister(sennit_region* region) { delete region; }

int sennit_counter_open(sennit_endpoint* endpoint, sennit_counter** counter) {
  *counter = nullptr;
  return guarded([&] { *counter = new sennit_counter{Counter(endpoint->domain())}; });
}

void sennit_counter_close(sennit_counter* counter) { delete counter; }
uint64_t sennit_counter_value(sennit_counter* counter) {
  return guarded_or(uint64_t{0}, [&] { return counter->counter.value(); });
}
uint64_t sennit_counter_errors(sennit_counter* counter) {
  return guarded_or(uint64_t{0}, [&] { return counter->counter.errors(); });
}
void sennit_counter_add(sennit_counter* counter, uint64_t count) {
  guarded([&] { counter->counter.add(count); });
}

int sennit_counter_wait(sennit_counter* counter, uint64_t threshold, double timeout) {
  return code_of(counter->counter.wait(threshold, timeout_from_seconds(timeout)));
}

int sennit_counter_descriptor(sennit_counter* counter) {
  return guarded_or(-1, [&] { return counter->counter.descriptor(); });
}

int sennit_count_remote_accesses(sennit_endpoint* endpoint, sennit_counter* reads, sennit_counter* writes) {
  return guarded([&] { endpoint->endpoint().count_remote_accesses(from_c(reads), from_c(writes)); });
}
