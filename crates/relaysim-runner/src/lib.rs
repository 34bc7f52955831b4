//! Executes runs as child processes, stores their builds, and replays their bundles. All functions block.
#![forbid(unsafe_code)]

mod attempt_error;
mod backtrace;
mod build_claim;
mod bundle_key;
mod child;
mod confirmation;
mod divergence;
mod divergence_capture;
mod durable_file;
mod executable;
mod execution;
mod export;
mod fault_relevance;
mod fork_server;
mod hang_timeout;
mod launcher;
mod log_diagnosis;
mod log_tail;
mod one_shard_comparison;
mod process_tree;
mod program_directory;
mod render;
mod resumed_run;
mod run_image;
mod run_timeout;
mod seed_resolution;
mod snapshot;
mod snapshot_client;
mod snapshot_socket;
mod source_origin;
mod storage;
mod storage_error;
mod task_digest;
mod trial;
pub mod verdict_policy;
mod verification;

pub use attempt_error::AttemptError;
pub use backtrace::{LocationCache, SourceFrame, resolve_backtrace};
pub use build_claim::{BuildClaim, archive_build, claim_build, release_builds};
pub use bundle_key::{format_digest_suffix, format_failure_key};
pub use child::Cancellation;
pub use confirmation::{ReplayError, create_seed_request, replay_failure};
pub use divergence::{describe_divergence, has_divergent_hang};
pub use divergence_capture::{capture_bundle_divergence, capture_divergence};
pub use durable_file::{create_ignored_directory, write_durably};
pub use executable::{EncodedExecution, Executable, PreparedRun, RunnerCommand, remove_secret_variables};
pub use execution::{EMULATOR_HINT, Execution, read_summary};
pub use export::{open_build, read_bundle, write_export};
pub use fault_relevance::{Relevance, ends_process, list_affected_hosts, rank_last_faults, rate_faults};
pub use fork_server::ForkServerPool;
pub use hang_timeout::{
    create_default_replay_request, create_replay_request, find_trial_hang_timeout, has_completed_hang,
    search_hang_timeouts,
};
pub use log_diagnosis::find_perturbing_statement;
pub use one_shard_comparison::{compare_with_one_shard, is_compared_with_one_shard};
pub use relaysim_format::format_virtual_time;
pub use render::{
    escape_control_characters, format_count, format_location, format_replay_command, format_shell_command,
    render_failure, render_log_line,
};
pub use resumed_run::{DEFAULT_SNAPSHOT_MEMORY_BYTES, ResumedRun};
pub use run_image::write_run_image;
pub use run_timeout::RunTimeout;
pub use seed_resolution::{EarlierExecution, SeedExecution, check_hang_prefix, merge_mismatch, needs_replay};
pub use snapshot::{SnapshotServer, SnapshotSet};
pub use snapshot_client::SnapshotClient;
pub use source_origin::{is_user_source, read_source_roots};
pub use storage::{find_build, get_build_path, read_bounded, read_schedule, verify_build};
pub use storage_error::StorageError;
pub use trial::{Trial, execute_until};
pub use verification::{VerificationRate, VerificationRateError};
