// The night over MPI: non-blocking sends and receives, and one passive-target epoch on an allocated window.
#include <mpi.h>

#include <CLI/CLI.hpp>
#include <cstring>

#include "bulk_figures.hpp"
#include "night/process/program.hpp"
#include "pair_figures.hpp"

namespace sennit::night {
namespace {

/// MPI's default handler ends the job on any error, so no call's result needs a look.
class MpiLibrary : public Library {
 public:
  explicit MpiLibrary(bool flush_fetches) : flush_fetches_(flush_fetches) {
    MPI_Init(nullptr, nullptr);
    MPI_Comm_rank(MPI_COMM_WORLD, &place_.rank);
    MPI_Comm_size(MPI_COMM_WORLD, &place_.ranks);
  }

  ~MpiLibrary() override {
    MPI_Win_unlock_all(window_);
    MPI_Win_free(&window_);
    MPI_Finalize();
  }

  Place place() const override { return place_; }

  Bytes allocate_window(std::size_t size_bytes) override {
    MPI_Info hints;
    MPI_Info_create(&hints);
    MPI_Info_set(hints, "accumulate_ordering", "none");
    MPI_Info_set(hints, "accumulate_ops", "same_op");
    MPI_Info_set(hints, "acc_single_intrinsic", "true");
    MPI_Info_set(hints, "same_size", "true");
    std::byte* memory = nullptr;
    MPI_Win_allocate(static_cast<MPI_Aint>(size_bytes), 1, hints, MPI_COMM_WORLD, &memory, &window_);
    MPI_Info_free(&hints);
    std::memset(memory, 0, size_bytes);
    return {memory, size_bytes};
  }

  void share_windows() override {
    MPI_Win_lock_all(MPI_MODE_NOCHECK, window_);
    MPI_Barrier(MPI_COMM_WORLD);
  }

  void post(const Request& request) override {
    const bool fetches = request.kind == Request::Kind::read || request.kind == Request::Kind::fetch_add;
    if (request.kind == Request::Kind::write || (fetches && flush_fetches_)) {
      start_without_handle(request);
      unflushed_.push_back(request);
    } else {
      handles_.push_back(start_with_handle(request));
      awaited_.push_back({request.token, fetches});
      fetches_ += fetches;
    }
  }

  // Only a flush tells that a write has landed, and it blocks. So it waits until no fetch could lead to another write.
  void wait(std::vector<Finished>& finished) override {
    if (unflushed_.empty() || fetches_ > 0) return wait_for_handles(finished);
    for (const Request& request : unflushed_) {
      MPI_Win_flush(request.peer, window_);
      finished.push_back({request.token, request.buffer.size()});
    }
    unflushed_.clear();
  }

 private:
  struct Awaited {
    Token token;
    bool fetches;
  };

  static constexpr std::uint64_t kOne = 1;

  MPI_Request start_with_handle(const Request& request) {
    void* data = request.buffer.data();
    const int size = static_cast<int>(request.buffer.size()), tag = static_cast<int>(request.tag);
    const auto offset = static_cast<MPI_Aint>(request.offset);
    MPI_Request handle = MPI_REQUEST_NULL;
    if (request.kind == Request::Kind::send) {
      MPI_Isend(data, size, MPI_BYTE, request.peer, tag, MPI_COMM_WORLD, &handle);
    } else if (request.kind == Request::Kind::receive) {
      const int source = request.peer == kAnyRank ? MPI_ANY_SOURCE : request.peer;
      MPI_Irecv(data, size, MPI_BYTE, source, tag, MPI_COMM_WORLD, &handle);
    } else if (request.kind == Request::Kind::read) {
      MPI_Rget(data, size, MPI_BYTE, request.peer, offset, size, MPI_BYTE, window_, &handle);
    } else {
      MPI_Rget_accumulate(&kOne, 1, MPI_UINT64_T, data, 1, MPI_UINT64_T, request.peer, offset, 1, MPI_UINT64_T, MPI_SUM,
                          window_, &handle);
    }
    return handle;
  }

  void start_without_handle(const Request& request) {
    void* data = request.buffer.data();
    const int size = static_cast<int>(request.buffer.size());
    const auto offset = static_cast<MPI_Aint>(request.offset);
    if (request.kind == Request::Kind::write) {
      MPI_Put(data, size, MPI_BYTE, request.peer, offset, size, MPI_BYTE, window_);
    } else if (request.kind == Request::Kind::read) {
      MPI_Get(data, size, MPI_BYTE, request.peer, offset, size, MPI_BYTE, window_);
    } else {
      MPI_Fetch_and_op(&kOne, data, MPI_UINT64_T, request.peer, offset, MPI_SUM, window_);
    }
  }

  void wait_for_handles(std::vector<Finished>& finished) {
    indices_.resize(handles_.size());
    statuses_.resize(handles_.size());
    int count = 0;
    MPI_Waitsome(static_cast<int>(handles_.size()), handles_.data(), &count, indices_.data(), statuses_.data());
    for (int done = 0; done < count; ++done) {
      Awaited& awaited = awaited_[indices_[done]];
      int size = 0;
      MPI_Get_count(&statuses_[done], MPI_BYTE, &size);
      finished.push_back({std::exchange(awaited.token, 0), static_cast<std::size_t>(size)});
      fetches_ -= awaited.fetches;
    }
    std::erase(handles_, MPI_REQUEST_NULL);
    std::erase_if(awaited_, [](const Awaited& awaited) { return awaited.token == 0; });
  }

  bool flush_fetches_;
  Place place_;
  MPI_Win window_ = MPI_WIN_NULL;
  std::vector<MPI_Request> handles_;
  std::vector<Awaited> awaited_;  ///< One for each handle.
  int fetches_ = 0;               ///< Among those.
  std::vector<Request> unflushed_;
  std::vector<int> indices_;
  std::vector<MPI_Status> statuses_;
};

}  // namespace
}  // namespace sennit::night

int main(int argc, char** argv) {
  CLI::App app("The imaging night over MPI");
  sennit::night::Program program(app);
  bool flush_fetches = false;
  app.add_flag("--flush-fetches", flush_fetches, "Finish reads and atomics by MPI_Win_flush, not through requests");
  std::size_t bulk_bytes = 0;
  app.add_option("--bulk", bulk_bytes, "Instead of the night, measure transfers of this size between two ranks");
  bool pair = false;
  app.add_flag("--pair", pair, "Instead of the night, measure latency and rates between two ranks");
  CLI11_PARSE(app, argc, argv);

  sennit::night::MpiLibrary library(flush_fetches);
  return bulk_bytes != 0 ? sennit::night::print_bulk_figures(library, bulk_bytes)
         : pair          ? sennit::night::print_pair_figures(library)
                         : program.print(program.run("MPI", library));
}
