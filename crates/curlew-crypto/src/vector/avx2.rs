//! The portable operations, compiled for AVX2 and BMI2.
//!
//! AVX2 multiplies only 32-bit operands, so products of words stay scalar. It vectorizes the other
//! loops, and BMI2 has a multiplication that needs no fixed registers.

#![allow(unsafe_code, reason = "a call after run-time feature detection")]

/// Evidence that the processor has AVX2 and BMI2.
#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    #[inline]
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2")).then_some(Self(()))
    }

    /// Runs `operation`. What is inlined into it is compiled with both features.
    #[inline]
    pub fn run<T>(self, operation: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2,bmi2")]
        fn run<T>(operation: impl FnOnce() -> T) -> T {
            operation()
        }

        // SAFETY: only `detect` creates an `Avx2`, after it has found these features.
        unsafe { run(operation) }
    }
}
