//! Derives from the type of a static where its mutable state is, including the state on the heap.
//!
//! A layout omits padding, spare capacity, reference counts, lock words and constants. It also omits whatever this
//! module does not recognize, such as a raw pointer's target or a collection whose fields were renamed.

use std::collections::{BTreeSet, HashMap};

use relaysim_format::{StateLayout, StatePart};

use crate::debug_types::{DebugTypes, TypeId};

const WORD_SIZE: usize = size_of::<u64>();
/// The cells of these types hold their user's values. Those of other dependencies hold caches and pools, as in `Regex`.
const CONTAINER_PREFIXES: [&str; 14] = [
    "alloc::",
    "core::",
    "crossbeam_utils::",
    "dashmap::",
    "hashbrown::",
    "indexmap::",
    "lazy_static::",
    "lock_api::",
    "once_cell::",
    "slab::",
    "std::",
    "tokio::sync::mutex::",
    "tokio::sync::once_cell::",
    "tokio::sync::rwlock::",
];
/// Reading a value changes these.
const LOCK_PREFIXES: [&str; 3] = ["dashmap::lock::", "lock_api::remutex::RawReentrantMutex", "std::sys::sync::"];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Context {
    /// Whether code can change the value after its initialization.
    is_mutable: bool,
    /// Whether the value is a private part of a dependency's type.
    is_in_dependency: bool,
}

struct LayoutBuilder<'a> {
    types: &'a DebugTypes,
    user_crates: &'a BTreeSet<String>,
    indices: HashMap<(TypeId, Context), usize>,
    layouts: Vec<StateLayout>,
}

/// Returns the layouts that describe a variable of type `id`, or none if it cannot have state outside its own bytes.
pub(crate) fn build_layouts(types: &DebugTypes, id: TypeId, user_crates: &BTreeSet<String>) -> Vec<StateLayout> {
    let mut builder = LayoutBuilder { types, user_crates, indices: HashMap::new(), layouts: Vec::new() };
    builder.add_layout(id, Context { is_mutable: true, is_in_dependency: false });
    let mut layouts = builder.layouts;
    remove_stateless_parts(&mut layouts);
    let is_inline = |part: &StatePart| {
        matches!(
            part,
            StatePart::Bytes { .. } | StatePart::Variant { .. } | StatePart::Once { .. } | StatePart::Array { .. }
        )
    };
    if layouts.iter().flatten().all(|(_, part)| is_inline(part)) { Vec::new() } else { layouts }
}

/// Removes the parts that lead to no [`StatePart::Bytes`], so that a run does not traverse constants.
fn remove_stateless_parts(layouts: &mut [StateLayout]) {
    let has_state = |part: &StatePart, indices: &BTreeSet<usize>| match part {
        StatePart::Bytes { .. } => true,
        StatePart::Variant { layout, .. }
        | StatePart::Once { layout, .. }
        | StatePart::Array { layout, .. }
        | StatePart::Pointer { layout, .. }
        | StatePart::Slice { layout, .. }
        | StatePart::Deque { layout, .. }
        | StatePart::HashTable { layout, .. }
        | StatePart::BTree { layout, .. } => indices.contains(layout),
    };
    let mut indices = BTreeSet::new();
    while let Some(index) = (0..layouts.len())
        .rfind(|index| !indices.contains(index) && layouts[*index].iter().any(|(_, part)| has_state(part, &indices)))
    {
        indices.insert(index);
    }
    layouts.iter_mut().for_each(|layout| layout.retain(|(_, part)| has_state(part, &indices)));
}

