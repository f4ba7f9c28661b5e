#include "kernel/upgrade/held_messages.h"

namespace perdure::kernel {

void HeldMessages::on_change_by(int thread, bool is_alone) {
  for (auto& [message, holder] : holders_) {
    holder.is_worked_on |= holder.thread == thread;
    holder.may_be_shared |= !is_alone && (holder.thread != thread || passes_jobs_on_);
  }
}

void HeldMessages::on_point_of(int thread, Duration now) {
  for (auto& [message, holder] : holders_) {
    if (holder.thread == thread && holder.is_worked_on && !holder.first_point_at)
      holder.first_point_at = now;
  }
}

void HeldMessages::on_letting_go_by(int thread, std::int64_t message) {
  const auto [first, last] = holders_.equal_range(message);
  const auto own =
      std::find_if(first, last, [&](const auto& held) { return held.second.thread == thread; });
  passes_jobs_on_ |= first != last && own == last;
  finishes_jobs_after_points_ |= own != last && own->second.first_point_at;
}

void HeldMessages::on_file_change_by(int process) {
  for (auto& [message, holder] : holders_) holder.may_be_in_a_file |= holder.process == process;
  for (auto& [handle, closer] : closers_) closer.may_be_in_a_file |= closer.process == process;
}

void HeldMessages::on_kept(HandleId handle, int process) {
  Closer& closer = closers_[handle];
  closer.process = process;
  for (const auto& [message, holder] : holders_) {
    if (holder.handle != handle) continue;
    ++closer.messages;
    closer.takers.insert(holder.thread);
    closer.may_be_in_a_file |= holder.may_be_in_a_file;
  }
}

void HeldMessages::save(SavedKernel& saved) const {
  saved.set_passes_jobs_on(passes_jobs_on_);
  saved.set_finishes_jobs_after_points(finishes_jobs_after_points_);
  for (const auto& [message, holder] : holders_) {
    SavedHeldMessage& entry = *saved.add_held_messages();
    entry.set_handle(holder.handle.value());
    entry.set_message(message);
    entry.set_thread(holder.thread);
    entry.set_process(holder.process);
    entry.set_can_be_set_aside(holder.can_be_set_aside);
    entry.set_may_be_shared(holder.may_be_shared);
    entry.set_may_be_passed_on(holder.may_be_passed_on);
    entry.set_may_be_in_a_file(holder.may_be_in_a_file);
    entry.set_is_worked_on(holder.is_worked_on);
    entry.set_is_abandoned(holder.is_abandoned);
    if (holder.first_point_at) entry.set_first_point_ns(holder.first_point_at->count());
  }
  for (const auto& [handle, closer] : closers_) {
    SavedQueueCloser& entry = *saved.add_queue_closers();
    entry.set_handle(handle.value());
    entry.set_process(closer.process);
    entry.set_messages(closer.messages);
    entry.mutable_takers()->Assign(closer.takers.begin(), closer.takers.end());
    entry.set_may_be_in_a_file(closer.may_be_in_a_file);
    entry.set_is_only_in_complaint(closer.is_only_in_complaint);
  }
}

void HeldMessages::restore(const SavedKernel& saved) {
  passes_jobs_on_ = saved.passes_jobs_on();
  finishes_jobs_after_points_ = saved.finishes_jobs_after_points();
  for (const SavedHeldMessage& entry : saved.held_messages()) {
    Holder holder{HandleId{entry.handle()}, entry.thread(),        entry.process(),
                  entry.can_be_set_aside(), entry.may_be_shared(), entry.may_be_passed_on(),
                  entry.may_be_in_a_file(), entry.is_worked_on(),  entry.is_abandoned()};
    if (entry.has_first_point_ns()) holder.first_point_at = Duration(entry.first_point_ns());
    on_taken(entry.message(), holder);
  }
  for (const SavedQueueCloser& entry : saved.queue_closers()) {
    closers_[HandleId{entry.handle()}] = {entry.process(),
                                          entry.messages(),
                                          {entry.takers().begin(), entry.takers().end()},
                                          entry.may_be_in_a_file(),
                                          entry.is_only_in_complaint()};
  }
}

}  // namespace perdure::kernel
