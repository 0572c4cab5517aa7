//! The setting of the allocator for nodes.

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t =
    libmimalloc_sys::mi_option_use_numa_nodes - 1;
/// How long free memory stays with the process, unless `MIMALLOC_PURGE_DELAY` is set. With the default
/// of 1 s, the kernel zeroes the buffers of each burst again. See journal/payment-cost.md.
const PURGE_DELAY_MS: std::ffi::c_long = 60_000;

/// Sets the purge delay. Call it before any thread is started.
#[allow(unsafe_code, reason = "sets an option of the allocator")]
pub fn configure_allocator() {
    // SAFETY: it stores an integer, and no other thread exists that could read it.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
}

#[cfg(test)]
mod tests {
    #[test]
    #[allow(unsafe_code, reason = "reads an option of the allocator")]
    fn purge_delay_option_has_the_documented_default_of_that_option() {
        // SAFETY: no test sets an option.
        let actual_ms = unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY_OPTION) };
        let expected_ms = std::env::var("MIMALLOC_PURGE_DELAY").unwrap_or("1000".into());
        assert_eq!(actual_ms.to_string(), expected_ms);
    }
}
