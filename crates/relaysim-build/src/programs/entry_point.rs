// The build appends this file to a copy of a program's root file, whose `main` is private.
// rustc adds no coverage counters to an implementation that is marked as derived, so every function is in one.
#[cfg(not(test))]
#[doc(hidden)]
pub mod __relaysim_program {
    use std::fmt::Debug;
    use std::process::{ExitCode, Termination};

    trait Entry {
        fn run_main() -> (ExitCode, Option<String>);
    }

    /// Method resolution prefers the implementation for `Result`, because the other needs one more reference.
    trait Main {
        fn call_main(self) -> (ExitCode, Option<String>);
    }

    #[automatically_derived]
    impl<T: Termination, E: Debug> Main for fn() -> Result<T, E> {
        fn call_main(self) -> (ExitCode, Option<String>) {
            let result = self();
            let error = result.as_ref().err().map(|error| format!("{error:?}"));
            (result.report(), error)
        }
    }

    #[automatically_derived]
    impl<T: Termination> Main for &fn() -> T {
        fn call_main(self) -> (ExitCode, Option<String>) {
            (self().report(), None)
        }
    }

    #[automatically_derived]
    impl Entry for () {
        // Its symbol identifies the constructors of this crate.
        #[inline(never)]
        fn run_main() -> (ExitCode, Option<String>) {
            let main: fn() -> _ = super::main;
            main.call_main()
        }
    }

    pub const RUN_MAIN: fn() -> (ExitCode, Option<String>) = <() as Entry>::run_main;
}
