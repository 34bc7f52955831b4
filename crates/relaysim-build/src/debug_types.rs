//! Reads the types of an executable's variables from its DWARF debug information.

use std::borrow::Cow;
use std::collections::HashMap;

use gimli::{AttributeValue, DebugInfoOffset, DwTag, EndianSlice, LittleEndian, Operation};
use object::{Object, ObjectSection};

type Reader<'a> = EndianSlice<'a, LittleEndian>;
type Unit<'a> = gimli::UnitRef<'a, Reader<'a>>;
type Entry<'a> = gimli::DebuggingInformationEntry<Reader<'a>>;
pub(crate) type TypeId = DebugInfoOffset;

pub(crate) struct Member {
    pub name: String,
    pub offset: usize,
    pub type_id: TypeId,
}

#[derive(Default)]
pub(crate) struct DebugType {
    pub tag: Option<DwTag>,
    /// Starts with the module's path, and ends with the generic arguments.
    pub name: String,
    /// Empty for a primitive type, a tuple or a pointer.
    pub crate_name: String,
    pub size: usize,
    pub members: Vec<Member>,
    /// The generic arguments, the target of a pointer, or the element type of an array.
    pub arguments: Vec<TypeId>,
    pub element_count: usize,
    pub discriminant: Option<Member>,
    /// The variant without a discriminant value is the default.
    pub variants: Vec<(Option<u64>, Member)>,
}

#[derive(Default)]
pub(crate) struct DebugTypes {
    pub types: HashMap<TypeId, DebugType>,
    /// By `is_thread_local` and the symbol's address. It omits a variable that the optimizer split.
    pub variables: HashMap<(bool, u64), TypeId>,
}

impl DebugTypes {
    pub(crate) fn from_executable(file: &object::File<'_>) -> gimli::Result<Self> {
        let sections = gimli::DwarfSections::load(|id| -> gimli::Result<Cow<'_, [u8]>> {
            Ok(file.section_by_name(id.name()).and_then(|section| section.uncompressed_data().ok()).unwrap_or_default())
        })?;
        let dwarf = sections.borrow(|section| EndianSlice::new(section, LittleEndian));
        let (mut types, mut headers) = (Self::default(), dwarf.units());
        while let Some(header) = headers.next()? {
            types.read_unit(dwarf.unit(header)?.unit_ref(&dwarf))?;
        }
        Ok(types)
    }

    fn read_unit(&mut self, unit: Unit<'_>) -> gimli::Result<()> {
        let (mut cursor, mut ancestors) = (unit.entries(), Vec::new());
        while let Some(entry) = cursor.next_dfs()? {
            ancestors.truncate(entry.depth() as usize);
            self.add_entry(unit, entry, &ancestors);
            if entry.has_children() {
                ancestors.push(entry.clone());
            }
        }
        Ok(())
    }

    /// Returns `None` if `entry` lacks an attribute.
    fn add_entry<'a>(&mut self, unit: Unit<'a>, entry: &Entry<'a>, ancestors: &[Entry<'a>]) -> Option<()> {
        let get_id = |entry: &Entry<'_>| entry.offset().to_debug_info_offset(&unit.header);
        let read_size = |name| Some(entry.attr(name)?.udata_value()? as usize);
        let find_owner = || get_id(ancestors.iter().rfind(|ancestor| is_type(ancestor.tag()))?);
        match entry.tag() {
            tag if is_type(tag) => {
                let modules = ancestors.iter().filter(|ancestor| ancestor.tag() == gimli::DW_TAG_namespace);
                let mut path = Vec::from_iter(modules.filter_map(|module| read_name(unit, module)));
                let crate_name = path.first().cloned().unwrap_or_default();
                path.extend(read_name(unit, entry));
                let size = read_size(gimli::DW_AT_byte_size).unwrap_or(unit.header.address_size().into());
                let (name, arguments) = (path.join("::"), Vec::from_iter(read_type_id(unit, entry)));
                let debug_type = DebugType { tag: Some(tag), name, crate_name, size, arguments, ..Default::default() };
                self.types.insert(get_id(entry)?, debug_type);
            }
            gimli::DW_TAG_member => {
                let (name, offset) = (read_name(unit, entry), read_size(gimli::DW_AT_data_member_location)?);
                let member = Member { name: name.unwrap_or_default(), offset, type_id: read_type_id(unit, entry)? };
                let (owner, parent) = (self.types.get_mut(&find_owner()?)?, ancestors.last()?);
                match parent.tag() {
                    gimli::DW_TAG_variant_part => owner.discriminant = Some(member),
                    gimli::DW_TAG_variant => owner.variants.push((read_discriminant_value(parent), member)),
                    _ => owner.members.push(member),
                }
            }
            gimli::DW_TAG_template_type_parameter => {
                self.types.get_mut(&get_id(ancestors.last()?)?)?.arguments.push(read_type_id(unit, entry)?);
            }
            gimli::DW_TAG_subrange_type => {
                self.types.get_mut(&find_owner()?)?.element_count = read_size(gimli::DW_AT_count)?;
            }
            gimli::DW_TAG_variable if ancestors.last()?.tag() == gimli::DW_TAG_namespace => {
                self.variables.insert(read_address(unit, entry)?, read_type_id(unit, entry)?);
            }
            _ => {}
        }
        Some(())
    }

    pub(crate) fn get_size(&self, id: TypeId) -> Option<usize> {
        let debug_type = self.types.get(&id)?;
        match debug_type.tag? {
            gimli::DW_TAG_array_type => Some(debug_type.element_count * self.get_size(*debug_type.arguments.first()?)?),
            _ => Some(debug_type.size),
        }
    }

    /// Returns the offset and type of the field `name` of type `id`, or else of the first field that contains one.
    pub(crate) fn find_field(&self, id: TypeId, name: &str) -> Option<(usize, TypeId)> {
        let debug_type = self.types.get(&id)?;
        let mut members = debug_type.members.iter().chain(debug_type.variants.iter().map(|(_, member)| member));
        if let Some(member) = members.clone().find(|member| member.name == name) {
            return Some((member.offset, member.type_id));
        }
        members
            .find_map(|member| self.find_field(member.type_id, name).map(|(offset, id)| (member.offset + offset, id)))
    }
}

