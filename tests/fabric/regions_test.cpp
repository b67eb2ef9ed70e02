// Regions that own their memory, and the memory that no region or operation accepts.
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/file_descriptor.hpp"
#include "support/node.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const auto kPage = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));

struct MappedPages {
  MappedPages(std::size_t size, int protection, int file = -1)
      : bytes(static_cast<std::byte*>(mmap(nullptr, size, protection,
                                           MAP_NORESERVE | (file < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED), file,
                                           0)),
              size) {}
  MappedPages(const MappedPages&) = delete;
  ~MappedPages() { munmap(bytes.data(), bytes.size()); }

  const Bytes bytes;
};

/// How many of the range's pages are in memory, or nothing if any is unmapped.
std::optional<std::size_t> resident_pages(Bytes range) {
  std::vector<unsigned char> pages((range.size() + kPage - 1) / kPage);
  if (mincore(range.data(), range.size(), pages.data()) != 0) return std::nullopt;
  return std::ranges::count_if(pages, [](unsigned char page) { return (page & 1) != 0; });
}

class Regions : public testing::TestWithParam<const char*> {
 protected:
  auto registering(Bytes memory, Rights rights = Rights::read_write) {
    return [=, this] { const MemoryRegion region(owner.domain, memory, {.rights = rights}); };
  }

  Status write(RemoteAddress target, std::uint64_t value) {
    return peer.outcome(peer.endpoint.write(at, target, bytes_of(value)));
  }

  void expect_any_bad_page_to_be_refused() {
    for (const std::size_t pages : {1, 3, 1000}) {
      for (const std::size_t bad : {std::size_t{0}, pages / 2, pages - 1}) {
        SCOPED_TRACE(testing::Message() << "page " << bad << " of " << pages);
        const MappedPages memory(pages * kPage, PROT_READ | PROT_WRITE);
        const Bytes range = memory.bytes.subspan(1, memory.bytes.size() - 2);
        std::byte* page = &memory.bytes[bad * kPage];
        madvise(page, kPage, MADV_DONTDUMP);  // This only splits the mapping.
        EXPECT_NO_THROW(registering(range)());
        mprotect(page, kPage, PROT_READ);
        EXPECT_NO_THROW(registering(range, Rights::read)());
        for (const Rights rights : {Rights::write, Rights::read_write})
          EXPECT_THAT(registering(range, rights), ThrowsMessage<Error>(HasSubstr("read-only")));
        mprotect(page, kPage, PROT_NONE);
        for (const Rights rights : {Rights::none, Rights::read, Rights::write, Rights::read_write})
          EXPECT_THAT(registering(range, rights), ThrowsMessage<Error>(HasSubstr("the CPU cannot read")));
      }
    }
  }

  const Settings settings = private_settings(GetParam());
  Node owner{settings}, peer{settings};
  const Peer at = peer.peers.insert(owner.endpoint.identity());
};
INSTANTIATE_TEST_SUITE_P(Over, Regions, testing::Values("shm", "udp", "direct"),
                         [](const auto& each) { return each.param; });

TEST_P(Regions, AnAllocatedOneIsZeroedAndAlignedAndServesExactlyItsSize) {
  const MemoryRegion region = owner.domain.allocate(3 * sizeof(std::uint64_t));
  EXPECT_EQ(reinterpret_cast<std::uintptr_t>(region.bytes().data()) % kPage, 0U);
  EXPECT_EQ(write(region.remote() + 16, 7), Errc::ok);
  EXPECT_EQ(write(region.remote() + 17, 8), Errc::out_of_bounds);
  owner.domain.progress();  // Its lock orders this thread after the one that wrote.
  EXPECT_TRUE(std::ranges::equal(region.as<std::uint64_t>(), std::array<std::uint64_t, 3>{0, 0, 7}));
}

