//! The executable and its shared libraries, as the loader has mapped them.

use super::entry_point::Constructor;
use super::kernel::__getauxval;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ops::Range;
use std::sync::OnceLock;

const DT_NEEDED: usize = 1;
const DT_STRTAB: usize = 5;
const DT_INIT: usize = 12;
/// `DT_INIT_ARRAY` and `DT_INIT_ARRAYSZ`.
const INIT_ARRAY_TAGS: [usize; 2] = [25, 27];

pub type ObjectCallback = unsafe extern "C" fn(*mut libc::dl_phdr_info, usize, *mut c_void) -> c_int;

pub struct LoadedObject {
    /// The file name, without its directory. That of the executable is empty.
    pub name: CString,
    /// The difference between an address in memory and in the file.
    pub base_address: usize,
    pub headers: &'static [libc::Elf64_Phdr],
}

impl LoadedObject {
    /// Returns the name up to its first dot.
    pub fn get_stem(&self) -> &str {
        self.name.to_str().unwrap_or("?").split('.').next().unwrap_or_default()
    }

    /// Whether it is a library of the C or C++ runtime, and not code under test.
    pub fn is_runtime(&self) -> bool {
        relaysim_format::is_runtime_library(self.get_stem())
    }

    pub fn list_segments(&self, kind: u32, flags: u32) -> impl Iterator<Item = Range<usize>> {
        let headers =
            self.headers.iter().filter(move |header| header.p_type == kind && header.p_flags & flags == flags);
        headers.map(|header| {
            let start = self.base_address + header.p_vaddr as usize;
            start..start + header.p_memsz as usize
        })
    }

    /// Lists the values of the entries of the dynamic section that have `tag`.
    fn list_values(&self, tag: usize) -> impl Iterator<Item = usize> {
        let addresses =
            self.list_segments(libc::PT_DYNAMIC, 0).flat_map(|range| range.step_by(size_of::<[usize; 2]>()));
        // SAFETY: the segment is a mapped array of tags and values.
        let entries = addresses.map(|address| unsafe { (address as *const [usize; 2]).read() });
        entries.take_while(|entry| entry[0] != 0).filter_map(move |entry| (entry[0] == tag).then_some(entry[1]))
    }

    fn find_address(&self, tag: usize) -> Option<usize> {
        // The loader has added the base address to some entries.
        self.list_values(tag)
            .next()
            .map(|value| if value < self.base_address { self.base_address + value } else { value })
    }

    /// # Safety
    /// The tags must be those of the address and the size of an array of `T`.
    pub unsafe fn get_table<T>(&self, [address_tag, size_tag]: [usize; 2]) -> &'static [T] {
        let table = self.find_address(address_tag).zip(self.list_values(size_tag).find(|&size| size > 0));
        // SAFETY: the caller guarantees the type, and no object is unloaded.
        table.map_or(&[], |(address, size)| unsafe { std::slice::from_raw_parts(address as _, size / size_of::<T>()) })
    }

    /// # Safety
    /// `index` must be inside the dynamic symbol table.
    #[cfg(target_arch = "x86_64")]
    pub unsafe fn find_symbol_name(&self, index: usize) -> Option<&'static str> {
        const DT_SYMTAB: usize = 6;
        // SAFETY: the caller guarantees the index, and `st_name` is the offset of a string.
        unsafe {
            let offset = (*(self.find_address(DT_SYMTAB)? as *const libc::Elf64_Sym).add(index)).st_name as usize;
            CStr::from_ptr((self.find_address(DT_STRTAB)? + offset) as *const c_char).to_str().ok()
        }
    }

    /// Appends the libraries that this object needs to `libraries`, each after its own dependencies.
    fn add_dependencies<'a>(&self, unvisited_objects: &mut Vec<&'a Self>, libraries: &mut Vec<&'a Self>) {
        for address in self.list_values(DT_NEEDED).filter_map(|offset| Some(self.find_address(DT_STRTAB)? + offset)) {
            // SAFETY: the entry is the offset of a string.
            let name = unsafe { read_file_name(address as *const c_char) };
            if let Some(index) = unvisited_objects.iter().position(|object| object.name == name) {
                let library = unvisited_objects.remove(index);
                library.add_dependencies(unvisited_objects, libraries);
                libraries.push(library);
            }
        }
    }
}