fn is_type(tag: DwTag) -> bool {
    matches!(
        tag,
        gimli::DW_TAG_array_type
            | gimli::DW_TAG_base_type
            | gimli::DW_TAG_enumeration_type
            | gimli::DW_TAG_pointer_type
            | gimli::DW_TAG_structure_type
            | gimli::DW_TAG_union_type
    )
}

fn read_name<'a>(unit: Unit<'a>, entry: &Entry<'a>) -> Option<String> {
    Some(unit.attr_string(entry.attr_value(gimli::DW_AT_name)?).ok()?.to_string_lossy().into_owned())
}

fn read_type_id(unit: Unit<'_>, entry: &Entry<'_>) -> Option<TypeId> {
    match entry.attr_value(gimli::DW_AT_type)? {
        AttributeValue::UnitRef(offset) => offset.to_debug_info_offset(&unit.header),
        AttributeValue::DebugInfoRef(offset) => Some(offset),
        _ => None,
    }
}

fn read_discriminant_value(variant: &Entry<'_>) -> Option<u64> {
    let value = variant.attr(gimli::DW_AT_discr_value)?;
    value.udata_value().or(value.sdata_value().map(i64::cast_unsigned))
}

/// Also returns whether `variable` is thread-local.
fn read_address(unit: Unit<'_>, variable: &Entry<'_>) -> Option<(bool, u64)> {
    let mut operations = variable.attr(gimli::DW_AT_location)?.exprloc_value()?.operations(unit.encoding());
    match [(); 3].map(|()| operations.next().ok().flatten()) {
        [Some(Operation::Address { address }), None, _] => Some((false, address)),
        [Some(Operation::AddressIndex { index }), None, _] => Some((false, unit.address(index).ok()?)),
        [Some(Operation::UnsignedConstant { value }), Some(Operation::TLS), None] => Some((true, value)),
        _ => None,
    }
}