TEST_P(Regions, AnAllocatedOneTakesTheOptionsOfALentOne) {
  const MemoryRegion region = owner.domain.allocate(8, {.rights = Rights::read, .base = 64, .key = RegionKey{7}});
  EXPECT_EQ(write({RegionKey{7}, 64}, 1), Errc::access_denied);
  const auto allocating = [this](std::size_t size, RegionOptions options) {
    return [=, this] { const MemoryRegion refused = owner.domain.allocate(size, options); };
  };
  EXPECT_THAT(allocating(8, {.key = RegionKey{7}}), ThrowsMessage<Error>(HasSubstr("in use")));
  EXPECT_THAT(allocating(8, {.sparse = true}), ThrowsMessage<Error>(HasSubstr("sparse")));
  EXPECT_THAT(allocating(SIZE_MAX, {}), ThrowsMessage<Error>(HasSubstr("negative")));
  EXPECT_THAT(allocating(std::size_t{1} << 55, {}), ThrowsMessage<Error>(HasSubstr("ulimit")));
  EXPECT_NO_THROW(allocating(0, {})());
}

TEST_P(Regions, KeptMemoryOutlivesItsRegionAndNoPeerReachesIt) {
  std::optional region = owner.domain.allocate(kPage);
  const RemoteAddress remote = region->remote();
  const Bytes bytes = region->bytes();
  std::shared_ptr<std::byte> kept = region->keep_memory();
  ASSERT_EQ(write(remote, ~std::uint64_t{0}), Errc::ok);
  region.reset();
  EXPECT_EQ(write(remote, 0), Errc::bad_key);
  EXPECT_EQ(*kept, std::byte{0xff});
  for (Node* node : {&peer, &owner}) node->endpoint.close();  // So that nothing maps the page anew.
  kept.reset();
  EXPECT_EQ(resident_pages(bytes), std::nullopt);
}

TEST_P(Regions, AnAllocatedOneMayBeDestroyedAmidAccesses) {
  std::vector<std::byte> written(4 << 20), read(written.size());
  for (int round = 0; round < 10; ++round) {
    std::optional region = owner.domain.allocate(written.size());
    const RemoteAddress remote = region->remote();
    peer.endpoint.write(at, remote, written).check();
    peer.endpoint.read(at, remote, read).check();
    peer.endpoint.write(at, remote, written).check();
    ASSERT_EQ(peer.next().status, Errc::ok);
    region.reset();
    for (int i = 0; i < 2; ++i) EXPECT_THAT(peer.next().status.code(), testing::AnyOf(Errc::ok, Errc::bad_key));
    EXPECT_EQ(write(remote, 1), Errc::bad_key);
  }
}

TEST_P(Regions, OnePageWithoutTheRightIsRefusedWhereverItLies) { expect_any_bad_page_to_be_refused(); }

TEST_P(Regions, OnePageWithoutTheRightIsRefusedByAKernelThatOnlyListsItsMappings) {
  // The filter is the thread's alone, and makes each `ioctl` fail as PROCMAP_QUERY does before Linux 6.11.
  const std::jthread thread([this] {
    std::array<sock_filter, 4> steps{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_ioctl, 0, 1),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOTTY),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog filter{steps.size(), steps.data()};
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0) GTEST_SKIP() << "there is no seccomp, as under qemu";
    expect_any_bad_page_to_be_refused();
  });
}

TEST_P(Regions, OnePageWithoutTheRightIsRefusedWithoutProc) {
  const std::jthread thread([this] {
    if (unshare(CLONE_NEWNS) != 0) GTEST_SKIP() << "needs root, for a namespace";
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    // Only the thread's own folder is hidden, since the sanitizers need the rest.
    ASSERT_EQ(mount("tmpfs", "/proc/thread-self", "tmpfs", 0, nullptr), 0);
    expect_any_bad_page_to_be_refused();
  });
}

