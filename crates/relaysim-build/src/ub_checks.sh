#!/bin/sh
# A rustc wrapper that keeps `cfg(debug_assertions)` and overflow checks, but omits the checks for undefined behavior.
rustc=$1
shift
case " $* " in
    *" debug-assertions=on "*)
        # Debug assertions imply overflow checks, unless a later argument turns those off.
        set -- -Coverflow-checks=on "$@" -Cdebug-assertions=off --cfg=debug_assertions -Aexplicit_builtin_cfgs_in_flags
        ;;
esac
exec "$rustc" "$@"
