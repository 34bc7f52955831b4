/* Gives each writable variable its own pages, so that a run can protect it separately. */
SECTIONS {
  /* Constants and the simulator's variables stay packed. Any other variable that matches is isolated too, but slowly. */
  .relaysim_constants : { *(.data.rel.ro .data.rel.ro.* .data.DW.ref.*) }
  .relaysim_packed_data : { *(.data.*relaysim* .data.*CALLSITE*) }
  .relaysim_data : ALIGN(PAGE_SIZE) SUBALIGN(PAGE_SIZE) {
    *(EXCLUDE_FILE(SHARED_FILES) .data EXCLUDE_FILE(SHARED_FILES) .data.*)
    . = ALIGN(PAGE_SIZE);
  }
} INSERT AFTER .data;

SECTIONS {
  .relaysim_packed_bss : { *(.bss.rel.ro .bss.*relaysim*) }
  .relaysim_bss : ALIGN(PAGE_SIZE) SUBALIGN(PAGE_SIZE) {
    */libc.a:environ.o(.bss)
    *(EXCLUDE_FILE(SHARED_FILES) .bss EXCLUDE_FILE(SHARED_FILES) .bss.* EXCLUDE_FILE(SHARED_FILES) COMMON)
    . = ALIGN(PAGE_SIZE);
  }
} INSERT AFTER .bss;

/* An executable without the simulator is never started, but its instrumented and edited crates must link. */
PROVIDE(__sanitizer_cov_trace_pc_guard = 0);
PROVIDE(__sanitizer_cov_trace_pc_guard_init = 0);
PROVIDE(relaysim_fill_run_entropy = 0);