TEST_P(Regions, AHoleOrAMappingBeyondItsFileIsRefused) {
  const FileDescriptor file(memfd_create("short", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(file.get(), static_cast<off_t>(500 * kPage)), 0);
  const MappedPages memory(1000 * kPage, PROT_READ | PROT_WRITE, file.get());
  const Bytes in_file = memory.bytes.first(500 * kPage);
  EXPECT_NO_THROW(registering(in_file)());
  EXPECT_THROW(registering(memory.bytes)(), Error);
  munmap(&in_file[250 * kPage], kPage);
  EXPECT_THROW(registering(in_file)(), Error);
}

TEST_P(Regions, AHugeOneIsNotMadeResident) {
  constexpr std::size_t kSize = std::size_t{1} << 30;
  const MappedPages memory(kSize, PROT_READ | PROT_WRITE);
  madvise(memory.bytes.data(), kSize, MADV_NOHUGEPAGE);
  const MemoryRegion lent(owner.domain, memory.bytes), owned = owner.domain.allocate(kSize);
  EXPECT_LE(resident_pages(memory.bytes).value(), 2U);
  EXPECT_EQ(resident_pages(owned.bytes()), 0U);
}

/// Loads a stand-in for CUDA's driver, and has it take the range for one of its own.
void give_to_driver(Bytes range, bool is_managed) {
  void* driver = dlopen(SENNIT_BUILD_DIR "/tests/stand_in_cuda/libcuda.so.1", RTLD_NOW);
  ASSERT_NE(driver, nullptr);
  reinterpret_cast<void (*)(void*, std::uint64_t, bool)>(dlsym(driver, "stand_in_allocation"))(
      range.data(), range.size(), is_managed);
}

/// Addresses as CUDA reserves them, in an aligned block of 2 MiB.
struct DeviceBlock {
  static constexpr std::size_t kSize = 2 << 20;

  explicit DeviceBlock(bool is_managed) : mapping(2 * kSize, is_managed ? PROT_READ | PROT_WRITE : PROT_NONE) {
    give_to_driver(bytes, is_managed);
  }
  DeviceBlock(const DeviceBlock&) = delete;
  ~DeviceBlock() { give_to_driver({}, false); }

  const MappedPages mapping;
  const Bytes bytes = mapping.bytes.subspan(kSize - reinterpret_cast<std::uintptr_t>(mapping.bytes.data()) % kSize, 8);
};

TEST_P(Regions, DISABLED_DeviceMemoryIsRefusedInABlockThatWasTheHosts) {
  const MappedPages memory(kPage, PROT_READ | PROT_WRITE);
  const MemoryRegion region = owner.domain.allocate(kPage);
  ASSERT_EQ(peer.outcome(peer.endpoint.write(at, region.remote(), memory.bytes)), Errc::ok);
  give_to_driver(memory.bytes, false);
  EXPECT_NE(peer.outcome(peer.endpoint.write(at, region.remote(), memory.bytes)), Errc::ok);
}

TEST_P(Regions, EveryCallRefusesDeviceMemoryThoughTheDriverIsLoadedLate) {
  const MemoryRegion region = owner.domain.allocate(8);
  ASSERT_EQ(write(region.remote(), 1), Errc::ok);
  const DeviceBlock block(false);
  const Bytes device = block.bytes;
  std::uint64_t host = 0;
  const std::array<Bytes, 2> pieces{bytes_of(host), device};
  Endpoint& endpoint = peer.endpoint;
  const std::array posted{
      endpoint.send(at, 1, device),
      endpoint.inject(at, 1, device),
      endpoint.receive(at, 1, device),
      endpoint.receive(at, 1, pieces),
      endpoint.receive_claimed(Claim{1}, device),
      endpoint.read(at, region.remote(), device),
      endpoint.write(at, region.remote(), device),
      endpoint.atomic(at, region.remote(), {.operand = device.data()}),
      endpoint.atomic(at, region.remote(), {.op = AtomicOp::compare_swap, .operand = &host, .compare = device.data()}),
      endpoint.atomic(at, region.remote(), {.operand = &host, .result = device.data()}),
      endpoint.async_send(at, 1, device).wait().status};
  EXPECT_THAT(posted, testing::Each(testing::Eq(Errc::device_memory)));
  EXPECT_THAT(registering(device), ThrowsMessage<Error>(HasSubstr("in a GPU's memory")));
  EXPECT_EQ(write(region.remote(), 2), Errc::ok);
}

TEST_P(Regions, ManagedMemoryIsTheHostsToo) {
  const DeviceBlock block(true);
  const MemoryRegion region = owner.domain.allocate(8);
  EXPECT_EQ(peer.outcome(peer.endpoint.write(at, region.remote(), block.bytes)), Errc::ok);
  EXPECT_NO_THROW(registering(block.bytes)());
}

TEST(DeviceMemory, ACollectiveRefusesIt) {
  const DeviceBlock block(false);
  Job job = Job::join();
  const std::span values(reinterpret_cast<float*>(block.bytes.data()), 2);
  try {
    job.world().all_reduce(values, values);
    ADD_FAILURE() << "it was accepted";
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Errc::device_memory);
  }
}

}  // namespace
}  // namespace sennit::test
