// `sennit night`: one rank of the imaging night.
#include "command.hpp"
#include "night/process/program.hpp"
#include "processor.hpp"
#include "survival.hpp"
#include "timed_run.hpp"
#include "wire/cipher_choice.hpp"

namespace sennit::tool {
namespace {

int run(const night::Program& program) {
  const bool survive = program.options().survive;
  SennitLibrary library(survive);
  night::Checkpoint start;
  night::Report report = survive ? run_surviving(program, library) : run_timed(program, library, start);
  report.cipher = night::CipherInUse{wire::describe_cipher(library.job().settings()), describe_processor()};
  return program.print(report);
}

void define(CLI::App& app) {
  const auto program = std::make_shared<night::Program>(app);
  program->offer_survival(app);
  program->offer_timeline(app);
  app.callback([program] {
    if (const int status = run(*program); status != 0) throw CLI::RuntimeError(status);
  });
}

const Command kNight("night", "Run one rank of the imaging night, the job that Sennit is measured by", define);

}  // namespace
}  // namespace sennit::tool
