//! Makes the locks of lock_api, and so those of parking_lot and dashmap, preemption points. No edit adds a line.

/// The files of lock_api that acquire and release raw locks.
pub const LOCK_API_FILES: [&str; 3] = ["mutex.rs", "remutex.rs", "rwlock.rs"];

/// The prefixes of the public methods that acquire a lock.
const ACQUIRING_METHODS: [&str; 5] = ["lock", "read", "write", "upgradable_read", "try_"];
/// A method that returns the raw lock precedes the original call.
const TRACKING_TRAIT: &str = "
extern crate std as __std;
#[allow(dead_code)]
trait TrackedLock {
    #[inline(always)] fn __get_address(&self) -> usize { self as *const Self as *const () as usize }
    #[inline(always)] #[track_caller]
    fn __reach_point(&self) -> &Self { __std::__relaysim::reach_point(self.__get_address()); self }
    #[inline(always)] fn __add_held(&self) -> &Self { __std::__relaysim::add_held_lock(self.__get_address()); self }
    #[inline(always)] fn __remove_held(&self) -> &Self { __std::__relaysim::remove_held_lock(self.__get_address()); self }
    #[inline(always)]
    fn __try_lock<T: TryLockResult>(&self, acquire: impl FnOnce(&Self) -> T) -> T {
        let result = acquire(self);
        if result.__is_acquired() { self.__add_held(); } else { __std::hint::spin_loop(); }
        result
    }
}
trait TryLockResult { fn __is_acquired(&self) -> bool; }
impl TryLockResult for bool { #[inline(always)] fn __is_acquired(&self) -> bool { *self } }
impl<T> TryLockResult for Option<T> { #[inline(always)] fn __is_acquired(&self) -> bool { self.is_some() } }
impl<T: ?Sized> TrackedLock for T {}
";

/// Adds a point before each acquisition of a raw lock in `source`, and counts the lock as held until its release.
pub fn add_lock_points(source: String) -> String {
    let mut parts = source.split(".raw");
    let mut output = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        output += ".raw";
        let method = part.trim_start();
        output += &match part.split_once(')') {
            Some((call, rest)) if method.starts_with(".try_lock") => {
                format!(".__reach_point().__try_lock(|raw| raw{call})){rest}")
            }
            _ if method.starts_with(".lock") => format!(".__reach_point().__add_held(){part}"),
            _ if method.starts_with(".unlock") => format!(".__remove_held(){part}"),
            _ => part.to_owned(),
        };
    }
    let add_attribute = |source: String, prefix| {
        source.replace(&format!("pub fn {prefix}"), &format!("#[track_caller] pub fn {prefix}"))
    };
    ACQUIRING_METHODS.into_iter().fold(output, add_attribute) + TRACKING_TRAIT
}

/// Makes the caller of each method in `source` the site of the locks that it acquires.
pub fn track_callers(source: String) -> String {
    ["pub fn ", "fn _", "unsafe fn _"].into_iter().fold(source, |source, start| {
        source.replace(&format!("\n    {start}"), &format!("\n    #[track_caller] {start}"))
    })
}
