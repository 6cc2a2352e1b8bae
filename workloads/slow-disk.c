// Models one slow device that all processes share, by delaying each pwrite and sync. See slow-disk.sh.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define NS_PER_SECOND 1000000000

static uint64_t latency_ns, megabytes_per_second;
// When the device will have written everything that is queued, on CLOCK_MONOTONIC.
static _Atomic uint64_t *busy_until_ns;
static ssize_t (*real_pwrite)(int, const void *, size_t, off64_t);
static int (*real_fsync)(int), (*real_fdatasync)(int);

__attribute__((constructor)) static void open_device(void) {
    latency_ns = atol(getenv("DISK_LATENCY_US")) * 1000;
    megabytes_per_second = atol(getenv("DISK_MEGABYTES_PER_SECOND"));
    int file = open(getenv("DISK_QUEUE_FILE"), O_RDWR);
    busy_until_ns = mmap(NULL, sizeof *busy_until_ns, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (busy_until_ns == MAP_FAILED) abort();
    close(file);
    real_pwrite = dlsym(RTLD_NEXT, "pwrite64");
    real_fsync = dlsym(RTLD_NEXT, "fsync");
    real_fdatasync = dlsym(RTLD_NEXT, "fdatasync");
}

// Operations use the bandwidth in order of arrival, and their latencies overlap.
static void wait_for_device(size_t byte_count) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    uint64_t now_ns = time.tv_sec * NS_PER_SECOND + time.tv_nsec, start_ns = *busy_until_ns, end_ns;
    do {
        end_ns = (start_ns > now_ns ? start_ns : now_ns) + byte_count * 1000 / megabytes_per_second;
    } while (!atomic_compare_exchange_weak(busy_until_ns, &start_ns, end_ns));
    end_ns += latency_ns;
    time = (struct timespec){end_ns / NS_PER_SECOND, end_ns % NS_PER_SECOND};
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
}

ssize_t pwrite64(int file, const void *bytes, size_t byte_count, off64_t offset) {
    // This omits the runtime record, which is on tmpfs and not written in whole blocks.
    if (byte_count % 4096 == 0) wait_for_device(byte_count);
    return real_pwrite(file, bytes, byte_count, offset);
}

int fsync(int file) {
    wait_for_device(0);
    return real_fsync(file);
}

int fdatasync(int file) {
    wait_for_device(0);
    return real_fdatasync(file);
}
