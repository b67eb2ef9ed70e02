// The procedures of sennit.f90. Each turns Fortran's array descriptors into arguments of the C interface.
// An optional argument that is absent is a null pointer.
#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "ISO_Fortran_binding.h"
#include "sennit/checkpoint.h"
#include "sennit/group.h"

#ifdef SENNIT_GFORTRAN
#include "gfortran/descriptors.hpp"
#endif

namespace {

using Array = const CFI_cdesc_t;

struct Completion {
  int peer, tag, error;
  std::int64_t bytes;
};

struct Checkpoint {
  unsigned allowed = 0;  ///< What `sennit_checkpoint_open` was told. Each restore adds the sizes that it handles.
  sennit_checkpoint* handle = nullptr;
  std::list<std::string> names;
  std::vector<sennit_named_buffer> buffers;
  std::string refusal;  ///< Why the last restore was refused, if it was. A save would then lose what it has not read.
};

thread_local std::string last_error;

void require(bool condition, const char* remedy) {
  if (!condition) throw std::invalid_argument(remedy);
}

/// Runs `call()`, which returns an error code, and hands that to the program as `stat=` would.
template <class Call>
void report(int* error, Call call) {
  int code = SENNIT_OK;
  try {
    code = call();
    if (code != SENNIT_OK) last_error = sennit_last_error();
  } catch (const std::invalid_argument& mistake) {
    code = SENNIT_INVALID_ARGUMENT;
    last_error = mistake.what();
  } catch (const std::bad_alloc&) {
    code = SENNIT_OUT_OF_RESOURCES;
    last_error = "out of memory";
  }
  if (error != nullptr) {
    *error = code;
  } else if (code != SENNIT_OK) {
    std::fprintf(stderr, "sennit: %s\n", last_error.c_str());
    std::exit(1);  // NOLINT(concurrency-mt-unsafe): as Fortran's own ERROR STOP does.
  }
}

/// As `report`, for a `call()` that only makes the arguments of another procedure, which reports its own failure.
template <class Call>
void pass_on(int* error, Call call) {
  int refusal = SENNIT_OK;
  report(error != nullptr ? &refusal : nullptr, [&] {
    call();
    return SENNIT_OK;
  });
  if (error != nullptr && refusal != SENNIT_OK) *error = refusal;
}

template <class Handle>
Handle* opened(Handle* const* handle) {
  require(*handle != nullptr, "the job has not been joined, or the checkpoint opened, or it has been closed");
  return *handle;
}

constexpr char kNoSize[] =
    "an assumed-size array has no size: pass a section of it, such as a(1:n). An empty section such as a(1:-1) can "
    "look the same, so write a(1:max(n, 0))";

/// Such an array is contiguous, and its last extent is -1. gfortran gives an empty section such as a(1:-1) that too.
bool may_be_of_assumed_size(Array& array) {
  auto expected = static_cast<CFI_index_t>(array.elem_len);
  for (int i = 0; i < array.rank; expected *= array.dim[i++].extent) {
    if (array.dim[i].sm != expected) return false;
  }
  return array.rank > 0 && array.dim[array.rank - 1].extent == -1;
}

/// An array's strides. Fortran's first index runs fastest, and C's last.
class Layout {
 public:
  explicit Layout(Array& array) : strides_{array.elem_len, static_cast<std::size_t>(array.rank), dimensions_.data()} {
    require(!may_be_of_assumed_size(array), kNoSize);
    for (int i = 0; i < array.rank; ++i) {
      dimensions_[array.rank - 1 - i] = {static_cast<std::size_t>(std::max<CFI_index_t>(array.dim[i].extent, 0)),
                                         array.dim[i].sm};
    }
  }
  Layout(const Layout&) = delete;

  const sennit_strides* strides() const { return &strides_; }
  std::size_t count() const {
    std::size_t count = 1;
    for (std::size_t i = 0; i < strides_.dimension_count; ++i) count *= dimensions_[i].count;
    return count;
  }

