#include "bindings/libfabric/endpoint.hpp"

#include <fmt/format.h>

#include <cstdio>
#include <cstring>

#include "bindings/libfabric/atomics.hpp"
#include "bindings/libfabric/messages.hpp"
#include "bindings/libfabric/mpi/ranks.hpp"
#include "bindings/libfabric/offer.hpp"
#include "bindings/libfabric/open_endpoints.hpp"
#include "bindings/libfabric/provider.hpp"
#include "bindings/libfabric/remote_memory.hpp"
#include "bindings/libfabric/socket_address.hpp"
#include "src/base/mpirun_stream.hpp"

namespace sennit::plugin {
namespace {

/// With this default, whatever can be injected fits what is left of a multi-receive buffer.
constexpr std::size_t kDefaultMultiMinFree = Limits::inject_bytes;

std::uint32_t next_label() {
  static std::atomic<std::uint32_t> opened = 0;
  return ++opened << label::kEndpointShift;
}

bool exposes_chosen_keys(const Domain& domain, std::uint64_t caps) {
  return !domain.provider_keys() && (caps & (FI_RMA | FI_ATOMIC)) != 0;
}

/// A client may have put any address in its `fi_info`; the wildcard leaves the choice to the settings.
EndpointOptions options_for(const void* name, std::size_t size, Domain& domain, std::uint64_t caps) {
  const bool tagged = (caps & FI_TAGGED) != 0;  // As every MPI's endpoint for messages is.
  // MPI retries what is refused for ever, while the room may be held by operations that wait for its later calls.
  EndpointOptions options{.address = read_address(name, size),
                          .deepest_queues = tagged || domain.client().survives_failures,
                          .unlimited_copies = tagged && !domain.serves_mpi(),
                          .halts_at_lost_message = domain.serves_mpi() && !domain.client().survives_failures,
                          .only_named_incarnations = domain.serves_mpi()};
  require(options.address || name == nullptr, FI_EINVAL, "the endpoint's name is no IP socket address");
  if (options.address && is_wildcard(*options.address)) options.address->ip = domain.default_address().ip;
  // A port that the client chose may see many incarnations, which one name serves. But keys that it chooses may serve
  // many too, and then only the name can say which is meant.
  const bool any_port = !options.address || options.address->port == 0;
  if (exposes_chosen_keys(domain, caps) || any_port) options.incarnation = draw_short_incarnation();
  return options;
}

void check_multi_receive_option(int level, int name, std::size_t size) {
  require(level == FI_OPT_ENDPOINT && name == FI_OPT_MIN_MULTI_RECV, FI_ENOPROTOOPT,
          "the only option is FI_OPT_MIN_MULTI_RECV");
  require(size >= sizeof(std::size_t), FI_ETOOSMALL, "FI_OPT_MIN_MULTI_RECV is a size_t");
}

void print_report(const Address& address, const Statistics& statistics) {
  std::string line = fmt::format("{}: endpoint {} closed:", kName, address.to_string());
  statistics.for_each([&](const char* name, const char* /*help*/, std::uint64_t value) {
    if (value != 0) line += fmt::format(" {}={}", name, value);
  });
  std::fputs((line + '\n').c_str(), stderr);  // In one write, since the ranks of a job share the stream.
}

}  // namespace

fi_ops_ep Endpoint::table = {
    .size = sizeof(fi_ops_ep),
    .cancel = Call<&Endpoint::cancel>::from_c,
    .getopt = Call<&Endpoint::get_option>::from_c,
    .setopt = Call<&Endpoint::set_option>::from_c,
    .tx_ctx = NotOffered<"scalable endpoints">::from_c,
    .rx_ctx = NotOffered<"scalable endpoints">::from_c,
    .rx_size_left = NotOffered<"fi_rx_size_left">::from_c,
    .tx_size_left = NotOffered<"fi_tx_size_left">::from_c,
};

fi_ops_cm Endpoint::naming_table = {
    .size = sizeof(fi_ops_cm),
    .setname = Call<&Endpoint::set_name>::from_c,
    .getname = Call<&Endpoint::get_name>::from_c,
    .getpeer = NotOffered<"connections">::from_c,
    .connect = NotOffered<"connections">::from_c,
    .listen = NotOffered<"connections">::from_c,
    .accept = NotOffered<"connections">::from_c,
    .reject = NotOffered<"connections">::from_c,
    .shutdown = NotOffered<"connections">::from_c,
    .join = NotOffered<"multicast">::from_c,
};

Endpoint::Endpoint(Domain& domain, const fi_info& info, void* context)
    : Object(context),
      domain_(domain),
      transmit_{.default_flags = info.tx_attr != nullptr ? info.tx_attr->op_flags : 0},
      receive_{.default_flags = info.rx_attr != nullptr ? info.rx_attr->op_flags : 0},
      caps_(info.caps),
      excess_copies_(domain.native()),
      native_(domain.native(), options_for(info.src_addr, info.src_addrlen, domain, caps_)),
      label_(next_label()),
      multi_min_free_(kDefaultMultiMinFree),
      directed_receives_((info.caps & FI_DIRECTED_RECV) != 0),
      buffers_sends_(buffers_sends()) {
  check_flags(transmit_flags() | receive_flags());
  ops = &table;
  cm = &naming_table;
  msg = &message_table;
  tagged = &tagged_table;
  rma = &remote_memory_table;
  atomic = &atomic_table;
  if ((info.caps & (FI_TAGGED | FI_MSG)) == 0) return;
  if (serves_mpi()) {
    announced_.emplace(native_.address(), domain.settings(), domain.client().survives_failures);
  } else {
    announce_endpoint();
  }
}

Endpoint::~Endpoint() {
  if (!enabled_ || !OpenEndpoints::of_process().remove(*this)) return;
  hand_over(kForever);
  finish(kLinger);
}

void Endpoint::finish(Duration linger, bool left_open) {
  if (finished_.test_and_set()) return;
  const Address address = native_.address();
  const Time deadline = std::chrono::steady_clock::now() + linger;
  if (!hand_over(linger))
    show_once("this process exits with messages that their receivers have not taken, and they are lost");
  if (left_open && serves_mpi()) native_.abort();
  native_.close(deadline - std::chrono::steady_clock::now());
  if (is_on(kReport)) print_report(address, native_.statistics());
  for (const Side* side : {&transmit_, &receive_}) {
    if (side->queue) side->queue->forget_canceled(label_);
  }
}

void Endpoint::show_finalizing() {
  static std::byte sign{};
  if (!announced_ || finalizing_) return;
  finalizing_.emplace(domain_->native(), Bytes(&sign, 1),
                      RegionOptions{.rights = Rights::read, .key = RegionKey{kFinalizingKey}});
}

int Endpoint::bind(::fid* other, std::uint64_t flags) {
  require(!enabled_ || other->fclass == FI_CLASS_CNTR, FI_EOPBADSTATE,
          "only counters can be bound to an endpoint once it is enabled");
  if (other->fclass == FI_CLASS_CQ) {
    bind_queue(CompletionQueue::from(other), flags);
  } else if (other->fclass == FI_CLASS_CNTR) {
    bind_counter(Counter::from(other), flags);
  } else if (other->fclass != FI_CLASS_EQ) {  // That is accepted, though an endpoint has no events of its own.
    peers_ = AddressVector::from(other);
  }
  return 0;
}

void Endpoint::bind_queue(CompletionQueue& queue, std::uint64_t flags) {
  require((flags & (FI_TRANSMIT | FI_RECV)) != 0, FI_EBADFLAGS, "bind a queue for FI_TRANSMIT, FI_RECV or both");
  for (const auto& [flag, side] : {std::pair{FI_TRANSMIT, &transmit_}, {FI_RECV, &receive_}}) {
    if ((flags & flag) == 0) continue;
    side->queue = queue;
    side->selective = (flags & FI_SELECTIVE_COMPLETION) != 0;
  }
}

// OpenSHMEM binds its counters after `fi_enable`. They count the operations that are posted from then on.
void Endpoint::bind_counter(Counter& counter, std::uint64_t flags) {
  const std::pair<std::uint64_t, Use<Counter>*> slots[] = {{FI_SEND, &sends_},
                                                           {FI_RECV, &receives_},
                                                           {FI_READ, &reads_},
                                                           {FI_WRITE, &writes_},
                                                           {FI_REMOTE_READ, &remote_reads_},
                                                           {FI_REMOTE_WRITE, &remote_writes_}};
  require(&counter.domain() == domain_.get(), FI_EDOMAIN, "the counter belongs to another domain");
  for (const auto& [flag, bound] : slots) {
    require(!enabled_ || (flags & flag) == 0 || bound->get() == nullptr || bound->get() == &counter, FI_EINVAL,
            "a counter of an enabled endpoint cannot be replaced: pending operations still use it");
  }
  for (const auto& [flag, bound] : slots) {
    if ((flags & flag) != 0) *bound = counter;
  }
  if (!enabled_) return;
  native_.count_remote_accesses(native_of(remote_reads_), native_of(remote_writes_));
  native_.count_late_failures(native_of(sends_));
}

int Endpoint::control(int command, void* argument) {
  auto* const flags = static_cast<std::uint64_t*>(argument);
  if (command == FI_ENABLE) {
    enable();
  } else if (command == FI_GETOPSFLAG) {
    *flags = side_named_by(*flags).default_flags;
  } else if (command == FI_SETOPSFLAG) {
    check_flags(*flags);
    side_named_by(*flags).default_flags = *flags & ~(FI_TRANSMIT | FI_RECV);
  } else {
    return Object::control(command, argument);
  }
  return 0;
}

void Endpoint::enable() {
  if (enabled_) return;
  require(peers_.get() != nullptr, FI_ENOAV, "bind an address vector before enabling the endpoint");
  native_.enable(peers_->native(), {.send_queue = native_of(transmit_.queue),
                                    .receive_queue = native_of(receive_.queue),
                                    .remote_reads = native_of(remote_reads_),
                                    .remote_writes = native_of(remote_writes_)});
  native_.count_late_failures(native_of(sends_));
  if (receive_.queue) receive_reader_.emplace(*peers_.get(), *receive_.queue.get(), label_);
  if (transmit_.queue) transmit_reader_.emplace(*peers_.get(), *transmit_.queue.get(), label_);
  enabled_ = true;
  OpenEndpoints::of_process().add(*this);
}

Endpoint::Side& Endpoint::side_named_by(std::uint64_t flags) {
  const std::uint64_t side = flags & (FI_TRANSMIT | FI_RECV);
  require(side == FI_TRANSMIT || side == FI_RECV, FI_EINVAL, "name either FI_TRANSMIT or FI_RECV");
  return side == FI_TRANSMIT ? transmit_ : receive_;
}

// Too late is no error: the operation then completes as it would have. One without a context cannot be canceled.
ssize_t Endpoint::cancel(void* context) {
  if (context != nullptr) native().cancel(context);
  return 0;
}

int Endpoint::get_option(int level, int name, void* value, std::size_t* size) {
  check_multi_receive_option(level, name, std::exchange(*size, sizeof(multi_min_free_)));
  std::memcpy(value, &multi_min_free_, sizeof(multi_min_free_));
  return 0;
}

int Endpoint::set_option(int level, int name, const void* value, std::size_t size) {
  check_multi_receive_option(level, name, size);
  std::memcpy(&multi_min_free_, value, sizeof(multi_min_free_));
  return 0;
}

int Endpoint::get_name(void* name, std::size_t* size) {
  const std::uint64_t incarnation = enabled_ || exposes_chosen_keys(*domain_.get(), caps_) ? native_.incarnation() : 0;
  const Extras extras{incarnation, serves_mpi() ? own_rank() : std::nullopt};
  return SocketAddress(native_.address(), domain_->address_format(), extras).copy_to(name, size) ? 0 : -FI_ETOOSMALL;
}

int Endpoint::set_name(void* name, std::size_t size) {
  require(!enabled_, FI_EOPBADSTATE, "an endpoint cannot be renamed once it is enabled");
  const EndpointOptions options = options_for(name, size, *domain_.get(), caps_);
  if (options.address != native_.address()) native_ = sennit::Endpoint(domain_->native(), options);
  return 0;
}

}  // namespace sennit::plugin
