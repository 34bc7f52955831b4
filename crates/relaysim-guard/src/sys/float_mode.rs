//! The processor's rounding mode and its treatment of subnormal numbers, which belong to a thread.

use std::arch::asm;

/// On x86-64, the control bits of MXCSR and the x87 control word. On AArch64, FPCR.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FloatMode(u32, u16);

#[cfg(target_arch = "x86_64")]
impl FloatMode {
    pub const DEFAULT: Self = Self(0x1f80, 0x37f);

    #[inline(always)]
    pub fn get_current() -> Self {
        const EXCEPTION_FLAGS: u32 = 0x3f;
        let (mut sse_mode, mut x87_mode) = (0_u32, 0_u16);
        // SAFETY: the instructions write only to the two variables.
        unsafe {
            asm!("stmxcsr [{}]", "fnstcw [{}]", in(reg) &raw mut sse_mode, in(reg) &raw mut x87_mode, options(nostack));
        }
        Self(sse_mode & !EXCEPTION_FLAGS, x87_mode)
    }

    #[cold]
    pub fn make_current(self) {
        // SAFETY: the mode is the default, or the one that the code of the next thread has selected.
        unsafe { asm!("ldmxcsr [{}]", "fldcw [{}]", in(reg) &self.0, in(reg) &self.1, options(nostack)) }
    }
}

#[cfg(target_arch = "aarch64")]
impl FloatMode {
    pub const DEFAULT: Self = Self(0, 0);

    #[inline(always)]
    pub fn get_current() -> Self {
        let mode: u64;
        // SAFETY: the instruction only reads the register.
        unsafe { asm!("mrs {}, fpcr", out(reg) mode, options(nostack)) };
        Self(mode as u32, 0)
    }

    #[cold]
    pub fn make_current(self) {
        // SAFETY: the mode is the default, or the one that the code of the next thread has selected.
        unsafe { asm!("msr fpcr, {}", in(reg) u64::from(self.0), options(nostack)) }
    }
}
