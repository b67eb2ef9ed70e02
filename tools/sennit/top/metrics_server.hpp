#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

struct bufferevent;
struct event_base;
struct evhttp;

namespace sennit::tool {

/// Serves `/metrics` over HTTP. It has no thread of its own.
class MetricsServer {
 public:
  /// `where` is PORT, which means loopback, or ADDRESS:PORT. Throws `Error`.
  MetricsServer(const std::string& where, std::function<std::string()> metrics);
  MetricsServer(const MetricsServer&) = delete;
  MetricsServer& operator=(const MetricsServer&) = delete;

  void serve_what_is_ready();
  void serve_for_ever();

 private:
  bufferevent* admit();

  std::function<std::string()> metrics_;
  std::unique_ptr<event_base, void (*)(event_base*)> events_;
  std::deque<std::unique_ptr<bufferevent, int (*)(bufferevent*)>> clients_;  ///< The latest, of which some have gone.
  std::unique_ptr<evhttp, void (*)(evhttp*)> http_;
};

}  // namespace sennit::tool
