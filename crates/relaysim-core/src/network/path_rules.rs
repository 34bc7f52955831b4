//! An index of rules by the host patterns of their source and destination, for links and filters.
//!
//! Its size is linear in the rules and in the matches of their distinct patterns. For each pattern of the source, a lookup
//! reads the rules of that pattern or the patterns of the destination, whichever are fewer.

use relaysim_model::HostId;
use rustc_hash::FxHashMap;
use std::rc::Rc;

/// Identifies the set of patterns that a host matches. Class 0 matches none.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct HostClass(pub(super) u32);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct PatternId(u32);

struct Pattern<T> {
    /// Ascending.
    hosts: Rc<[HostId]>,
    /// The rules whose source is this pattern, by their destination.
    rules: FxHashMap<PatternId, T>,
}

/// A class has the patterns of the class from which it was split, and one more.
#[derive(Clone, Copy)]
struct ClassDefinition {
    parent: HostClass,
    pattern: PatternId,
    pattern_count: u32,
}

pub(super) struct PathRules<T> {
    pattern_ids: FxHashMap<String, PatternId>,
    patterns: Vec<Pattern<T>>,
    /// By host. The hosts after the last entry have class 0.
    host_classes: Vec<HostClass>,
    /// For each class from 1.
    classes: Vec<ClassDefinition>,
}

impl<T> Default for PathRules<T> {
    fn default() -> Self {
        let (pattern_ids, patterns, host_classes, classes) = Default::default();
        Self { pattern_ids, patterns, host_classes, classes }
    }
}

impl<T> PathRules<T> {
    pub(super) fn find_pattern(&self, pattern: &str) -> Option<PatternId> {
        self.pattern_ids.get(pattern).copied()
    }

    /// Adds a new pattern, which splits each class into the members of `hosts` and the rest.
    pub(super) fn add_pattern(&mut self, text: &str, hosts: Rc<[HostId]>) -> PatternId {
        let pattern = PatternId(self.patterns.len() as u32);
        self.pattern_ids.insert(text.to_owned(), pattern);
        let mut new_classes = FxHashMap::default();
        for &host in &*hosts {
            self.host_classes.resize(self.host_classes.len().max(host.0 as usize + 1), HostClass::default());
            let parent = self.get_class(host);
            self.host_classes[host.0 as usize] = *new_classes.entry(parent).or_insert_with(|| {
                self.classes.push(ClassDefinition { parent, pattern, pattern_count: self.count_patterns(parent) + 1 });
                HostClass(self.classes.len() as u32)
            });
        }
        self.patterns.push(Pattern { hosts, rules: FxHashMap::default() });
        pattern
    }

    pub(super) fn get_rules(&self, source: PatternId) -> &FxHashMap<PatternId, T> {
        &self.patterns[source.0 as usize].rules
    }

    pub(super) fn get_rules_mut(&mut self, source: PatternId) -> &mut FxHashMap<PatternId, T> {
        &mut self.patterns[source.0 as usize].rules
    }

    pub(super) fn get_class(&self, host: HostId) -> HostClass {
        self.host_classes.get(host.0 as usize).copied().unwrap_or_default()
    }

    fn find_definition(&self, class: HostClass) -> Option<ClassDefinition> {
        Some(self.classes[class.0.checked_sub(1)? as usize])
    }

    fn count_patterns(&self, class: HostClass) -> u32 {
        self.find_definition(class).map_or(0, |definition| definition.pattern_count)
    }

    fn list_patterns(&self, host: HostId) -> impl Iterator<Item = PatternId> {
        let first = self.find_definition(self.get_class(host));
        std::iter::successors(first, |definition| self.find_definition(definition.parent)).map(|class| class.pattern)
    }

    /// Lists, in no particular order, the rules from `source`, each with the hosts of its destination pattern.
    pub(super) fn list_source_rules(&self, source: HostId) -> impl Iterator<Item = (&Rc<[HostId]>, &T)> {
        let rules = self.list_patterns(source).flat_map(|pattern| self.get_rules(pattern));
        rules.map(|(destination, rule)| (&self.patterns[destination.0 as usize].hosts, rule))
    }

    /// Calls `visit` for each rule from `source` to `destination`, in no particular order.
    pub(super) fn visit_rules(&self, source: HostId, destination: HostId, mut visit: impl FnMut(&T)) {
        let pattern_count = self.count_patterns(self.get_class(destination)) as usize;
        let is_match =
            |pattern: &PatternId| self.patterns[pattern.0 as usize].hosts.binary_search(&destination).is_ok();
        for rules in self.list_patterns(source).map(|pattern| self.get_rules(pattern)) {
            if rules.len() < pattern_count {
                rules.iter().filter(|(pattern, _)| is_match(pattern)).for_each(|(_, rule)| visit(rule));
            } else {
                self.list_patterns(destination).filter_map(|pattern| rules.get(&pattern)).for_each(&mut visit);
            }
        }
    }
}
