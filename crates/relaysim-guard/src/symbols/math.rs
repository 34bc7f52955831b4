//! Math functions whose results IEEE 754 does not fix. glibc selects their implementation by CPU feature.

/// Defines `name`, and the aliases through which glibc's other functions, such as `j0` and `cexp`, call it.
macro_rules! define_function {
    ($name:ident $($definition:tt)+) => {
        define_function!("" $name $($definition)+);
        define_function!("__" $name $($definition)+);
        define_function!("__ieee754_" $name $($definition)+);
    };
    ($prefix:literal $name:ident $($definition:tt)+) => {
        const _: () = {
            #[unsafe(export_name = concat!($prefix, stringify!($name)))]
            unsafe extern "C" fn $name $($definition)+
        };
    };
}

macro_rules! define_functions {
    ($float:ty, unary: $($unary:ident),+; binary: $($binary:ident),+; $sincos:ident) => {
        $(define_function!($unary(x: $float) -> $float { libm::$unary(x) });)+
        $(define_function!($binary(x: $float, y: $float) -> $float { libm::$binary(x, y) });)+
        define_function!($sincos(x: $float, sine: *mut $float, cosine: *mut $float) {
            // SAFETY: both outputs are writable.
            unsafe { (*sine, *cosine) = libm::$sincos(x) };
        });
    };
}

define_functions! {
    f64,
    unary: exp, exp2, exp10, expm1, log, log2, log10, log1p, sin, cos, tan, asin, acos, atan, sinh, cosh, tanh, asinh,
        acosh, atanh, erf, erfc, tgamma, lgamma;
    binary: pow, atan2, hypot;
    sincos
}

define_functions! {
    f32,
    unary: expf, exp2f, exp10f, expm1f, logf, log2f, log10f, log1pf, sinf, cosf, tanf, asinf, acosf, atanf, sinhf,
        coshf, tanhf, asinhf, acoshf, atanhf, erff, erfcf, tgammaf, lgammaf;
    binary: powf, atan2f, hypotf;
    sincosf
}
