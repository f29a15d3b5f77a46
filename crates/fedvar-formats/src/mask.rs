//! An optimization barrier for the masks of vector code.

/// Returns `mask` as a value that the optimizer cannot inspect.
///
/// LLVM rewrites an instruction with a constant mask as an unmasked one and a blend, or as a slower permutation.
/// It also turns operations on a computed mask into vector code that extracts each bit.
#[inline(always)]
pub fn hide_mask(mut mask: u64) -> u64 {
    // SAFETY: the assembly is empty.
    unsafe { std::arch::asm!("/* {0} */", inout(reg) mask, options(pure, nomem, nostack, preserves_flags)) };
    mask
}
