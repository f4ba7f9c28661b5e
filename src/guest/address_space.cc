#include "guest/address_space.h"

#include <asm/hwcap2.h>
#include <sys/auxv.h>

#include <algorithm>
#include <sstream>

#include "base/cpu.h"
#include "base/file.h"
#include "guest/host/host_process.h"
#include "guest/host/stall_watch.h"
#include "guest/memory/map_commands.h"
#include "guest/saved.pb.h"

namespace perdure::guest {
namespace {

constexpr std::uint32_t format_version = 2;

/// Where Linux has put the stub's first stack and the vDSO.
constexpr Range host_leftovers{stub::shared_address + sizeof(stub::Shared), 0x7fff'ffff'f000};

}  // namespace

Result<std::unique_ptr<AddressSpace>> AddressSpace::create(Launcher& launcher,
                                                           const HostOptions& options,
                                                           const CpuModel& cpu) {
  TRY(CpuModel::of_this_machine().check_baseline());
  TRY(cpu.check_runs_on(CpuModel::of_this_machine()));
  if (cpu.xsave_layout() != CpuModel::of_this_machine().xsave_layout() &&
      !is_host_xsave_layout_known()) {
    return fail_on_this_cpu("places registers outside its XSAVE area, so none can be converted");
  }
  if ((::getauxval(AT_HWCAP2) & HWCAP2_FSGSBASE) == 0) {
    return fail(ENOTSUP, "the fsgsbase instructions are off. Boot Linux without nofsgsbase");
  }
  auto host = TRY(HostProcess::start(launcher, options));
  queue_change(*host, stub::Command::Kind::unmap, {0, user_range.end});
  queue_change(*host, stub::Command::Kind::unmap, host_leftovers);
  return std::unique_ptr<AddressSpace>(new AddressSpace(std::move(host), cpu));
}

Result<std::unique_ptr<AddressSpace>> AddressSpace::restore(Launcher& launcher,
                                                            const HostOptions& options,
                                                            std::string_view saved,
                                                            image::Source& source) {
  SavedAddressSpace state;
  if (!state.ParseFromArray(saved.data(), static_cast<int>(saved.size())) || state.version() == 0) {
    return fail(EBADMSG, "the image's address space is damaged");
  }
  if (state.version() != format_version) {
    return fail(ENOTSUP,
                "the image's address space has format {}, and this Perdure reads format {}. "
                "Run the Perdure that saved it",
                state.version(), format_version);
  }
  const CpuModel cpu = TRY(CpuModel::restore(state.cpu()));
  auto space = TRY(create(launcher, options, cpu));
  TRY(space->memory_.restore(state.memory(), source));
  return space;
}

Result<std::unique_ptr<AddressSpace>> AddressSpace::fork(Launcher& launcher,
                                                         const HostOptions& options,
                                                         const FileFinder& find_file) {
  auto child = TRY(create(launcher, options, cpu_));
  TRY(child->memory_.copy_from(memory_, find_file));
  child->registers() = registers();
  TRY(child->set_vector_state(vector_state()));
  return child;
}

AddressSpace::AddressSpace(std::unique_ptr<HostProcess> host, CpuModel cpu)
    : Processor(*host, host->first_thread(), memory_, cpu_, VectorArea(*host, cpu.xsave_layout())),
      host_(std::move(host)),
      cpu_(std::move(cpu)),
      memory_(*host_) {}

AddressSpace::~AddressSpace() = default;

Result<std::unique_ptr<Processor>> AddressSpace::add_processor() {
  const Result<HostThread*> thread = host_->add_thread();
  if (!thread) return host_->lose(thread.error());
  return std::make_unique<Processor>(*host_, **thread, memory_, cpu_, vectors().of(**thread));
}

void AddressSpace::listen() { host_->listen(); }

std::optional<Stop> AddressSpace::poll() {
  listen();
  return take_stop();
}

std::uint32_t AddressSpace::saved_version() { return format_version; }

Result<std::string> AddressSpace::save(image::Snapshot& snapshot) {
  SavedAddressSpace state;
  state.set_version(format_version);
  cpu_.save(*state.mutable_cpu());
  // The scan has been spent, so no later save could make up for this one.
  if (auto saved = memory_.save(*state.mutable_memory(), snapshot); !saved) {
    return host_->lose(saved.error());
  }
  return state.SerializeAsString();
}

int AddressSpace::wake_fd() const { return host_->wake_fd(); }
const std::optional<Error>& AddressSpace::lost() const { return host_->lost(); }
int AddressSpace::host_pid() const { return host_->pid(); }

Duration AddressSpace::host_cpu_time() const { return cpu_time_of(host_->pid()); }

std::uint64_t AddressSpace::resident_bytes() const {
  std::istringstream pages(read_file(fmt::format("/proc/{}/statm", host_->pid())).value_or(""));
  std::uint64_t mapped = 0;
  std::uint64_t resident = 0;
  std::uint64_t shared = 0;
  pages >> mapped >> resident >> shared;
  return (resident - std::min(resident, shared)) * page_bytes;
}

std::uint64_t AddressSpace::used_bytes() const {
  const PageKeeper& keeper = memory_.pages();
  std::uint64_t absent = 0;
  std::uint64_t resident = 0;
  // A page that arrived meanwhile would count twice, or not at all.
  for (int tries = 0; tries == 0 || (tries < 8 && absent != keeper.absent_bytes()); ++tries) {
    absent = keeper.absent_bytes();
    resident = resident_bytes();
  }
  return resident + keeper.absent_bytes();
}

Residence AddressSpace::residence() const {
  const std::string status = read_file(fmt::format("/proc/{}/status", host_->pid())).value_or("");
  const auto bytes_of = [&](std::string_view label) -> std::uint64_t {
    const std::size_t place = status.find(label);
    if (place == std::string::npos) return 0;
    return std::strtoull(&status[place + label.size()], nullptr, 10) << 10;
  };
  return {bytes_of("VmRSS:"), bytes_of("RssFile:") + bytes_of("RssShmem:"), bytes_of("VmHWM:")};
}

}  // namespace perdure::guest
