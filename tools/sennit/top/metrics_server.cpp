#include "top/metrics_server.hpp"

#include <event2/buffer.h>
#include <event2/bufferevent.h>
#include <event2/event.h>
#include <event2/http.h>
#include <fmt/core.h>

#include <csignal>

#include "base/file_descriptor.hpp"
#include "base/typed_text.hpp"
#include "sennit/address.hpp"
#include "sennit/status.hpp"

namespace sennit::tool {
namespace {

constexpr int kPatienceSeconds = 30, kMostRequestBytes = 16 << 10;
constexpr std::size_t kMostClients = 64;

Address parse_place(std::string_view where) {
  const std::string text(trimmed(where));
  const std::size_t colon = text.rfind(':');
  const std::string host = colon == std::string::npos ? "" : text.substr(0, colon);
  const std::optional<Address> address =
      Address::parse(host.empty() || host == "localhost" ? "127.0.0.1:" + text.substr(colon + 1) : text);
  if (address && address->port != 0) return *address;
  throw Error(
      Errc::invalid_argument,
      fmt::format("--listen takes a port, such as 9464, or an address and a port, such as 0.0.0.0:9464, and not '{}'",
                  where));
}

void reply(evhttp_request* request, void* metrics) {
  const std::string text = (*static_cast<std::function<std::string()>*>(metrics))();
  evhttp_add_header(evhttp_request_get_output_headers(request), "Content-Type", "text/plain; version=0.0.4");
  evbuffer_add(evhttp_request_get_output_buffer(request), text.data(), text.size());
  evhttp_send_reply(request, HTTP_OK, "OK", nullptr);
}

}  // namespace

MetricsServer::MetricsServer(const std::string& where, std::function<std::string()> metrics)
    : metrics_(std::move(metrics)),
      events_(event_base_new(), &event_base_free),
      http_(events_ ? evhttp_new(events_.get()) : nullptr, &evhttp_free) {
  const Address address = parse_place(where);
  std::string host = address.to_string();
  host.erase(host.rfind(':'));
  std::erase_if(host, [](char letter) { return letter == '[' || letter == ']'; });
  if (!http_ || evhttp_bind_socket(http_.get(), host.c_str(), address.port) != 0)
    throw_system_error("listen at " + address.to_string());
  std::signal(SIGPIPE, SIG_IGN);  // A client may leave before its reply.
  evhttp_set_allowed_methods(http_.get(), EVHTTP_REQ_GET | EVHTTP_REQ_HEAD);
  evhttp_set_timeout(http_.get(), kPatienceSeconds);
  evhttp_set_max_headers_size(http_.get(), kMostRequestBytes);
  evhttp_set_max_body_size(http_.get(), 0);
  evhttp_set_cb(http_.get(), "/metrics", &reply, &metrics_);
  evhttp_set_bevcb(
      http_.get(), [](event_base*, void* self) { return static_cast<MetricsServer*>(self)->admit(); }, this);
}

// libevent limits neither the number of clients, nor what it reads ahead from one. The oldest client makes way, so that
// idle ones keep nobody out. One that has gone already ignores the error.
bufferevent* MetricsServer::admit() {
  if (clients_.size() == kMostClients) {
    bufferevent_trigger_event(clients_.front().get(), BEV_EVENT_ERROR, 0);
    clients_.pop_front();
  }
  // The socket must last as long as our reference, or its events would stay on a number that is used again.
  bufferevent* const client = bufferevent_socket_new(events_.get(), -1, BEV_OPT_CLOSE_ON_FREE);
  if (client == nullptr) return nullptr;
  bufferevent_setwatermark(client, EV_READ, 0, std::size_t{2} * kMostRequestBytes);
  bufferevent_incref(client);
  return clients_.emplace_back(client, &bufferevent_decref).get();
}

void MetricsServer::serve_what_is_ready() { event_base_loop(events_.get(), EVLOOP_NONBLOCK); }
void MetricsServer::serve_for_ever() { event_base_loop(events_.get(), EVLOOP_NO_EXIT_ON_EMPTY); }

}  // namespace sennit::tool
