#include "night/traffic/patterns.hpp"

#include "night/traffic/all_to_all.hpp"
#include "night/traffic/chain.hpp"
#include "night/traffic/halos.hpp"
#include "night/traffic/image_gather.hpp"
#include "night/traffic/notes.hpp"
#include "night/traffic/phases.hpp"
#include "night/traffic/tasks.hpp"

namespace sennit::night {
namespace {

template <class Kind, class... Arguments>
Kind& add(Activities& activities, Desk& desk, Arguments... arguments) {
  return static_cast<Kind&>(*activities.emplace_back(std::make_unique<Kind>(desk, arguments...)));
}

}  // namespace

Activities make_activities(Desk& desk) {
  Activities activities;
  switch (desk.options.pattern) {
    case PatternKind::night: {
      add<Tasks>(activities, desk);
      Notes& notes = add<Notes>(activities, desk);
      add<Halos>(activities, desk, [&notes] { notes.post_receives(); });
      add<ImageGather>(activities, desk);
      break;
    }
    case PatternKind::all_to_all:
      add<AllToAll>(activities, desk);
      break;
    case PatternKind::chain:
      add<Chain>(activities, desk);
      break;
    case PatternKind::phases:
      add<Phases>(activities, desk);
      break;
  }
  return activities;
}

}  // namespace sennit::night
