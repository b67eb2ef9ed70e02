#pragma once

#include <CLI/CLI.hpp>
#include <csignal>
#include <map>
#include <span>
#include <string>

namespace sennit::tool {

/// An entry of the list that `Parent` names. Each has one static instance in its own file, so adding one touches
/// nothing else. A callback that must end with another exit status than 0 throws `CLI::RuntimeError(status)`.
template <class Parent>
class Subcommand {
 public:
  using Define = void (*)(CLI::App& subcommand);

  Subcommand(const char* name, const char* summary, Define define) { by_name()[name] = {summary, define}; }

  static void add_all(CLI::App& parent) {
    parent.require_subcommand(1);
    for (const auto& [name, entry] : by_name()) entry.define(*parent.add_subcommand(name, entry.summary));
  }

 private:
  struct Entry {
    const char* summary;
    Define define;
  };

  static std::map<std::string, Entry>& by_name() {
    static std::map<std::string, Entry> entries;
    return entries;
  }
};

/// A subcommand of `sennit`.
using Command = Subcommand<struct Sennit>;

/// The command line as it was given. `main` sets it before parsing.
inline std::span<char* const> given_words;

/// Lets a subcommand end with a program and its arguments.
inline CLI::Option* add_command_to_run(CLI::App& app) {
  app.positionals_at_end();  // The program's options are not ours, even without the `--`.
  return app.add_option_function<std::vector<std::string>>(
      "command", [](const auto&) {}, "The program and its arguments, after --");
}

/// Those words as they were given. CLI11 would take one such as `[1,2]` for a list.
inline std::vector<std::string> command_to_run(const CLI::App& app, const CLI::Option* command) {
  const auto words = given_words.last(std::ranges::count(app.parse_order(), command));
  return {words.begin(), words.end()};
}

/// A command sets this if it has caught the terminal's Ctrl-C in order to clean up. If it then fails, `main` dies of
/// that signal, since a shell would otherwise go on with its script.
inline volatile std::sig_atomic_t caught_ctrl_c = 0;

}  // namespace sennit::tool
