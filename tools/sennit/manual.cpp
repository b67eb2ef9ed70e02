// `sennit manual FOLDER`: writes the manual pages from the definitions of the commands and the table of settings.
#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "command.hpp"
#include "sennit/settings.hpp"

namespace sennit::tool {
namespace {

/// Text that roff shows as it is, also at the start of a line.
std::string escaped(std::string_view text) {
  std::string roff = "\\&";
  for (const char letter : text) {
    switch (letter) {
      case '\\':
        roff += "\\e";
        break;
      case '-':
        roff += "\\-";
        break;
      case '\n':
        roff += "\n.br\n\\&";
        break;
      default:
        roff += letter;
    }
  }
  return roff;
}

class Page {
 public:
  Page(const std::filesystem::path& folder, const std::string& name, int section, std::string_view summary) {
    const std::filesystem::path shelf = folder / fmt::format("man{}", section);
    std::filesystem::create_directories(shelf);
    file_.exceptions(std::ios::failbit | std::ios::badbit);
    file_.open(shelf / fmt::format("{}.{}", name, section));
    file_ << fmt::format(".TH {} {} \"\" \"Sennit {}\"\n.ad l\n.nh\n.SH NAME\n{} \\- {}\n", name, section,
                         SENNIT_VERSION, name, escaped(summary));
  }

  void section(std::string_view title) { file_ << ".SH " << title << '\n'; }
  void paragraph(std::string_view text) { file_ << escaped(text) << '\n'; }
  void entry(std::string_view term, std::string_view meaning) {
    file_ << fmt::format(".TP\n\\fB{}\\fR\n{}\n", escaped(term), escaped(meaning));
  }

 private:
  std::ofstream file_;
};

std::string with_default(std::string_view meaning, std::string_view value) {
  return value.empty() ? std::string(meaning) : fmt::format("{} (default: {})", meaning, value);
}

/// Such as "sennit bench latency", or with another separator the name of its page.
std::string full_name(const CLI::App& command, char separator) {
  const CLI::App* parent = command.get_parent();
  return parent != nullptr ? full_name(*parent, separator) + separator + command.get_name() : command.get_name();
}

void write_command(const std::filesystem::path& folder, const CLI::App& command) {
  Page page(folder, full_name(command, '-'), 1, command.get_description());
  const std::vector<const CLI::App*> subcommands = command.get_subcommands({});

  std::string synopsis = full_name(command, ' ') + " [OPTIONS]" + (subcommands.empty() ? "" : " COMMAND");
  for (const CLI::Option* option : command.get_options()) {
    if (option->nonpositional()) continue;
    const std::string name = option->get_name() + (option->get_items_expected_max() > 1 ? "..." : "");
    synopsis += option->get_required() ? " " + name : " [" + name + "]";
  }
  page.section("SYNOPSIS");
  page.paragraph(synopsis);

  if (!command.get_footer().empty()) {
    page.section("DESCRIPTION");
    page.paragraph(command.get_footer());
  }
  page.section("OPTIONS");
  for (const CLI::Option* option : command.get_options()) {
    const std::string value = option->get_items_expected_max() > 0 ? " " + option->get_type_name() : "";
    page.entry(option->get_name(false, true) + value,
               with_default(option->get_description(), option->get_default_str()));
  }
  if (!subcommands.empty()) page.section("COMMANDS");
  for (const CLI::App* subcommand : subcommands) {
    page.entry(full_name(*subcommand, '-') + "(1)", subcommand->get_description());
    write_command(folder, *subcommand);
  }
  page.section("SEE ALSO");
  page.paragraph("sennit(1), sennit.h(3), sennit-settings(7), and the guides in share/doc/sennit");
}

void write_settings(const std::filesystem::path& folder) {
  Page page(folder, "sennit-settings", 7, "The environment variables that every Sennit process reads");
  page.section("ENVIRONMENT");
  for (const Settings::Description& setting : Settings{}.describe()) {
    page.entry(setting.variable, with_default(setting.help, setting.default_value));
  }
  page.section("SEE ALSO");
  page.paragraph("sennit-info(1), which shows the values in force");
}

const Command kManual("manual", "Write the manual pages", [](CLI::App& command) {
  const CLI::Option* folder = command.add_option("folder")->description("Where man1 and man7 are made")->required();
  command.callback([folder, &command] {
    write_command(folder->as<std::string>(), *command.get_parent());
    write_settings(folder->as<std::string>());
  });
});

}  // namespace
}  // namespace sennit::tool
