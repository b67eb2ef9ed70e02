#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "world.hpp"

namespace sennit::messaging::test {

/// Three nodes. A test may change `settings` until it first uses one.
class Fixture : public testing::Test {
 protected:
  World& world() { return world_ ? *world_ : world_.emplace(3, settings); }
  Node& a() { return world()[kA]; }
  Node& b() { return world()[kB]; }
  Node& c() { return world()[kC]; }

  /// Settles the world, and returns the completion that must then be there.
  Report outcome(Node& node, std::uintptr_t number) {
    world().settle();
    const std::optional<Report> report = node.take(number);
    EXPECT_TRUE(report) << "operation " << number << " has not completed";
    return report.value_or(Report{{.status = Errc::timed_out}});
  }
  bool still_pending(Node& node, std::uintptr_t number) {
    world().settle();
    return !node.take(number);
  }
  /// Only ever compared with null.
  Counter* some_counter() { return reinterpret_cast<Counter*>(this); }

  Settings settings;

 private:
  std::optional<World> world_;
};

#define ASSERT_OK(status) ASSERT_EQ(name((status).code()), "ok")
#define EXPECT_STATUS(status, code_name, outcome_name) \
  EXPECT_EQ(texts_of(status), texts_of(Status(Errc::code_name, Outcome::outcome_name)))

inline std::pair<std::string_view, std::string_view> texts_of(Status status) {
  return {name(status.code()), explain(status.outcome())};
}

}  // namespace sennit::messaging::test
