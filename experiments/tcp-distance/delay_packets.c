// Usage: delay_packets DEVICE DELAY_MS
// Creates the TUN device DEVICE, and returns each packet that is routed to it to the kernel after DELAY_MS.
// It stands in for netem, which many kernels of virtual machines lack. See tcp_distance.sh.
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { QUEUE_COUNT = 4, MAX_PACKET_BYTES = 66000, RING_BYTES = 64 << 20, POLL_INTERVAL_US = 250 };

struct packet {
    int64_t due_us, length;
    char bytes[];
};

static int64_t delay_us;

static int64_t get_time_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

// Returns the offset in `ring` that follows the packet at `offset`.
static size_t get_next_offset(char *ring, size_t offset) {
    offset += (sizeof(struct packet) + ((struct packet *)(ring + offset))->length + 7) / 8 * 8;
    return offset < RING_BYTES ? offset : 0;
}

static void *run_queue(void *argument) {
    int descriptor = (intptr_t)argument;
    char *ring = malloc(RING_BYTES + 2 * MAX_PACKET_BYTES);
    for (size_t head = 0, tail = 0;; usleep(POLL_INTERVAL_US)) {
        while ((tail + RING_BYTES - head) % RING_BYTES < RING_BYTES - 4 * MAX_PACKET_BYTES) {
            struct packet *packet = (struct packet *)(ring + tail);
            if ((packet->length = read(descriptor, packet->bytes, MAX_PACKET_BYTES)) <= 0) break;
            packet->due_us = get_time_us() + delay_us;
            tail = get_next_offset(ring, tail);
        }
        for (int64_t now_us = get_time_us(); head != tail; head = get_next_offset(ring, head)) {
            struct packet *packet = (struct packet *)(ring + head);
            if (packet->due_us > now_us) break;
            if (write(descriptor, packet->bytes, packet->length) < 0) warn("dropped a packet");
        }
    }
    return NULL;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 3) errx(2, "expected DEVICE DELAY_MS");
    delay_us = atof(arguments[2]) * 1000 - POLL_INTERVAL_US;
    for (int index = 0; index < QUEUE_COUNT; index++) {
        // With segmentation offload, one system call moves up to 64 KiB at any MTU.
        struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE};
        strncpy(request.ifr_name, arguments[1], IFNAMSIZ - 1);
        int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
        if (descriptor < 0 || ioctl(descriptor, TUNSETIFF, &request) < 0 ||
            ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) < 0)
            err(1, "cannot open the TUN device %s", arguments[1]);
        pthread_t thread;
        pthread_create(&thread, NULL, run_queue, (void *)(intptr_t)descriptor);
    }
    pause();
}
