//! Lists the resolvers of indirect functions, and keeps the loader from running those of the code under test.

use std::collections::BTreeMap;
use std::io;

use object::elf::{R_X86_64_IRELATIVE, STT_GNU_IFUNC};
use object::read::elf::ElfFile64;
use object::{Architecture, Endianness, Object, ObjectSection, ObjectSymbol};
use relaysim_format::{Resolver, ResolverKind};

/// `lea rax, [rip - 7]` and `ret`.
const RETURN_OWN_ADDRESS: [u8; 8] = [0x48, 0x8d, 0x05, 0xf9, 0xff, 0xff, 0xff, 0xc3];
const LEAF_STRING_FUNCTIONS: &str = "bcmp memchr memcmp memcmpeq memcpy memmove mempcpy memrchr memset rawmemchr stpcpy \
    stpncpy strcasecmp strcat strchr strchrnul strcmp strcpy strlen strncasecmp strncat strncmp strncpy strnlen strrchr \
    wcpcpy wcpncpy wcscat wcschr wcscmp wcslen wcsncat wcsncmp wcsncpy wcsrchr wmemchr wmemcmp wmemset";
const FRAMED_STRING_FUNCTIONS: &str = "strcspn strpbrk strspn strstr wcscpy wcsnlen";

/// Which resolvers of an object belong to the C runtime, whose functions are called before the guard starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RuntimeResolvers {
    All,
    None,
    /// The object is a static executable.
    ByName,
}

/// Lists the resolvers of the ELF file `contents`, and edits the deferred ones.
pub(crate) fn defer_resolvers(contents: &mut [u8], runtime: RuntimeResolvers) -> io::Result<Vec<Resolver>> {
    let file = ElfFile64::<Endianness>::parse(&*contents).map_err(io::Error::other)?;
    if file.architecture() != Architecture::X86_64 {
        return Ok(Vec::new());
    }
    let exports = list_exported_names(&file);
    let mut names = BTreeMap::from_iter(exports.keys().map(|&address| (address, Vec::new())));
    for symbol in file.symbols().chain(file.dynamic_symbols()) {
        names.entry(symbol.address()).and_modify(|names| names.extend(symbol.name()));
    }
    let (mut resolvers, mut file_offsets) = (Vec::new(), Vec::new());
    for (address, exported_names) in exports {
        let is_runtime = match runtime {
            RuntimeResolvers::ByName => is_runtime_resolver(&names[&address]),
            _ => runtime == RuntimeResolvers::All,
        };
        let kind = if is_runtime {
            names[&address].iter().find_map(|name| classify_string_function(name))
        } else {
            let (file_offset, code) = locate_code(&file, address)
                .filter(|_| names.range(address + 1..address + RETURN_OWN_ADDRESS.len() as u64).next().is_none())
                .ok_or_else(|| io::Error::other(format!("the IFUNC resolver at {address:#x} has under 8 bytes")))?;
            file_offsets.push(file_offset);
            Some(ResolverKind::Deferred(code))
        };
        resolvers.extend(kind.map(|kind| Resolver { offset: address as usize, exported_names, kind }));
    }
    for offset in file_offsets {
        contents[offset..][..RETURN_OWN_ADDRESS.len()].copy_from_slice(&RETURN_OWN_ADDRESS);
    }
    Ok(resolvers)
}

/// Returns an entry for the address of each resolver.
fn list_exported_names(file: &ElfFile64<'_, Endianness>) -> BTreeMap<u64, Vec<String>> {
    let tables = file.sections().filter(|section| section.name().is_ok_and(|name| name.starts_with(".rela.")));
    let relocations = tables.flat_map(|section| section.data().unwrap_or_default().as_chunks::<8>().0.as_chunks().0);
    let relocations = relocations.map(|relocation: &[_; 3]| relocation.map(u64::from_le_bytes));
    let indirect_relocations = relocations.filter(|&[_, info, _]| info == u64::from(R_X86_64_IRELATIVE.0));
    let mut names = BTreeMap::from_iter(indirect_relocations.map(|[_, _, address]| (address, Vec::new())));
    for symbol in file.dynamic_symbols() {
        if symbol.elf_symbol().st_type() == STT_GNU_IFUNC && !symbol.is_undefined() {
            names.entry(symbol.address()).or_default().extend(symbol.name().map(String::from));
        }
    }
    names
}

/// Returns the offset of `address` in the file, and the bytes there.
fn locate_code(file: &ElfFile64<'_, Endianness>, address: u64) -> Option<(usize, [u8; 8])> {
    let section =
        file.sections().find(|section| (section.address()..section.address() + section.size()).contains(&address))?;
    let offset = (section.file_range()?.0 + address - section.address()) as usize;
    Some((offset, *file.data().get(offset..)?.first_chunk()?))
}

/// `names` are the symbols at the resolver's address. The guard runs such a resolver again, which suffices unless it caches.
fn is_runtime_resolver(names: &[&str]) -> bool {
    names.is_empty()
        || (names.iter())
            .any(|name| name.starts_with("__") || name.ends_with("_ifunc") || classify_string_function(name).is_some())
}

fn classify_string_function(symbol: &str) -> Option<ResolverKind> {
    let mut words = symbol.split('_').filter(|word| !["", "new", "libc", "ifunc", "chk", "l"].contains(word));
    let name = words.next().filter(|_| words.next().is_none())?;
    let kinds = [
        (LEAF_STRING_FUNCTIONS, ResolverKind::LeafStringFunction),
        (FRAMED_STRING_FUNCTIONS, ResolverKind::FramedStringFunction),
    ];
    kinds.into_iter().find_map(|(names, kind)| names.split(' ').any(|entry| entry == name).then_some(kind))
}
