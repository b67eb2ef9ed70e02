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
Kind& add(Activities& activities, RankContext& context, Arguments... arguments) {
  return static_cast<Kind&>(*activities.emplace_back(std::make_unique<Kind>(context, arguments...)));
}

}  // namespace

Activities make_activities(RankContext& context) {
  Activities activities;
  switch (context.options.pattern) {
    case PatternKind::night: {
      add<Tasks>(activities, context);
      Notes& notes = add<Notes>(activities, context);
      add<Halos>(activities, context, [&notes] { notes.post_receives(); });
      add<ImageGather>(activities, context);
      break;
    }
    case PatternKind::all_to_all:
      add<AllToAll>(activities, context);
      break;
    case PatternKind::chain:
      add<Chain>(activities, context);
      break;
    case PatternKind::phases:
      add<Phases>(activities, context);
      break;
  }
  return activities;
}

}  // namespace sennit::night
