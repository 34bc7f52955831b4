//! Makes each loop and closure of a workspace's source count its iterations, for `Sim::set_iteration_cost`.
//!
//! Unlike the edges of compiled code, these counts are equal in every kind of build, and include no code of the simulator.

use syn::spanned::Spanned;
use syn::visit::{self, Visit};

/// A workspace whose source lacks this text is not instrumented.
pub(crate) const METHOD_NAME: &str = "set_iteration_cost";
/// The crates of procedural macros and build scripts have neither the `cfg` nor the facade.
const STATEMENT: &str = "#[allow(unexpected_cfgs)] { #[cfg(relaysim)] ::core::__relaysim::count_iteration(); } ";

#[derive(Default)]
struct Insertions {
    /// Byte offsets, and the text to insert at each.
    texts: Vec<(usize, String)>,
    /// The visited code can be evaluated at compile time.
    is_constant: bool,
}

impl Insertions {
    fn add_loop(&mut self, attributes: &[syn::Attribute], body: &syn::Block) {
        // No statement can precede an inner attribute.
        if !self.is_constant && attributes.iter().all(|attribute| matches!(attribute.style, syn::AttrStyle::Outer)) {
            self.texts.push((body.brace_token.span.open().byte_range().end, STATEMENT.into()));
        }
    }

    fn visit_body(&mut self, is_constant: bool, visit: impl FnOnce(&mut Self)) {
        let was_constant = std::mem::replace(&mut self.is_constant, is_constant);
        visit(self);
        self.is_constant = was_constant;
    }
}

impl Visit<'_> for Insertions {
    fn visit_item(&mut self, item: &syn::Item) {
        let is_constant = !matches!(item, syn::Item::Fn(function) if function.sig.constness.is_none());
        self.visit_body(is_constant, |this| visit::visit_item(this, item));
    }

    fn visit_impl_item_fn(&mut self, function: &syn::ImplItemFn) {
        self.visit_body(function.sig.constness.is_some(), |this| visit::visit_impl_item_fn(this, function));
    }

    fn visit_trait_item_fn(&mut self, function: &syn::TraitItemFn) {
        self.visit_body(false, |this| visit::visit_trait_item_fn(this, function));
    }

    fn visit_expr(&mut self, expression: &syn::Expr) {
        use syn::Expr::{Closure, Const, ForLoop, Loop, While};
        match expression {
            ForLoop(syn::ExprForLoop { attrs, body, .. })
            | Loop(syn::ExprLoop { attrs, body, .. })
            | While(syn::ExprWhile { attrs, body, .. }) => self.add_loop(attrs, body),
            Const(_) => return self.visit_body(true, |this| visit::visit_expr(this, expression)),
            Closure(closure) => {
                let range = closure.body.span().byte_range();
                // As the start of a statement, `match x {..}.len()` would end at its brace.
                self.texts.push((range.start, format!("{{ {STATEMENT}#[allow(unused_parens, unused_braces)] (")));
                self.visit_body(false, |this| visit::visit_expr(this, expression));
                return self.texts.push((range.end, ") }".into()));
            }
            _ => {}
        }
        visit::visit_expr(self, expression);
    }
}

/// Returns `source` with the counting statements, on its original lines. The arguments of macros are unchanged.
pub(crate) fn add_iteration_counts(source: &str) -> String {
    let (mut insertions, mut output) = (Insertions::default(), source.to_owned());
    // The compiler reports a syntax error.
    syn::parse_str(source).iter().for_each(|file| insertions.visit_file(file));
    insertions.texts.sort_by_key(|(offset, _)| *offset);
    insertions.texts.iter().rev().for_each(|(offset, text)| output.insert_str(*offset, text));
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loops_and_closures_count_outside_constant_code() {
        let source = "const A: u8 = loop { break 1 }; const fn b() { while true {} } static C: fn() = || loop {};
            impl D { fn e() { for _ in f(|x| |y| x + y) { const { loop {} } } } const fn g() { loop {} } }";
        let expected =
            "const A: u8 = loop { break 1 }; const fn b() { while true {} } static C: fn() = || {#(loop {#})};
            impl D { fn e() { for _ in f(|x| {#(|y| {#(x + y)})}) {# const { loop {} } } } const fn g() { loop {} } }";
        let output =
            add_iteration_counts(source).replace("#[allow(unused_parens, unused_braces)]", "").replace(STATEMENT, "#");
        assert_eq!(output.replace(' ', ""), expected.replace(' ', ""));
    }
}
