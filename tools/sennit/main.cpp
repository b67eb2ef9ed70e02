#include <fmt/core.h>

#include <cmath>

#include "base/edit_distance.hpp"
#include "base/typed_text.hpp"
#include "base/wire_version.hpp"
#include "command.hpp"

namespace {

/// If a word stands where a subcommand belongs and is none, names the nearest one.
std::string explain_failure(const CLI::App* app, const CLI::Error& error) {
  const CLI::App* parent = app;
  while (!parent->get_subcommands().empty()) parent = parent->get_subcommands().front();
  const std::vector<std::string> unused = parent->remaining();
  const std::vector<const CLI::App*> known = parent->get_subcommands({});
  if (unused.empty() || known.empty() || unused.front().starts_with('-'))
    return CLI::FailureMessage::simple(app, error);
  const std::string& typed = unused.front();
  const auto distance = [&](const CLI::App* command) {
    return command->get_name().starts_with(typed) ? 0 : sennit::edit_distance(typed, command->get_name());
  };
  const CLI::App* nearest = std::ranges::min(known, {}, distance);
  const std::string hint =
      distance(nearest) <= 2 ? fmt::format("did you mean '{}'?", nearest->get_name()) : "--help lists them";
  return fmt::format("{}: '{}' is not a subcommand; {}\n", parent->get_name(), typed, hint);
}

/// CLI11 takes a number with a leading zero for octal, and scripts pad numbers, as in a host's name. It also takes an
/// empty word for 0, and finds a NaN to be within any range.
std::string plain_number(const std::string& typed) {
  std::string text(sennit::trimmed(typed));
  if (text.empty() || std::isnan(std::strtod(text.c_str(), nullptr)))
    throw CLI::ValidationError(fmt::format("'{}' is not a number", typed));
  const std::size_t first = text[0] == '+' || text[0] == '-' ? 1 : 0;
  while (text[first] == '0' && text[first + 1] >= '0' && text[first + 1] <= '9') text.erase(first, 1);
  return text;
}

void read_numbers_as_decimal(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    if (type.starts_with("INT") || type.starts_with("UINT") || type.starts_with("FLOAT"))
      option->transform(plain_number);
  }
  for (CLI::App* command : app.get_subcommands([](CLI::App*) { return true; })) read_numbers_as_decimal(*command);
}

int run(int argc, char** argv) try {
  CLI::App app("Sennit: reliable messages, remote memory and atomics for clusters", "sennit");
  app.failure_message(explain_failure);
  app.set_version_flag("--version", fmt::format("{} (wire version {})", SENNIT_VERSION, sennit::kWireVersion));
  sennit::tool::given_words = {argv, argv + argc};
  sennit::tool::Command::add_all(app);
  read_numbers_as_decimal(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "sennit: {}\n", error.what());
  return 1;
}

void die_of(int number) {
  std::fflush(nullptr);
  std::signal(number, SIG_DFL);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, number);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  std::raise(number);
}

}  // namespace

int main(int argc, char** argv) {
  const int status = run(argc, argv);
  if (status != 0 && sennit::tool::caught_ctrl_c) die_of(SIGINT);
  return status;
}
