//! Name lookup for the users of the `libc` crate, such as dns-lookup.

use crate::address::write_address;
use libc::*;
use relaysim_core::net::{lookup_socket_addresses, parse_zoned_address};
use std::ffi::CStr;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::{io, ptr};

/// One block, as glibc's `freeaddrinfo` expects.
#[repr(C)]
struct Entry {
    header: addrinfo,
    address: sockaddr_in6,
}

/// Blocks the thread until the simulated resolver has answered.
pub(crate) fn lookup_host(name: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    relaysim_core::process::block_thread(Box::pin(lookup_socket_addresses(name, port)), None)
        .expect("the wait has no timeout")
}

/// `getaddrinfo(3)`. A service must be a port number.
pub unsafe fn getaddrinfo(
    name: *const c_char,
    service: *const c_char,
    hints: *const addrinfo,
    output: *mut *mut addrinfo,
) -> c_int {
    // SAFETY: each of the three pointers is null or valid, and zeros are valid hints.
    let ([name, service], hints) = unsafe {
        let read_text = |text: *const c_char| (!text.is_null()).then(|| CStr::from_ptr(text));
        ([name, service].map(read_text), hints.as_ref().copied().unwrap_or(std::mem::zeroed()))
    };
    let Ok(port) = service.map_or(Ok(0_u16), |service| service.to_string_lossy().parse()) else { return EAI_SERVICE };
    let add_port = |ip: IpAddr| SocketAddr::new(ip, port);
    let mut addresses = match name.map(|name| name.to_string_lossy()) {
        None if hints.ai_flags & AI_PASSIVE != 0 => {
            [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()].map(add_port).to_vec()
        }
        None => relaysim_model::Interface::LOOPBACK_ADDRESSES.map(add_port).into(),
        Some(name) if hints.ai_flags & AI_NUMERICHOST != 0 => {
            Vec::from_iter(name.parse().map(add_port).ok().or(parse_zoned_address(&name, port)))
        }
        Some(name) => match lookup_host(&name, port) {
            // The resolver's errors have the text of `gai_strerror`.
            Err(error) if error.to_string().ends_with("Temporary failure in name resolution") => return EAI_AGAIN,
            result => result.unwrap_or_default(),
        },
    };
    let get_family = |address: SocketAddr| if address.is_ipv4() { AF_INET } else { AF_INET6 };
    addresses.retain(|&address| [AF_UNSPEC, get_family(address)].contains(&hints.ai_family));
    let socket_types = if hints.ai_socktype == 0 { &[SOCK_STREAM, SOCK_DGRAM][..] } else { &[hints.ai_socktype] };
    let mut first_entry = ptr::null_mut();
    // SAFETY: the guard's `calloc` never returns null, a zeroed entry is valid, and the caller guarantees `output`.
    unsafe {
        let results = addresses.iter().flat_map(|&result| socket_types.iter().map(move |&kind| (result, kind)));
        for (result, socket_type) in results.rev() {
            let Entry { header, address } = &mut *calloc(1, size_of::<Entry>()).cast();
            (header.ai_family, header.ai_socktype, header.ai_protocol) =
                (get_family(result), socket_type, hints.ai_protocol);
            (header.ai_addrlen, header.ai_addr) = (size_of_val(address) as socklen_t, ptr::from_mut(address).cast());
            write_address(result, header.ai_addr, &mut header.ai_addrlen);
            header.ai_next = first_entry;
            first_entry = header;
        }
        let Some(header) = first_entry.as_mut() else { return EAI_NONAME };
        if let Some(name) = name.filter(|_| hints.ai_flags & AI_CANONNAME != 0) {
            header.ai_canonname = strdup(name.as_ptr());
        }
        output.write(header);
    }
    0
}
