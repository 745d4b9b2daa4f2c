/* Loaded into one node with LD_PRELOAD. It shifts that process's time of day, and makes its syncs hang, fail or be slow,
   as the four 64-bit numbers in the file $MACHINE_FAULTS say. machines.py writes them. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile struct { int64_t clock_shift_seconds, syncs_hang, syncs_to_fail, sync_delay_ms; } *faults;
static int (*true_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_faults(void) {
  const char *path = getenv("MACHINE_FAULTS");
  int file = path ? open(path, O_RDWR) : -1;
  if (file >= 0) {
    void *mapped = mmap(0, sizeof *faults, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    faults = mapped == MAP_FAILED ? 0 : mapped;
    close(file);
  }
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!true_clock) true_clock = dlsym(RTLD_NEXT, "clock_gettime");
  int result = true_clock(clock, time);
  if (!result && faults && clock == CLOCK_REALTIME) time->tv_sec += faults->clock_shift_seconds;
  return result;
}

static int sync_file(long call, int file) {
  while (faults && faults->syncs_hang) usleep(10000);
  if (faults && faults->syncs_to_fail > 0) {
    faults->syncs_to_fail--;
    errno = EIO;
    return -1;
  }
  if (faults && faults->sync_delay_ms) usleep(1000 * faults->sync_delay_ms);
  return syscall(call, file);
}

int fsync(int file) { return sync_file(SYS_fsync, file); }

int fdatasync(int file) { return sync_file(SYS_fdatasync, file); }
