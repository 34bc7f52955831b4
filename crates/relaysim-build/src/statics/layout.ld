/* Gives each writable variable its own pages, so that a run can protect it separately.

   SUBALIGN also lowers an alignment. The size of a Rust static is a multiple of its alignment, so a greater one is kept by
   sorting from an aligned start. */
SECTIONS {
  /* Constants and the simulator's variables stay packed. Any other variable that matches is isolated too, but slowly. */
  .relaysim_constants : { *(.data.rel.ro .data.rel.ro.* .data.DW.ref.*) }
  .relaysim_packed_data : { *(.data.*relaysim* .data.*CALLSITE*) }
  .relaysim_data ALIGN(64K) : ALIGN(PAGE_SIZE) SUBALIGN(PAGE_SIZE) {
    *(SORT_BY_ALIGNMENT(EXCLUDE_FILE(SHARED_FILES) .data.*))
    *(EXCLUDE_FILE(SHARED_FILES) .data)
    . = ALIGN(PAGE_SIZE);
  }
} INSERT AFTER .data;

SECTIONS {
  .relaysim_packed_bss : { *(.bss.rel.ro .bss.*relaysim*) }
  .relaysim_bss ALIGN(2M) : ALIGN(PAGE_SIZE) SUBALIGN(PAGE_SIZE) {
    *(SORT_BY_ALIGNMENT(EXCLUDE_FILE(SHARED_FILES) .bss.*))
    */libc.a:environ.o(.bss)
    *(EXCLUDE_FILE(SHARED_FILES) .bss EXCLUDE_FILE(SHARED_FILES) COMMON)
    . = ALIGN(PAGE_SIZE);
  }
} INSERT AFTER .bss;

/* An executable without the simulator is never started, but its instrumented and edited crates must link. */
PROVIDE(__sanitizer_cov_trace_pc_guard = 0);
PROVIDE(__sanitizer_cov_trace_pc_guard_init = 0);
PROVIDE(relaysim_fill_run_entropy = 0);
