//! The `curlew` executable.

/// The system allocator returns large buffers to the kernel at once, and a gateway then spends a
/// quarter of its time in page faults.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    curlew::run_command_line()
}