impl LayoutBuilder<'_> {
    /// Returns the index of the layout of type `id`.
    fn add_layout(&mut self, id: TypeId, context: Context) -> usize {
        let index = *self.indices.entry((id, context)).or_insert(self.layouts.len());
        if index == self.layouts.len() {
            self.layouts.push(Vec::new());
            self.layouts[index] = self.list_parts((0, id), context);
        }
        index
    }

    fn list_parts(&mut self, (base_offset, id): (usize, TypeId), context: Context) -> StateLayout {
        let parts = self.describe_type(id, context).unwrap_or_default();
        parts.into_iter().map(|(offset, part)| (base_offset + offset, part)).collect()
    }

    fn describe_type(&mut self, id: TypeId, mut context: Context) -> Option<StateLayout> {
        let (types, debug_type) = (self.types, self.types.types.get(&id)?);
        let has_prefix = |prefixes: &[&str]| prefixes.iter().any(|prefix| debug_type.name.starts_with(prefix));
        if self.user_crates.contains(&debug_type.crate_name) {
            context.is_in_dependency = false;
        } else if !debug_type.crate_name.is_empty() {
            context.is_in_dependency |= !has_prefix(&CONTAINER_PREFIXES) || has_prefix(&LOCK_PREFIXES);
        }
        if let Some(parts) = self.describe_cell(id, context) {
            return Some(parts);
        }
        let describe_bytes =
            |offset, size| (context.is_mutable && size > 0).then_some((offset, StatePart::Bytes { size }));
        let mut parts = Vec::from_iter(self.describe_elements(id, context).into_iter().flatten().map(|part| (0, part)));
        match debug_type.tag? {
            gimli::DW_TAG_array_type | gimli::DW_TAG_union_type => {}
            gimli::DW_TAG_structure_type => {
                for member in &debug_type.members {
                    parts.extend(self.list_parts((member.offset, member.type_id), context));
                }
            }
            _ => parts.extend(describe_bytes(0, debug_type.size)),
        }
        // Without a discriminant, the debug information does not say which variant is inhabited.
        let Some(tag) = &debug_type.discriminant else { return Some(parts) };
        let (tag_offset, tag_size) = (tag.offset, types.get_size(tag.type_id).filter(|&size| size <= WORD_SIZE)?);
        let truncate_tag = |tag: u64| tag & (u64::MAX >> (8 * (WORD_SIZE - tag_size)));
        parts.extend(describe_bytes(tag_offset, tag_size));
        for (tag, member) in &debug_type.variants {
            let all_tags = debug_type.variants.iter().filter_map(|(tag, _)| *tag);
            let tags = all_tags.filter(|other| tag.is_none_or(|tag| tag == *other)).map(truncate_tag).collect();
            let layout = self.add_layout(member.type_id, context);
            parts.push((
                0,
                StatePart::Variant {
                    tag_offset,
                    tag_size,
                    tags,
                    is_default: tag.is_none(),
                    value_offset: member.offset,
                    layout,
                },
            ));
        }
        Some(parts)
    }

    /// Returns `None` unless type `id` changes whether its contents are mutable.
    fn describe_cell(&mut self, id: TypeId, context: Context) -> Option<StateLayout> {
        let (types, debug_type) = (self.types, self.types.types.get(&id)?);
        let find_field = |name| types.find_field(id, name);
        let (constant_context, value_id) = (Context { is_mutable: false, ..context }, *debug_type.arguments.first()?);
        Some(match debug_type.name.split('<').next()? {
            "core::cell::UnsafeCell" if context.is_in_dependency => Vec::new(),
            "core::cell::UnsafeCell" => self.list_parts(find_field("value")?, Context { is_mutable: true, ..context }),
            // Its value may have been dropped.
            "core::mem::manually_drop::ManuallyDrop" => Vec::new(),
            "core::cell::RefCell" => self.list_parts(find_field("value")?, context),
            "once_cell::sync::Lazy" | "once_cell::unsync::Lazy" => self.list_parts(find_field("cell")?, context),
            "core::cell::lazy::LazyCell"
            | "core::cell::once::OnceCell"
            | "once_cell::imp::OnceCell"
            | "once_cell::unsync::OnceCell"
            | "std::sys::thread_local::native::eager::Storage" => {
                let is_cell =
                    |id| types.types.get(id).is_some_and(|cell| cell.name.starts_with("core::cell::UnsafeCell<"));
                let cell = debug_type.members.iter().find(|member| is_cell(&member.type_id))?;
                self.list_parts((cell.offset, types.find_field(cell.type_id, "value")?.1), constant_context)
            }
            "std::sync::lazy_lock::LazyLock" | "std::sync::once_lock::OnceLock" | "lazy_static::lazy::Lazy" => {
                let once_offset = ["__1", "once"]
                    .iter()
                    .find_map(|name| debug_type.members.iter().find(|member| member.name == *name))?
                    .offset;
                let value_offset =
                    debug_type.members.iter().find(|member| ["__0", "data", "value"].contains(&&*member.name))?.offset;
                vec![(
                    0,
                    StatePart::Once { once_offset, value_offset, layout: self.add_layout(value_id, constant_context) },
                )]
            }
            name @ ("std::sys::thread_local::native::lazy::Storage" | "tokio::sync::once_cell::OnceCell") => {
                // `State::Alive` and `true` are both 1.
                let tag_offset = find_field(if name.starts_with("std") { "state" } else { "value_set" })?.0;
                let (value_offset, layout) = (find_field("value")?.0, self.add_layout(value_id, constant_context));
                vec![(
                    0,
                    StatePart::Variant {
                        tag_offset,
                        tag_size: 1,
                        tags: vec![1],
                        is_default: false,
                        value_offset,
                        layout,
                    },
                )]
            }
            _ => return None,
        })
    }

    /// Returns `None` unless type `id` is an array, a collection, or a pointer whose target is always valid.
    fn describe_elements(&mut self, id: TypeId, mut context: Context) -> Option<Vec<StatePart>> {
        let (types, debug_type) = (self.types, self.types.types.get(&id)?);
        let find_offset = |name| Some(types.find_field(id, name)?.0);
        let find_target = |name| types.types.get(&types.find_field(id, name)?.1)?.arguments.first().copied();
        let (name, arguments) = match debug_type.name.strip_prefix('&') {
            Some(target) => {
                context.is_mutable &= target.starts_with("mut ");
                ("&", target.trim_start_matches("mut "))
            }
            None => debug_type.name.split_once('<').unwrap_or_default(),
        };
        let is_thin = debug_type.size == WORD_SIZE;
        let is_slice = !is_thin && arguments.starts_with('[');
        let mut describe_element = |id: TypeId| Some((types.get_size(id)?, self.add_layout(id, context)));
        let first_argument = debug_type.arguments.first().copied();
        let part = match name {
            _ if debug_type.tag == Some(gimli::DW_TAG_array_type) => {
                let (stride, layout) = describe_element(first_argument?)?;
                StatePart::Array { length: debug_type.element_count, stride, layout }
            }
            "&" | "alloc::boxed::Box" if debug_type.tag == Some(gimli::DW_TAG_pointer_type) => {
                StatePart::Pointer { value_offset: 0, layout: describe_element(first_argument?)?.1 }
            }
            "alloc::rc::Rc" | "alloc::sync::Arc" if is_thin => {
                let value = types.types.get(&find_target("pointer")?)?.members.last()?;
                StatePart::Pointer { value_offset: value.offset, layout: describe_element(value.type_id)?.1 }
            }
            "&" | "alloc::boxed::Box" | "alloc::rc::Rc" | "alloc::sync::Arc" if is_slice => {
                let target = find_target("data_ptr")?;
                let (value_offset, element) = match name {
                    "&" | "alloc::boxed::Box" => (0, target),
                    _ => types.types.get(&target)?.members.last().map(|value| (value.offset, value.type_id))?,
                };
                let (stride, layout) = describe_element(element)?;
                StatePart::Slice {
                    word_offsets: [find_offset("data_ptr")?, find_offset("length")?],
                    value_offset,
                    stride,
                    layout,
                }
            }
            "alloc::vec::Vec" => {
                let (stride, layout) = describe_element(first_argument?)?;
                StatePart::Slice {
                    word_offsets: [find_offset("ptr")?, find_offset("len")?],
                    value_offset: 0,
                    stride,
                    layout,
                }
            }
            "alloc::collections::vec_deque::VecDeque" => {
                let (stride, layout) = describe_element(first_argument?)?;
                let word_offsets =
                    [find_offset("ptr")?, find_offset("len")?, find_offset("head")?, find_offset("cap")?];
                StatePart::Deque { word_offsets, stride, layout }
            }
            "hashbrown::raw::RawTable" | "hashbrown::raw::inner::RawTable" => {
                let (stride, layout) = describe_element(first_argument?)?;
                StatePart::HashTable {
                    word_offsets: [find_offset("ctrl")?, find_offset("bucket_mask")?],
                    stride,
                    layout,
                }
            }
            "alloc::collections::btree::map::BTreeMap" => {
                let (word_offsets, leaf) = ([find_offset("node")?, find_offset("height")?], find_target("pointer")?);
                let (length_offset, edges_offset) = (types.find_field(leaf, "len")?.0, types.get_size(leaf)?);
                let describe_array = |(field, &element)| {
                    let (value_offset, (stride, layout)) =
                        (types.find_field(leaf, field)?.0, describe_element(element)?);
                    Some(StatePart::BTree { word_offsets, length_offset, edges_offset, value_offset, stride, layout })
                };
                return ["keys", "vals"].into_iter().zip(&debug_type.arguments).map(describe_array).collect();
            }
            _ => return None,
        };
        Some(vec![part])
    }
}