 private:
  std::array<sennit_dimension, CFI_MAX_RANK> dimensions_{};
  sennit_strides strides_;
};

/// The number of elements of an array that must be contiguous.
std::size_t contiguous_count(Array& array) {
  const std::size_t count = Layout(array).count();
  auto expected = static_cast<CFI_index_t>(array.elem_len);
  for (int i = 0; count != 0 && i < array.rank; expected *= array.dim[i++].extent)
    require(array.dim[i].extent == 1 || array.dim[i].sm == expected,
            "this call takes only contiguous data: pass a whole array");
  return count;
}

std::size_t contiguous_bytes(Array& array) { return contiguous_count(array) * array.elem_len; }

/// Fortran pads text with blanks.
std::string trimmed(Array& padded) {
  const std::string text(static_cast<const char*>(padded.base_addr), padded.elem_len);
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

int type_of(Array& array) {
  constexpr std::array<std::pair<CFI_type_t, int>, 8> kTypes{{{CFI_type_int8_t, SENNIT_I8},
                                                              {CFI_type_int16_t, SENNIT_I16},
                                                              {CFI_type_int32_t, SENNIT_I32},
                                                              {CFI_type_int64_t, SENNIT_I64},
                                                              {CFI_type_float, SENNIT_F32},
                                                              {CFI_type_double, SENNIT_F64},
                                                              {CFI_type_float_Complex, SENNIT_COMPLEX64},
                                                              {CFI_type_double_Complex, SENNIT_COMPLEX128}}};
  const auto* found = std::ranges::find(kTypes, array.type, &std::pair<CFI_type_t, int>::first);
  require(found != kTypes.end(), "only integers, reals and complex numbers of kinds up to 8 can be combined");
  return found->second;
}

/// Whether copying bytes from one to the other would change the values. Text and derived types may hold anything.
bool are_other_numbers(Array& one, Array& other) {
  const auto is_number = [](Array& array) {
    return array.type != CFI_type_struct && array.type != CFI_type_char && array.type != CFI_type_other;
  };
  return is_number(one) && is_number(other) && one.type != other.type;
}

sennit_op op_of(int op) {
  require(op >= 0 && op <= SENNIT_AVERAGE, "there is no such operation: give one such as SENNIT_SUM");
  return static_cast<sennit_op>(op);
}

/// The remote elements of a read, write or accumulate.
class Target {
 public:
  Target(sennit_remote remote, Array* section, Array* array, Array& local) : first_(remote) {
    require((section == nullptr) == (array == nullptr), "give both a section and its array, or neither");
    if (section == nullptr || layout_.emplace(*section).count() == 0) return;
    require(!are_other_numbers(*section, local), "the section and the data differ in type or kind");
    const std::uintptr_t offset =
        reinterpret_cast<std::uintptr_t>(section->base_addr) - reinterpret_cast<std::uintptr_t>(array->base_addr);
    require(
        offset < contiguous_bytes(*array),
        "the section is no part of the array: it must have no vector subscript, and be no component such as cells%vx");
    first_.offset += offset;
  }

  sennit_remote first() const { return first_; }
  const sennit_strides* strides() const { return layout_ ? layout_->strides() : nullptr; }

 private:
  sennit_remote first_;
  std::optional<Layout> layout_;
};

Completion to_fortran(const sennit_completion& done) {
  return {done.peer, static_cast<int>(done.tag), done.error, static_cast<std::int64_t>(done.size)};
}

/// Calls `post(options)`, and waits for the operation unless the program takes its request.
template <class Post>
void operate(sennit_request** request, Completion* completion, int* error, Post post) {
  report(error, [&] {
    sennit_request* own = nullptr;
    sennit_options options{};
    options.request = request != nullptr ? request : &own;
    const int refusal = post(&options);
    if (refusal != SENNIT_OK || request != nullptr) return refusal;
    sennit_completion done{};
    const int code = sennit_request_wait(&own, &done, SENNIT_FOREVER);
    if (completion != nullptr) *completion = to_fortran(done);
    return code;
  });
}

/// Appends the elements that the first `rank` indices reach from `first`.
void pack(Array& array, int rank, const std::byte* first, std::vector<std::byte>& packed) {
  if (rank == 0 || (rank == 1 && std::cmp_equal(array.dim[0].sm, array.elem_len))) {
    packed.insert(packed.end(), first, first + array.elem_len * (rank == 0 ? 1 : array.dim[0].extent));
    return;
  }
  for (CFI_index_t i = 0; i < array.dim[rank - 1].extent; ++i)
    pack(array, rank - 1, first + i * array.dim[rank - 1].sm, packed);
}

using Copies = std::map<sennit_request*, std::vector<std::byte>>;
std::mutex copies_mutex;
/// The data of pending requests. Never destroyed, since they may still be sent while the process exits.
auto& copies_of_requests = *new Copies;

/// As `operate`, for `post(first, strides, options)`. With a request it sends a copy, because nothing tells a variable
/// from a temporary that the compiler frees when the call returns.
template <class Post>
void transmit(Array& data, sennit_request** request, int* error, Post post) {
  operate(request, nullptr, error, [&](const sennit_options* options) {
    const Layout layout(data);
    const std::size_t size = layout.count() * data.elem_len;
    if (request == nullptr || size == 0) return post(data.base_addr, layout.strides(), options);
    Copies one{{nullptr, {}}};
    auto copy = one.extract(one.begin());  // Nothing may fail once the operation is posted.
    copy.mapped().reserve(size);
    pack(data, data.rank, static_cast<const std::byte*>(data.base_addr), copy.mapped());
    const sennit_dimension all{layout.count(), static_cast<std::ptrdiff_t>(data.elem_len)};
    const sennit_strides strides{data.elem_len, 1, &all};
    const int refusal = post(copy.mapped().data(), &strides, options);
    if (refusal != SENNIT_OK) return refusal;
    copy.key() = *request;
    const std::lock_guard lock(copies_mutex);
    copies_of_requests.insert(std::move(copy));
    return refusal;
  });
}

/// Waits for all of the requests, and frees the copies of those that have ended.
int wait_for(std::span<sennit_request*> requests, sennit_completion* done) {
  Copies taken;  // Another thread may reuse an ended one's address.
  const auto move_copies = [&](auto& from, auto& to) {
    const std::lock_guard lock(copies_mutex);
    for (sennit_request* each : requests) to.insert(from.extract(each));
  };
  move_copies(copies_of_requests, taken);
  const int code = sennit_request_wait_all(requests.data(), static_cast<int>(requests.size()), done, SENNIT_FOREVER);
  move_copies(taken, copies_of_requests);
  return code;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

void sennit_fortran_last_error(Array* text) {
  const std::span room(static_cast<char*>(text->base_addr), text->elem_len);
  std::ranges::fill(room, ' ');
  last_error.copy(room.data(), room.size());
}

void sennit_fortran_refuse(const char* remedy, int* error) {
  pass_on(error, [&] { require(false, remedy); });
}

int sennit_fortran_blames_peer(int error) { return sennit_is_peer_failure(error); }

void sennit_fortran_join(sennit_job** job, bool surviving, int* error) {
  constexpr double kTimeoutSeconds = 120;  // As `JobOptions::timeout`.
  report(error, [&] { return (surviving ? sennit_join_surviving : sennit_join)(job, kTimeoutSeconds); });
}

void sennit_fortran_leave(sennit_job** job) {
  if (*job != nullptr) sennit_leave(std::exchange(*job, nullptr));
}

int sennit_fortran_rank(sennit_job* const* job) { return *job != nullptr ? sennit_rank(*job) : -1; }
int sennit_fortran_size(sennit_job* const* job) { return *job != nullptr ? sennit_size(*job) : -1; }

void sennit_fortran_send(sennit_job* const* job, int to, int tag, Array* data, sennit_request** request, int* error) {
  transmit(*data, request, error, [&](const void* first, const sennit_strides* strides, const sennit_options* options) {
    return sennit_send_strided(opened(job), to, tag, first, strides, options);
  });
}

void sennit_fortran_receive(sennit_job* const* job, int from, int tag, Array* buffer, sennit_request** request,
                            Completion* completion, int* error) {
  operate(request, completion, error, [&](const sennit_options* options) {
    return sennit_receive_strided(opened(job), from, tag, buffer->base_addr, Layout(*buffer).strides(), options);
  });
}

void sennit_fortran_wait(Array* requests, Array* completions, int* error) {
  report(error, [&] {
    const std::size_t count = contiguous_count(*requests);
    require(completions == nullptr || contiguous_count(*completions) == count, "give one completion for each request");
    std::vector<sennit_completion> done(completions != nullptr ? count : 0);
    const int code =
        wait_for({static_cast<sennit_request**>(requests->base_addr), count}, done.empty() ? nullptr : done.data());
    if (completions != nullptr)
      std::ranges::transform(done, static_cast<Completion*>(completions->base_addr), to_fortran);
    return code;
  });
}

void sennit_fortran_register(sennit_job* const* job, Array* array, sennit_region** region, sennit_remote* remote,
                             int* error) {
  report(error, [&] {
    const int code = sennit_register(opened(job), array->base_addr, contiguous_bytes(*array),
                                     SENNIT_READABLE | SENNIT_WRITABLE, region);
    if (code == SENNIT_OK) *remote = sennit_region_remote(*region);
    return code;
  });
}

void sennit_fortran_deregister(sennit_region** region) { sennit_deregister(std::exchange(*region, nullptr)); }

void sennit_fortran_read(sennit_job* const* job, int from, const sennit_remote* remote, Array* buffer, Array* section,
                         Array* array, sennit_request** request, int* error) {
  operate(request, nullptr, error, [&](const sennit_options* options) {
    const Target source(*remote, section, array, *buffer);
    return sennit_read_strided(opened(job), from, source.first(), source.strides(), buffer->base_addr,
                               Layout(*buffer).strides(), options);
  });
}

void sennit_fortran_write(sennit_job* const* job, int to, const sennit_remote* remote, Array* data, Array* section,
                          Array* array, sennit_request** request, int* error) {
  transmit(*data, request, error, [&](const void* first, const sennit_strides* strides, const sennit_options* options) {
    const Target target(*remote, section, array, *data);
    return sennit_write_strided(opened(job), to, target.first(), target.strides(), first, strides, options);
  });
}

void sennit_fortran_accumulate(sennit_job* const* job, int to, const sennit_remote* remote, Array* data, const int* op,
                               const sennit_remote* once, Array* section, Array* array, sennit_request** request,
                               int* error, const sennit_remote* digest, bool values_may_differ) {
  transmit(*data, request, error, [&](const void* first, const sennit_strides* strides, const sennit_options* options) {
    const Target target(*remote, section, array, *data);
    const sennit_op combining = op != nullptr ? op_of(*op) : SENNIT_SUM;
    int type = type_of(*data);
    require(section == nullptr || section->type == data->type, "the section and the data differ in type or kind");
    if (type >= SENNIT_COMPLEX64) {
      require(combining == SENNIT_SUM, "an accumulate can only add complex numbers");
      type = type == SENNIT_COMPLEX64 ? SENNIT_F32 : SENNIT_F64;
    }
    require(digest == nullptr || once != nullptr, "a digest belongs to a tally: give `once` too");
    const std::array words{once != nullptr ? *once : sennit_remote{}, digest != nullptr ? *digest : sennit_remote{}};
    sennit_options flagged = *options;
    if (digest != nullptr) flagged.flags |= SENNIT_HAS_DIGEST;
    if (values_may_differ) flagged.flags |= SENNIT_VALUES_MAY_DIFFER;
    return sennit_accumulate_strided(opened(job), to, target.first(), target.strides(), combining,
                                     static_cast<sennit_type>(type), first, strides,
                                     once != nullptr ? words.data() : nullptr, &flagged);
  });
}

void sennit_fortran_fetch_add(sennit_job* const* job, int to, const sennit_remote* remote, std::int64_t addend,
                              std::int64_t* before, int* error) {
  operate(nullptr, nullptr, error, [&](const sennit_options* options) {
    return sennit_atomic_with(opened(job), to, *remote, SENNIT_SUM, SENNIT_I64, 1, &addend, nullptr, before, options);
  });
}

void sennit_fortran_barrier(sennit_job* const* job, int* error) {
  report(error, [&] { return sennit_barrier(opened(job)); });
}

void sennit_fortran_broadcast(sennit_job* const* job, Array* values, int root, int* error) {
  report(error, [&] {
    return sennit_group_broadcast(sennit_world(opened(job)), values->base_addr, contiguous_bytes(*values), SENNIT_U8,
                                  root, nullptr);
  });
}

void sennit_fortran_all_reduce(sennit_job* const* job, Array* values, int op, int* error) {
  report(error, [&] {
    return sennit_group_all_reduce(sennit_world(opened(job)), values->base_addr, values->base_addr,
                                   contiguous_count(*values), type_of(*values), op_of(op), nullptr);
  });
}

void sennit_fortran_all_gather(sennit_job* const* job, Array* mine, Array* all, int* error) {
  report(error, [&] {
    const std::size_t size = contiguous_bytes(*mine);
    require(!are_other_numbers(*mine, *all), "`mine` and `all` differ in type or kind");
    // A polymorphic scalar shows only its declared type here.
    require(mine->rank != 0 || mine->type != CFI_type_struct || all->type != CFI_type_struct || size == all->elem_len,
            "`mine` and `all` differ in type: pass a polymorphic `mine` from within `select type`");
    require(contiguous_bytes(*all) >= size * sennit_size(opened(job)), "`all` needs room for every rank's data");
    return sennit_all_gather(*job, mine->base_addr, size, all->base_addr);
  });
}

void sennit_fortran_recover(sennit_job* const* job, double seconds, int* error) {
  int lost = 0;
  report(error, [&] { return sennit_recover(opened(job), seconds, nullptr, &lost); });
}

void sennit_fortran_should_resize(sennit_job* const* job, bool* answer, int* error) {
  int resizes = 0;
  report(error, [&] { return sennit_should_resize(opened(job), 0, &resizes); });
  *answer = resizes != 0;
}

void sennit_fortran_resize(sennit_job* const* job, int* error) {
  report(error, [&] { return sennit_resize(opened(job), 0); });
}

bool sennit_fortran_has_left(sennit_job* const* job) { return *job != nullptr && sennit_has_left(*job) != 0; }
int sennit_fortran_exit_status() { return sennit_exit_status(); }

void sennit_fortran_finish(sennit_job* const* job, int* error) {
  report(error, [&] { return sennit_finish(opened(job)); });
}

void sennit_fortran_checkpoint_open(sennit_job* const* job, Checkpoint** checkpoint, int copies, const char* folder,
                                    const int* disk_every, int* error, bool may_start_fresh, bool may_lack_disks) {
  report(error, [&] {
    auto made = std::make_unique<Checkpoint>();
    const int code = sennit_checkpoint_open_on_disk(opened(job), nullptr, copies, folder,
                                                    disk_every != nullptr ? *disk_every : 1, &made->handle);
    if (code != SENNIT_OK) return code;
    made->allowed = (may_start_fresh ? SENNIT_MAY_START_FRESH : 0) | (may_lack_disks ? SENNIT_MAY_LACK_DISKS : 0);
    *checkpoint = made.release();
    return sennit_checkpoint_allow((*checkpoint)->handle, (*checkpoint)->allowed);
  });
}

void sennit_fortran_checkpoint_add(Checkpoint* const* checkpoint, Array* name, Array* array, int* error) {
  report(error, [&] {
    Checkpoint& own = *opened(checkpoint);
    own.buffers.push_back({own.names.emplace_back(trimmed(*name)).c_str(), array->base_addr, contiguous_bytes(*array)});
    return SENNIT_OK;
  });
}

void sennit_fortran_checkpoint_save(Checkpoint* const* checkpoint, std::uint64_t* version, int* error) {
  report(error, [&] {
    const Checkpoint& own = *opened(checkpoint);
    require(own.refusal.empty(), own.refusal.c_str());
    return sennit_checkpoint_save(own.handle, own.buffers.data(), own.buffers.size(), version);
  });
}

void sennit_fortran_checkpoint_flush(Checkpoint* const* checkpoint, std::uint64_t* version, int* error) {
  report(error, [&] { return sennit_checkpoint_flush(opened(checkpoint)->handle, version); });
}

void sennit_fortran_checkpoint_restore_parts(Checkpoint* const* checkpoint, std::uint64_t* version, int* part,
                                             bool takes_inherited, const int** inherited, int* count, int* error) {
  sennit_restored restored{};
  report(error, [&] {
    Checkpoint& own = *opened(checkpoint);
    const unsigned sizes = (part != nullptr ? SENNIT_MAY_GROW : 0) | (takes_inherited ? SENNIT_MAY_SHRINK : 0);
    int code = sennit_checkpoint_allow(own.handle, own.allowed | sizes);
    if (code == SENNIT_OK)
      code = sennit_checkpoint_restore(own.handle, own.buffers.data(), own.buffers.size(), &restored);
    if (code == SENNIT_OK) own.refusal.clear();
    if (code == SENNIT_INVALID_ARGUMENT) own.refusal = sennit_last_error();
    return code;
  });
  if (version != nullptr) *version = restored.version;
  if (part != nullptr) *part = restored.part;
  *inherited = restored.inherited;
  *count = restored.inherited_count;
}

void sennit_fortran_checkpoint_read(Checkpoint* const* checkpoint, int part, Array* name, Array* array, int* error) {
  report(error, [&] {
    const void* data = nullptr;
    std::size_t size = 0;
    const int code = sennit_checkpoint_read(opened(checkpoint)->handle, part, trimmed(*name).c_str(), &data, &size);
    if (code != SENNIT_OK) return code;
    require(size == contiguous_bytes(*array), "the array does not have the size that was saved");
    if (size != 0) std::memcpy(array->base_addr, data, size);
    return code;
  });
}

void sennit_fortran_checkpoint_close(Checkpoint** checkpoint) {
  const std::unique_ptr<Checkpoint> own(std::exchange(*checkpoint, nullptr));
  if (own) sennit_checkpoint_close(own->handle);
}

#ifdef SENNIT_GFORTRAN
using namespace sennit::gfortran;

// NOLINTBEGIN(readability-identifier-naming, bugprone-macro-parentheses): gfortran appends the underscore.
int sennit_gfortran_is_exact_(const Descriptor* data, int* error, const Descriptor* array) {
  bool is_exact = false;
  report(error, [&] {
    data->require_exact(data->element_size);
    if (array != nullptr) data->require_whole_in(*array);
    require(!data->hides_assumed_size(), kNoSize);
    is_exact = true;
    return SENNIT_OK;
  });
  return is_exact ? 1 : 0;
}

void sennit_gfortran_locate_(const ScalarOfClass* scalar, void** first, std::size_t* size) {
  *first = scalar->first;
  *size = size_of(*scalar);
}

// The caller's flags decide whether gfortran adds no, one or two underscores to the name of an external procedure.
#define SENNIT_OTHER_SPELLINGS(name)                \
  [[gnu::alias(#name "_")]] decltype(name##_) name; \
  [[gnu::alias(#name "_")]] decltype(name##_) name##__;

// The procedures of gfortran/lent.inc.in.
#define SENNIT_LENT(rank, Given)                                                                                     \
  void sennit_receive_##rank##_(sennit_job* const* job, int from, int tag, const Given* buffer,                      \
                                sennit_request** request, Completion* completion, int* error) {                      \
    pass_on(error,                                                                                                   \
            [&] { sennit_fortran_receive(job, from, tag, Standard(buffer).get(), request, completion, error); });    \
  }                                                                                                                  \
  void sennit_read_##rank##_(sennit_job* const* job, int from, const sennit_remote* remote, const Given* buffer,     \
                             const Descriptor* section, const Descriptor* array, sennit_request** request,           \
                             int* error) {                                                                           \
    pass_on(error, [&] {                                                                                             \
      sennit_fortran_read(job, from, remote, Standard(buffer).get(), Standard(section).get(), Standard(array).get(), \
                          request, error);                                                                           \
    });                                                                                                              \
  }                                                                                                                  \
  void sennit_register_##rank##_(sennit_job* const* job, const Given* array, sennit_region** region,                 \
                                 sennit_remote* remote, int* error) {                                                \
    pass_on(error, [&] { sennit_fortran_register(job, Standard(array).get(), region, remote, error); });             \
  }                                                                                                                  \
  void sennit_checkpoint_add_##rank##_(Checkpoint* const* checkpoint, char* name, const Given* array, int* error,    \
                                       std::size_t length) {                                                         \
    pass_on(error, [&] {                                                                                             \
      sennit_fortran_checkpoint_add(checkpoint, Standard(name, length).get(), Standard(array).get(), error);         \
    });                                                                                                              \
  }                                                                                                                  \
  SENNIT_OTHER_SPELLINGS(sennit_receive_##rank)                                                                      \
  SENNIT_OTHER_SPELLINGS(sennit_read_##rank)                                                                         \
  SENNIT_OTHER_SPELLINGS(sennit_register_##rank)                                                                     \
  SENNIT_OTHER_SPELLINGS(sennit_checkpoint_add_##rank)
SENNIT_LENT(0, ScalarOfClass)
SENNIT_LENT(1, ArrayOfClass)
SENNIT_LENT(2, ArrayOfClass)
SENNIT_LENT(3, ArrayOfClass)
SENNIT_LENT(4, ArrayOfClass)
SENNIT_LENT(5, ArrayOfClass)
SENNIT_LENT(6, ArrayOfClass)
SENNIT_LENT(7, ArrayOfClass)
SENNIT_LENT(8, ArrayOfClass)
SENNIT_LENT(9, ArrayOfClass)
SENNIT_LENT(10, ArrayOfClass)
SENNIT_LENT(11, ArrayOfClass)
SENNIT_LENT(12, ArrayOfClass)
SENNIT_LENT(13, ArrayOfClass)
SENNIT_LENT(14, ArrayOfClass)
SENNIT_LENT(15, ArrayOfClass)
// NOLINTEND(readability-identifier-naming, bugprone-macro-parentheses)
#endif

}  // extern "C"
#pragma GCC visibility pop
