//! The resource limits of each simulated process.

use crate::memory::heaps::with_side_heap;
use crate::state;
use libc::{EINVAL, EPERM, RLIM_INFINITY, RLIMIT_AS, RLIMIT_DATA, RLIMIT_NOFILE, RLIMIT_STACK, rlimit};
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::Mutex;

/// Linux's `fs.nr_open`.
const MAX_DESCRIPTOR_COUNT: u32 = 1 << 20;

/// By process index and resource.
static CHANGED_LIMITS: Mutex<BTreeMap<(usize, u32), rlimit>> = Mutex::new(BTreeMap::new());

fn get_key(resource: u32) -> (usize, u32) {
    (state::get_active_hooks().map_or(0, |hooks| (hooks.get_process_index)()), resource)
}

pub fn get_resource_limit(resource: u32) -> rlimit {
    let get_descriptor_limit = || (state::get_active_hooks()?.get_descriptor_limit)();
    let initial_limit = match resource {
        RLIMIT_NOFILE => get_descriptor_limit().unwrap_or(MAX_DESCRIPTOR_COUNT).into(),
        RLIMIT_STACK => 8 << 20,
        _ => RLIM_INFINITY,
    };
    let key = get_key(resource);
    let changed_limit = CHANGED_LIMITS.lock().expect("no holder panics").get(&key).copied();
    changed_limit.unwrap_or(rlimit { rlim_cur: initial_limit, rlim_max: initial_limit })
}

/// Returns the previous limit.
pub fn replace_resource_limit(resource: u32, limit: rlimit) -> Result<rlimit, c_int> {
    let (key, old_limit) = (get_key(resource), get_resource_limit(resource));
    if limit.rlim_cur > limit.rlim_max {
        return Err(EINVAL);
    } else if limit.rlim_max > old_limit.rlim_max {
        return Err(EPERM);
    }
    with_side_heap(|| _ = CHANGED_LIMITS.lock().expect("no holder panics").insert(key, limit));
    if let (RLIMIT_NOFILE, Some(hooks)) = (resource, state::get_active_hooks()) {
        (hooks.set_descriptor_limit)(limit.rlim_cur as u32);
    }
    let heap_limit = get_resource_limit(RLIMIT_AS).rlim_cur.min(get_resource_limit(RLIMIT_DATA).rlim_cur);
    if matches!(resource, RLIMIT_AS | RLIMIT_DATA) {
        super::allocation::limit_process_heap(heap_limit as usize);
    }
    Ok(old_limit)
}
