// Open MPI 5 makes MPI_Isendrecv of two inner requests. It drops their errors, and under ULFM never asks whether their
// peers have failed.
#include <map>
#include <mutex>
#include <vector>

#include "bindings/libfabric/mpi/imports.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"

namespace sennit::plugin::open_mpi {
namespace {

constexpr char kSchedule[] = "ompi_comm_request_schedule_append_w_flags";

struct Exchange {
  int (*finish)(void* request);
  std::vector<void*> parts;
};

std::mutex mutex;
/// By the outer request. Never destroyed: the program's exit handlers may still call MPI.
auto& pending = *new std::map<void*, Exchange>;

/// What `ompi_request_t` adds to its base class.
struct Request {
  static constexpr int kCollective = 4;  ///< OMPI_REQUEST_COLL.

  static Request& at(void* request) {
    static const std::size_t base = size_of_class("opal_free_list_item_t_class");
    return *reinterpret_cast<Request*>(static_cast<char*>(request) + base);
  }
  /// It is the last member.
  static void*& communicator_of(void* request) {
    static const std::size_t words = size_of_class("ompi_request_t_class") / sizeof(void*);
    return static_cast<void**>(request)[words - 1];
  }

  int type;
  MessageStatus status;
};

int& error_of(void* request) { return Request::at(request).status.error; }

int finish(void* request) {
  std::unique_lock lock(mutex);
  const auto ended = pending.extract(request);
  lock.unlock();
  const auto failed = std::ranges::find_if(ended.mapped().parts, error_of);
  const int error = failed != ended.mapped().parts.end() ? error_of(*failed) : 0;
  if (error != 0) {  // Otherwise Open MPI would not call the communicator's handler, and would abort.
    Request::at(request).type = Request::kCollective;
    Request::communicator_of(request) = Request::communicator_of(*failed);
  }
  const int own = ended.mapped().finish(request);  // It frees the parts.
  return error != 0 ? error : own;
}

int look() {
  constexpr int kStillPending = 76;  // MPI_ERR_PROC_FAILED_PENDING, of a receive from any rank.
  static auto* const ends_if_failed = function_of_mpi<bool(void*)>("ompi_request_is_failed_fn");
  const std::lock_guard lock(mutex);
  for (const auto& [request, exchange] : pending) {
    for (void* const part : exchange.parts) {
      if (ends_if_failed(part) && error_of(part) == kStillPending) error_of(part) = 0;
    }
  }
  return 0;
}

/// Only the two exchanges give a flag.
int schedule(void* request, int (*then)(void*), void** parts, int count, std::uint32_t flags) {
  static auto* const original = function_of_mpi<decltype(schedule)>(kSchedule);
  if (flags == 0) return original(request, then, parts, count, flags);
  const int error = original(request, finish, parts, count, flags);
  const std::lock_guard lock(mutex);
  if (error == 0) pending[request] = {then, std::vector<void*>(parts, parts + count)};
  return error;
}

}  // namespace

void repair_exchanges() {
  if (redirect_import(find_in_mpi(kSchedule), kSchedule, reinterpret_cast<void*>(&schedule)))
    call_mpi("opal_progress_register_lp", &look);
}

}  // namespace sennit::plugin::open_mpi
