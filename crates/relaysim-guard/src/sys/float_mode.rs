//! The processor's rounding mode, treatment of subnormal numbers and exception flags, which belong to a thread.

use std::arch::asm;

/// On x86-64, MXCSR, and the x87 control word with the x87 flags above it. On AArch64, FPCR and FPSR.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FloatMode(u32, u32);

#[cfg(target_arch = "x86_64")]
impl FloatMode {
    pub const DEFAULT: Self = Self(0x1f80, 0x37f);

    #[inline(always)]
    pub fn get_current() -> Self {
        const EXCEPTION_FLAGS: u32 = 0x3f;
        let (mut sse_mode, mut x87_mode) = (0_u32, 0_u16);
        let x87_status: u32;
        // SAFETY: the instructions write only to the three variables.
        unsafe {
            asm!(
                "stmxcsr [{}]", "fnstcw [{}]", "fnstsw ax",
                in(reg) &raw mut sse_mode, in(reg) &raw mut x87_mode, out("eax") x87_status, options(nostack),
            );
        }
        Self(sse_mode, u32::from(x87_mode) | (x87_status & EXCEPTION_FLAGS) << 16)
    }

    /// Replaces `current`.
    #[cold]
    pub fn make_current(self, current: Self) {
        // The control word, the status word, and the tags of an empty register stack.
        let x87_environment = [self.1 & 0xffff, self.1 >> 16, 0xffff, 0, 0, 0, 0];
        // SAFETY: the mode is the default, or that of the next thread. The x87 stack is empty at a function call.
        unsafe {
            asm!("ldmxcsr [{}]", in(reg) &self.0, options(nostack));
            if self.1 != current.1 {
                asm!("fldenv [{}]", in(reg) &x87_environment, options(nostack));
            }
        }
    }
}

#[cfg(target_arch = "aarch64")]
impl FloatMode {
    pub const DEFAULT: Self = Self(0, 0);

    #[inline(always)]
    pub fn get_current() -> Self {
        let (mode, flags): (u64, u64);
        // SAFETY: the instructions only read the registers.
        unsafe { asm!("mrs {}, fpcr", "mrs {}, fpsr", out(reg) mode, out(reg) flags, options(nostack)) };
        Self(mode as u32, flags as u32)
    }

    /// Replaces `current`.
    #[cold]
    pub fn make_current(self, _current: Self) {
        let [mode, flags] = [self.0, self.1].map(u64::from);
        // SAFETY: the mode is the default, or that of the next thread.
        unsafe { asm!("msr fpcr, {}", "msr fpsr, {}", in(reg) mode, in(reg) flags, options(nostack)) }
    }
}
