// Acoustic reverse-time migration: finds the layers of the ground from the echoes of shots fired at its surface.
//
//   sennit run -n 8 -- migration NAME [SHOTS]     writes the picture NAME.ppm, and the image's doubles to NAME.f64
//
// For each shot, the source's wave is run forwards through a blurred model, and the recorded echoes backwards.
// Where the two meet at the same time, something reflected.
//
// Kill ranks while it runs. With `sennit run --restart N` they are replaced, and with `--keep-going` the rest share
// their work.
#include <algorithm>
#include <fstream>
#include <iostream>
#include <numbers>

#include "picture.hpp"
#include "team.hpp"

namespace migration {
namespace {

constexpr int kTeamMembers = 3, kShotsPerTeamAndCheckpoint = 4;
constexpr std::chrono::seconds kReplacementTimeout{3};
constexpr int kSteps = 900, kStepsPerSnapshot = 5;
constexpr double kSourceHertz = 18;

float ricker_pulse(int step) {
  const double phase = std::pow(std::numbers::pi * (kSourceHertz * step * kStepSeconds - 1.2), 2);
  return float((1 - 2 * phase) * std::exp(-phase));
}

/// What the teams work on together. Only rank 0's is used, but after a failure any rank may become rank 0.
struct Stack {
  explicit Stack(sennit::Domain& domain)
      : counter_region(domain.allocate(sizeof(std::int64_t))),
        image_region(domain.allocate(sizeof(double) * kColumns * kRows)) {}

  const sennit::MemoryRegion counter_region, image_region;
  std::int64_t& next_shot = counter_region.as<std::int64_t>()[0];
  const std::span<double> image = image_region.as<double>();
};

struct Survey {
  std::vector<std::vector<float>> echoes;     ///< For each step, along the surface.
  std::vector<std::vector<float>> snapshots;  ///< Of the source's wave.
};

/// A real survey brings its recordings. Ours are what the true ground returns and the blurred one does not.
Survey shoot(Team& team, int source_column) {
  const Slab slab = team.slab();
  Wave truth(slab, kSharp), source(slab, kBlurred);
  Survey survey;
  for (int step = 0; step < kSteps; ++step) {
    if (slab.holds(source_column)) {
      for (Wave* wave : {&truth, &source}) wave->at(source_column, kSurfaceRow) += ricker_pulse(step);
    }
    team.step({&truth, &source});
    std::vector<float>& echo = survey.echoes.emplace_back();
    for (int column = slab.first; column < slab.end; ++column) {
      echo.push_back(truth.at(column, kSurfaceRow) - source.at(column, kSurfaceRow));
    }
    const auto field = source.columns(slab.first, slab.columns());
    if (step % kStepsPerSnapshot == 0) survey.snapshots.emplace_back(field.begin(), field.end());
  }
  return survey;
}

std::vector<double> migrate(Team& team, const Survey& survey) {
  const Slab slab = team.slab();
  Wave echoes(slab, kBlurred);
  std::vector<double> image(std::size_t(slab.columns()) * kRows);
  for (int step = kSteps - 1; step > 0; --step) {
    // Fed in as a rate of change, the echoes come back in phase with the source's wave.
    for (int i = 0; i < slab.columns(); ++i) {
      echoes.at(slab.first + i, kSurfaceRow) += survey.echoes[step - 1][i] - survey.echoes[step][i];
    }
    team.step({&echoes});
    if (step % kStepsPerSnapshot != 0) continue;
    const auto field = echoes.columns(slab.first, slab.columns());
    const std::vector<float>& source = survey.snapshots[step / kStepsPerSnapshot];
    for (std::size_t i = 0; i < image.size(); ++i) image[i] += double(source[i]) * field[i];
  }
  return image;
}

void save(const std::string& name, std::span<const double> image) {
  std::ofstream picture(name + ".ppm", std::ios::binary), numbers(name + ".f64", std::ios::binary);
  write_picture(picture, image);
  numbers.write(reinterpret_cast<const char*>(image.data()), std::streamsize(image.size_bytes()));
  if (!picture.flush() || !numbers.flush()) throw std::runtime_error("cannot write " + name + ".ppm and .f64");
}

/// Gives rank 0 the image of the last checkpoint, and returns how many shots are in it. Only rank 0 saved an image, but
/// if that rank is gone for good, any other may have inherited it.
int restore(sennit::Job& job, sennit::Checkpoint& checkpoint, Stack& stack) {
  int stacked = 0;
  const sennit::Restored restored = checkpoint.restore({{"shots", stacked}});
  std::ranges::fill(stack.image, 0);
  if (restored && (restored.part == 0 || std::ranges::count(restored.inherited, 0) != 0))
    std::ranges::copy(checkpoint.read<double>(0, "image"), stack.image.begin());
  job.world().reduce(stack.image, stack.image, 0);
  return stacked;
}

/// Stacks the shots that the checkpoint lacks, and saves another after every few.
void stack_shots(sennit::Job& job, sennit::Checkpoint& checkpoint, Stack& stack, int shots) {
  int stacked = restore(job, checkpoint, stack);
  const std::span image(stack.image.data(), job.rank() == 0 ? stack.image.size() : 0);
  const sennit::RemoteAddress counter = job.world().broadcast(stack.counter_region.remote(), 0);
  const sennit::RemoteAddress whole = job.world().broadcast(stack.image_region.remote(), 0);
  Team team(job, kTeamMembers);
  const int teams = (job.size() + kTeamMembers - 1) / kTeamMembers;
  while (stacked < shots) {
    stack.next_shot = stacked;
    stacked = std::min(shots, stacked + teams * kShotsPerTeamAndCheckpoint);
    job.world().barrier();
    for (std::int64_t shot = 0; (shot = team.take_shot(counter)) < stacked;) {
      const int source_column = kMargin + int((kColumns - 2 * kMargin) * (2 * shot + 1) / (2 * shots));
      team.stack(migrate(team, shoot(team, source_column)), whole);
    }
    job.world().barrier();
    checkpoint.save({{"shots", stacked}, {"image", image}});
    if (job.rank() == 0) std::cout << "checkpoint at shot " << stacked << std::endl;
  }
}

void run(const std::string& name, int shots) {
  sennit::Job job = sennit::Job::join({.survive = true});
  Stack stack(job.domain());
  sennit::Checkpoint checkpoint(job, {.may_shrink = true});
  while (true) {
    try {
      stack_shots(job, checkpoint, stack, shots);
      if (job.rank() == 0) save(name, stack.image);
      job.finish();
      break;
    } catch (const sennit::PeerFailed&) {
      const sennit::Recovery recovery = job.recover({.wait_for_replacements = kReplacementTimeout});
      if (job.rank() == 0)
        std::cout << "lost " << recovery.lost.size() << " ranks; going on with " << job.size() << std::endl;
    }
  }
  if (job.rank() != 0) return;
  std::cout << "stacked " << shots << " shots on " << job.size() << " ranks into " << name << ".ppm; rank 0 repeated "
            << job.endpoint().statistics().retransmissions << " packets\n";
}

}  // namespace
}  // namespace migration

int main(int argc, char** argv) try {
  migration::run(argc > 1 ? argv[1] : "migration", argc > 2 ? std::stoi(argv[2]) : 48);
} catch (const std::exception& error) {
  std::cerr << "migration: " << error.what() << '\n';
  return 1;
}
