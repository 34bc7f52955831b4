//! Items that compile with tokio's signatures and end the run when called.

use relaysim_format::{Failure, FailureKind};
use std::panic::Location;

/// Ends the run as `unsupported`. `item_path` is relative to the crate root, such as `time::pause`.
#[cold]
#[track_caller]
pub(crate) fn fail_unsupported(item_path: &str) -> ! {
    let failure = Failure::new(FailureKind::Unsupported, format!("tokio::{item_path} is not simulated"))
        .with_help("relaysim's docs/tokio.md lists the simulated parts of tokio")
        .with_location(Location::caller());
    relaysim_core::fail_run(failure)
}

/// Defines public functions that call [`fail_unsupported`] with `$parent::name`.
///
/// An `async fn` fails at the call, not at the first poll, because only a plain function knows its caller's location.
macro_rules! define_unsupported {
    ($parent:literal:) => {};
    ($parent:literal: fn $name:ident $(<$generic:ident: $bound:path>)? ($($parameter:tt)*) $(-> $output:ty)?; $($rest:tt)*) => {
        /// Ends the run as `unsupported`.
        #[allow(unused_variables)]
        #[track_caller]
        pub fn $name $(<$generic: $bound>)? ($($parameter)*) $(-> $output)? {
            $crate::unsupported::fail_unsupported(concat!($parent, "::", stringify!($name)))
        }
        define_unsupported!($parent: $($rest)*);
    };
    ($parent:literal: async fn $name:ident $(<$generic:ident: $bound:path>)? ($($parameter:tt)*) -> $output:ty; $($rest:tt)*) => {
        /// Ends the run as `unsupported`.
        #[allow(unused_variables, unreachable_code)]
        #[track_caller]
        pub fn $name $(<$generic: $bound>)? ($($parameter)*) -> impl Future<Output = $output> {
            $crate::unsupported::fail_unsupported(concat!($parent, "::", stringify!($name)));
            std::future::pending()
        }
        define_unsupported!($parent: $($rest)*);
    };
}

/// Implements the conversions between `$socket` and kernel sockets as unsupported calls.
#[cfg(feature = "net")]
macro_rules! define_kernel_conversions {
    ($parent:literal: $socket:ident) => {
        impl $socket {
            define_unsupported! { $parent:
                fn from_std(socket: std::net::$socket) -> std::io::Result<Self>;
                fn into_std(self) -> std::io::Result<std::net::$socket>;
            }
        }

        impl TryFrom<std::net::$socket> for $socket {
            type Error = std::io::Error;

            #[track_caller]
            fn try_from(socket: std::net::$socket) -> std::io::Result<Self> {
                Self::from_std(socket)
            }
        }

        impl std::os::fd::AsRawFd for $socket {
            #[track_caller]
            fn as_raw_fd(&self) -> std::os::fd::RawFd {
                $crate::unsupported::fail_unsupported(concat!($parent, "::as_raw_fd"))
            }
        }

        impl std::os::fd::AsFd for $socket {
            #[track_caller]
            fn as_fd(&self) -> std::os::fd::BorrowedFd<'_> {
                $crate::unsupported::fail_unsupported(concat!($parent, "::as_fd"))
            }
        }
    };
}
