//! Selects the variants of indirect functions again, because the loader has selected them for the real CPU.

use crate::memory::address_space::READ_WRITE;
use crate::sys::kernel::call_kernel;
use crate::sys::loaded_objects::{LoadedObject, get_objects};
use relaysim_format::StaticTable;
use std::collections::BTreeMap;
use std::io;

const PAGE_SIZE: usize = 4096;
const R_X86_64_IRELATIVE: usize = 37;

/// An offset, a type and symbol, and an addend.
type Relocation = [usize; 3];

/// Repeats the resolvers of the executable, of libm and of the libraries under test. `cpuid` must be trapped.
pub fn repeat_resolvers(table: Option<&StaticTable>) -> io::Result<()> {
    for range in table.iter().flat_map(|table| &table.cpu_model_ranges) {
        // SAFETY: the range is a variable that `__builtin_cpu_init` fills if it is zero.
        unsafe { (range.start as *mut u8).write_bytes(0, range.len()) };
    }
    #[cfg(not(target_feature = "crt-static"))]
    disable_fused_multiply_add()?;
    for object in get_objects().iter().filter(|object| !object.is_runtime() || object.get_stem() == "libm") {
        let list_indirect = || list_relocations(object).filter(|relocation| relocation[1] == R_X86_64_IRELATIVE);
        let is_under_test = !["", "libm"].contains(&object.get_stem());
        let exports = table.and_then(|table| table.library_resolvers.get(object.name.to_str().ok()?));
        let exports = exports.filter(|exports| is_under_test && !exports.is_empty());
        if is_under_test && (exports.is_some() || list_indirect().next().is_some()) {
            clear_uninitialized_data(object);
        }
        for &[offset, _, addend] in list_indirect() {
            // SAFETY: the addend is a resolver, whose result belongs at the offset.
            unsafe { write_protected_value((object.base_address + offset) as _, call_resolver(object, addend)) }?;
        }
        exports.map_or(Ok(()), |exports| repeat_exported_resolvers(object, exports))?;
    }
    Ok(())
}

/// Resets the features that the resolvers of `library` have cached, as in libgcc's `__cpu_model`, which has no symbol.
fn clear_uninitialized_data(library: &LoadedObject) {
    for header in library.headers.iter().filter(|header| header.p_type == libc::PT_LOAD) {
        let start = library.base_address + (header.p_vaddr + header.p_filesz) as usize;
        // SAFETY: no constructor of the library has run, so only its resolvers have changed these zeros.
        let data =
            unsafe { std::slice::from_raw_parts_mut(start as *mut u8, (header.p_memsz - header.p_filesz) as usize) };
        data.iter_mut().filter(|byte| **byte != 0).for_each(|byte| *byte = 0);
    }
}

unsafe fn call_resolver(object: &LoadedObject, offset: usize) -> usize {
    // SAFETY: the caller passes the offset of a resolver.
    unsafe { std::mem::transmute::<usize, extern "C" fn() -> usize>(object.base_address + offset)() }
}

/// Binds each reference again that the loader has bound to one of the indirect functions `exports` of `library`.
fn repeat_exported_resolvers(library: &LoadedObject, exports: &BTreeMap<String, u32>) -> io::Result<()> {
    /// `R_X86_64_64`, `R_X86_64_GLOB_DAT` and `R_X86_64_JUMP_SLOT`.
    const ADDRESS_TYPES: [u32; 3] = [1, 6, 7];
    for object in get_objects() {
        for &[offset, info, _] in list_relocations(object).filter(|entry| ADDRESS_TYPES.contains(&(entry[1] as u32))) {
            let slot = (object.base_address + offset) as *mut usize;
            // SAFETY: the upper half of `info` is the index of a symbol, whose address is at the offset.
            unsafe {
                if library.list_segments(libc::PT_LOAD, libc::PF_X).any(|code| code.contains(&slot.read_unaligned()))
                    && let Some(&resolver_offset) =
                        object.find_symbol_name(info >> 32).and_then(|name| exports.get(name))
                {
                    write_protected_value(slot, call_resolver(library, resolver_offset as usize))?;
                }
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
