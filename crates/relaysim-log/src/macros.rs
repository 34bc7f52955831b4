//! The macros that the build inserts into those of `tracing` and `log`. The first argument is the calling crate.
//!
//! They expand in the user's function, because an argument of a statement can contain `?`, `return` or `.await`.
//! Each evaluates the arguments at most once.

/// Wraps `__tracing_log!`, which an event invokes whether or not the subscriber has enabled it.
#[macro_export]
macro_rules! observe_event {
    // The subscriber has enabled the event, so `$values` is already evaluated.
    ($tracing:tt, $level:expr, $callsite:expr, &$values:ident) => {
        $crate::observe_event!($tracing, $level, $callsite, &$values, true)
    };
    // `None?` leaves the closure if tracing would evaluate the values for the host's logger.
    ($tracing:tt, $level:expr, $callsite:expr, $values:expr) => {
        $crate::observe_event!($tracing, $level, $callsite, $values, {
            let skip_values = || {
                $tracing::__tracing_log!($level, $callsite, ::core::option::Option::None::<&_>?);
                ::core::option::Option::Some(())
            };
            skip_values().is_none()
        })
    };
    ($tracing:tt, $level:expr, $callsite:expr, $values:expr, $is_enabled:expr) => {{
        let statement = if $level <= $tracing::level_filters::STATIC_MAX_LEVEL
            && $crate::is_observed($crate::get_verbosity($level))
        {
            $crate::Statement::new($crate::describe_site($callsite.metadata()), &|| $is_enabled)
        } else {
            ::core::option::Option::None
        };
        if let ::core::option::Option::Some(statement) = statement {
            match $values {
                values => {
                    statement.watch_event(values);
                    $tracing::__tracing_log!($level, $callsite, values);
                    statement.print_event(values);
                }
            };
        } else {
            $tracing::__tracing_log!($level, $callsite, $values);
        }
    }};
}

/// Replaces `__disabled_span`, and keeps the metadata for `observe_span!`.
#[macro_export]
macro_rules! create_disabled_span {
    ($tracing:tt, $metadata:expr) => {
        ($tracing::__macro_support::__disabled_span($metadata), $metadata)
    };
}

/// Wraps the `if_log_enabled!` of a span that the subscriber has not enabled, and returns the span.
#[macro_export]
macro_rules! observe_span {
    ($tracing:tt, $level:expr, { $span_and_metadata:ident.record_all($values:expr); }) => {{
        let (span, metadata) = $span_and_metadata;
        $crate::watch_span(metadata);
        let statement = if $level <= $tracing::level_filters::STATIC_MAX_LEVEL
            && $crate::is_printed($crate::get_verbosity($level))
        {
            $crate::Statement::new($crate::describe_site(metadata), &|| $crate::is_log_enabled!($tracing, $level))
        } else {
            ::core::option::Option::None
        };
        if let ::core::option::Option::Some(_statement) = statement {
            let printed_span = span.__print_span(metadata, $values);
            printed_span
        } else {
            $tracing::if_log_enabled! { $level, { span.record_all($values); }};
            span
        }
    }};
}

/// Returns whether tracing passes statements of `$level` to `log`.
#[macro_export]
macro_rules! is_log_enabled {
    // The build redefines the form `{ true } else { false }`, with which `#[instrument]` decides to create a span.
    ($tracing:tt, $level:expr) => {
        !$tracing::if_log_enabled!($level, { false } else { true })
    };
}

/// Wraps the call of `$function` in `log!`. Since log 0.4.27 its first argument is the logger.
#[macro_export]
macro_rules! observe_record {
    ($log:tt, $function:expr, $message:expr, $level:ident, &$site:tt, $($rest:tt)*) => {
        $crate::observe_record!(@call $log, $function, [], $message, $level, $site, $($rest)*)
    };
    ($log:tt, $function:expr, $logger:expr, $message:expr, $level:ident, &$site:tt, $($rest:tt)*) => {
        $crate::observe_record!(@call $log, $function, [$logger], $message, $level, $site, $($rest)*)
    };
    (
        @call $log:tt, $function:expr, [$($logger:expr)?], $message:expr, $level:ident, ($target:expr, $($site:tt)*),
        $($rest:tt)*
    ) => {
        match (::core::convert::identity::<&str>($target), $level <= $log::max_level(), $level as u8) {
            (target, is_enabled, verbosity) => {
                let is_enabled = is_enabled && !$crate::is_in_print_scope();
                let statement = if $crate::is_observed(verbosity) {
                    let site = $crate::Site { verbosity, target, file: ::core::file!(), line: ::core::line!(), is_span: false };
                    $crate::Statement::new(site, &|| is_enabled)
                } else {
                    ::core::option::Option::None
                };
                if is_enabled || statement.is_some() {
                    match &$crate::Message::new($message) {
                        message => {
                            if let ::core::option::Option::Some(statement) = &statement {
                                statement.watch_record(message);
                            }
                            if is_enabled {
                                $function(
                                    $($logger,)?
                                    message.select_arguments(::core::format_args!("{}", message)),
                                    $level,
                                    &(target, $($site)*),
                                    $($rest)*
                                );
                            }
                            if let ::core::option::Option::Some(statement) = &statement {
                                statement.print_record(message);
                            }
                        }
                    };
                }
            }
        }
    };
}
