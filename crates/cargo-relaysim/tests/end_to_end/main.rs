//! Tests of the built programs on temporary cargo projects. Add a module per topic.

mod campaign;
mod cargo_equivalence;
mod causes;
mod debugging;
mod delegation;
mod diagnosis;
mod farm;
mod fast_crypto;
mod fault_search;
mod faults;
mod files;
mod fixture;
mod hosts;
mod init;
mod interface;
mod manual;
mod pgo;
mod processes;
mod programs;
mod replay;
mod shadow_build;
mod statics;
mod std_facade;
mod terminal;
mod tokio_facade;
mod workspace_layouts;