unsafe fn read_file_name(path: *const c_char) -> CString {
    // SAFETY: the caller passes a C string, and so is each of its suffixes.
    unsafe {
        let separator_index = CStr::from_ptr(path).to_bytes().iter().rposition(|&byte| byte == b'/');
        CStr::from_ptr(path.add(separator_index.map_or(0, |index| index + 1))).into()
    }
}

/// Calls glibc's `dl_iterate_phdr`, which the guard's symbol of that name hides.
unsafe fn iterate_real_objects(callback: ObjectCallback, data: *mut c_void) {
    #[cfg(target_feature = "crt-static")]
    unsafe extern "C" {
        #[link_name = "__dl_iterate_phdr"]
        fn iterate_objects(callback: ObjectCallback, data: *mut c_void) -> c_int;
    }
    // SAFETY: glibc defines the symbol with this signature, and the caller guarantees the arguments.
    unsafe {
        #[cfg(not(target_feature = "crt-static"))]
        let iterate_objects: unsafe extern "C" fn(ObjectCallback, *mut c_void) -> c_int =
            std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"dl_iterate_phdr".as_ptr()));
        iterate_objects(callback, data);
    }
}

/// Lists the executable, and then its libraries. The vDSO is omitted, because it depends on the machine.
pub fn read_objects() -> Vec<LoadedObject> {
    unsafe extern "C" fn add_object(object: *mut libc::dl_phdr_info, _size: usize, objects: *mut c_void) -> c_int {
        // SAFETY: glibc passes a valid description, and `objects` is the vector below.
        unsafe {
            let libc::dl_phdr_info { dlpi_addr, dlpi_name, dlpi_phdr, dlpi_phnum, .. } = *object;
            let headers = std::slice::from_raw_parts(dlpi_phdr, dlpi_phnum.into());
            if dlpi_addr == 0 || dlpi_addr != __getauxval(libc::AT_SYSINFO_EHDR) {
                let object =
                    LoadedObject { name: read_file_name(dlpi_name), base_address: dlpi_addr as usize, headers };
                (*objects.cast::<Vec<LoadedObject>>()).push(object);
            }
        }
        0
    }
    let mut objects = Vec::new();
    // SAFETY: `objects` outlives the call.
    unsafe { iterate_real_objects(add_object, (&raw mut objects).cast()) };
    objects
}

/// As [`read_objects`]. A run loads no library, so only the first call reads them.
pub fn get_objects() -> &'static [LoadedObject] {
    static OBJECTS: OnceLock<Vec<LoadedObject>> = OnceLock::new();
    OBJECTS.get_or_init(read_objects)
}

/// Lists the constructors of the runtime's libraries in `objects`, or those of the others, in the order of dependencies.
pub fn list_library_constructors(objects: &[LoadedObject], is_runtime: bool) -> Vec<Constructor> {
    let (mut libraries, mut constructors) = (Vec::new(), Vec::new());
    objects[0].add_dependencies(&mut objects[1..].iter().collect(), &mut libraries);
    for library in libraries.into_iter().filter(|library| library.is_runtime() == is_runtime) {
        // SAFETY: these entries are a constructor, and an array of them.
        unsafe {
            constructors.extend(
                library.find_address(DT_INIT).map(|address| std::mem::transmute::<usize, Constructor>(address)),
            );
            constructors.extend_from_slice(library.get_table(INIT_ARRAY_TAGS));
        }
    }
    constructors
}
