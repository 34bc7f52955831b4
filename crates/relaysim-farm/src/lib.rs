//! Campaigns on many machines: [`serve_farm`] serves a ledger and its store over HTTP to each [`FarmClient`].
#![forbid(unsafe_code)]

pub mod api;
mod build_archive;
mod build_cache;
mod certificate_proof;
mod client;
mod remote;
mod server;
mod token;

pub use client::TrialResults;
pub use client::{ClientSecurity, FarmClient, PLAIN_HTTP_VARIABLE};
pub use remote::RemoteCoordinator;
pub use reqwest::Url;
pub use server::{
    LedgerLocation, Permission, ServerOptions, StoreCopy, TlsSource, bind_listener, copy_store, generate_certificate,
    open_s3_store, serve_farm,
};
pub use token::Token;
