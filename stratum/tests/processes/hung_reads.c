// For LD_PRELOAD: while the file $HANG_FILE exists, every read of a store's sorted file waits.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_sorted_file(int fd) {
  char link[64], path[1024];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  ssize_t length = readlink(link, path, sizeof path);
  return length > 4 && !memcmp(path + length - 4, ".sst", 4);
}

ssize_t pread(int fd, void *buffer, size_t count, off_t offset) {
  char *flag = getenv("HANG_FILE");
  while (flag && !access(flag, F_OK) && is_sorted_file(fd)) usleep(100000);
  return syscall(SYS_pread64, fd, buffer, count, offset);
}

ssize_t pread64(int fd, void *buffer, size_t count, off64_t offset) { return pread(fd, buffer, count, offset); }
