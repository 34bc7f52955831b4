//! The test attribute of relaysim. Use it through the `relaysim` crate.
#![forbid(unsafe_code)]

mod arguments;
mod compilation;

use proc_macro2::TokenStream;
use quote::{ToTokens, format_ident, quote};
use syn::{Error, ItemFn, ReturnType};

/// Declares a simulation test: a `fn(&mut Sim)` that adds hosts, clients, links and faults.
///
/// `cargo relaysim run` executes it once per seed, each time in a fresh process. Under `cargo test` it delegates to
/// the same simulation build. `#[ignore]` applies to `cargo test` only.
///
/// | Argument | Meaning |
/// | --- | --- |
/// | `files = ["config/relay.toml"]` | Files that the run can read, relative to the package. The build contains them. |
/// | `environment = ["RELAY_MODE"]` | Variables that the run can read, with their values during the build. |
/// | `memory_limit_mib = 2048` | The heap size at which the run fails. |
///
/// [Example](../relaysim/index.html).
#[proc_macro_attribute]
pub fn test(arguments: proc_macro::TokenStream, item: proc_macro::TokenStream) -> proc_macro::TokenStream {
    expand_test(arguments.into(), item.into()).unwrap_or_else(Error::into_compile_error).into()
}

/// Expands to four strings: the crate's root file, its comma-separated features, and the working directory and the
/// NUL-terminated arguments of the cargo command that compiles it.
#[doc(hidden)]
#[proc_macro]
pub fn describe_compilation(_: proc_macro::TokenStream) -> proc_macro::TokenStream {
    let (crate_root, features) = (compilation::find_crate_root(), compilation::list_features().join(","));
    let (directory, command_line) = compilation::find_cargo_command().unwrap_or_default();
    quote! { [#crate_root, #features, #directory, #command_line] }.into()
}

/// Expands to the name and the entry point of each program that the build's rustc wrapper links to the crate.
#[doc(hidden)]
#[proc_macro]
pub fn list_programs(_: proc_macro::TokenStream) -> proc_macro::TokenStream {
    let names = std::env::var("RELAYSIM_PROGRAM_NAMES").unwrap_or_default();
    let (names, crates) = (names.lines(), (0_u32..).map(|index| format_ident!("relaysim_program_{index}")));
    quote! { &[#((#names, ::#crates::__relaysim_program::RUN_MAIN)),*] }.into()
}

fn expand_test(arguments: TokenStream, item: TokenStream) -> syn::Result<TokenStream> {
    let mut function: ItemFn = syn::parse2(item)?;
    let arguments::TestArguments { files, environment, memory_limit_mib } = arguments::parse_arguments(arguments)?;
    validate_test(&function)?;
    let attributes = std::mem::take(&mut function.attrs).into_iter().map(|attribute| attribute.meta);
    let name = &function.sig.ident;
    let relaysim = format_ident!("{}", compilation::find_relaysim_name());
    Ok(quote! {
        #(#[#attributes])*
        #[::core::prelude::v1::test]
        fn #name() {
            #function
            ::#relaysim::__define_test!(#name, [#(#files),*], [#(#environment),*], #memory_limit_mib);
        }
    })
}

fn validate_test(function: &ItemFn) -> syn::Result<()> {
    let reject = |tokens: &dyn ToTokens, message: &str| Err(Error::new_spanned(tokens, message));
    let signature = &function.sig;
    if let Some(keyword) = &signature.asyncness {
        return reject(keyword, "the set-up function cannot be async; pass futures to `sim.add_client`");
    }
    if signature.inputs.len() != 1 || !signature.generics.params.is_empty() {
        return reject(signature, "expected the signature `fn(sim: &mut Sim)`");
    }
    if let ReturnType::Type(..) = signature.output {
        return reject(&signature.output, "the set-up function cannot return a value; return errors from a client");
    }
    if let Some(attribute) = function.attrs.iter().find(|attribute| attribute.path().is_ident("should_panic")) {
        return reject(attribute, "#[should_panic] is unsupported, because a failed simulation build would pass");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::expand_test;
    use quote::quote;

    #[test]
    fn invalid_declarations_name_their_cause() {
        let cases = [
            (quote! { seeds = 3 }, quote! { fn example(sim: &mut Sim) {} }, "pass --seeds"),
            (quote! { files = ["/etc/hosts"] }, quote! { fn example(sim: &mut Sim) {} }, "relative to the package"),
            (quote! { environment = ["A=1"] }, quote! { fn example(sim: &mut Sim) {} }, "name of a variable"),
            (quote! { memory_limit_mib = 0 }, quote! { fn example(sim: &mut Sim) {} }, "from 16 to"),
            (quote! {}, quote! { async fn example(sim: &mut Sim) {} }, "cannot be async"),
            (quote! {}, quote! { fn example() {} }, "expected the signature"),
            (quote! {}, quote! { fn example<T>(sim: &mut Sim) {} }, "expected the signature"),
            (quote! {}, quote! { fn example(sim: &mut Sim) -> u8 { 0 } }, "cannot return a value"),
            (quote! {}, quote! { #[should_panic] fn example(sim: &mut Sim) {} }, "should_panic"),
        ];
        for (arguments, item, expected) in cases {
            let message = expand_test(arguments, item).unwrap_err().to_string();
            assert!(message.contains(expected), "{message:?} lacks {expected:?}");
        }
    }
}
