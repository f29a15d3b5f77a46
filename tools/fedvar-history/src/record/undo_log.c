// Logs the previous content of each range that the process writes below its --data-directory, and each completed sync.
// The log is DIRECTORY.undo/START_TIME, and power_loss.rs reads it. The process takes its boot ID from DIRECTORY.boot-id.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { KIND_WRITE, KIND_SYNC };

// A write is followed by content_size bytes. The offset of a sync is the size of the log at its start.
struct record {
    uint64_t kind, inode, birth_time_ns, offset, file_size, content_size;
};

static char data_directory[PATH_MAX], boot_id_path[PATH_MAX + 16];
static int log_descriptor = -1;
static uint64_t log_size;
// Makes a record and its write one step.
static pthread_mutex_t log_mutex = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void open_log(int argument_count, char **arguments) {
    for (int index = 1; index + 1 < argument_count; index++) {
        if (strcmp(arguments[index], "--data-directory")) continue;
        char path[PATH_MAX + 64];
        struct timespec now;
        clock_gettime(CLOCK_MONOTONIC, &now);
        snprintf(data_directory, sizeof data_directory, "%s/", arguments[index + 1]);
        snprintf(boot_id_path, sizeof boot_id_path, "%s.boot-id", arguments[index + 1]);
        int length = snprintf(path, sizeof path, "%s.undo", arguments[index + 1]);
        mkdir(path, 0700);
        snprintf(path + length, sizeof path - length, "/%012ld%09ld", (long)now.tv_sec, now.tv_nsec);
        log_descriptor = open(path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
        if (log_descriptor < 0) abort();
    }
}

// Fills in the file's identity and size. Returns 0 unless it is a regular file of the data directory.
static int describe_file(int descriptor, struct record *record) {
    char link[64], path[PATH_MAX] = "";
    struct statx status;
    if (log_descriptor < 0) return 0;
    if (statx(descriptor, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status) || !S_ISREG(status.stx_mode)) return 0;
    record->inode = status.stx_ino;
    record->file_size = status.stx_size;
    record->birth_time_ns = status.stx_mask & STATX_BTIME ? status.stx_btime.tv_sec * 1000000000 + status.stx_btime.tv_nsec : 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, data_directory, strlen(data_directory));
}

static void append_record(struct record *record, void *content) {
    struct iovec parts[] = {{record, sizeof *record}, {content, record->content_size}};
    long size = sizeof *record + record->content_size;
    if (syscall(SYS_writev, log_descriptor, parts, 2) != size) abort();
    log_size += size;
}

// Takes the mutex and returns 1 if the file is logged. A negative offset stands for that of the descriptor.
static int start_write(int descriptor, off64_t offset, size_t size) {
    struct record record = {.kind = KIND_WRITE};
    if (!describe_file(descriptor, &record)) return 0;
    pthread_mutex_lock(&log_mutex);
    describe_file(descriptor, &record);
    if (offset < 0) offset = fcntl(descriptor, F_GETFL) & O_APPEND ? (off64_t)record.file_size : lseek64(descriptor, 0, SEEK_CUR);
    // The descriptor can be write-only.
    char link[64], *content = malloc(size);
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    int reader = open(link, O_RDONLY | O_CLOEXEC);
    long content_size = syscall(SYS_pread64, reader, content, size, offset);
    if (content_size < 0) abort();
    close(reader);
    record.offset = offset;
    record.content_size = content_size;
    append_record(&record, content);
    free(content);
    return 1;
}

static ssize_t finish_write(int is_logged, ssize_t result) {
    int error = errno;
    if (is_logged) pthread_mutex_unlock(&log_mutex);
    errno = error;
    return result;
}

ssize_t write(int descriptor, const void *buffer, size_t size) {
    int is_logged = start_write(descriptor, -1, size);
    return finish_write(is_logged, syscall(SYS_write, descriptor, buffer, size));
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
    int is_logged = start_write(descriptor, offset, size);
    return finish_write(is_logged, syscall(SYS_pwrite64, descriptor, buffer, size, offset));
}

ssize_t writev(int descriptor, const struct iovec *parts, int part_count) {
    size_t size = 0;
    for (int index = 0; index < part_count; index++) size += parts[index].iov_len;
    int is_logged = start_write(descriptor, -1, size);
    return finish_write(is_logged, syscall(SYS_writev, descriptor, parts, part_count));
}

static int sync_file(long call_number, int descriptor) {
    struct record record = {.kind = KIND_SYNC};
    if (!describe_file(descriptor, &record)) return syscall(call_number, descriptor);
    pthread_mutex_lock(&log_mutex);
    record.offset = log_size;
    pthread_mutex_unlock(&log_mutex);
    if (syscall(call_number, descriptor)) return -1;
    pthread_mutex_lock(&log_mutex);
    append_record(&record, NULL);
    pthread_mutex_unlock(&log_mutex);
    return 0;
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
    va_end(arguments);
    if (!strcmp(path, "/proc/sys/kernel/random/boot_id") && !access(boot_id_path, R_OK)) path = boot_id_path;
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
