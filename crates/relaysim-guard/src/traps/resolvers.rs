//! Binds indirect functions, so that neither the variant nor what it leaves behind depends on the real CPU.

use super::string_functions::StubTable;
use crate::memory::address_space::READ_WRITE;
use crate::sys::code::edit_code;
use crate::sys::kernel::call_kernel;
use crate::sys::loaded_objects::{LoadedObject, get_objects};
use relaysim_format::{Resolver, ResolverKind, StaticTable};
use std::collections::BTreeMap;
use std::io;

const PAGE_SIZE: usize = 4096;
const R_X86_64_IRELATIVE: u32 = 37;
/// `R_X86_64_64`, `R_X86_64_GLOB_DAT` and `R_X86_64_JUMP_SLOT`.
const SYMBOL_ADDRESS_TYPES: [u32; 3] = [1, 6, 7];

/// An offset, a type and symbol, and an addend.
type Relocation = [usize; 3];

/// Lists each resolver of `table` with its address and its object.
fn list_resolvers(table: Option<&StaticTable>) -> impl Iterator<Item = (usize, &LoadedObject, &Resolver)> {
    get_objects().iter().flat_map(move |object| {
        let resolvers = table.and_then(|table| table.resolvers.get(object.name.to_str().ok()?));
        resolvers.into_iter().flatten().map(move |resolver| (object.base_address + resolver.offset, object, resolver))
    })
}

/// Reverts the build's edits of the deferred resolvers. Call it before their instructions are trapped.
pub fn restore_resolvers(table: Option<&StaticTable>) -> io::Result<()> {
    list_resolvers(table).try_for_each(|(address, _, resolver)| match resolver.kind {
        ResolverKind::Deferred(code) => {
            // SAFETY: the code is writable, and these are its original bytes.
            edit_code(address..address + code.len(), || unsafe { (address as *mut [u8; 8]).write_volatile(code) })
        }
        _ => Ok(()),
    })
}

/// Binds every reference to an indirect function again. `cpuid` must be trapped.
pub fn bind_indirect_functions(table: Option<&StaticTable>) -> io::Result<()> {
    for range in table.iter().flat_map(|table| &table.cpu_model_ranges) {
        // SAFETY: the range is a variable that `__builtin_cpu_init` fills if it is zero.
        unsafe { (range.start as *mut u8).write_bytes(0, range.len()) };
    }
    #[cfg(not(target_feature = "crt-static"))]
    disable_fused_multiply_add()?;
    let (mut kinds, mut exports, mut stubs) = (BTreeMap::new(), BTreeMap::<&str, Vec<_>>::new(), StubTable::default());
    for (address, object, resolver) in list_resolvers(table) {
        kinds.insert(address, resolver.kind);
        resolver.exported_names.iter().for_each(|name| exports.entry(name).or_default().push((address, object)));
    }
    // A name can have several versions and definitions, so the address that the loader has bound identifies the resolver.
    let find_export = |name: &str, value: usize| {
        let is_bound = |&(address, object): &(usize, &LoadedObject)| match kinds[&address] {
            ResolverKind::Deferred(_) => value == address,
            _ => object.list_segments(libc::PT_LOAD, libc::PF_X).any(|code| code.contains(&value)),
        };
        exports.get(name)?.iter().copied().find(is_bound).map(|(address, _)| address)
    };
    // A resolver can call the indirect functions of a dependency.
    for object in get_objects().iter().rev() {
        for &[offset, info, addend] in list_relocations(object) {
            let slot = (object.base_address + offset) as *mut usize;
            // SAFETY: the upper half of `info` is the index of a symbol, and these types store an address at the offset.
            // A resolver takes no argument, and returns a variant.
            unsafe {
                let resolver_address = match info as u32 {
                    R_X86_64_IRELATIVE => Some(object.base_address + addend),
                    kind if SYMBOL_ADDRESS_TYPES.contains(&kind) => {
                        object.find_symbol_name(info >> 32).and_then(|name| find_export(name, slot.read_unaligned()))
                    }
                    _ => None,
                };
                let Some(address) = resolver_address else { continue };
                let call_resolver = std::mem::transmute::<usize, extern "C" fn() -> usize>(address);
                let function = match kinds.get(&address) {
                    // These initialize glibc.
                    None if object.is_runtime() && object.get_stem() != "libm" => continue,
                    Some(ResolverKind::Deferred(_)) | None => call_resolver(),
                    Some(&kind) => stubs.wrap_variant(address, call_resolver(), kind),
                };
                write_protected_value(slot, function)?;
            }
        }
    }
    Ok(())
}

/// Writes to data that the loader may have made read-only after relocation.
unsafe fn write_protected_value<T: PartialEq>(pointer: *mut T, value: T) -> io::Result<()> {
    // SAFETY: the caller guarantees that `pointer` is in a data segment.
    unsafe {
        if pointer.read() != value {
            call_kernel(libc::SYS_mprotect, [pointer.addr() / PAGE_SIZE * PAGE_SIZE, PAGE_SIZE, READ_WRITE as usize])?;
            pointer.write(value);
        }
    }
    Ok(())
}

#[cfg(target_feature = "crt-static")]
fn list_relocations(_executable: &LoadedObject) -> impl Iterator<Item = &Relocation> {
    unsafe extern "C" {
        static __rela_iplt_start: [Relocation; 0];
        static __rela_iplt_end: [Relocation; 0];
    }
    let addresses = std::hint::black_box((&raw const __rela_iplt_start).addr()..(&raw const __rela_iplt_end).addr());
    // SAFETY: the linker defines the two symbols as the bounds of the table.
    addresses.step_by(size_of::<Relocation>()).map(|address| unsafe { &*(address as *const Relocation) })
}

#[cfg(not(target_feature = "crt-static"))]
fn list_relocations(object: &LoadedObject) -> impl Iterator<Item = &Relocation> {
    /// `DT_RELA` with `DT_RELASZ`, and `DT_JMPREL` with `DT_PLTRELSZ`.
    const TABLE_TAGS: [[usize; 2]; 2] = [[7, 8], [23, 2]];
    // SAFETY: both tables consist of relocations.
    TABLE_TAGS.into_iter().flat_map(|tags| unsafe { object.get_table(tags) })
}

/// The guard's math functions cannot replace calls inside a shared libm, whose variants with FMA round differently.
#[cfg(not(target_feature = "crt-static"))]
fn disable_fused_multiply_add() -> io::Result<()> {
    /// For FMA and FMA4, the index of the leaf in `<sys/platform/x86.h>`, and the bit of ECX.
    const FEATURES: [(u32, u32); 2] = [(0, 12), (2, 16)];
    /// Returns the four registers that `cpuid` reported, and then the bits of them that glibc uses.
    type GetLeaf = extern "C" fn(u32) -> *mut [[u32; 4]; 2];
    // SAFETY: since version 2.33, glibc defines the symbol with this signature.
    unsafe {
        let symbol = libc::dlsym(libc::RTLD_DEFAULT, c"__x86_get_cpuid_feature_leaf".as_ptr());
        let Some(get_leaf) = std::mem::transmute::<*mut libc::c_void, Option<GetLeaf>>(symbol) else { return Ok(()) };
        FEATURES.into_iter().try_for_each(|(leaf_index, bit)| {
            let active_bits = &raw mut (*get_leaf(leaf_index))[1][2];
            write_protected_value(active_bits, *active_bits & !(1 << bit))
        })
    }
}
