#include "job/bootstrap/pmix.hpp"

#include <dlfcn.h>
#include <fmt/core.h>
#include <pmix.h>

#include <thread>

#include "base/clock.hpp"
#include "base/library_thread.hpp"

namespace sennit::bootstrap {
namespace {

constexpr pmix_key_t kRootKey = "sennit.root";
constexpr pmix_key_t kSizeKey = PMIX_JOB_SIZE;
constexpr pmix_key_t kHostsKey = PMIX_NODE_LIST;
constexpr int kGetTimeoutSeconds = 2;
constexpr Duration kPauseBetweenGets = std::chrono::milliseconds(50);

struct FreeValue {
  void operator()(pmix_value_t* value) const {
    if (value->type == PMIX_STRING) std::free(value->data.string);
    std::free(value);
  }
};

}  // namespace

struct Pmix::Client {
#define SENNIT_PMIX_FUNCTION(name) decltype(&PMIx_##name) name = load<decltype(name)>("PMIx_" #name)
  void* library;
  SENNIT_PMIX_FUNCTION(Init);
  SENNIT_PMIX_FUNCTION(Initialized);
  SENNIT_PMIX_FUNCTION(Finalize);
  SENNIT_PMIX_FUNCTION(Put);
  SENNIT_PMIX_FUNCTION(Commit);
  SENNIT_PMIX_FUNCTION(Get);
  SENNIT_PMIX_FUNCTION(Error_string);
#undef SENNIT_PMIX_FUNCTION
  pmix_proc_t self{};

  template <class Function>
  Function load(const char* name) const {
    void* function = dlsym(library, name);
    if (function == nullptr) throw Error(Errc::unsupported, fmt::format("this libpmix has no {}", name));
    return reinterpret_cast<Function>(function);
  }

  void check(pmix_status_t status, std::string_view what) const {
    if (status == PMIX_SUCCESS) return;
    throw Error(Errc::system, fmt::format("cannot {} through PMIx: {}", what, Error_string(status)));
  }

  /// Asks PMIx for a rank's value of this key. Null unless there is one of this type.
  std::unique_ptr<pmix_value_t, FreeValue> get(pmix_rank_t rank, const pmix_key_t key, pmix_data_type_t type) const {
    pmix_proc_t owner = self;
    owner.rank = rank;
    const pmix_info_t timeout{PMIX_TIMEOUT, 0, {.type = PMIX_INT, .data = {.integer = kGetTimeoutSeconds}}};
    pmix_value_t* found = nullptr;
    if (Get(&owner, key, &timeout, 1, &found) != PMIX_SUCCESS) return nullptr;
    std::unique_ptr<pmix_value_t, FreeValue> value(found);
    return value && value->type == type ? std::move(value) : nullptr;
  }

  std::string host_list() const {
    const auto value = get(PMIX_RANK_WILDCARD, kHostsKey, PMIX_STRING);
    return value && value->data.string != nullptr ? value->data.string : "";
  }
};

Pmix* Pmix::connect() {
  // Global, since its own plug-ins look for its symbols there; and never unloaded, since MPI may be using it too.
  void* library = dlopen("libpmix.so.2", RTLD_NOW | RTLD_GLOBAL);
  if (library == nullptr) return nullptr;
  static Pmix connection(std::make_unique<Client>(Client{library}));
  return &connection;
}

Pmix::Pmix(std::unique_ptr<Client> client) : client_(std::move(client)) {
  const SignalsBlocked blocked;  // It starts a thread.
  client_->check(client_->Init(&client_->self, nullptr, 0), "reach the launcher");
}

Pmix::~Pmix() {
  if (!owner_.inherited()) client_->Finalize(nullptr, 0);  // A child would tell the launcher that its parent is done.
}

Rank Pmix::rank() const { return client_->self.rank; }

std::uint32_t Pmix::size() const {
  const auto value = client_->get(PMIX_RANK_WILDCARD, kSizeKey, PMIX_UINT32);
  if (!value) throw Error(Errc::system, "the launcher's PMIx server does not know the job's size");
  return value->data.uint32;
}

std::string Pmix::host_list() const { return client_->host_list(); }

std::string Pmix::host_list_if_connected() {
  const std::unique_ptr<void, int (*)(void*)> library(dlopen("libpmix.so.2", RTLD_NOW | RTLD_NOLOAD), dlclose);
  const char* const job = std::getenv("PMIX_NAMESPACE");
  if (!library || job == nullptr) return {};
  Client client{library.get()};
  std::string_view(job).copy(client.self.nspace, PMIX_MAX_NSLEN);
  return client.Initialized() != 0 ? client.host_list() : "";
}

void Pmix::publish_root(const Address& root) {
  std::string text = root.to_string();
  pmix_value_t value{.type = PMIX_STRING, .data = {.string = text.data()}};
  client_->check(client_->Put(PMIX_GLOBAL, kRootKey, &value), "publish the bootstrap server");
  client_->check(client_->Commit(), "publish the bootstrap server");
}

Address Pmix::await_root(const JoinWait& wait) const {
  do {
    const auto value = client_->get(0, kRootKey, PMIX_STRING);
    if (const auto root = value ? Address::parse(value->data.string) : std::nullopt) return *root;
    wait.still_waiting("rank 0 to start", rank() == 1 ? LogLevel::warn : LogLevel::info);
    std::this_thread::sleep_for(kPauseBetweenGets);
  } while (now() < wait.deadline());
  throw Error(Errc::timed_out, "cannot join the job: rank 0 never arrived");
}

}  // namespace sennit::bootstrap
