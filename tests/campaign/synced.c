// Preloaded into simulated nodes: keeps a copy of whatever they sync, for power.py.
//
// A file or folder below data/SITE/NODE is copied to synced/SITE/NODE/INODE-GENERATION.
// A folder's copy has one line for each entry: "d" or "f", the name of its copy, and its own name.

#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/fs.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static const char DATA[] = "/federation/data/";
static pthread_mutex_t copying = PTHREAD_MUTEX_INITIALIZER;

// Inodes are used again, so the name needs their generation too. Returns whether it is a folder.
static int name_copy(int fd, char *name) {
    struct stat status;
    long generation = 0;
    fstat(fd, &status);
    ioctl(fd, FS_IOC_GETVERSION, &generation);
    sprintf(name, "%lu-%u", status.st_ino, (unsigned)generation);
    return S_ISDIR(status.st_mode);
}

static void copy_folder(const char *source, const char *copy) {
    char temporary[PATH_MAX + 8], name[64];
    sprintf(temporary, "%s.new", copy);
    DIR *folder = opendir(source);
    FILE *listing = fopen(temporary, "w");
    for (struct dirent *entry; (entry = readdir(folder));) {
        if (!strcmp(entry->d_name, ".") || !strcmp(entry->d_name, "..")) continue;
        int fd = openat(dirfd(folder), entry->d_name, O_RDONLY);
        if (fd < 0) continue;
        char kind = name_copy(fd, name) ? 'd' : 'f';
        fprintf(listing, "%c %s %s\n", kind, name, entry->d_name);
        close(fd);
    }
    closedir(folder);
    fclose(listing);
    rename(temporary, copy);
}

// In place, so a kill meanwhile tears the new bytes, as a power cut during a sync can.
static void copy_file(const char *source, const char *copy) {
    static char new[1 << 16], old[1 << 16];
    int from = open(source, O_RDONLY), to = open(copy, O_RDWR | O_CREAT, 0600);
    off_t offset = 0;
    for (ssize_t size; (size = pread(from, new, sizeof new, offset)) > 0; offset += size)
        if (pread(to, old, size, offset) != size || memcmp(new, old, size))
            pwrite(to, new, size, offset);
    ftruncate(to, offset);
    close(from);
    close(to);
}

static void keep(int fd) {
    char source[64], path[PATH_MAX] = "", copy[PATH_MAX], site[64], node[64], name[64];
    sprintf(source, "/proc/self/fd/%d", fd);
    readlink(source, path, sizeof path - 1);
    char *data = strstr(path, DATA);
    if (!data || sscanf(data + strlen(DATA), "%63[^/]/%63[^/]", site, node) != 2) return;
    int is_folder = name_copy(fd, name);
    sprintf(copy, "%.*s/federation/synced/%s/%s/%s", (int)(data - path), path, site, node, name);
    pthread_mutex_lock(&copying);
    (is_folder ? copy_folder : copy_file)(source, copy);
    pthread_mutex_unlock(&copying);
}

int fsync(int fd) {
    keep(fd);
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    keep(fd);
    return syscall(SYS_fdatasync, fd);
}
