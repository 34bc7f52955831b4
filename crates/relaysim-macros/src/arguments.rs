//! The arguments of `#[relaysim::test]`.

use proc_macro2::TokenStream;
use syn::meta::ParseNestedMeta;
use syn::parse::Parser;
use syn::punctuated::Punctuated;
use syn::{Error, LitInt, LitStr, Token};

const DEFAULT_MEMORY_LIMIT_MIB: u64 = 2 << 10;
/// The size of the guard's address range for the heap, less its alignment.
const MAX_MEMORY_LIMIT_MIB: u64 = (128 << 10) - 1;
const MIN_MEMORY_LIMIT_MIB: u64 = 16;

pub(crate) struct TestArguments {
    pub files: Vec<LitStr>,
    pub environment: Vec<LitStr>,
    pub memory_limit_mib: u64,
}

pub(crate) fn parse_arguments(tokens: TokenStream) -> syn::Result<TestArguments> {
    let mut arguments =
        TestArguments { files: Vec::new(), environment: Vec::new(), memory_limit_mib: DEFAULT_MEMORY_LIMIT_MIB };
    let parser = syn::meta::parser(|argument| {
        if argument.path.is_ident("files") {
            let is_relative = |path: &str| !path.starts_with('/');
            arguments.files.extend(parse_strings(&argument, is_relative, "expected a path relative to the package")?);
        } else if argument.path.is_ident("environment") {
            let is_name = |name: &str| !name.is_empty() && !name.contains(['=', '\0']);
            arguments.environment.extend(parse_strings(&argument, is_name, "expected the name of a variable")?);
        } else if argument.path.is_ident("memory_limit_mib") {
            arguments.memory_limit_mib = argument.value()?.parse::<LitInt>()?.base10_parse()?;
            if !(MIN_MEMORY_LIMIT_MIB..=MAX_MEMORY_LIMIT_MIB).contains(&arguments.memory_limit_mib) {
                return Err(argument.error(format!("expected from {MIN_MEMORY_LIMIT_MIB} to {MAX_MEMORY_LIMIT_MIB}")));
            }
        } else {
            return Err(argument
                .error("expected `files`, `environment` or `memory_limit_mib`; pass --seeds to `cargo relaysim run`"));
        }
        Ok(())
    });
    parser.parse2(tokens)?;
    Ok(arguments)
}

/// Parses `= ["a", "b"]`.
fn parse_strings(argument: &ParseNestedMeta, is_valid: fn(&str) -> bool, message: &str) -> syn::Result<Vec<LitStr>> {
    let value = argument.value()?;
    let contents;
    syn::bracketed!(contents in value);
    let validate =
        |text: LitStr| if is_valid(&text.value()) { Ok(text) } else { Err(Error::new_spanned(text, message)) };
    Punctuated::<LitStr, Token![,]>::parse_terminated(&contents)?.into_iter().map(validate).collect()
}
