// For LD_PRELOAD: while the file $SLOW_READ_FILE exists, each pread takes 50 ms longer.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int file, void *to, size_t count, off_t offset) {
  char *trigger = getenv("SLOW_READ_FILE");
  if (trigger && access(trigger, F_OK) == 0) usleep(50000);
  return syscall(SYS_pread64, file, to, count, offset);
}

ssize_t pread64(int file, void *to, size_t count, off_t offset) { return pread(file, to, count, offset); }
