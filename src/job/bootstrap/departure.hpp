// Tells the bootstrap server of ranks that will not be restarted. It then takes no newcomer for their restart, such as
// the next job of a script, and does not keep the others waiting for one that never arrived.
#pragma once

#include "job/bootstrap/mailbox.hpp"

namespace sennit::bootstrap {

class Departures {
 public:
  /// Unless a rank has reached the server, a vacant port may mean that it is late.
  Departures(const Settings& settings, const Address& root, bool was_reached);
  ~Departures() { flush(); }

  /// Does not wait. `job` is 0 for a rank that never joined.
  void report(const Member& member, JobId job, JobName name, Request::Kind kind = Request::Kind::ended);
  /// Waits briefly for the server to take the reports, and makes no more. It may well be gone.
  void flush();

 private:
  Fabric fabric_;
  Domain domain_{fabric_};
  Mailbox mailbox_;
  const Address root_;
};

/// For a rank that has no launcher of ours: makes the report if this process exits with status 0.
void report_end_at_exit(const Settings& settings, const Address& root, const Member& self, JobId job, JobName name);

}  // namespace sennit::bootstrap
