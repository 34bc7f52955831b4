//! As in std. Each acquisition is a [preemption point](reach_point), and each guard counts its lock as held.

use crate::__relaysim::held_locks::HeldLock;
use crate::core_facade::__relaysim::reach_point;
use std::sync::{self as real, LockResult, PoisonError, TryLockError, TryLockResult};
use std::{fmt, ops, ptr};

/// Applies `wrap` to the value of `result`, also if its lock is poisoned.
#[inline(always)]
pub(super) fn map_result<T, U>(result: LockResult<T>, wrap: impl FnOnce(T) -> U) -> LockResult<U> {
    match result {
        Ok(value) => Ok(wrap(value)),
        Err(error) => Err(PoisonError::new(wrap(error.into_inner()))),
    }
}

macro_rules! define_lock {
    ($name:ident, $(($acquire:ident, $try_acquire:ident, $guard:ident)),*) => {
        /// As in std.
        #[derive(Default)]
        #[repr(transparent)]
        pub struct $name<T: ?Sized>(real::$name<T>);

        impl<T> $name<T> {
            /// As in std.
            #[inline(always)]
            pub const fn new(value: T) -> Self {
                Self(real::$name::new(value))
            }

            /// As in std.
            pub fn into_inner(self) -> LockResult<T> {
                self.0.into_inner()
            }
        }

        impl<T: ?Sized> $name<T> {
            $(
                /// As in std.
                #[inline(always)]
                #[track_caller]
                pub fn $acquire(&self) -> LockResult<$guard<'_, T>> {
                    let address = ptr::from_ref(self).addr();
                    reach_point(address);
                    map_result(self.0.$acquire(), |guard| $guard(guard, HeldLock::new(address)))
                }

                /// As in std.
                #[inline(always)]
                #[track_caller]
                pub fn $try_acquire(&self) -> TryLockResult<$guard<'_, T>> {
                    let address = ptr::from_ref(self).addr();
                    reach_point(address);
                    let result = match self.0.$try_acquire() {
                        Ok(guard) => Ok(guard),
                        Err(TryLockError::Poisoned(error)) => Err(error),
                        Err(TryLockError::WouldBlock) => {
                            crate::hint::spin_loop();
                            return Err(TryLockError::WouldBlock);
                        }
                    };
                    Ok(map_result(result, |guard| $guard(guard, HeldLock::new(address)))?)
                }
            )*

            /// As in std.
            pub fn get_mut(&mut self) -> LockResult<&mut T> {
                self.0.get_mut()
            }

            /// As in std.
            pub fn is_poisoned(&self) -> bool {
                self.0.is_poisoned()
            }

            /// As in std.
            pub fn clear_poison(&self) {
                self.0.clear_poison();
            }
        }

        impl<T> From<T> for $name<T> {
            fn from(value: T) -> Self {
                Self::new(value)
            }
        }

        impl<T: ?Sized + fmt::Debug> fmt::Debug for $name<T> {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        /// For later additions.
        impl<T: ?Sized> ops::Deref for $name<T> {
            type Target = real::$name<T>;

            fn deref(&self) -> &Self::Target {
                &self.0
            }
        }

        $(
            /// As in std.
            #[must_use = "if unused the lock will immediately unlock"]
            pub struct $guard<'a, T: ?Sized + 'a>(pub(super) real::$guard<'a, T>, #[allow(dead_code)] pub(super) HeldLock);

            impl<T: ?Sized> ops::Deref for $guard<'_, T> {
                type Target = T;

                #[inline(always)]
                fn deref(&self) -> &T {
                    &self.0
                }
            }

            impl<T: ?Sized + fmt::Debug> fmt::Debug for $guard<'_, T> {
                fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                    self.0.fmt(formatter)
                }
            }

            impl<T: ?Sized + fmt::Display> fmt::Display for $guard<'_, T> {
                fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                    self.0.fmt(formatter)
                }
            }
        )*
    };
}

define_lock!(Mutex, (lock, try_lock, MutexGuard));
define_lock!(RwLock, (read, try_read, RwLockReadGuard), (write, try_write, RwLockWriteGuard));

impl<T: ?Sized> ops::DerefMut for MutexGuard<'_, T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<T: ?Sized> ops::DerefMut for RwLockWriteGuard<'_, T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<'a, T: ?Sized> RwLockWriteGuard<'a, T> {
    /// As in std.
    pub fn downgrade(Self(guard, held_lock): Self) -> RwLockReadGuard<'a, T> {
        RwLockReadGuard(real::RwLockWriteGuard::downgrade(guard), held_lock)
    }
}
